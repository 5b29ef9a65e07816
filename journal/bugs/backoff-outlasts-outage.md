# A replica that returned after minutes was ready without its phones

State: fixed

An independent model tester (core) kept a replica down for 170 s with `replicas_per_phone = 2`, and stopped the next one 3 s after it was
ready. Only 5 to 9 of 50 phones had reconnected, and up to 10 accepted requests were late.

**Cause.** After such an outage a phone waits 10 to 30 s between attempts, and nothing ended that wait.

**Fix.** The wait after a failed attempt ends when the planner names a restarted replica, when the phone loses another replica, and when the app
makes a request without any. The wait after a connection still passes, or two devices with one token would displace each other without pause.

**Cost.** One further attempt at each unreachable replica for each of those events.

**Tests.** `reconnection` in xorcast-phone; both tests timed out before the fix. The tester's script now has 0 of 109 requests late.
