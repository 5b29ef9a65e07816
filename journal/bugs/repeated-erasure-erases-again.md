# A repeated erasure erased the fan's later record

State: fixed

A model tester found it on real processes. `DELETE /v1/phones/17` was repeated with its `Idempotency-Key` after the fan had enrolled again. It erased the new record and revoked the new token.

**Cause.** A list named the commands whose write IDs are recorded, and lacked `ErasePhone`. The erasure had no target either, so a delayed one did the same. A repeated revocation likewise suspended a renewal that had been resumed, and a repeated request for a rehearsal ended a later one.

**Fix.** The list now names the exceptions. The target is one byte of the ID's hash, because the state must not name an erased phone. One target for all would make parallel erasures conflict, and so did the ID's low byte for IDs that end in zeros. Both apply from command level 2.

**Cost.** Two concurrent erasures conflict with a probability of 1 in 256, and one gets a 503.

**Test.** `repeated_or_delayed_erasure_keeps_a_later_enrolment`, `repeated_revocation_does_not_suspend_a_resumed_renewal`, and `delayed_writes::every_route`.
