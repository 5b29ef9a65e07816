# One address on port 443

## Problem

With three replicas and two origins, a phone of 0.4.0 needed seven TCP ports, and each was the port on which its server listened. A tester's workaround, an edited file for the app,
lasted until the next change of the configuration: the phone adopted the cluster's addresses, stored them, and never connected again. A network with only a proxy did not work at all.

## Options

| Who selects the server | Why, or why not |
| --- | --- |
| A router of our own | Another process on the path of every byte, and venues already run one |
| The balancer, by ALPN | The server name would be the real host, but fewer balancers route by it |
| Any server, which forwards | A replica would carry another's phones, so its crash would be a double fault |
| **The balancer, by the TLS server name** | Chosen. Clients already verify a role instead of the name, so the name was free. As a subdomain of the dialed host, it lets venues share a balancer |

Only the last was built. An entry stands for all listeners, so the lists do not grow with the servers, and a move does not change them. `*.DOMAIN` covers balancers that read no names.

## What the design had to add

- **The race includes TLS.** At a fan's home, the venue's private address can be any device that accepts TCP. An attempt with a TCP connection holds the next back for 2 s instead of 250 ms,
  or a round trip above 125 ms would double the handshakes of a reconnecting venue.
- **A server refuses another listener's name.** All replicas share a certificate, so behind a round-robin balancer a phone would take one for another. The refusal is in the TLS handshake, so the race goes on.
- **Fallbacks instead of a check before the commit.** The operator's machine is not on the phones' networks, so it cannot prove that an address works. A phone keeps the app's addresses and the last four that worked.
- **The winner comes first for 5 minutes**, or until the network changes. Otherwise each origin connection outside the venue would wait 250 ms. Without the limit, one lost SYN would keep a phone on the public path.
- **The proxy comes last.** A phone that connected directly with 0.4.0 still does, and keeps its datagrams.

## Measured

From a phone's start until it has three replicas, on 2 cores, three runs each:

| Advertised | Time |
| --- | --- |
| `direct` | 34 to 37 ms |
| nginx | 32 to 35 ms |
| An address that drops packets, then nginx | 280 to 284 ms |

A burst through nginx was not measured. Behind a shared address, orders use TCP, where a lost packet delays the later ones.

## Limits

A phone that is offline for the whole overlap of an old and a new address needs an updated app. The staff's API is not routed. Only Basic authentication works at a proxy.
