# A phone's own fill makes its accepted request late

State: open

An independent model tester (core) found it on real processes. A phone without a radio link, with an unfinished cache and a downlink of 1.6 Mbit/s, requested 1.4 MB in `live`.

**Cause.** The fill ignored the phone's requests. The origin's priorities do not help when the bottleneck is the phone's link, so the fill's connection took half of it.

**Partial fix.** The fill stops reading its response while `Phone::needs_downlink` holds, and TCP then stops the origin. It holds while an accepted request has an open fetch at a reachable origin, and its mean rate would not complete it in half of its time.
It reads once every 4 s regardless, at most 64 KiB, so consecutive requests cannot starve it and the origin keeps the connection. Pieces from the radio do not pause.

| Link | Without a fill | With it, before | With it, after |
| --- | --- | --- | --- |
| 1.6 Mbit/s | 9 to 13 s | 19 to 30 s | 13 to 16 s |
| 1.25 Mbit/s | 14 to 21 s | not measured | 17 to 21 s |

**Remainder.** The open response still fills the socket's receive window, which can hold a whole chunk of 1 MiB. In one run at 1.6 Mbit/s, 270 kB arrived during the request. A request with less spare time than that is late.

**Rejected.** Closing the connection would stop those bytes. But nearly every request that fetches is behind at its start, also on a fast link, so each would waste a chunk of the origin's cap and of the fill's grant. This was not measured.

**Cost.** A new assignment or an eviction waits for the paused chunk. A takedown does not.
The predicate [cannot tell a slow link from a busy origin](posters-delay-accepted-request.md), so the fill also pauses on a fast link, at most until each request's deadline. That origin serves fills last anyway. This was not measured.

**Tests.** `fill_pauses_within_a_response_and_resumes` failed without the fix, and `fill_that_is_always_paused_still_completes` covers starvation. `origin_sends_nothing_further_to_a_paused_fill` is expected to fail.
