# TLS, tokens and framing

## Problem

Each of 40,000 phones keeps a connection to every replica, and opens one to an origin only when it needs pieces. Handshake CPU is therefore on the path of every rescue and every restart, and per-connection memory is multiplied by 40,000.

## Decisions

| Question | Choice | Reason |
| --- | --- | --- |
| TLS provider | ring | It is a smaller C build than aws-lc, also for phones. It has no post-quantum key exchange; the hybrid key share would add about 1 kB in each direction to every handshake. The two were not benchmarked. |
| Server identity | The certificate names a role | Host names would need new certificates for a replaced replica and for the harness's proxies. One shared name would let an origin's key impersonate a coordinator. |
| Client identity | Signed tokens with an ID | An origin verifies them without the coordinator, and the same token works over HTTPS. Only revocations are replicated. |
| Session resumption | Off | Phones reconnect mostly after a server's restart, when its session cache is empty. |
| Buffers | Freed after each large message | An assignment of 600 entries would otherwise stay allocated on every connection. |
| Half-open connections | TCP keepalive after 8 s | A phone sends nothing to its standby replicas, so it would never notice that one had lost power. At 4 s, three connections would use about 75 of an idle phone's 100 bytes per second (computed). |
| Emulated round trip | Half in each direction, below TLS | Handshakes then cost their three round trips, as in a venue. Delaying only one direction would save a timer per message, but orders would arrive at once. |

## Wrong guess: the default key type

The first version assumed that `rcgen::KeyPair::generate` makes P-256 keys. It makes P-384 keys, for which ring has only portable C. In profiles of a run, that arithmetic took about 9% of all CPU time and 17% of halftime's. Keys are now P-256. Browsers, which open the dashboard, do not accept Ed25519 certificates.

## Wrong guess: the simulated bus needs no TLS

The bus server is a test tool, so its first protocol was plain TCP. But `xorcast init` configures one by default, and its clients presented the same bearer tokens that the coordinator and the origins accept. The options were not benchmarked:

| Option | Assessment |
| --- | --- |
| TLS for the whole connection | Encrypts every frame once per receiver, in the process that limits a real-time run |
| A one-time ticket from the coordinator | A phone could not join the bus while it reaches no replica |
| **TLS for the handshake, then plain TCP on the same socket** | Chosen: one more certificate and one handshake per connection, and no cost per frame |

An attacker on the path can still alter a phone's frames, as on a real radio. Operator connections stay in TLS.

## Datagrams and consent, at commit f87b6740

A datagram has a 64-bit channel ID, an increasing 64-bit counter and one message under AES-128-GCM, in at most 1,200 bytes. It uses the port of `phone_address` and the connection's `DatagramKey`. Heartbeats use datagrams on `peer_address`.

A phone answers on the planner's transport. After an answer on the connection, three datagrams open the path, until 25 s after the phone's last one. An unanswered `RequestLease` is repeated on the connection, which closes the path, so blocked UDP costs only packets.

`Status` tells every replica the phone's cell, offers, decoding rate, measured link and whether it shares; `Probe` asks for it. A phone shares only with consent, a radio link, battery and upload budget, of which placement may use half. It checks each order itself, and leaves a piece that it has not verified out of the XOR.

A sender needs a 5 s lease. `RequestLease`, `Announce` and some orders carry the planner's time, which `RenewLease` echoes. The lease runs from that time, so no delay or clock can extend it. An idle cell renews none, so its first request waits one round trip. Every order has the planner's time too, and a phone declines one that is over 5 s old, as after a suspension.

An unanswered lease request is repeated once, on the connection. The phone is then silent, and gets no request or `Probe` of its planner until it sends a message. Orders ask for up to 200 early renewals per second in a cell. A sender whose answer is 100 ms later than its last round trip gets no order until it answers.

On opt-out the phone purges its queued frames, and sends `EndLease` as a datagram, again after each further order. The planner reads all datagrams before each round. Because an opt-out could be queued, it pauses orders for up to 1.5 s while echoes are 100 ms later than usual, and orders to phones without UDP while its connections lag by 150 ms.
