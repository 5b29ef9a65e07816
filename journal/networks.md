# Slow DNS and broken address families

## Problem

Every connection called the system's resolver inside its own timeout, and then tried the addresses one after the other. A tester showed the results on real
processes in network namespaces:

| Fault | Release 0.4.0 | Now |
| --- | --- | --- |
| The first of two name servers is down, so a lookup takes 5 s | `xorcast status` reports no ready replica while requests complete | It exits with 0 |
| The same, and the leader crashes while the followers have no Raft connection | None of 14 requests completes in 45 s | One completes after 0.9 s |
| Both are down when a phone reconnects to an origin | The accepted request stays open | It completes in 0.2 s |
| Names have both families, and the phone's IPv6 is dropped | The phone never connects | It has 3 replicas after 0.4 s |
| Another process joins the multicast group on another interface | The phone receives from there | 0 bytes arrive |

The tester's script of the second row waits 10 minutes for the idle connections to close. I ran a copy that closes them itself, with the same faults and assertion.

## Options

- **Longer timeouts** would slow every failover, and do nothing for a dead name server.
- **A resolver library** such as hickory would query the name servers in parallel. I did not try it: it bypasses the system's resolver, which on phones has the VPN's rules and NAT64.
- **A cache that expires** fails exactly when DNS does.
- **Chosen: one resolver per process that serves stale addresses**, as in RFC 8767. Each use starts a lookup and waits until that is 100 ms old, so a changed name still takes effect
  at once while DNS works. The addresses never expire, since TLS rejects a wrong server. A lookup runs on its own thread, so it outlives a caller's timeout, and delays no shutdown.

## What each part covers

- The cache covers running servers and phones. A phone resolves the origins' names at its start and after each connection to a replica, because it otherwise needs them first for a request.
- A command has no cache, so it resolves all servers' names before any timeout starts. A name that has never resolved fails with its cause instead of a timeout.
- Connections try a name's addresses 250 ms apart, with alternating families (RFC 8305). The winner comes first from then on, also for datagrams, which used to prefer IPv4.
- A name's listener accepts both families. It used to accept only IPv4, so a name with only an IPv6 address could not work.

## Limits

A process that starts while DNS is dead has no addresses, and waits. A path that passes the TCP handshake and drops later packets is not raced.
Android keeps the multicast behavior of 0.4.0, because socket2 offers `IP_MULTICAST_ALL` only for Linux. That option has no test in the repository, because one needs two interfaces.
