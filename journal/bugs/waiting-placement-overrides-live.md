# A waiting `phase placement` ended a match that had been reopened

State: fixed

A model tester found it on real processes. The command closed the match and waited for a request. Another operator ran `phase live`. When the request ended, the first command set `placement`.

**Cause.** Each attempt of the waiting write had a new base revision.

**Fix.** All attempts state the revision after the command's own `closed`. A replica reports the conflict at once, not at the end of the wait. The command fails, unless the later write has set `placement` too.

**Cost.** Of two commands that wait for the placement, the earlier one can fail.

**Test.** `waiting_placement_yields_to_a_later_phase`.
