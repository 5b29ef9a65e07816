# An idle phone without a radio link can miss catalog changes for a minute

State: open

This is the remainder of [bug-outage-before-match-delays-catalog](bug-outage-before-match-delays-catalog.md), found by reading its fix. After an outage of over 12 s outside a match,
or across its start, catalog events can take a minute instead of about 4 s. A request ends the delay.

**Cause.** The replica has closed the connection, and only a packet of the phone reveals that. Its keepalive takes 60 s. Phones that probe have the same delay, for up to 10 s.

**Rejected, without an attempt.** Probing always is a small change, but it wakes every fan's modem every 10 s all night. That is worse than a late event.

**Left to try.** Probing while the app has a subscription to the catalog.

**Test.** `idle_phone_without_a_radio_link_tests_its_connection_before_the_match` in xorcast-phone is expected to fail.
