# After the loss of all of a cell's sharers, requests on slow links are late

State: open

**Found by** a model, when [the checker](../late-request-excuses.md) stopped excusing it. The envelope tolerates a cell that loses its sharers, and the manual's exception names only a lost radio.
In the 50 seeds of `random-links` from 81000000, 7 of 35 late requests and plays follow such a loss; in those of `random-channels`, 10 of 121. `lost_sharers_count` counts them.

**Cause.** Admission reserves the origins' cap for a cell's outage, but tests no link or channel in that scenario. Without sharers the bus carries nothing, and a link cannot carry the rest.
In seed 15000051, a further request is accepted about 1.5 s after the last sharer has left, on 9 Mbit/s, and is 4 s late. It was not traced; its link was probably not measured, which [a probe](../link-probe.md) would change.

In seed 16000139, up to five requests are also late although their links could carry what they lacked at the loss: with 16 of 30 scenario seeds before [rarer renewals](../lease-messages.md), and 15 with their first version. They were not traced.

**Tried.** Testing the links in that scenario, together with an ideal probe and other experiments, removed every late request of 200 seeds on 0.5.0, and cut the served share of `crowd` from 67 to 36%, so it is not adopted.

**Untried.** Fetching from the acceptance on, on every link that cannot replace the bus, would shrink the remainder. Changing to the low rendition after the loss would keep the deadline, but an acceptance pins its rendition.

**Tests** in xorcast-sim, expected to fail: `loss_of_all_sharers_makes_no_*` (five seeds), `link_that_suffices_at_the_loss_of_all_sharers_makes_no_tap_late_16000139` and `request_after_the_loss_of_all_sharers_is_refused_or_served_in_time`.
