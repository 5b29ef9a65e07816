# A delayed write of the dashboard overrode later ones

State: fixed

A model tester found it on real processes. A takedown and a change of the phase waited in a paused replica. When it resumed, they removed a recut and closed a live match.

**Cause.** The editing routes called the API as a new client, whose base revision was from after the delay.

**Fix.** `serve_http` gives every request its connection's base revision, also at `xorcast dashboard`, and the routes pass it on with the idempotency key. The page states the revision of its last load instead, because its upload takes two requests ([design](../delayed-writes.md#one-rule-for-all-servers)).

**Cost.** The page gets a 409 if someone else has written to the same clip or setting since it loaded its state, which it does every 10 s and at each question. `xorcast dashboard` polls a replica five times a second.

**Test.** `repeated_or_delayed_write_of_a_dashboard_undoes_no_later_one`.
