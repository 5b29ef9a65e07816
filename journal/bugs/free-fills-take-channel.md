# Other phones' free fills took a whole Wi-Fi channel from an accepted request

State: fixed

A model tester found two cases without any fault, on a channel of 12 Mbit/s. In `placement`, a request of 5.5 s took 42 to 59 s beside eight fills.
One second after `phase live`, a request of 9.7 s took 21 to 24 s, because the fills that had begun before stayed unpaced.

**Cause.** A phone named its channel only for a fill with a grant, and the origin's writes of free fills had no channel.

**Fix.** Every fill names its channel, and so uses that channel's origin. Its writes are paced like a granted fill's outside `placement`, and within it while the channel has had a fetch in the last 2 s.

Pacing an idle channel too would be simpler, and the tester's script expects it. But an app that only passes its ticket's channel also names that at home: 200 quotas of 1.5 GB would take 13 hours at half of 100 Mbit/s.

The requests now take 5.7 and 9.6 s, as on an idle channel. The first script still exits with 1, for the unpaced idle channel.

**Remainder.** Fills through a CDN, offline plays, and the free fills of apps of 0.5.0 name no channel.

**Test.** `channels::free_fill_waits_for_the_fetches_of_its_channel_and_is_unpaced_on_an_idle_one` in xorcast-origin-core.
