# A request failed with an invalid manifest signature during `keys retire`

State: fixed

An independent model tester (operator) saw it once, with one-way cuts to replica 0. The retirement committed 34 ms after the new signatures.
The logs do not show which of two causes applied, and only the tests reproduce them.

**Causes.** The planner sent the manifest that it had read before the admission's commit, although the signature had been replaced since.
And the new configuration, from any replica, could overtake an acceptance on its way to the phone.

**Fix.** The planner reads the manifest at the commit. The phone also accepts the keys that it trusted when it made the request. If it had the
new configuration by then, the admission commits after the new signatures.

**Tests.** `requests::acceptance_has_the_manifest_signature_that_is_current_at_its_commit` in xorcast-control, and
`requests::manifest_under_a_retired_key_is_valid_only_for_a_request_from_before_the_retirement` in xorcast-phone-core.
