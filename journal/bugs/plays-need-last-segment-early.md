# A play needed the rest of its clip after 18.2 s, and could do worse than a request

State: fixed

In one overloaded simulated cell, 75% of the plays were smooth, and 85% of the same taps were served as requests.

**Cause.** The fifth segment had everything after 18.2 s, and is playable only when it is whole. The price of plays assumed shorter segments.

**Fix.** A new clip has up to eight segments, and all plays of that cell are smooth. A stored clip keeps its five, and a cell that mostly plays long ones
prices them like requests ([streaming.md](../streaming.md#the-part-after-182-s)).

**Tests.** Both tests of `xorcast-sim/tests/plays.rs`, and the unit test in the planner's plays.rs.
