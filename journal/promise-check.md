# The independent promise check

The project's generator, harness and checker share their authors' assumptions. A model that wrote none of the code
therefore checked the promises with its own client, checker and workloads, which are not in this repository. It started
shortly before commit a966050 and ended at 2e16a19. The states below are those of that commit.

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
| An API write cannot take effect when an outage ends | A takedown sent to a paused replica |

## Method

**Real processes.** The client starts 3 replicas, 2 origins, a radio and 180 phones in 3 cells as the manual says, and
publishes 60 files of 0.5 to 1.5 MB. It sends 10 requests a second to gateways and consoles, against 4.5 Mbit/s per bus
and 7 Mbit/s of origin, and redraws 4 phones' consent a second. The first runs had faster links and refused almost
nothing, so they were no overload test.

| Faults, in the last run of each scenario | Commit | Completed | Refused | Violations |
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

## Findings

| | Finding | State |
| --- | --- | --- |
| 1 | Late requests **without any fault**. Admission charged a clip's requesters the maximum of their needs. If they lack different pieces and the cell has only about k, the cost is the union. One 150 MB clip, a 60 Mbit/s bus, a 10 Mbit/s origin and 130 MB quotas on a third of 300 phones: 55 late simulated, 57 on real processes | **Partly fixed**: 6 late, by up to 0.6 s |
| 2 | A running origin served damaged files indefinitely, although the other had intact copies: 7 accepted requests failed, 33 were late | Fixed by a CRC at each read |
| 3 | Accepted requests of a phone with a revoked token stayed open, without an event | Fixed: they fail explicitly |
| 4 | `peering off` made 25 accepted requests late, by up to 9 s | Fixed: they finish on the radio |
| 5 | An equal origin share per cell refused most requests for a new highlight: 67 of 302 served in a burst, 16 of 730 for a 600 MB clip, and 0 of 183 with four empty cells | Fixed by pooling the reserve. The served shares rose from 44%, 52% and 34% to 100%, 88% and 76% |
| 6 | A requester can be late after a move to an empty cell, or when many move at once. With finding 5 fixed, its third workload has 5 such requests, late by up to 14 s | **Open**. The empty cell is documented as using the outage reserve |
| 7 | Admission trusts the record of the requester's own cache. Undiscovered damage there makes that request late if bus and origin are slow for the clip | **Open** |
| 8 | One request took 23.1 s after 60% of 200 phones opted out, with an origin of 50 Mbit/s and a round trip of 120 ms | **Open**; cause unknown |
| 9 | With `origin_mbit_s = 0`, three lying senders left 69 requests open, because a repair needs the origin's symbol hashes | Documented only |
| 10 | A takedown on an open connection to a paused replica took effect when it resumed, and removed a newer version (3 of 3; 0 of 3 if the client had closed the connection) | Documented only |
| 11 | The simulator never recovered after two of three replicas were emptied (17% served; real processes 93%), and kept its majority after two leader crashes (100%; real 53%) | Fixed: 86% and 52% |
| 12 | Bytes by source included padding, so the cache bytes of tiny clips exceeded what any cache could supply | Fixed |
| 13 | Negative phone IDs are refused, and spaces around a workload's clip IDs are removed. At `--scale 20000` (7.5 kB clips), 9 requests were late and 2 unfinished; 8000 passed | **Open**, minor |

No run gave a wrong or stale clip, a lost placement record, a transmission without consent, or a panic.

## Failures attributed to the machine

Nine real-process runs had 3 to 43 late requests, by up to 3.9 s, and two had refusals that took over 3 s, at load
averages of 110 to 264 on 32 cores. In the five runs whose frame logs were examined, the throughput of all buses and of
the origin fell together. Two unrelated clusters showed this in the same 13 s, and the client's own timers were 1 to 2 s
late wherever they were measured. Those fault sequences passed under less load, except the one of finding 10, which was not
repeated there. The time budget does not cover a machine that lacks CPU for several seconds.

One run ended because a paused replica disappeared without a log line. A stopped process cannot exit by itself; the
signal's source was not found.

## Not checked

Power loss, full disks, network partitions, clock skew, lying receivers, UDP multicast, and more than 300 real or 4,000
simulated phones. That a phone verifies and syncs pieces before it reports them was only read in the code. The records of
frames, orders and egress are the product's own logs.
