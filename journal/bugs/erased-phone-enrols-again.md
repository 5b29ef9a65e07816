# An erased phone enrolled again with another token, or by a late enrolment

State: fixed

A model reviewer listed both limits of the erasure as bugs. It revoked only the token of the latest connection, so any other token of the phone brought its record back. An enrolment that committed over 1.5 s after the erasure did the same.

**Cause.** The state did not know whose a token is, and an enrolment did not name its token.

**Fix.** The request for a phone's token records the phone, and an erasure revokes all of those. An enrolment commits only while its connection's token is valid. Both need command level 2. Below it, the handler still waits 1.5 s for its second commit.

| Rejected, without being built | Why |
| --- | --- |
| Reject every token of an erased ID that is older than the erasure | Tokens have no time of issue, and origins and radios check only IDs |
| Keep every token of each phone until it expires | A back end that asks for one at each start of the app would grow the state without bound |

**Limit.** The state knows the last 262,144 tokens, and none from before level 2. An older one is revoked only if the phone last connected with it.
The databases still do not overwrite freed pages, and neither would the file system or an SSD if they did. That needs an encrypted disk.

**Test.** `erased_phone_enrols_with_none_of_its_earlier_tokens` and `id_of_a_phone_that_never_connects_is_kept_for_180_days` in `xorcast-control`, and `operations::privacy::erasure_revokes_a_token_with_which_the_phone_has_not_connected` (system).

**Cost.** The state has the ID of a phone from its first token on, for 180 days if it never connects. That is at most 5 MB more in a snapshot, and each erasure reads that table twice.
