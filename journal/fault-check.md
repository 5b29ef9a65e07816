# A black-box check of the promises

**Problem.** `xorcast check` reads records that the product's own harness writes, and that harness links the product's crates. Its partitions are TCP proxies, which leave datagrams alone and hide TCP's behavior on a slow link.
No workload has concurrent staff writes. Earlier independent checks were scripts that were not kept.

**Design.** `scripts/check-faults` runs `xorcast-fault-check`, whose author wrote none of the product. It depends on no crate of the product, and uses the command line, the HTTP API, the phone's console and gateway, and the servers' CSV logs.
[promise-list.md](promise-list.md) maps each promise to a rule, and a unit test breaks each rule.

| Choice | Alternatives, and why not |
| --- | --- |
| Each node has a network namespace with a TUN device, and the checker routes the packets | `netem` was absent from the kernel. Proxies need a rewritten configuration, which a change of the configuration replaces. The router needs no privilege beyond a user namespace, and is the reason for the finding on slow links |
| Each key has one writer, so a greedy assignment decides linearizability | A general search is exponential, and an abandoned write would stay possible for ever. The manual promises more: it never overrides a later one |
| The rules derive the envelope from the recorded faults | Trusting the scenario would leave the calm parts of the other scenarios unchecked |
| The first process of a PID namespace | No node outlives the checker, without a watchdog |

The default venue has 40 phones in 2 cells, of which 70% are suspended between requests, and makes about 4 requests a second, half of them in bursts. Four of its 16 clips change every 3 s on average. Give a run two idle cores and 1 GB of disk.
The seed fixes the choices, but not the processes' timing, so a failure keeps its `record.json`, which `--check-record` reads again.

## Findings

| Finding | How |
| --- | --- |
| [A delayed publication in one request undid a takedown](bugs/one-request-publication-undoes-takedown.md), and [did not say whether it was confirmed](bugs/one-request-publication-hides-confirmation.md) | The second showed in the first record. The first needed a directed trial: the load's clients close a connection that they abandon |
| On a link below about 0.45 Mbit/s, [a phone fetched from both origins at once](bugs/very-slow-link-receives-duplicates.md): 1.9 MB for a clip of 0.6 MB, and up to 97 s late | `LateRequest`, without any fault. The bytes per link and second showed a saturated link with few useful bytes, and the sequence numbers ruled out retransmissions. Fixed |
| A play's refused booking ended the response of an accepted request for the same version | `DroppedRequest`, once in about 40 runs. Fixed |
| [Late requests on Wi-Fi channels](bugs/late-requests-on-channels-at-saturated-origin.md) | `LateRequest`, `LatePlay` |
| A restore lost two placement reports that all replicas had confirmed 0.1 s earlier | `PlacementForgotten`. The phones repeated them after 14 s. The checker excused it at first; it is [fixed](bugs/restore-loses-confirmed-placement.md) |

## The latest check

Commit d847b691 ran 13 times for 180 s: all four scenarios, 3 and 5 replicas, with and without channels and a radio, and an upgrade from a build 30 minutes older. No rule but the deadlines broke, in 381,000 reads.
Of 3,563 requests within the envelope, 29 were late:

| Runs | Late | Explanation |
| --- | --- | --- |
| Seed 220 | 2, by up to 8 s | [Very slow links](bugs/very-slow-link-receives-duplicates.md) |
| Seed 508, `--channels --no-radio` | 13, by up to 120 s | The first five of the 9 requests are on very slow links. The 4 plays, up to 7 s late, are on links of 0.5 to 5 Mbit/s, and were not examined |
| Seeds 500 and 501, which shared two cores | 14, by up to 25 s | Probably a lack of CPU: the origins of both runs stopped sending in the same seconds, and the replicas reported overload. Seed 500 alone on two cores had none of 537 |

## Wrong guesses

- The late requests on slow links first looked like a planner that stops its relays after a takeover. The scenario `healthy` had them too.
- The rule for plays first read only `readable` events, which cover a prefix of the clip and so stop after a jump. It now also reads when each chunk of a response arrived.
- Any stall of 0.1 s first excused a deadline, which left half of them unchecked on a busy machine. Stalls of up to 0.5 s in total now do not.
- At idle priority on an overloaded machine, runs had 350 to 900 stalls, and their clusters did not recover within the runbooks' timeouts. No other rule broke. Read the count of stalls before you believe a `FailedStep`.
- Two runs seemed to fit on two cores, but left them 5% idle. The checker's timer is woken promptly even then, so its count of stalls misses starved servers. It should read the cores' idle time.

**Not covered.** A killed process loses no unsynced write, so a missing `fsync` goes unnoticed. The promise list names the other gaps.
