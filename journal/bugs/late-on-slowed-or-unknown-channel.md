# Requests are late on a channel that other traffic or unknown phones use

State: open

`xorcast workload stress --preset random-channels --seed 100 --count 40` fails 2 seeds. In both, the origin's cap is saturated, and `check` does not excuse them.

| Seed | Conditions | Late |
| --- | --- | --- |
| 138 | Other traffic halves a channel 2.4 s after a play's acceptance | 3 plays, the first by 6 s |
| 124 | 5% of the phones do not report their channel | 3 requests and 7 plays, the first by 0.7 s |

Seeds 104, 113 and 134 have 21 further late requests and plays, which [the lenient rule of `check`](../leads.md) excuses.

**Probable causes.** Neither was traced to the end. A channel is measured only while its transfers overlap, and the origin ranks them by the configured rate until then. A phone without a channel makes no
claim and is not paced, so it takes an equal share from the requests that were admitted before it.

**Test.** `play_on_a_contended_channel_is_on_time` (xorcast-sim) is expected to fail.
