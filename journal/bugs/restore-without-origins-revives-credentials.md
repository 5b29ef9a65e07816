# A restore without the origins revived retired keys, and hid tokens from a revocation

State: fixed

A model reviewer found that 0.5.0 had removed the tests of both, and reproduced them. After `restore --accept-data-loss` with all origins stopped, a `cluster.toml` from before `keys retire` made the retired keys valid again.
A staff token that was newer than the backup outlasted its issuer's revocation. 0.4.0 had corrected both when an origin returned.

**Cause.** A returning origin set its archive aside unread, and gave back only its list of revocations.

**Fix.** The leader reads such an archive first ([late-archives.md](../late-archives.md)). The same rule covers a revocation of a discarded history whose descendants only the kept history has.

**Test.** In `operations::lost_changes` (system): `restore_that_has_lost_a_retirement_is_confirmed_only_after_its_repetition`, `returning_origins_repeat_a_lost_retirement_after_a_change_of_the_configuration` and
`returning_origin_shows_the_tokens_of_an_issuer_that_is_revoked_since_the_restore`. The six tests of the removed `remembered_tokens.rs` are back in `xorcast-control`'s `restoration`.
They differ where the mechanism does: the cluster repeats the retirement instead of asking for it, and a token that no record shows as a revocation's caller is revoked with its issuer.

**Cost.** See the decision. Until an origin returns, no running server has the lost writes, so the keys and tokens are valid meanwhile; the restore lists that origin among its losses.
