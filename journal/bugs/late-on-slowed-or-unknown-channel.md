# Requests are late on a channel that other traffic or unknown phones use

State: open

`xorcast workload stress --preset random-channels --seed 100 --count 40` fails seeds 104, 112, 113, 124 and 134. An ideal schedule would have saved some of their late requests.

| Seed | Conditions | Late | Test that is expected to fail (xorcast-sim) |
| --- | --- | --- | --- |
| 113 | Other traffic halves three channels | 5 plays | `play_on_a_contended_channel_is_on_time` |
| 5 | Six phones that do not report their channel get originals on 15 Mbit/s | 3 requests and 4 plays, by up to 260 s | `phones_that_do_not_report_their_channel_make_no_request_late` |
| 2 | A phone roams into a full channel, and then stalls | 1 request and 1 play, by 0.9 s | `roam_within_the_capacity_of_a_channel_makes_no_request_late` |

**Probable causes.** None was traced to the end. A channel is measured only while its transfers overlap, and the origin ranks them by the configured rate until then. A phone without a channel makes no
claim and is not paced, so it takes an equal share from the requests that were admitted before it.
