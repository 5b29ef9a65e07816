# The catalog on the phone

A feed needs 600 titles and posters at halftime. As a clip, a 7.7 kB poster took 17.9 s under load, and 12 of 20 were refused.

## Posters

| Option | Outcome |
| --- | --- |
| Small clips that are due at once | Each still costs an admission and a commit, and 600 per phone would swamp both |
| Files on the origin, fetched with the fill | A phone that is new at halftime, or a highlight, uses the capped origin |
| Bytes in the replicated state, sent by the coordinator (chosen) | No radio or origin traffic in any case, and they commit with the clip. The state and each backup grow by up to 40 MB. |

The coordinator's link is not free: 40,000 phones that each fetch 10 MB take 400 GB. They do so only outside a match, while
they may fill. During one, a phone fetches what its app shows, with at most 256 KiB in flight, because orders use the same connection.
Its requests stay at half of the replica's limit per phone, which would otherwise pause that phone's progress reports too.

A new phone in a live match, with 600 posters of 17 kB, on loopback, with the machine's load at 80 on 32 cores:

| Through the gateway | Listing | First 20 posters | All 600 |
| --- | --- | --- | --- |
| Nothing stored | 7 ms | 91 ms | 2.4 s, the rate limit |
| Stored | 6 ms | 48 ms | 0.8 s |

## The listing

| Option | Outcome |
| --- | --- |
| The whole listing at each change | 50 kB for each of 40,000 phones: 2 GB per highlight |
| Changes since a revision | Needs a revision per clip in the replicated state, tombstones, and a reset after a restore |
| 64 hashed buckets with digests (chosen) | About 1.3 kB per phone and change. No history, and a copy of any age converges. |

A first design held a request open at one replica until the next change. A paused replica would then have hidden every change, so
each replica announces its digest instead, and the phone asks one that has the newest.

Events are the difference between two listings, not a queue, so a slow app loses none and needs no limit.

## The current version

A read of `/clips/{id}` joins an open download, and the listing lags, so it could get a version that had just been replaced. An admission for each
read would be current, but it can be refused, and books the clip twice. Such a read, and `HEAD`, now ask one replica for its summary after a Raft
barrier, and wait for that listing: one round trip and one barrier. Refusing the read without a majority would stop a player whose download is
accepted, so after 2 s the phone serves it, unless its listing or one of its requests has shown a change.
