# An idle phone without a radio link can miss catalog changes for a minute

State: open

This is the remainder of [bug-outage-before-match-delays-catalog](outage-before-match-delays-catalog.md), found by reading its fix. After an outage of over 12 s outside a match,
or across its start, catalog events can take a minute instead of about 4 s. A request ends the delay.

**Cause.** The replica has closed the connection, and only a packet of the phone reveals that. Its keepalive takes 60 s. Phones that probe have the same delay, for up to 10 s.

**Rejected, without an attempt.** Probing always is a small change, but it wakes every fan's modem every 10 s all night. That is worse than a late event.

**Partial fix.** A phone also probes while the app has a subscription to the catalog, and once after a read of the listing, at most every 10 s.
On real processes, after an outage of 16 s across the start of a match, a subscriber saw a takedown after 4.5 s instead of 40 s.

**Cost.** One `Status` every 10 s while an app uses the catalog.

**What remains.** The 10 s between probes. Also, a phone whose app neither subscribes nor reads does not probe, so its first `list_clips` after such an outage can be a minute old.

**Tests.** `phone_without_a_radio_link_tests_its_connection_while_the_app_uses_the_catalog` in xorcast-phone failed without the fix.
`idle_phone_without_a_radio_link_tests_its_connection_before_the_match` is expected to fail.
