# The messages of a highlight

## Problem

With 40,000 real phones, each highlight cost every replica about 30,000 packets a second, and origin 0 a connection per phone for one signature. Five of six
highlights were placed half as far as simulated. The goal is a fifth of the packets.

The floor for a phone that must evict is ten messages: its assignment, two for the withdrawal, two for the permission, and two for each of two reports, plus its
missing pieces. On an idle TCP connection each also gets an acknowledgment of its own.

## Changes

| Change | What it removes, per phone |
| --- | --- |
| A replica fetches the clip's piece digests once, and sends each phone one hash of its own ones, with a later message | The origin's connection and signature |
| Only the planner that the phone names announces, and it sends the assignment and the changed buckets in one packet | Two announcements of each standby, and two requests |
| The phone names its missing pieces with its demand, and its completion with its report | The first and the last poll |
| A pass polls 16 phones first. If their answers show that 95% of the pieces are missing somewhere, it repeats all | The poll after the first pass, if pieces have many frames |
| Only as many sharers as the relays need renew their leases | Lease messages fell from 4,970 to 1,640 in one simulated cell |
| The question for an eviction waits for a poll's answer, or for the last piece | One packet |

## Result

`scripts/measure-highlight EXECUTABLE --scale 200`: one cell of 1,000 real phones, three replicas, two cores. One run each, with release builds.

| | Phones' TCP | Servers' TCP | UDP | Packets | New connections | Replicas' CPU time |
| --- | --- | --- | --- | --- | --- | --- |
| a19ecb09 | 47,665 | 12,419 | 7,785 | 67,869 | 723 | 3.2 s |
| With the changes | 17,370 | 6,646 | 2,127 | 26,143 | 116 | 2.0 s |
| The same, restored, on a busier machine | 23,841 | about 0 | 5,287 | 28,702 | 134 | 2.2 s |

In the first two, all 702 storing phones recorded the highlight, as in the simulator. The packets are 39%, so **the goal is not met**. The remaining connections are the relays'. What remains is about 24 segments per storing phone, half of them
acknowledgments. Sending the withdrawal, the permission and the reports as datagrams would by arithmetic reach a quarter; they already tolerate loss.
A fifth also needs an eviction that covers several highlights. Loopback sends an assignment of 5 kB as one segment, which an MTU of 1,500 would not.

## Costs

- A new clip appears in a phone's listing with its assignment, about 1.3 s later than before, and after 6 s if a burst defers the allocation meanwhile. A takedown does not wait.
- A phone whose connection to its planner had died silently got no announcement until its next `Status` showed that. The standbys therefore [announce the listing again](bugs/cut-planner-hides-takedown.md).
- A phone trusts its replica for the proof, as it does for the encoding hash. A completed clip is still verified against the origin's manifest.
- A request during a highlight's broadcast waits one round trip for leases, as in an idle cell.

## Rejected

| Option | Why |
| --- | --- |
| A signature per piece on the radio | Not built. A sharer could repeat a piece from its cache only if it stored 64 more bytes for each |
| Announcements on the radio | Not built. An idle phone has left the multicast group, so something must wake it |
| The proof inside the assignment | Not built. The assignment would wait for the origin's hashing, and a warm-up has 600 clips |

## A loss of served requests

The changes were once reverted, because workload 4391, whose origin is saturated, served 34.3% instead of 35.7% (means of 36 seeds, each with a standard error of 0.3). That was no noise.
The smaller set of leases made no difference. Without the answers that phones send before a poll, it served 35.5%.

Such an answer opens a collection, and a phone with a collection withdraws pieces to make room. In a busy cell no broadcast follows, but admission no longer counts on those pieces.
So the assignment is a poll only while the cell has no open request.

## Wrong guesses

- The first version built 200 assignments per heartbeat in the timeout handler. The planner's replica lost its peers for a second and its cell with them, and the
  highlight cost 61,550 packets. Each assignment is now an input of its own.
- 48 leases seemed enough for the relays. But an unmeasured link gets a grant of 16 pieces, so the first pass lacked most pieces, and three further polls followed.
- An announcement of a standby that overtook the planner's assignment still made each phone ask for it again.
