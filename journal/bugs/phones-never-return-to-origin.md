# Phones never returned to a restarted origin

State: fixed

A model tester restarted an origin during a burst. It sent nothing in three later bursts, and `status` kept reporting a network fault. An added origin stayed unused too.

**Cause.** A phone returned when its last response was 20 s old, but the end of its idle connection cleared that time at the same moment. The simulator has no such event.

**Fix.** The preference for an origin has its own expiry, which each response and each failover postpone.

**Test.** `fetches::phone_returns_to_its_first_origin_after_its_idle_connection_has_closed`.
