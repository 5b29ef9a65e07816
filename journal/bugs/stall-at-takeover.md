# A new planner gave away the capacity of a stalled phone's request

State: fixed

The stress sweep of 0.3.0 found it (`random-mixed` 2002614): one request was late by 0.02 s. An independent model tester (core) later
showed it on real processes, with 51 of 89 requests late. That script passes with the fix, also with peering off.

**Cause.** A phone was in a tolerated stall during a takeover, and resumed its request 0.7 s after it. The new planner had admitted another
request into that airtime meanwhile, and had replaced the cell's booking with its own, smaller load.

**Fix.** For `tolerated_stall_s` and 0.6 s, a new planner reserves the part of its predecessor's bus and origin load that the resumed requests
do not account for.

**Cost.** For 2.1 s after a takeover, requests that have ended since the last report of the load still count.

**Test.** `request_that_is_stalled_during_a_takeover_keeps_its_capacity` (xorcast-sim); the workload was late without the fix.
