# A displaced phone reports a takedown up to 90 s late

State: open

A model tester found it by reading. The manual says that `subscribe()` reports a change of the catalog within about 4 s. A replica that [needs its files](../open-files.md) disconnects a phone that neither shares nor requests for 60 to 90 s, and that phone hears of no change meanwhile.
In a live match, this starts at 85% of the replica's sessions; it used to start at the limit, and last 20 to 30 s. A new read of a URL reconnects and asks a majority, so it gets no clip that has been taken down. An offline play can.

**Cause.** A replica does not know of the subscription, and the subscription does not end the phone's wait.

**Left to try.** A subscriber that returns at once would displace another phone, and most apps subscribe. A replica could instead send a datagram with each change, or displace subscribers last.

**Test.** `displaced_phone_with_a_subscription_returns_in_time_for_a_takedown` (xorcast-phone) is expected to fail.
