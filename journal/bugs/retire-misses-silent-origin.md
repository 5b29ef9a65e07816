# `keys retire` invalidated the token of an origin that had not reached the replica

State: fixed

It was a lead from [the first fix](retire-invalidates-origin-token.md).

**Cause.** A replica checked only the tokens with which origins had called it since its start.

**Fix.** An origin's `/v1/node` names the key that has signed its token.

**Limit.** A paused origin counts as stopped, and needs new secrets like one.

**Test.** `operations::trust_changes::keys_are_not_retired_while_an_origin_that_reaches_no_replica_has_a_token_of_the_previous_key`.
