# After an upgrade before the first match, `readiness` counts revoked phones

State: fixed

An independent model tester (operator) enrolled three phones with 0.3.0, upgraded, and revoked one token before its phone had reconnected. `readiness` counted three phones. That lasts until a first match has ended.

**Cause.** 0.3.0 did not record which token a phone uses, and `list_expected_phones` counts a phone without such a record until then.

**Partial fix.** A replica that rejects a revoked token records it for a phone without a recorded one. The phone no longer counts after its first attempt to connect.

**What no state can show.** A revoked phone that stays offline. No exact answer is possible: token IDs are random, and 0.3.0 stored no phone's.
So the state is the same whether the ID is that of phone 1, of phone 2 or of an unused token.

**Rejected.** Omitting every phone without a recorded token would replace an error of one phone by one of all phones that have not reconnected.
Taking the phone from the file of `token revoke --file` [hid phones with a later token](revoked-old-token-hides-phone.md), and was undone.

**Fix.** The answer states its uncertainty. `possibly_revoked_phone_count` is the lesser of the expected phones without a recorded token, and
of the revoked IDs that match no known token. Without such a revocation it is 0, and `readiness` says nothing.

**Tests.** The system tests `readiness_omits_a_revoked_phone_that_tries_to_reconnect` and `readiness_reports_that_an_offline_phone_can_be_revoked`.
The latter replaces two tests that expected the exact count.
