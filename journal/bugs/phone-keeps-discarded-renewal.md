# A phone kept a renewal whose key had been discarded

State: fixed

A lead, confirmed by reading: a running phone returned to the app's token only if its renewal had expired. After `keys rotate --discard-new-keys`,
every replica rejects the renewal's signature instead.

**Fix.** The phone also returns to the app's token after that rejection.

**Test.** `phone_returns_to_its_token_when_the_key_of_its_renewal_is_discarded` (system).
