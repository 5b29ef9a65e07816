# An open play, or one reachable replica, kept expired clips on a phone

State: fixed

Found by a model tester. 60 s after an expiry, a phone still listed, stored and served the clip, if it was offline with a paused play of any other clip, or if it reached one replica of three.

**Cause.** The phone applied an expiry only without any connection and without any open request. A paused play stays open without a limit.

**Fix.** The phone applies it whenever no majority answers. It unlists the clip at once, as a placeholder, and keeps the pieces only until the last deadline of its own bookings of that version. While it is connected, it uses the coordinator's time at its last confirmation plus its uptime, so a fast clock deletes nothing. Only a majority's listing brings the clip back: the lone replica still lists it.

**Cost.** A connected phone that still lists a clip 20 s after its expiry makes one query, within 10 s. While a listed clip has an expiry, a connected phone reads the clock once a second too.

**Tests.** Both tests of `phone::expiries` (system).
