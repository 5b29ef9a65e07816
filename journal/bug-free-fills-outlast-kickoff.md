# Fills that began in `placement` stay outside the cap after `phase live`

State: open

An independent model tester (core) found this with 77 filling phones, a cap of 3 Mbit/s, and two origins with links of 6 Mbit/s. After `phase live`, the origins sent four times the cap
for about 50 s, and three accepted requests took 37 to 49 s. If the fill started after `phase live`, they took at most 7.7 s.
The duration is up to 1 MiB per filling phone, divided by the links' rate: by calculation 17 s for 40,000 phones on two links of 10 Gbit/s.

**Cause.** `authorize_fill` reads the phase once, and a free body never reads it again. Admission counts on the whole cap from the commit of the phase.

**No fix was tried.** Ending the body when the phase changes is not enough: much of a response already waits in the HTTP library's and the socket's buffers, as in
[another bug](bug-stalled-readers-exceed-cap.md). An origin would have to reset those connections, or admission to wait until they have drained.

**Test.** `known_bugs::fills_from_the_placement_end_or_stay_under_the_cap_in_a_match` in crates/xorcast-origin is expected to fail.
