# The independent promise check

The project's generator, harness and checker share their authors' assumptions. A model that wrote none of the code
therefore checked the promises with its own client, checker and workloads, which are not in this repository. It started
shortly before commit a966050 and ended at 2e16a19. A second model, which wrote none of the code either, repeated the
check at e3e7e57 and at 13aec20, and reviewed the changes to fault tests. A third such model did the same at a9525e7,
a fourth at 4cd4ef5, and a fifth at 39792f3. The findings' states are those of 39792f3.

## Promises

| Promise | Check |
| --- | --- |
| 1. A completed clip matches its published hash, and is not stale | The client's BLAKE3 of the body equals that of a version that was current at some time during the request |
| 2. An accepted request completes within 20 s, inside the fault envelope | Time from the request to the last byte |
| 3. A recorded placement survives restarts | Kill all replicas, pause all phones so that none can report again, replace the leader's disk, and read every acknowledged record from that replica |
| 4. An opted-out phone is not scheduled | No frame later than 50 ms, and no order later than 250 ms, after the phone has confirmed its opt-out, across its restarts too |
| 5. An accepted request is never dropped | No request fails, is refused after acceptance, or is open 90 s after the load ends |
| A refusal takes at most 3 s | Time to the refusal; a 503 needs `Retry-After` |
| A publication or takedown applies once its command returns | As for promise 1; a 404 needs a takedown |
| The origins stay under their cap | Their egress logs, for each second |
| A cache stays within its quota; a new phone does not share | File sizes; as for promise 4 |
| An API write never overrides one that was sent after it | Writes sent to a paused replica, then contradicted at another |
| A suspended phone delays no other request, and finishes its own | As for promises 2 and 5; only its own requests may be late |

## Method

**Real processes.** The client starts 3 replicas, 2 origins, a radio and 180 phones in 3 cells as the manual says, and
publishes 60 files of 0.5 to 1.5 MB. It sends 10 requests a second to gateways and consoles, against 4.5 Mbit/s per bus
and 7 Mbit/s of origin, and redraws 4 phones' consent a second. The first runs had faster links and refused almost
nothing, so they were no overload test.

| Faults, in the first check's last run of each scenario | Commit | Completed | Refused | Violations |
| --- | --- | --- | --- | --- |
| All replicas killed 4 times during placement; then one killed or paused every 9 s; same, empty and old disks | 2e16a19 | 707 | 92 | none |
| Opt-outs while the planner is paused for 0.3 to 3 s | 2e16a19 | 698 | 77 | none |
| 64% of sharers and the leader killed, and later paused | 2e16a19 | 694 | 70 | none |
| Peering switched off | 14f3c81 | 241 | 197 | none |
| Origins killed, paused and emptied, with a publication each time | f96cf6f | 705 | 36 | none |
| The serving origin's files damaged | f96cf6f | 526 | 29 | none |
| Publications and takedowns racing with requests and leader crashes; 2 replicas per phone | f96cf6f | 539 | 288 | none |
| Lying senders; damaged, truncated and deleted caches and indexes | f96cf6f | 645 | 96 | none |
| Phase changes, a rolling restart, a radio restart | f96cf6f | 621 | 155 | none |
| Tokens revoked during requests | f96cf6f | 162 | 18 | none; 7 explicit failures |
| Beyond the envelope: two replicas, all replicas, both origins, then every server killed | f96cf6f | 618 | 363 | 126 late, no other |

**Workloads.** 124 unusual workloads were written from the file formats alone and simulated, and 7 of them also ran on
real processes. They cover cells of 0 to 1,000 phones, 1 to 5 replicas, clips of 1 byte to 600 MB, deadlines of 3 to
60 s and round trips up to 600 ms. Another 600 were seeded combinations of small venues, moves and tolerated faults; 7
of these had late requests. The most serious finding came from the combinations: no workload with one unusual property
had shown it.

## Repetition at e3e7e57

Each scenario ran once, with the unchanged client, three at a time. Load averages were 73 to 370 on 32 cores, beside
simulations at the lowest priority. The client's timer did not stall during any late request inside the envelope.

| Faults | Completed | Refused | Violations |
| --- | --- | --- | --- |
| Replicas killed, paused and given empty or old disks | 673 | 75 | none |
| Opt-outs while the planner is paused | 650 | 96 | none |
| 64% of sharers and the leader killed, and later paused for 20 s | 688 | 126 | **4 late**, by up to 4.3 s (finding 14) |
| New: up to half of the phones, those with open requests, paused for 22 s; no server fault | 759 | 116 | **1 late**, by 1.2 s (finding 14) |
| Peering switched off | 251 | 193 | none |
| Origins killed, paused and emptied | 726 | 101 | none |
| The serving origin's files damaged | 465 | 42 | none |
| Publications and takedowns racing with requests and leader crashes; 3 replicas per phone | 614 | 279 | none |
| Lying senders and damaged caches | 664 | 88 | none |
| Phase changes, a rolling restart, a radio restart | 611 | 92 | none |
| Tokens revoked during requests | 170 | 9 | none; 5 explicit failures |
| Takedowns sent to paused replicas | 747 | 68 | **3 of 6 took effect**, and caused one wrong 404 (finding 10) |
| Beyond the envelope: two replicas, all replicas, both origins, then every server killed | 615 | 437 | 109 late, no other |

Of the 124 unusual workloads, 119 passed in the simulator. Two of the others lose their only replica or its disk, which
is beyond the envelope, and three show findings 6, 9 and 13. Five workloads also ran on real processes, and passed.
Of the 600 seeded combinations, 3 had late requests (findings 6 and 7); all three had them in the first check too.

**Finding 14.** The planner forgets a request whose phone has not reported for 6 s, and admission reuses its airtime.
When the phone returns, the request resumes with its original deadline, so it sorts before every request that can still
be on time. In the cell with the 4 late requests, about 20 overdue requests finished in the 7 s after the phones resumed.
Every bus sent at its full rate from the acceptance of those 4 to their completion, which rules out a lack of CPU. The
first check passed this scenario at 2e16a19; its phones and requests are drawn without a seed. The simulator cannot
find this, because workloads have no event that pauses a phone.

## Repetition at 13aec20

This commit gives an overdue resumed request a new scheduling deadline. The two scenarios of finding 14 ran three times
each, and the other eleven once, at load averages of 50 to 200.

| Runs | Result |
| --- | --- |
| The six runs for finding 14 | 4,277 completed, no violation. The longest wait of a request that was not itself paused fell from 24.3 s to 18.5 s |
| Nine other scenarios inside the envelope | No violation; longest wait 18.7 s |
| Takedowns sent to paused replicas | 3 of 6 took effect, and caused three wrong 404s (finding 10) |
| Beyond the envelope | 596 completed, 121 late, no other violation |
| 124 unusual workloads and 600 combinations, simulated | The same 5 and 3 fail as at e3e7e57, with the same counts |
| `xorcast workload stress --beyond-envelope --count 200`, with wipes restored | All pass |

The fix does not cover a request that resumes shortly before its deadline, or the resumed phone's own origin fetch: both
keep the original deadline. The pauses here lasted 20 and 22 s; pauses of 6 to 20 s were not tested.

## Repetition at a9525e7

**Real processes.** Each scenario ran once, five at a time. Simulations at the lowest priority raised the load average
to between 32 and 156, and the client's timer stalled for 0.5 to 3.2 s in total per run. No failure is attributed to the load.

| Faults | Completed | Refused | Violations |
| --- | --- | --- | --- |
| Replicas killed, paused and given empty or old disks | 681 | 40 | none |
| Opt-outs while the planner is paused | 670 | 88 | none |
| 64% of sharers and the leader killed, and later paused for 20 s | 697 | 72 | none |
| Up to half of the phones paused twice for 22 s | 820 | 66 | none |
| Peering switched off | 231 | 195 | none |
| Origins killed, paused and emptied | 747 | 67 | none |
| The serving origin's files damaged | 524 | 48 | none |
| Publications and takedowns racing with requests and leader crashes | 582 | 266 | none |
| Lying senders and damaged caches | 675 | 35 | none |
| Phase changes, a rolling restart, a radio restart | 632 | 101 | none |
| Tokens revoked during requests | 190 | 20 | none; 8 explicit failures |
| Takedowns sent to paused replicas | 717 | 44 | none; 0 of 6 took effect |
| New: a third of the phones paused for 1, 4, 7, 11, 15 and 19 s | 877 | 105 | none |
| New: 100 pauses of 1 to 19 s, each 0 to 60 ms after the phone's request | 736 | 161 | none |
| New: 60 requesters' caches damaged before or after their requests | 588 | 86 | none |
| New: 60% of phones request each of two new clips; 4 sharers lie, 30% opt out and 30% crash | 629 | 118 | none |
| New: writes of the phase, peering, a forecast and the seat map sent to paused replicas | 744 | 49 | none; all 24 got a 503 |
| New, beyond the envelope: both origins stay down | 362 | 30 | none |
| New, beyond the envelope: both origins stay down, and up to 6 sharers lie | 384 | 40 | none |
| Beyond the envelope: two replicas, all replicas, both origins, then every server killed | 656 | 348 | 130 late, no other |

Every accepted request of a paused phone finished; the longest took 83.5 s.

**Simulator.** All seeds and families below the second row are new.

| Workloads | Count | Failed |
| --- | --- | --- |
| Unusual workloads; five also ran on real processes, and passed | 124 | 2, which lose their only replica or its disk |
| Seeded combinations 1 to 600 | 600 | 0 |
| Seeded combinations 70,001 to 72,400 | 2,400 | 1 (finding 17) |
| Combinations with phone pauses of 1 to 19 s | 400 | 0 |
| Combinations with a crowd for a new clip | 400 | 1 (finding 15) |
| No fault; a crowd for a new clip that takes 8 to 24 s of the bus | 200 | 3 of the 61 with 30% loss (finding 15) |
| Single pauses; repeated pauses of 0.5 to 1.5 s; requesters' caches damaged; crowds with sharer loss and liars; three replica faults 3 to 7 s apart with 65% opting out | 16 each | 0 |
| Up to 2,500 of 8,020 phones move to an empty cell | 12 | 0 |
| Requesters alternate between two cells every 0.3, 0.8 or 2 s | 16 | 4 of the 7 with 0.3 s (finding 16) |
| One requester; 1 to 3 of its 4 to 12 senders lie; an origin of 0 or 50 Mbit/s | 60 | 13 (finding 18) |
| `xorcast workload stress --count 200 --seed 90001`, with `--beyond-envelope` and with `--phone-pauses` | 200 each | 0 |

A paused phone's own late completion or late refusal is not counted as a failure. A first version of the workloads with
few senders tested nothing, because admission refused all 30 requests.

These seeds find few faults: cbd2ab5 fails only 3 of the first 600 new combinations, against 0 now. On those 600, the new
reserves lower the mean served share from 55.2% to 54.4%; 18 lose more than 10 points and 6 gain as much. Two venues of
8,020 phones with an empty cell, at the reference rates per phone, changed by at most 0.2 points.

**Finding 15.** One cell has 200 phones, a bus of 200 Mbit/s with 30% loss and an origin of 250 Mbit/s. Within 1 s, 160
requests arrive for a new 300 MB clip, and 61 are accepted. Bus and origin then stay saturated until 4 s after the
deadline. The workload fails at 25% and 27% loss too, and passes at 5%, 15%, 20% and 22%. The probable cause, not isolated
by an experiment: peers exchange only 1.25k + 8 pieces of an unplaced clip. Above 20% loss those run out, and each repeat
serves only the receivers that lost that piece, while admission has charged one shared stream at the mean loss.

## Repetition at 4cd4ef5

**Real processes.** Each scenario ran once, seven at a time, beside simulations at the lowest priority. That was too
many: load averages were 35 to 232, so a late request might have been inconclusive. None was late inside the envelope.
The client's timer stalled for 0.4 to 1.9 s in total per run.

| Faults | Completed | Refused | Violations |
| --- | --- | --- | --- |
| Replicas killed, paused and given empty or old disks | 684 | 68 | none |
| Opt-outs while the planner is paused | 717 | 63 | none |
| 64% of sharers and the leader killed, and later paused for 20 s | 687 | 58 | none |
| Up to half of the phones paused twice for 22 s | 875 | 53 | none |
| Peering switched off | 208 | 241 | none |
| Origins killed, paused and emptied | 720 | 95 | none |
| The serving origin's files damaged | 452 | 52 | none |
| Publications and takedowns racing with requests and leader crashes | 622 | 299 | none |
| Lying senders and damaged caches | 648 | 78 | none |
| Phase changes, a rolling restart, a radio restart | 631 | 123 | none |
| Tokens revoked during requests | 168 | 4 | none; 6 explicit failures |
| Takedowns sent to paused replicas | 761 | 65 | none |
| A third of the phones paused for 1 to 19 s | 865 | 72 | none |
| 100 pauses, each 0 to 60 ms after the phone's request | 787 | 91 | none |
| 60 requesters' caches damaged | 576 | 88 | none |
| Crowds for two new clips, with liars, opt-outs and crashes | 593 | 163 | none |
| Other writes sent to paused replicas | 722 | 75 | none; all 24 got a 503 |
| Beyond the envelope: both origins stay down | 382 | 68 | none |
| Beyond the envelope: both origins stay down, and up to 6 sharers lie | 353 | 66 | none |
| Beyond the envelope: two replicas, all replicas, both origins, then every server killed | 638 | 388 | 125 late, no other |
| The workload of finding 15, with `xorcast run`, at load averages of 23 to 47 | 73 | 162 | none |

Every accepted request of a paused phone finished; the longest took 73.1 s.

**Simulator.**

| Workloads | Count | Failed |
| --- | --- | --- |
| Unusual workloads | 124 | The same 2, which lose their only replica or its disk |
| New seeded combinations, 94,001 to 94,600 | 600 | 1 (finding 19); 0 at a9525e7 |
| The stored workloads of findings 6, 7, 15 and 16 | 12 | 0 |
| That of finding 13, at scales 4,000 and 5,000 | 2 | 0 |
| Those of findings 17 and 18 | 4 | 4 |
| Combinations with phone pauses; with a crowd for a new clip | 400 each | 0 |
| No fault; a crowd for a large new clip; half of the seeds are new | 400 | 0 |
| Single pauses; repeated pauses; damaged caches; crowds with faults; three replica faults; alternating cells | 16 each | 0 |
| Moves to an empty cell | 12 | 0 |
| One requester with few senders, of which 1 to 3 lie | 60 | 13, as before (finding 18) |
| New: a few requests on a bus with 15% to 30% loss in bursts, then a crowd for a new clip | 200 | 0 |
| New: 3% or 10% of requesters leave an overloaded cell and return, once or repeatedly, after 0.15 to 8 s | 60 | 0 |

A paused phone's own late completion or late refusal is not counted as a failure.

**Finding 19.** One cell has 200 phones, of which 4 lie. Its bus has 1,600 Mbit/s with 30% loss, the origin has 50 Mbit/s,
and the deadline is 40 s. Three requests for a republished 150 MB clip take 42.5 to 44.1 s. One copy takes 24 s of the
origin, which is at its cap throughout. The workload passes without the liars or without the republication, and still
fails without its moves and cache damage. The probable cause, not isolated: the origin has no reserve for the repair.
It passes at a9525e7 and b5df19a (34.8 s), and fails from 240cbda on. Whether that commit causes the defect or only exposes it
is unknown. a9525e7 passes all 600 new combinations, with a mean served share of 57.6%, against 57.4% now.

**Finding 20.** The fix of finding 15 refuses nearly the whole crowd. Of the 160 requests for the new clip:

| Bus loss | 5% | 15% | 20% | 22% | 25% | 27% | 30% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Served | 100 | 82 | 38 | 1 | 11 | 1 | 1 (3 on real processes) |

At 30%, the origin alone serves that request, and no phone sends more than 0.1 MB. On real processes, the share served
on time fell from 39.1% to 31.1%, and by bytes from 18.5% to 4.0%. The mean served share of the 200 earlier crowds without a
fault fell from 24.2% to 22.8%; one that had no late request fell from 42% to 3%. No other repeated family lost more than 0.4 points.
The bus can carry more: 240cbda serves 51.9% on time, with 6 requests late by up to 0.2 s, and 7fd5067 serves 32.3%.

## Repetition at 39792f3

**Real processes.** The same 20 scenarios ran seven at a time, beside simulations at the lowest priority, at load
averages of 37 to 175. The client's timer stalled for 0.4 to 2.6 s in total per finished run.

| Runs | Completed | Refused | Violations |
| --- | --- | --- | --- |
| 15 scenarios inside the envelope | 9,278 | 1,626 | none; 6 explicit failures after revocations |
| Origins killed; sharers killed: first runs, both aborted | 717; 700 | 141; 67 | none before the abort |
| The same two, second runs | 728; 690 | 95; 75 | none |
| Beyond the envelope: both origins stay down, without and with liars | 394; 391 | 68; 56 | none |
| Beyond the envelope: two replicas, all replicas, both origins, then every server killed | 619 | 412 | 121 late, no other |

The two runs aborted in the final check of promise 3, after their other checks had passed. The shell that started them
exited while their phones were paused. On this machine that ends a paused process with SIGHUP, as a test with `sleep` confirmed.
Every accepted request of a paused phone finished; the longest took 80.9 s.

**Simulator.**

| Workloads | Count | Failed |
| --- | --- | --- |
| Unusual workloads | 124 | The same 2, which lose their only replica or its disk |
| New seeded combinations, 250,001 to 250,600 | 600 | 0; also 0 at 4cd4ef5 |
| The stored workloads of findings 6, 7, 15, 16, 19 and 20 | 13 | 0 |
| Those of findings 17 and 18 | 4 | 4, as before |
| The earlier crowds for a new clip: in combinations, with faults, without faults, and on a lossy bus | 1,016 | 0 |
| New: finding 19 with other simulator seeds, half of them with other liars | 100 | 0; 36 at 4cd4ef5 |
| New: its bus and origin, with 4 liars and an unplaced clip | 200 | 0; also 0 at 4cd4ef5 |
| New: no fault; a crowd for a clip of which the sharers' quotas hold 0.1 to 1.5 copies | 200 | 0; also 0 at 4cd4ef5, but see finding 22 |
| The [remaining failures](admission.md#remaining-failures) of the authors' 12,800 seeds | 4 | 4, with the same figures at 4cd4ef5 (finding 21) |

At the authors' rate of 1 failure in 3,200, most samples of 600 seeds have none, so this one does not show that none remain.

**Finding 22.** The fix of finding 19 lowers the mean served share of the crowds for a partly cached clip from 24% to 21%.
Of the 200, 19 lose more than 10 points and 1 gains as much. The worst falls from 87% to 21%: 160 requests for a 250 MB
clip, 0.4 copies in the sharers' quotas, a bus of 200 Mbit/s with 5% loss and an origin of 250 Mbit/s. Its longest wait
was 10.8 s at 4cd4ef5, so the capacity exists. The means of the combinations and of the earlier crowds changed by less than 0.1 points.

## Findings

| | Finding | State |
| --- | --- | --- |
| 1 | Late requests **without any fault**. Admission charged a clip's requesters the maximum of their needs. If they lack different pieces and the cell has only about k, the cost is the union. One 150 MB clip, a 60 Mbit/s bus, a 10 Mbit/s origin and 130 MB quotas on a third of 300 phones: 55 late simulated, 57 on real processes | Fixed at the second attempt; the first left 6 late. The longest wait is 18.1 s, simulated and on real processes |
| 2 | A running origin served damaged files indefinitely, although the other had intact copies: 7 accepted requests failed, 33 were late | Fixed by a CRC at each read |
| 3 | Accepted requests of a phone with a revoked token stayed open, without an event | Fixed: they fail explicitly |
| 4 | `peering off` made 25 accepted requests late, by up to 9 s | Fixed: they finish on the radio |
| 5 | An equal origin share per cell refused most requests for a new highlight: 67 of 302 served in a burst, 16 of 730 for a 600 MB clip, and 0 of 183 with four empty cells | Fixed by pooling the reserve. The served shares rose from 44%, 52% and 34% to 100%, 88% and 76% |
| 6 | A requester can be late after a move to an empty cell, or when many move at once. With finding 5 fixed, its third workload has 5 such requests, late by up to 14 s | Fixed: that workload and both seeded combinations pass. The manual now also limits moves; see findings 16 and 17 |
| 7 | Admission trusts the record of the requester's own cache. Undiscovered damage there makes that request late if bus and origin are slow for the clip | Fixed: the phone verifies its cache before it announces the acceptance |
| 8 | One request took 23.1 s after 60% of 200 phones opted out, with an origin of 50 Mbit/s and a round trip of 120 ms | Fixed: the longest wait is 18.1 s. The repetition did not isolate which change fixed it |
| 9 | With `origin_mbit_s = 0`, three lying senders left 69 requests open, because a repair needs the origin's symbol hashes | Fixed: none is open or late, also on real processes. Finding 18 remains |
| 10 | A takedown on an open connection to a paused replica took effect when it resumed, and removed a newer version (3 of 3; 0 of 3 if the client had closed the connection) | Fixed: 0 of 6 takedowns and 0 of 24 other writes took effect |
| 11 | The simulator never recovered after two of three replicas were emptied (17% served; real processes 93%), and kept its majority after two leader crashes (100%; real 53%) | Fixed: 86% and 52% |
| 12 | Bytes by source included padding, so the cache bytes of tiny clips exceeded what any cache could supply | Fixed |
| 13 | Negative phone IDs are refused, and spaces around a workload's clip IDs are removed. At `--scale 20000` (7.5 kB clips), 9 requests were late and 2 unfinished; 8000 passed | The IDs are fixed. Scales above 5,000 are now refused, a limit that the original format does not have; 4,000 and 5,000 pass |
| 14 | When many paused phones resume, their overdue requests take priority and make other phones' requests late, inside the envelope | Fixed, for pauses of 0.5 to 22 s |
| 15 | Late requests **without any fault**, when a crowd requests a new clip that fills a bus with 25% loss or more: 41 late simulated, and 44 on real processes, by up to 4.9 s | Fixed: none is late, simulated or on real processes. Finding 20 is the cost |
| 16 | A requester that changes cells every 0.3 s is late by up to 0.5 s, although only 2 of 150 move. A planner ignores a request after its 8th takeover, so the phone falls back to the origin. These runs also have one or two changes of planner without a fault | Fixed, also for a change of cells every 0.15 s |
| 17 | With a 40 s deadline, 158 moves among 320 phones and 10 receivers at 40% loss, a request for 600 MB took 40.7 s. Its own phone had no fault. It is on time without either the moves or the losses | **Open**, minor: one request takes 40.3 s. The manual lists it as a known gap; the original design does not exclude it |
| 18 | If half of 4 or 6 senders lie and there is no origin, a request takes 25 to 105 s. If 3 of 4 lie, it stays open without an event; with an origin of 50 Mbit/s it takes 26.5 s | Unchanged, beyond the envelope. The manual now says that such a request stays open until an origin serves it |
| 19 | With 4 liars among 200 phones and a slow origin, 3 requests for a republished clip are late by up to 4.1 s | Fixed: the longest wait is 38.5 s of 40 s, and the served share rose from 56.5% to 89.5% |
| 20 | Above 20% loss, admission refuses nearly all of a crowd whose new clip fills the bus | **Open**, unchanged. It breaks no promise |
| 21 | Four small overloaded venues, found by the authors, have late requests: 26 by up to 7.2 s after 29 moves among 350 phones, with new clips; 2 by up to 2.1 s after 10 of 150 phones and the leader crash; 2 by 0.6 s in a tolerated cell outage; 1 by 0.4 s after a move to an empty cell. Each passes without its moves, phone crashes or outage | **Open**, inside the original design's envelope. The manual lists them as known gaps; the first was not traced, so its match is only probable |
| 22 | Since the fix of finding 19, admission refuses more of a crowd for a partly cached clip | **Open**. It breaks no promise |

No run gave a wrong or stale clip, a lost placement record, a transmission without consent, or a panic.

## Review of changed fault tests

The authors of these tests changed them. A wrong test may only be replaced by one that is as strict.

| Change | Was the old test wrong? | Is the new test as strict? |
| --- | --- | --- |
| A crashed mock phone no longer changes its consent (bad3897) | Yes. A crashed phone opted out without a message, and the test failed the planner for not knowing | **Yes.** The random sequence is unchanged. The assertions on consent, on lease expiry and on orders to crashed senders after 1 s remain |
| Mass crashes keep the request load constant (fe96018) | Too lenient. The crash removed its victims' requests, and so freed airtime | **Stricter.** In two reference cells, 925 phones crash and none of 750 requests is excused. Crashes of requesters remain in `sender-crash` (15 of 750) and in the planner's test |
| `origin-crash` kills origin 0 (a070644) | Too lenient. Half of the draws killed the idle standby | **Stricter.** Origin 0 holds the cap lease and takes it back after a restart. The removed draw changes the workload of every seed with this fault, so regression seed 363 no longer replays the workload that failed |
| Schedules beyond the envelope wipe no disk (fe96018) | Partly. A wipe could empty a majority of the disks, which promise 3 excludes | **No.** It also removed the wipes of a minority. The exclusion is unnecessary for seeds 1 to 200: the 112 with a replica crash pass with a wipe at every recovery. Wipes remain tested inside the envelope and on real processes |
| Schedules beyond the envelope accept `publish_time_mismatch` (c5a2532) | Yes. No publication can commit without a majority, which is lost for up to 25 s | **No.** It accepts early publications, any delay, and schedules that keep their majority. Only 4 of seeds 1 to 200 need it; each has `quorum-loss`, and publishes within 2.8 s of the replicas' restart. A limit of 10 s from the majority's return would be as strict |

Commit 13aec20 restored the wipes, and accepts `publish_time_mismatch` only in schedules with `quorum-loss`. In those
schedules, the time of a publication was still unchecked. The changes from cbd2ab5 to a9525e7:

| Change | Verdict |
| --- | --- |
| Schedules beyond the envelope accept only `publish_delayed_by_quorum_loss` (11ed50e) | **Stricter**, and as strict as the original test can be. An early publication fails, and so does one more than 10 s after the majority's return |
| The workload of seed 363 is stored (9b5176b) | Restores the regression test |
| The checker excuses a late request whose own phone was paused (2e3e2a7) | **As strict** for all earlier workloads, which have no pauses. The excuse has no bound, so no test would notice a pause of 1 s that costs minutes |
| The new test of unplaced clips expects 30% served of seed 4391, instead of 40% (a9525e7) | **The limit was wrong, but its replacement is less strict.** It was lowered after a failure at 37.9%. Neither version reaches 40%: cbd2ab5 serves 24.8% with 59 late, and the origin is at its cap for most of the run. The promises are checked as before and cbd2ab5 still fails, but a fifth of the served requests could be lost unnoticed. A limit of 37% would detect that |

## Review of the manual at a9525e7

| Statement in docs/guarantees.md | Objection |
| --- | --- |
| Promise 2 holds inside the envelope | Finding 15 has no fault. The section on known gaps was removed, and the README still refers to it |
| The sum of lossy receivers, repairs and inflow "is beyond the envelope if it exceeds that slack" | This is circular: an operator cannot evaluate it, and it excuses any such late request. It contradicts "all of these at once" and the design's few receivers at 40% loss. It describes a known gap |
| The envelope limits moves to `tolerated_moving_share` | The design backs every handover with the origin. The limit is measurable, but narrower |
| Beyond the envelope, accepted requests finish late | Not without an origin (finding 18) |
| A suspended phone can miss its own deadline | Unavoidable, but the size is not stated. Of 117 requests paused for 1 to 2 s, 4 were late, and one took 33 s |
| The phone verifies its cached pieces before the app hears of the acceptance | A cache that is not verified by the decision timeout counts as intact |

## Review of tests and manual at 4cd4ef5

Since a9525e7, no test was removed or weakened, and six stored workloads were added.

| Change | Verdict |
| --- | --- |
| Seed 4391 must serve 37% instead of 30% | **Stricter** |
| After that limit failed at 36.9%, `RATIO_TOLERANCE` rose from 0.01 to 0.03 | The test is unchanged. The constant limits an estimate that had no limit at a9525e7. None of 600 crowds without a fault has a late request |
| After the 45% limit of `repeated-handovers` failed at 43.0%, a returning phone counts as inflow once | The test is unchanged, and its workload serves 53%. None of 76 workloads with returning phones has a late request |
| The new `crowd-on-lossy-bus` must serve 30% | It detects late requests, but not finding 20: the requests for other clips alone are 31.9% |
| An isolated planner reports no load; scales above 5,000 are refused | No test was added for either |

The manual now answers the objections above, and lists known gaps. Three inaccuracies remained in docs/guarantees.md:

- Promise 2 is said to hold with "a few lying senders", and no known gap covers finding 19. "A few" should also be relative to the number of senders (finding 18).
- "A planner takes one request over at most 8 times" no longer holds for a phone that returns before its deadline. It keeps its allowances, so their bound holds.
- The known gaps link to a section "Remaining failures", which journal/admission.md does not have.

## Review of tests and manual at ab9a243

This commit has the product code of 39792f3. Since 4cd4ef5, no test was removed or weakened, and one stored workload and
two tests were added. One of those, for an isolated planner, was then made **stricter**: its partition lasts 28 s instead
of 8 s, with a quarter of the origin and the same assertions.

The three inaccuracies above are corrected. One remains: the manual says without qualification that promise 2 and the
admission invariant hold inside the envelope, and does not say that most of its known gaps are inside it.

## Check of release 0.2.0 at 0a1b590 and ca4f3dc

Another model that wrote none of the code checked the promises above, and these new ones, with its own streaming client.

| Promise | Check |
| --- | --- |
| A player gets only correct bytes | Every body, cut-off body and range is compared with the published file, byte by byte |
| A stream that cannot finish is no short success | The body ends short of `Content-Length`; one terminal event follows each acceptance |
| A stream's URL pins its version | The URL is read again up to 25 s after completion, across replacements and takedowns |
| A low rendition needs an opt-in | Half of the console and `/streams` requests opt in; `/clips` never does |
| A recorded piece is stored and correct | The slots of each phone's cache file are compared with the origin's pieces, and counted against the replicas' records |

The venues have 72 or 108 phones, 40 MP4 files of 607 kB with low renditions, and 5 to 8 requests a second against
3 Mbit/s per bus and 4 Mbit/s of origin. The table is for ca4f3dc, with all scenarios running at once at load averages of 16 to 36.
The first four also replace and take down popular clips throughout.

| Faults | Original | Low | Refused | Violations |
| --- | --- | --- | --- | --- |
| The leader killed, paused or emptied every 10 s | 373 | 54 | 122 | none |
| Origins killed, paused, emptied and damaged | 331 | 42 | 104 | none |
| All packets from the leader or the serving origin dropped for 7 s, five times | 470 | 69 | 137 | none |
| Requesters killed, terminated, paused or their caches damaged; 6 malicious phones | 274 | 34 | 85 | none |
| A new popular clip; then 60% of the sharers, the leader and an origin killed together | 314 | 34 | 41 | none |
| Placement over the radio with 6 malicious phones, 16 empty caches, a phone killed each second and three leader crashes; then all replicas killed and one emptied | 22 | 0 | 0 | none in 381,342 recorded pieces |
| Three configuration changes, then key rotation, rolling restarts and retirement | 794 | 8 | 10 | none |
| Upgrade from 0.1.0 after SIGKILL, then low renditions, an emptied replica and `clip segment` | 241 | 20 | 27 | none in 338,758 recorded pieces |
| `config set scheme=origin` during the match | 158 | 14 | 142 | **59 late**, by up to 20.8 s |

In the other rows, the longest wait of a phone that was not paused was 18.7 s. Of the repeated reads, 107 came after a
replacement or takedown. The fill of the sixth row was 95% complete when the scenario ended.

At 0a1b590 only, these also passed: 500 phone pauses; a backup of 0.1.0 restored and segmented; servers that were down during a
change or a rotation; six servers with differing settings; a clip lost on both origins; streams ended by revocation,
cancellation, signals and closed input; and about 90 cases of bad files, options, CSV, conditional requests and half-sent
requests. Killing every server made 3 requests late and broke nothing else. An independent scorer found no violation in the
frame traces of two `run` and seven `simulate` results with low renditions and a warm-up.

| Finding, open at ca4f3dc | Evidence |
| --- | --- |
| A configuration change during a match can take capacity from accepted requests | `scheme=origin` as above. At 0a1b590 it made 13 requests late, `bus_turnaround_us=50000` 19, and a sixth of `bus_mbit_s` 1. Seven other keys made none late. |
| Phones and coordinator disagree on whether a fill is complete | After a top-up with consent changes and peering switched off and on, all 36 phones report completion, but the coordinator counts 21 to 25 and lacks 12 to 26 pieces. It happened in 3 of 3 runs, and not in a plain top-up. |
| A harmless error is reported | A phone that starts with an empty cache during a match reports "the fetch exceeds the authorized amount", and then fills. |

One phone process vanished without a log line at 0a1b590, while the client had it paused. The signal's source was not found, and
four more runs of that scenario did not repeat it. The client's first version wrongly expected a `refused` event from
`/streams`, which refuses with status 503 or 404; the scenarios concerned were repeated with the corrected client.

| Test change since 1d83bda | Was the old test wrong? | Is the new one as strict? |
| --- | --- | --- |
| `full_disks...` has a phone at each replica | Yes: its only writer stopped if that replica failed first, so no second disk filled | Yes. The limits are unchanged, and it checks three phones' records. |
| Recovery tests wait for the replicas, not the origins | Yes, now that an origin without the catalog's clips is not ready | Yes; their assertions concern the replicas |
| `wrong_symbols_are_replaced_by_peers...` starts at 5 s, not 0 | Outdated: it fails, because an urgent segment is now repaired from the origin | Yes, together with the new test of a first segment's repair |
| `planner_that_sends_orders_but_no_replies...` has 100 pieces, not 4 | Outdated: with 4 pieces the planner is now reported earlier than the test allows | The same exact timeout, but only for the larger clip |
| The report of undecodable frames is due after `URGENT_PROGRESS_INTERVAL` | Outdated | Stricter |
| The planner's mock phones use segments, report sooner when urgent, and pay the turnaround | Outdated | The assertions are unchanged |
| The disk space test has 9,000 clips, not 50,000 | Yes: that exceeds the catalog's limit | Yes, but it now needs 180 TB to be unavailable instead of 1 PB |

No seed or minimum share of the stored simulator workloads changed. The two delivery tests were also run with their old values;
the other verdicts come from reading the diff. Not checked: power loss, clock skew beyond the given example, UDP multicast,
the bindings, moves on real processes, memory use, and the dashboard.

## Repetition of the 0.2.0 check at 4b3a9e2, 14ce0f6 and e1f4d15

The planner, admission and the allocation changed after ca4f3dc. The nine scenarios above and further configuration changes were
repeated at the first two commits, at load averages of up to 62. At e1f4d15, only the scenarios with leader, origin, phone and mass
faults were repeated. None had a violation, and the longest wait was 18.7 s. The 13 reproductions of the faults of 0.1.0 other
than mass moves passed at the first two commits.

| Earlier finding | Result |
| --- | --- |
| Configuration changes during a match | Fixed. Changes of 13 keys were refused, including the three that had made requests late. Permitted changes, and `scheme=origin` in the phase `closed`, made none late. |
| Disagreement on a complete fill | Fixed in af103d7. During a match a phone stops at 99% of the earlier clips' pieces, but the coordinator required all. Both now use one rule, and their counts agreed in 2 of 2 runs. |
| The harmless error of an empty cache | Not examined again |

Late requests in the simulator when 60% of the phones move, one seed each. The setting is `tolerated_moving_share`.

| Move | Setting | 4b3a9e2 | 14ce0f6 | e1f4d15 |
| --- | --- | --- | --- | --- |
| 40 cells to three, over 20 s | 0.1 | 0 | 0 | not run |
| 8 cells to one, over 10 s | 0.6 | **60** | **47** | 0 |
| The same | 1 | 0 | 0 | 0 |
| 8 cells to a lossy one, over 20 s | 0.6 and 1 | 0 | 0 | 0 |

New seeds of `workload stress` at af103d7 had late requests in 2 of 550 `random-crowds` schedules (910118 and 920178, up to 21.3 s)
and in none of 1,800 of four other presets. At 14ce0f6 those two passed, but 1 of 400 further `random-crowds` seeds failed (930138,
20.3 s). All three pass at e1f4d15, where no new seeds were run, so that failure kind is not shown to be gone.

After `clip segment`, the allocation took about 10 s or more under load. Where the next match began first, it stayed outdated while
requests were open, and the phones stored no piece of the new encodings. Those runs checked no recorded piece, and had no late request.

| Test change | Is the new one as strict? |
| --- | --- |
| A top-up may shrink 10 clips for each 6% of the highlight, not 10 in all | No: the limit became 31 and 166 where 6 and 2 change. It is 10 again. The limit on direct downloads now covers only the `origin` scheme, because the others fill over the radio. |
| A half fill stores the largest fractions first, not half of each clip | The old test was outdated, but the new one had no bound for ranks 100 to 499. It has one now. |
| A low rendition has at least 280 available pieces, not more than 280 | Yes in effect: 280 rebuild it |
| `plan_varies_each_parameter...` omits the cell of 30 phones | No. Cells of 30, 60, 120 and 240 phones serve 82%, 95%, 86% and 73%, so the old comparison of the two ends fails. The smallest cell is now unchecked. |
| The schedule test for moves has a new expected value | It follows the changed model |

The other changes to existing tests only add cases.

## Failures attributed to the machine

In the first check, nine real-process runs had 3 to 43 late requests, by up to 3.9 s, and two had refusals that took over 3 s, at load
averages of 110 to 264 on 32 cores. In the five runs whose frame logs were examined, the throughput of all buses and of
the origin fell together. Two unrelated clusters showed this in the same 13 s, and the client's own timers were 1 to 2 s
late wherever they were measured. Those fault sequences passed under less load, except the one of finding 10, which was not
repeated there. The time budget does not cover a machine that lacks CPU for several seconds.

One run ended because a paused replica disappeared without a log line. A stopped process cannot exit by itself; the
signal's source was not found.

## Not checked before release 0.2.0

Power loss, full disks, network partitions, clock skew, lying receivers, UDP multicast, and more than 300 real or 8,020
simulated phones. That a phone verifies and syncs pieces before it reports them was only read in the code. The records of
frames, orders and egress are the product's own logs. The review read the changed tests and ran the generator and the
simulator; it did not run the tests' earlier versions.

## Check of release 0.3.0 at 3f0f300

A model that wrote none of the code checked the promises above, and the new stall reserve, on a release executable. Later
commits change the planner again, and are not covered. Each scenario ran once, at load averages of 12 to 74 on 32 cores.

**Own client.** The streaming client of the 0.2.0 check drove 60 phones in 2 cells, and compared every body with the published
bytes. Each scenario ended by pausing all phones, killing all replicas, emptying the leader's disk and reading every placement record.

| Faults | Completed | Refused | Longest wait | Violations |
| --- | --- | --- | --- | --- |
| The leader killed, paused or emptied six times; 15 replacements and 4 takedowns | 298 | 25 | 17.3 s | none |
| 70% of the phones opted out, and the leader killed | 237 | 26 | 16.7 s | none |
| 45 requesters and, twice, the radio paused for 1.4 s | 302 | 20 | 17.8 s | none |
| Each origin killed and paused | 297 | 22 | 16.5 s | none |
| Four clips published during the match, each followed by a leader crash and a phone crash | 93 | 0 | 6.4 s | none |

**Generated workloads.** An independent scorer read the frame traces of 8 `run` and 4 `simulate` results, and agreed with the
checker on each. All had seeks and low renditions.

| Runs | Result |
| --- | --- |
| 8 on real processes, with 200 or 600 phones: leader crash, pause, wipe and partitions, rolling restart, origin crash, mass opt-out, crash and move, cell outage, stalls, malicious senders, radio placement | 1,693 completed, 98 refused, no violation; longest wait 19.1 s |
| 15 simulations of `realistic` with 4,000 phones, a server fault and a fault of sharers or cells, 14 of them with a stall of every requester; one of a mass move with peaked arrivals | 1 late by 0.06 s, outside the envelope: 3 s of stalls, and 21% sharers |
| `reference` with front-loaded arrivals and a mass move | None of 8,188 late |
| 2,250 new seeds of six stress presets | **1 late inside the envelope** |
| Seven seeds that failed at aaa09c1, from its generator | Four pass. `random-crowds` 300115 and `random-combinations` 409087 and 409162 are late, with too few sharers for the envelope. |
| 17 scripts that reproduce faults of 0.2.0 | All pass. That of the reused revision now stops at the restore's confirmation; it also passes with that step added. |

| Finding | Evidence |
| --- | --- |
| A tolerated stall makes a request late when the origin is at its cap | `workload stress --preset random-mixed --seed 7720081 --count 1`: 21.02 s, after 40 of 100 phones crash and the requester stalls for 1.5 s. It passes without requester stalls, and takes 20.14 s without malicious senders. The cause is not traced. |
| `/clips/{id}` can serve the previous version just after a replacement or takedown has returned | Only while the phone has an open download of that clip: 5 of 10 tries, and never at the next read 50 ms later. The manual states it, and aaa09c1 does it too. |
| Seeks wait for seconds in a small, overloaded venue | With 200 phones at three times the forecast demand, the median is 5 to 10 s in six of seven runs. It is 0.3 s with 600 phones at the forecast demand. This is a target, not a promise. |

| Change since aaa09c1 | Verdict, from reading the diff |
| --- | --- |
| The checker | **Stricter**: it no longer excuses pauses of up to 1.5 s. Its notes on the envelope and on a late replay excuse nothing. |
| `workload stress` | **Looser**: late requests that it classifies as outside the envelope are printed, but no longer fail the command. The tests' `test_fault_schedule` does not use that classification. |
| The generator | No easier. The random presets add stalls; without them, the seven seeds above give identical clips, phones and events. |
| `range_requests_reuse_the_download_and_are_never_stale` waits for the download before the takedown | The assertions are unchanged, but it no longer meets the second finding, which its name excludes. |
| `playback_continues_after_a_seek_before_the_download_ends`, which is new | **Loosened twice.** 351c5a8 dropped the comparison with the file's bytes. bd6c168 dropped the `faststart` MP4, reports two of three seeks explicitly, and requires only one video to resume before its download ends; the others may instead wait under 1 s. |
| Simulator tests of 3f0f300 | As strict. Stored workloads run without the stall reserve, which would hide their delays, and so do the admission counts: neither covers the default reserve. The crowds' 90% floor applies to the mean of three seeds instead of to one. |
| Outage tests of 3f0f300 | Equally exact, for a less conservative model: it reserves the sum of the busiest cells instead of a multiple of the busiest, and no detection time. |

Not checked: power loss, clock skew, several hosts, browsers, and more than 600 real phones.

## Check of release 0.5.0

A model that wrote none of the code [listed the promises](promise-list.md) afresh, and ran [the fault check](fault-check.md) on a release build of e8c51cd3. Each seed is new, and ran once for 180 s on four cores.
**No data was lost, and no answer was wrong**, in 13,301 requests, 7,214 confirmed writes and 377,769 reads, with 6 restores and 6 power failures. **Of 4,152 requests and plays within the envelope, 18 were late.**
The host took 29 to 48% of those cores' time (steal), which is outside the envelope's assumptions. Only venues with channels or without a radio had late requests.

| Seed | Scenario and options | Requests | Deadlines checked | Late | Steal |
| --- | --- | --- | --- | --- | --- |
| 9101 | `envelope` | 821 | 452 | 0 | 48% |
| 9105 | `envelope --phones 120` | 2,593 | 1,308 | 0 | 39% |
| 9102 | `envelope --channels --no-radio` | 746 | 378 | **14** | 48% |
| 9104 | `envelope --channels --replicas 5` | 775 | 367 | **1** | 30% |
| 9106 | `envelope --no-radio --size-factor 5` | 884 | 427 | **3** | 44% |
| 9103 | `upgrade`, from a build of about two hours earlier | 761 | 512 | 0 | 34% |
| 9202 | `overlap --replicas 5`, with a growing log | 922 | 50 | 0 | 44% |
| 9203 | `overlap --phones 160` | 3,181 | 406 | 0 | 29% |
| 9205 | `overlap --no-radio` | 879 | 106 | 0 | 36% |
| 9201 | `restore`, with a growing log | 871 | 111 | 0 | 46% |
| 9204 | `restore --replicas 5 --channels`, with a growing log | 868 | 35 | 0 | 38% |

An ordinary run is too short for a periodic snapshot. To reach the deferred snapshots and compactions, a further client sent takedowns of 4,000 unknown IDs, which the log stores before they are rejected.
That added 79 to 114 MB to a run's log, and each replica had 1 to 6 successive snapshot files, including those of restores and transfers.

### The late requests

The causes are inferred from the records, and none was traced.

| Seed | Late | Evidence | Probable cause |
| --- | --- | --- | --- |
| 9102 | 2 plays of one phone, by up to 93 s. The rule reports only their first late bytes, at 1.8 and 5.4 s | Its link of 0.25 Mbit/s carried about 3 MB for their 0.76 MB. It had lost its disk 18 s earlier, and reported new pieces throughout | [Its own fill](bugs/own-fill-delays-request.md). A paused fill still reads 64 KiB every 4 s, which is half of that link, and it pauses only until the deadline |
| 9102 | 9 requests by 1.1 to 21 s, and 3 plays whose first late byte missed by under 1 s | Links of 0.4 to 18 Mbit/s, mostly far from full. The origins sent about 70 to 80% of their cap, and a server's fault overlapped each | [Channels at a saturated origin](bugs/late-requests-on-channels-at-saturated-origin.md), whose known issue said "several seconds" |
| 9104 | 1 request, by 4.6 s | A link of 0.23 Mbit/s, origins above 80% of their cap, and a replica's partition | [A slow link with an intact radio](bugs/slow-link-with-intact-radio.md) |
| 9106 | 3 requests, by 3.4, 11 and 24 s | Each link was at least 89% full, in the first 36 s of the load, during an origin's fault. The second clip needs 25 s of its link. The others need 14 and 16 s, so their links also carried a fill or duplicates | [An unmeasured link](bugs/unmeasured-link-without-radio.md) for the second. The others' surplus is unexplained |

### Other checks

An independent scorer found no violation in the frame traces of two `crowd` workloads with six origins, an origin's crash and the leader's: seed 9302 with 3,000 simulated phones, and seed 9301 with 600 real ones and 225 taps.
The real run's replay delay was 0.21 s, and its slowest refusal took 2.84 s, against the manual's 2.8 s. [reproductions.md](reproductions.md#release-050) has the testers' scripts.

| Test change | Is the new one as strict? |
| --- | --- |
| cc3dc8cc requires a floor again; 7b3dee97 lets expected failures accept only lateness | Stricter |
| 43efb5ca encodes the HLS layouts with `-qp 0` | The assertions are equal, but the input is slightly easier: lossless x264 has no B-frames, and the earlier files had them |
| f7f0f717 removes a test with its mechanism, and replaces an expected failure's seeds | Yes, and seed 203 must now pass. With the same options on the command line, 1049 and 1079 are still late, so they could have stayed. 1007 passes, and no test requires that |

The manual overstated the cap (stalled readers), a refusal's one round trip (the queue of admissions) and promise 3 (`--accept-data-loss`). It had lost the limit of [a cell's move back](bugs/move-back-strands-phones.md), which is a known issue again.
Five known issues have no test, and say so: a real cell's feed, the file limit, senders that take turns, first bytes at twice the capacity, and the small origin that only a script shows. The crowd of 100,000 has only a simulated analogue.

**Not checked.** A quiet machine, unsynced writes in a real power loss, more than 600 real phones, a saturated origin cap among more than two real origins, whether any admission waited in the queue, `faults::full`, fuzzing, and the gaps of the promise list.

## The full fault tests, on a starved machine

`faults::full` ran at 4344df59 with four scenarios at a time, while the machine lost 33% of its CPU time to other tenants. I stopped it after 14 of the 27 scenarios. **Eight failed**, and none was repeated.

| Violation | Count | After a late replay or a host's stall |
| --- | --- | --- |
| Late requests | 74 | 74 |
| Orders after an opt-out | 19 | 13 |
| Slow refusals | 82 | Not attributed |

No hash was wrong, no placement forgotten and no request dropped. Without a run on a quiet machine, a regression of the refusals, for example by [the queue of admissions](overload.md), is not excluded.

`.ci/run` failed three system tests at that commit, with 45% stolen in one sample. One had an order after an opt-out and a host's stall. Two tests of `file_limit` lost a handshake, probably because a server at its limit
evicts a connection that is silent for 100 ms. All three had passed in the previous run, and passed once by themselves.
