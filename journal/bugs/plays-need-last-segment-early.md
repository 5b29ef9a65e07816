# A play needs the rest of its clip after 18.2 s, and can do worse than a request

State: open

In one overloaded simulated cell, 75% of the plays were smooth, and 85% of the same taps were served as requests.

**Cause.** The fifth segment has everything after 18.2 s, and is playable only when it is whole. The price of plays was tuned for shorter segments.

**Attempt.** Up to eight segments gave 93.5% smooth plays in the reference venue, but a crowd of requests for one long clip fell from 100% to 54%
served ([streaming.md](../streaming.md), [patch](../streaming-segments.patch)).

**Tests.** Two tests of `xorcast-sim/tests/plays.rs` are expected to fail.
