# A resumed app waited 13 s for connections that a firewall had dropped

State: fixed

Found by an independent model tester. [Resuming an app](../app-resumption.md) has the design and the measurements.

**Cause.** Only TCP's user timeout of 12 s found a connection whose packets were dropped. Until then, each request was refused as `Unavailable`.

**Tests.** crates/xorcast-phone/tests/resumption.rs.
