# The planner granted a slow phone the same pieces again

State: fixed

Found after the fix of the phone's timeout: at 3 Mbit/s the phone still received two copies of its clip, and needed 10 s for 5.4 s of data.

**Cause.** The planner took a preemptible grant that was open for 1.6 s as preempted, and granted its pieces again. On a slow link they
were only queued.

**Fix.** An open grant covers the work of its own and of lower classes for as long as it is open. A grant of a higher class has different
pieces, so both count. That can still exceed what an early segment needs: the test's segmented clip takes 14.1 s for 12 s of data.

**Test.** `request_completes_at_the_rate_of_a_slow_link` (xorcast-planner): 19.25 s for 12 s of data without the fix.
