# A restore without the origins revived retired keys, and hid tokens from a revocation

State: fixed

A model reviewer found that 0.5.0 had removed the tests of both, and reproduced them. After `restore --accept-data-loss` with all origins stopped, a `cluster.toml` from before `keys retire` made the retired keys valid again.
A staff token that was newer than the backup outlasted its issuer's revocation. 0.4.0 had corrected both when an origin returned.

**Cause.** A returning origin set its archive aside unread, and gave back only its list of revocations.

**Fix.** The leader reads such an archive first ([late-archives.md](../late-archives.md)). The same rule covers a revocation of a discarded history whose descendants only the kept history has.

**Test.** In `operations::lost_changes` (system): `restore_that_has_lost_a_retirement_is_confirmed_only_after_its_repetition`, `returning_origins_repeat_a_lost_retirement_after_a_change_of_the_configuration` and
`returning_origin_shows_the_tokens_of_an_issuer_that_is_revoked_since_the_restore`. The two system tests `revocation_after_a_restore_covers_*` and the six tests of `remembered_tokens.rs`, now in `xorcast-control`'s `restoration`, are back too.
The cluster repeats a retirement instead of asking for it, so three tests of that became two, and a lost `add-cell` no longer returns.
The first version revoked the caller of a revocation if the restore had lost its token, and had omitted the tests that show it. A model reviewer noticed. From command level 2, the state records which tokens a revocation has kept.

**Cost.** See the decision. Until an origin returns, no running server has the lost writes, so the keys and tokens are valid meanwhile; the restore lists that origin among its losses.
