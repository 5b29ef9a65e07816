# A rotation renews the tokens of a revoked issuer

State: open

An independent model tester (operator) found it on real processes. A key rotation renews connected phones' tokens from 0.3.0 for up to 30 days, even if their issuer is revoked.

**Cause.** Those tokens name no issuer, and `send_config` renews every connected phone's.

**Attempts.** None, for lack of time. A fix needs a rotation that renews no token without a `group_id`.

**Test.** None in the repository.
