# Fills that began in `placement` stay outside the cap after `phase live`

State: open

It remains only at an origin that reaches no replica.

An independent model tester (core) found this with 77 filling phones, a cap of 3 Mbit/s, and two origins with links of 6 Mbit/s. After `phase live`, the origins sent four times the cap
for about 50 s, and three accepted requests took 37 to 49 s. If the fill started after `phase live`, they took at most 7.7 s.

**Cause.** `authorize_fill` read the phase once, and a free body never read it again. Admission counts on the whole cap from the commit of the phase.
Ending the body would not have sufficed, because much of a response waits in the HTTP library's and the socket's buffers.

**Fix.** When a replica reports another phase, the origin resets each connection whose latest response was a free fill, which discards those buffers (`BulkGroup` in xorcast-net).
The phone then enrols for a grant, as it did after its next request. A fill without a grant gives no evidence of a failover, so the lease stays.
In the finder's script, the links carry 1.1 times the cap with TCP/IP headers, as in its control, and the requests take at most 7.7 s (3 runs).

**Cost.** At kickoff, each filling phone loses its open response of up to 1 MiB, and gets those pieces under the cap.

**Remainder.** These free bytes still leave in `live`. They [pause for fetches](fills-delay-accepted-requests.md).

- An origin that reaches no replica assumes `live`, but finishes its open responses. Resetting them could keep a slow phone from ever finishing one between outages.
- A free fill that had a grant was not reset, because its phone would then have moved the cap lease; 150 such phones got three times the cap for 30 s.
  With [shares](../origin-cap.md#shares-instead-of-one-lease) it is reset like the others. No test covers this case.
- An editor's download is paced from its next chunk, and its buffered bytes leave, as in [another bug](stalled-readers-exceed-cap.md).

**Tests.** In crates/xorcast-origin, `free_responses::fills_from_the_placement_end_or_stay_under_the_cap_in_a_match` was the expected failure, and `open_fill_completes_without_the_replicas`
checks the opposite error. `known_bugs::fills_from_the_placement_end_or_stay_under_the_cap_without_the_replicas` is expected to fail.
