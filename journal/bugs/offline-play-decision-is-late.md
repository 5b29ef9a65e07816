# An offline play's decision took 9 s on a dead network

State: fixed

A model tester dropped all packets, and played a clip that the phone lacked. `Incomplete` came after 9.0 s, where the manual promises 3 s (3 of 3 runs).
With paused origins, a running download ended after 40 s instead of 30 s.

**Cause.** The confirmation and each origin's manifest had timeouts of their own, one after the other. The download checked its timeout only between attempts.

**Fix.** All waits for the network before the acceptance share one deadline of 2.8 s, and the next origin is asked too after 300 ms. [The options](../offline-download.md).
A download ends 30 s after its last byte, and leaves a silent server after 10 s.

**Test.** `play_asks_every_hung_origin_and_is_refused_within_3_s` in virtual time, and on real processes `hung_origins_delay_no_decision_and_a_late_manifest_starts_the_next_play`. No test of the project waits for the 30 s.

**Cost.** On a link that needs over 2.8 s for a manifest, the first call is refused, and the next one plays. The decoding of a wholly cached clip has no deadline, since a refusal would not help.
