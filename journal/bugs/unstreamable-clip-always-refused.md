# A clip that an idle bus cannot stream was always refused

State: fixed

An independent model tester saw an idle cell refuse a manifest whose two segments both start at 0. A test reproduced it.

**Cause.** A fast bus refuses an original that it cannot stream, on the assumption that its shortage is brief. Whether a bus is fast depended only on the size of
the first segment, so a clip with a small first segment and an early, large second one was `Overloaded` at every retry.

**Fix.** If the bus could not stream the request even alone, and no low rendition can replace it, it is accepted with only its deadline.

**Cost.** None for other clips. Such a clip starts when it is nearly complete.

**Test.** `clip_that_an_idle_bus_cannot_stream_is_delivered_without_playback_times` (xorcast-planner), seen failing without the fix. It was not run on real processes.
