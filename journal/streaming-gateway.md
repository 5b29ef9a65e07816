# A gateway that streams

## Problem

The gateway sent its headers when the whole clip had arrived, and a disconnect cancelled the request. A player with a
read timeout below the download time could never finish, and each probe or seek was a new admission.

## One handle per request

A request, its streams and the gateway's readers share one reference-counted handle. The last one to leave cancels the
download. The gateway's registry holds only weak references, so "pinned until released" needs no bookkeeping.

## `/clips/{id}`: one version, or the current one

The two demands conflict when a clip is replaced during a download.

| Option | Result |
| --- | --- |
| Redirect to `/versions/{hash}` | One version, but `curl` without `-L` breaks. Rejected. |
| An admission per HTTP request | Always current, but each seek costs a commit, counts as a request, and can be refused. |
| Always trust the phone's catalog | No admission, but a request just after `clip replace` gets the old version as a success. |
| Join an open download unless the catalog knows better; otherwise admit | Chosen. A stale answer is possible only for an open download, while the catalog's update is in flight. |

A download without a reader stays for 3 s, which covers ExoPlayer's first retries. At most 2 stay, because swiping at one
clip a second would otherwise hold 3 or more downloads that nobody watches. A stream's own URL needs no such delay.

A web page cannot hold a `ClipStream`, and a browser closes a paused video's connection. `/streams/{id}` therefore pins
the version for as long as its connection is open. It writes the console's events, so there is one event format.

`<video src>` sends no `Origin`, so an allowed page is recognized by its `Referer` there.

## URLs that pin a version

The catalog handed out `/clips/{id}`. A looping ffmpeg then decoded version 2 with the index of version 1, and 189 of 300
range requests for a downloaded clip were refused by the phone's rate limit, under the name of another limit.

| Option for the catalog's URL | Result |
| --- | --- |
| The stream's URL, admitting on demand | A player's retry after `release()` would start a new download. Rejected. |
| Bind to whichever version is current at the first read | After an eviction the same URL would give other bytes. Rejected. |
| `/catalog/versions/{hash}-{content}/…`, admitted at the first read and then pinned by the gateway | Chosen. The content ID separates one file under two IDs. An outdated, unread URL is 404. |

The gateway cannot see the fan leave, so its downloads have no idle timeout: an HLS player pauses 10 s between files. The
limit of 2 idle downloads bounds what swiping wastes. A takedown releases the pin, because otherwise a removed clip would
play for another 30 minutes.

Two requests for one version share a URL, and a response was bound to one of them, so cancelling that one truncated the
other's player. A reader now looks the version up again after an error.

`HEAD` is answered from the listing, which can lag by 4 s. An admission that is cancelled at once would be current, but counts
as demand and can be refused; it remains only for a clip that the listing lacks.

| Option for more than 5 streams in a page | Result |
| --- | --- |
| WebSockets, or explicit pins only | Existing pages still block at the sixth connection |
| Redirect to further ports | The redirected request has `Origin: null` |
| End the response at `completed` | 8 open downloads still block, and a disconnect no longer releases |
| End the oldest response beyond 3, and keep its pin | Chosen. Pages with few streams are unaffected. |

From an HTTPS page, Chromium sends no `Referer` to `http://127.0.0.1`. A media element without one is therefore authorized by the
secret alone, once the app has allowed any origin; its page cannot read the response.

## The demo's venue

The demo grew its generated clips to the largest video's size, with the reference's ratio of bus to demand (1:3). 40 phones have too few
concurrent requests for XORs, so the cell was simply overloaded. One run each, largest video 40 MB:

| Generated clips; phones | Bus; origin (Mbit/s) | Halftime served; coded | The 40 MB video |
| --- | --- | --- | --- |
| 37 MB; 40 | 48; 7.4 | 60%; 0% | refused |
| 9.3 MB; 72 | 62; 30 | 100%; 15% | starts in 0.6 s |
| 9.3 MB; 72 (chosen: the bus has the requests' rate) | 67; 36 | 100%; 0% | starts in 0.5 s; 20 of 20 requests accepted |

The margin costs most of the coding gain that the demo shows. A slower bus would bring back refusals of the largest video.

With HLS files of 4 s (16 MB in all), Chromium fires `playing` after 0.5 to 0.8 s, but advances only after 1.1 to 2.9 s (9 plays); a kept
clip advances after 0.2 s. The page first reported the earlier time, and now reports when the time advances.

Chromium plays MPEG-TS only as HLS. A playlist in a `data:` or `blob:` URL is rejected. One from a server with the whole file as its only
segment started after the whole download (8.1 s). With byte ranges of 1 s that ignore key frames, it started in 0.3 s, and seeks worked, so the
gateway generates such a playlist.

## Network changes and sleep

- Netlink would announce changes, but Android denies it to apps. Connecting a UDP socket reveals the source address
  without a packet, so the phone polls twice a second, and not at all for a server on loopback.
- A second `IP_ADD_MEMBERSHIP` fails with `EADDRINUSE` only on the same device, which detects a replaced interface that
  has the same address.
- In the namespace test, a 3 MB download on a 7 Mbit/s link ends after 4.5 s by radio and 4.4 s from the origin, with its
  interface replaced after 0.5 s. The link alone needs 3.4 s.
- Timestamps use `CLOCK_BOOTTIME`. Timers still use the monotonic clock, so one fires at most its own length late: 200 ms
  during a download. A `timerfd` would remove that, but iOS has none.
- Backoff by the length of the outage cannot stop two phones with one token, because each connection succeeds. Doubling
  the delay after every short connection does: 1 disconnection between 10 s and 20 s after the second phone starts.

## Real players

All figures are from a 32-core VM with a load average of 50 to 90, one run each.

`cargo test -p xorcast --test system -- --nocapture layouts`, first frame in ms, without a stall:

| Layout | ffmpeg | Chromium |
| --- | --- | --- |
| `moov` first | 250 | 246 |
| `moov` last | 215 | 392 |
| Fragmented | 469 | 562 |
| Variable bit rate | 304 | 1,210 |
| With audio | 208 | 370 |
| `moov` last, 150 MB | 251 | 440 |

Wrong guesses about the test's cell: with half of the library on each phone, XORs cleared a 14 s backlog so fast that each
clip arrived in 1.3 s, and the last request found no partner. Requesters without a cache keep the backlog, and a second
group of requests gives the last videos partners. The small clips still arrive in 3 to 4 s, and the large ones in 9 s.

`xorcast demo --clips` with clips of 24 s and 1.2 MB has paced downloads of 18 s:

| Content | First frame | Stalls |
| --- | --- | --- |
| MP4 in ffmpeg, 6 plays | 0.24 to 0.39 s | 2 plays, 2.0 and 2.8 s |
| MP4 in Chromium, 6 plays | 0.44 to 1.85 s | 1 play, 0.9 s |
| Fragmented without an index, 2 plays | 3.2 and 11.1 s | none |
| Fragmented with `global_sidx`, 2 plays | 0.43 and 0.49 s | 1 play, 1.7 s |
| HLS with 4 s segments, 3 plays | 18.8 to 19.2 s | 22 s in two; refusals cost the third two thirds of its frames |

The MP4 stalls came after the halftime, when the repeated requests had saturated the cell, and nearly all at the start
of the fourth segment.

ffmpeg reads every `moof` box of a seekable file without an index before its first frame. With fragments of 100 kB that is
the whole file. Refusing ranges during the download should make it read in order, at the cost of seeking; not tried.

An HLS segment has no duration of its own in the catalog, so it is paced over the whole deadline.

## The resulting rules, at commit f87b6740

| Request | Result |
| --- | --- |
| `xorcast.m3u8`, relative to an MPEG-TS URL | A playlist of byte ranges, for `<video crossorigin>`; for M2TS, of its plain packets. It has the clip's key frames and discontinuities, so hls.js starts after one key frame interval. In H.264 with open groups of pictures or intra refresh, a video element seeks from the last IDR frame, and hls.js in Chromium cannot seek. For a clip that 0.3 published and `clip segment` has not renewed, it estimates the part that has not arrived; load it again for a seek, as the example feed does. 404 for a clip without a duration. |
| `/clips/{id}`, with an optional extension | The current original. Any read can be an admission, so give players the URLs above; HLS redirects there. A catalog's only HLS video is also `/clips/index.m3u8`, if it has that file. The exact ID of a taken-down clip names no other clip. |

A listed `url` stays pinned until a takedown or 30 minutes after its last read, within the limits of open requests. At most
2 downloads continue without a reader, so that swiping does not exhaust those limits. Those of `/clips/{id}` continue for 3 s, which covers a player's retry.
