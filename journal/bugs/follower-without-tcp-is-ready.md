# A follower that lost only TCP stayed ready for 14 s

State: fixed

A lead. With all TCP of an idle follower of 0.4.0 dropped, `/readyz` answered 200 for 14 s, until the heartbeats' datagrams had stopped too.

**Cause.** A replica counted as waiting for a commit only if its own log had an unapplied entry, which such a follower never gets.

**Fix.** A replica that hears no leader counts as waiting, so `/readyz` fails after the documented 5 s.

**Test.** `follower_that_loses_only_tcp_is_not_ready` (system). Without the fix, the first failure was the later one for the lost majority.
