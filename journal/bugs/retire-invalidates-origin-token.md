# `keys retire` invalidated the token of running origins

State: fixed

An independent model tester (operator) gave the origins a token that a replica had signed with the previous key, after `keys rotate`. `keys retire`
committed in `live`, and both origins were then down.

**Cause.** The check of a new `trust` probed only the servers' certificates.

**Fix.** A replica keeps the tokens with which origins call it, and refuses a `trust` that does not verify that of a running origin. The error names the remedy.
A replica that this origin has never reached cannot check it.

**Test.** `operations::trust_changes::keys_are_not_retired_while_an_origin_has_a_token_of_the_previous_key` failed without the fix. The tester's script passes
with and without its trigger.
