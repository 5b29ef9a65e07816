# Requests that are accepted during the fill in `placement` can be late

State: open. It remains at an origin without `--link-mbit-s`, which is the default.

An independent model tester (core) found this with 77 filling phones, a cap of 3 Mbit/s, and two origins with links of 6 Mbit/s. Three accepted requests took 42 to 71 s.
Without the fill, or with the same fill in `live`, they took at most 7.8 s.

**Cause.** In `placement`, fills bypass the pacer. On a saturated link, a rescue got one TCP connection's share, although admission had booked it against the whole cap.

**First fix.** An origin stops writing to the sockets of free fills and editors' downloads for twice the cap's time that its fetches use. `TCP_NOTSENT_LOWAT` bounds
what those sockets still send. A pause depends on bytes sent, so a phone that does not read cannot prolong it. Pauses take at most half of the time, after a first one of up to 24 s,
so no load starves the fill or reaches a phone's read timeout.

| Pause, in multiples of the cap's time | Slowest request in the finder's script | With `--home` |
| --- | --- | --- |
| None | 64 s | Not run |
| 1.25, for rescues only (not kept: a rescue waits behind its connection's spare bytes) | 20 s, 59 s | 42 s |
| 1.25, for all fetches | 8.7 s, 8.9 s | 20 s |
| 2, for all fetches, with the budget | 9.1 s, 9.6 s, 8.4 s | 9.0 s |

**Cost.** The lease holder's fill loses twice the share of the cap that fetches use, and at most half, even if its link has room for both. With a request every 20 s in the finder's venue, the holder's link stayed 97% busy, and the two accepted requests took 7.3 and 24.5 s instead of 37 and 78 s. With requests running on an unlimited link, a tester saw an editor's download of 1 MB take up to 22 s instead of 0.1 s, and two of six fills take 40 s instead of 14 s.
The benchmark `fill_pieces` shows no change beyond its noise.

**Fix.** The pauses had gaps once their budget was exhausted. Now fills [pass the pacer](../origin-pacer.md): they wait for every queued fetch, and stay below a known link rate.

**Remainder.** Without the link's rate, the pause is still an estimate. A test covers the first case.

- The fills' sockets drain during the pause, about 64 kB each. A fetch whose pause ends before that gains little. That is the usual case for a single request beside thousands of fills under a large cap.
- An origin pauses only for its own fetches, which matters if the origins share a link. Systems other than Linux have no limit on unsent bytes.

**Tests.** In crates/xorcast-origin, `free_responses::fills_in_the_placement_yield_to_rescues` was the first expected failure. Its module also covers editors, a phone that does not read, and the link's rate.
In crates/xorcast-origin-core, `placement::writes_yield_while_fetches_use_the_whole_cap` replaces the second.
`placement::rescue_passes_many_fills_on_a_link_of_unknown_rate` is expected to fail. It models 1,000 sockets that share a link equally; with the link's rate, the same rescue takes less than 1 s.
