# Resuming an app

Most apps are suspended until their fan taps, so the first request follows a resumption. The target is a decision within 1 s plus four round trips: three for TCP, TLS and the
token, and one for the request. A model tester let a firewall drop the connections of 20 suspended apps, and every fan [waited 13 s](bugs/resumed-app-waits-for-dead-connections.md).

## Design

After a suspension, the phone sends an `Echo` on each connection to a replica. After 0.4 s without any byte, it opens a second connection, and keeps whichever responds first.
The replica closes the first only when it accepts the second. A connection that fails during the test is opened again without a backoff. A replacement also closes the silent
connections to origins, which have passed the same firewall.

`set_suspended(false)` starts the test. Without notice, a gap of 3 s between the readings of a clock that counts sleep does. A timer reads it every 2 s, and so does each request,
because a sleeping device stops timers. `set_suspended(true)` ends the lease, so the planner need not find out that a sharer is gone.

## Options

None of the rejected ones was built.

| Option | Verdict |
| --- | --- |
| Reconnect at every resumption | Three more round trips and a handshake for each replica at every tap, although most connections live |
| Close a connection after a timeout | The 1 s leaves no time to wait for a round trip of 1 s, so slow links would lose every connection. A race needs no estimate of the round trip |
| Take any received byte as the answer | The socket has a backlog from before the firewall forgot it. Bytes only restart the 0.4 s, so that a long message on a slow link is not cut |
| TCP's count of unacknowledged bytes | Needs no message, but differs by platform, and a proxy acknowledges for a dead path |
| Test at every request or `PlannerUnresponsive` | The first draft. An overloaded replica would get a handshake from every waiting phone, and each replaced session disturbs that phone's requests |

## Measurements

Real processes on two cores, one run each. Times are from the request to its acceptance.

| Connections | Round trip | Request after the resumption | 0.4.0 | Now | Target |
| --- | --- | --- | --- | --- | --- |
| Dropped, 20 apps | 40 ms | 0.5 s | 13.1 to 13.4 s | median 0.08 s, at most 0.18 s | 1.16 s |
| Dropped, 12 apps | 20 ms | at once | | 0.50 to 0.57 s | 1.08 s |
| Dropped, 12 apps | 400 ms | at once | | 2.01 to 2.02 s, and 2.47 s for the first | 2.6 s |
| Alive, 12 apps | 400 ms | at once | | 0.41 s, and 0.86 s for the first | 2.6 s |

Half of the 12 apps gave notice, which made no difference there. The first request of an idle cell also waits for its sharers' leases.

## Limits

From a round trip of 0.6 s, the phone's own refusal after 2.8 s precedes the new connection's decision, and the retry succeeds. The simulated bus's connection is not tested,
because it stands for a radio. The simulator has no silently dead connections.
