# Slack in a replica's open files

## Problem

With 100,000 phones on five replicas, each host had 18,000 to 20,400 sockets, at a limit of 20,000 files per process. A replica keeps at most 18,900 sessions, and the further sockets are in a handshake, or closed and without a file.
At that limit it closed the standby connections of sharers, which a takeover needs, and which returned after 20 to 30 s to displace others.

[replica-load.md](replica-load.md#files) had expected 15,300 sessions. This table counts one replica's phones in the events of five `crowd` cells (`--suspended-share 0.65 --min-suspension-share 1 --first-half-s 90`, seed 702), times four.
It omits the 2,060 phones outside every cell.

| Time | Running | Of which sharers, or with a request in the last 20 s | Suspended in the last 27 s: all; sharers | Sessions that the old rule kept, at most |
| --- | --- | --- | --- | --- |
| 0 s | 7,100 | 4,900 | 0 | 14,175, the target |
| 30 s | 9,500 | 7,600 | 0 | 17,100 |
| 40 s | 9,100 | 7,000 | 1,100; 800 | 18,000 |
| 60 s | 8,200 | 6,300 | 2,300; 1,700 | 18,500 |
| 110 s, when all requesters' apps resume | 11,400 | 8,000 | 0 | 19,400 |

The arithmetic had omitted the apps that resume for a request, and those that have just been suspended. The old rule could close only one class below the limit: standby connections of phones that do not share.

## Options

| Option | Sessions saved at 40 s | Verdict |
| --- | --- | --- |
| **Close the planner's connections of phones that neither share nor request** | Up to 2,300 | Chosen. No takeover needs them |
| Close a part of the sharers' standby connections | Any number | A takeover after a power loss would lack those senders for 10 s or more. It remains the last resort, at the limit |
| Probe silent phones sooner | Up to 1,900 | It needs more messages, and most probed phones run |
| A standby channel of datagrams | 7,800 | Not built. Each takeover would begin with thousands of handshakes |
| Count a sharer without a radio as idle | None in the harness | A sharer between two cells would lose its standby for 90 s |

Above 85% of its sessions, which is 80% of its files, a replica in a live match closes the oldest connections of its own phones that do not share and have no request. They return with a request, when they start to share,
or after 60 to 90 s, and then displace the next oldest. A connection of under 15 s is exempt, because an app often resumes for a request.

A replica's failure adds no sharer's connection, because those exist already. The phones that return to its successors belong to the same closable class.
`peak_keeps_its_sharers_and_a_fifth_of_the_files_free_also_after_a_failure` offers 22,000 sessions with 20 and with 25 planned cells: 16,065 stay, with every sharer and requester. The old rule kept 18,810 and 18,900, and closed sharers in the second case.

## Costs

They arise only above 16,065 sessions. A displaced phone's next request waits for a handshake of three round trips, and it learns of a new clip up to 90 s later. About 2,000 such phones cause 27 handshakes a second.

The sharers alone fill the 80% at about 57,000 running phones. The slack then shrinks, and the old rule applies at 18,900.

## 100,000 real phones

One run each, with other changes in between. The samples are 5 s apart.

| Open files per replica | Before | After, with a power loss of the leader at the peak |
| --- | --- | --- |
| In the burst | 17,000 to 19,500 | 16,640 to 16,960, also on the four survivors with 24 to 26 cells |
| 10 s after the restart of the failed replica | | **19,794**, and 16,063 after 10 s more |
| At 115 s, when over 20,000 apps have resumed at once | | 16,670 to **19,877** |

The slack thus holds through the burst and a failure. When thousands of phones connect together, they use it up for about 10 s, because their connections are too new to be closed.
