# A reopened request regained the radio after `peering off`

State: fixed

A model tester found it by reading [the fix for plays](peering-off-ignores-open-play.md). A request that resumed after its record had expired, with peering off, got only the origins. But the next takeover or suspension gave it the radio again, although the command had returned long before.

**Cause.** A phone takes other terms only with another deadline, so with an unchanged one, its acceptance kept `has_peering`. Its planner then reopened the record, which made it pass for a request that the command had waited for.

**Fix.** A record that is reopened while peering is off says so, and gives no right to the radio. Signing other terms would not have sufficed, because that message can be lost.

**Cost.** One optional field in the state, from command level 2.

**Test.** `takeover_gives_a_reopened_request_the_radio_only_if_peering_was_on_at_its_reopening` in xorcast-control.
