# The console drops errors of invalid commands although its parent reads

State: open

An independent model tester (consent) sent 200,000 invalid commands at once, and got 130,282 `error` events. Other events are not dropped.

**Cause.** The console [always reads commands](bug-opt-out-waits-for-output-or-disk.md), because the next one can be an opt-out. It can read them faster than it writes
events, and drops a command's error while 65,536 events are queued.

**Fix.** None was attempted. A wait for the queue would let a slow parent delay an opt-out, and an unbounded queue would let invalid input exhaust the memory.

**Test.** In xorcast-phone, `each_invalid_command_yields_an_error_while_the_parent_reads` is expected to fail.
