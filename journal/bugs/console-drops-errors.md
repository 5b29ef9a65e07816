# The console dropped errors of invalid commands although its parent read

State: fixed

An independent model tester (consent) sent 200,000 invalid commands at once, and got 130,282 `error` events.

**Cause.** The console [always reads commands](opt-out-waits-for-output-or-disk.md), because the next one can be an opt-out. It can read them faster than it writes
events, and dropped a command's error while 65,536 events were queued.

**Fix.** It counts those errors, and writes one event for each before the events of later valid commands. A real process now writes all 200,000.

**Cost.** A counted error does not name its command's mistake, because memory is bounded.

**Test.** In xorcast-phone, `each_invalid_command_yields_an_error_while_the_parent_reads`.
