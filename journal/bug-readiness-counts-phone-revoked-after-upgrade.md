# After an upgrade before the first match, `readiness` counts revoked phones

State: open

An independent model tester (operator) enrolled three phones with 0.3.0, upgraded, and revoked one token before its phone had reconnected. `readiness` counted three phones. That lasts until a first match has ended.

**Cause.** 0.3.0 did not record which token a phone uses, and `list_expected_phones` counts a phone without such a record until then.

**Fix.** None was attempted. Omitting those phones would also omit every valid one that has not reconnected.

**Test.** None yet.
