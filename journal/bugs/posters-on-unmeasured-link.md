# Posters have no limit until the link is measured

State: fixed

**Found by** a model's review of the code; no run has shown a late request from it. [The limit on posters](posters-delay-accepted-request.md) applied only to a measured link, so all posters of a feed could start while a phone's first request waited for its first bytes.

**Fix.** While a request is behind and the link is not measured, one poster starts each second. The fetch's first bytes measure the link, and the usual limit follows. Stopping the posters instead would freeze a feed for as long as the fetch waits at a busy origin.

**Test.** `posters_start_one_at_a_time_while_a_fetch_has_not_measured_the_link` (xorcast-phone-core).

**Cost.** On a fast link, posters load slowly while a phone's first fetch waits at the origin. The simulator has no posters, so no share changes.
