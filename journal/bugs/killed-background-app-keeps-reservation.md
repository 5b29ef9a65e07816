# Apps that are killed in the background and restarted make an idle venue refuse for 30 s

State: fixed

An independent model tester (core) suspended two apps with 13 requests for 2 s, killed them and restarted them. The idle venue then accepted 4 or 5 requests instead of 13.
The [fix for closed connections](closed-connection-ends-reservation.md) had introduced it.

**Cause.** A request that is silent when its connection closes keeps its reservation. Nothing ended that when the phone returned without resuming it.

**Fix.** A phone answers an `Announce` with a `Status` and its `Resume` messages. After any `Status` but the first that a planner gets in a session,
the reservations of requests that the phone has not resumed end within 1.5 s plus the stall reserve.

**Limits.** An app that stays closed, or restarts in another cell, looks like a suspended one, and holds its capacity for 30 s.
A phone that is suspended again between its `Status` and its `Resume` loses the reservation.

**Test** in xorcast-control, seen failing without the fix: `restart_of_an_app_that_was_killed_during_a_suspension_ends_its_reservation`.
In one run of each build on real processes, the venue accepted 5 requests before and 13 after, at 8, 16 and 24 s.
