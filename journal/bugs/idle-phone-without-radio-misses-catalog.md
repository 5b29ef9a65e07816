# An idle phone called a listing synchronized that could be a minute old

State: fixed

This is the remainder of [the delay after an outage](outage-before-match-delays-catalog.md), found by reading its fix. After an outage of over 12 s, the first listing of a phone
without a radio link or a subscription could lack a takedown, although `wait_until_synchronized` and `is_synchronized` were true.

**Cause.** The replica had closed the connection, and only a packet of the phone reveals that; its keepalive takes 60 s. "Synchronized" meant only that the listing had matched
a replica's once since the start.

**Rejected, without an attempt.** Probing always wakes every fan's modem every 10 s all night. An echo from one replica is cheaper than a barrier, but a replica without a
majority answers it too.

**First fix.** A phone also probes while the app has a subscription, and once after a read of the listing, at most every 10 s.
On real processes, after an outage of 16 s across the start of a match, a subscriber saw a takedown after 4.5 s instead of 40 s.

**Fix.** A listing is synchronized if it has every change that was committed over 4 s ago. A call that cannot know that asks for the committed summary, which also finds a closed
connection. `/catalog` waits up to 1 s for the answer, and otherwise says `false`.

**Cost.** At most one query in 4 s for each app that asks; replicas batch the barriers. That was not measured at full scale.

**Limit.** A subscriber's events can still be up to 10 s later after such an outage.

**Tests** in xorcast-phone. `listing_of_an_idle_phone_is_synchronized_only_after_a_recent_answer` replaces the test that expected probes all night.
