# An interrupted `keys rotate --discard-new-keys` could not be repeated

State: fixed

An independent model tester (operator) suspected it from the code. After a first rotation, `keys rotate --discard-new-keys --timeout 0s` committed and
ended. Its repetition, and every other command, then failed with status 401.

**Cause.** The commit discards the key that signed `secrets/operator.token`. The next token was in `pending-keys`, which a command installs only after it
has read the committed configuration, with the discarded token.

**Fix.** After a 401, `xorcast keys` reads the configuration with the pending operator token. Other commands still get 401 until the repetition.

**Cost.** None.

**Test.** `rotation_that_discards_the_operators_key_can_be_repeated` (xorcast, system), seen failing without the fix.
