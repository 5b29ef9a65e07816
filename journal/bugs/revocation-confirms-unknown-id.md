# `token revoke` confirmed a mistyped ID

State: fixed

A lead, confirmed by reading: the command printed "Revoked token" for any number, while the intended token stayed valid.

**Fix.** The response has `is_known`, and the command says that no known token has the ID. It still records the revocation and succeeds,
because the state has no record of a phone token from 0.4.0 that has never connected, or of the tokens from `init`.

**Test.** `revocation_names_an_unknown_id` (system).
