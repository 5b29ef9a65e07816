# Two venues with long plays have late requests or plays

State: open.

**Found by** a [sweep](../streaming.md) of `random-unplaced` with plays and lower playback rates. The workloads are in [late-long-plays/](late-long-plays); `xorcast simulate` runs them.

**Cause.** `check` reports 9 late requests and 41 late plays. All but one in each were on slow links after the loss of a radio; those two are not traced.

**Test.** None.
