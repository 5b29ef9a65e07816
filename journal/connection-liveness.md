# Finding a dead replica through a proxy

**Problem.** A load balancer acknowledges packets for a dead server, so [TCP's timeouts found nothing](bugs/proxy-hides-dead-replica.md). The kernel of a hung replica does the same.

| Option | Verdict |
| --- | --- |
| Short keepalive timers in the generated nginx file | nginx has no timers for upstream sockets, and it would not help an HTTP proxy. Not built |
| Test only the connections that do not go to a server's own address | A phone whose two replicas hang would still connect to no third one. Not built |
| The resumption's test: open a second connection, and keep the first until that answers | The dead replica would still count as connected, and the catalog would keep asking it. Not built |
| **An `Echo`, and the end of the connection after 12 s without any byte** | Replicas of 0.5.0 already answer it |

An echo follows a handshake, a message without a reply, each periodic `Status`, and 60 s of silence. The last replaces TCP's keepalive probe and the replica's `Probe` after 120 s.

- **No timer of its own.** The poll of the clock, every 2 s, advances the timeouts. A suspension counts as one poll, so a resumed app reads its replies before it closes anything.
- **The timeout doubles**, up to 96 s, and returns after 5 minutes. Otherwise a replica that needs 12 s to read a connection would get a handshake from every phone, again and again.
  Resetting it at the first quick reply was my first idea, but the echo after each handshake is nearly always quick.
- **The echo shares the `Status`'s packet.** Sent at the next poll, a probe would take five packets instead of three; without an echo it took two.

| The tester's scripts, one run each | 0.5.0 through nginx | 0.5.0 directly | Now, through nginx |
| --- | --- | --- | --- |
| Refusals after both replicas of a cell's phones lose power | 979 s | 31 s | 20 s |
| Idle phones store a clip after a power failure of all replicas | Not in 200 s | 40 s | 38 s |

**Cost.** In a match, two more messages per phone in 10 s. By arithmetic that is 1,800 a second on each of five replicas with 45,000 running phones.

Release builds of 0.5.0 and of all changes of this release, alternately, three runs each. Each run had ten idle phones of each kind for 120 s; the cells have the median and the range.

| Idle phone | 0.5.0 | Now |
| --- | --- | --- |
| With a radio link, CPU µs/s | 91.5 (91.5 to 96.4) | 98.5 (96.6 to 116.7) |
| Without one | 81.8 (75.0 to 82.4) | 80.8 (77.2 to 95.2) |

The host was contended during the run with both maxima. A phone with a radio link wakes 1.75 instead of 1.65 times a second.
