# After a restore without origins, a change of the configuration erases a lost `keys retire`

State: fixed

An independent model tester (restore) stopped the origins, restored a backup from before a retirement, confirmed, and ran `config set`. After the origins' return, `status`
had no problem, and a retired token took a clip down. [The fix for running origins](restore-revives-retired-keys.md) does not cover this.

**Cause.** The new revision is later than the origins', so they adopt it, and overwrite their only record of the retirement. Until one returns, no server has any evidence.

**Fix.** The replicas [merge what a returning origin remembers](restored-cell-reverts-configuration.md). If the retired key has signed restored manifests, the merge retires the
authority and the keys of tokens and grants, and keeps only that key. `status` then asks for `keys retire`, and the confirmation and other changes fail until it has run.
The same merge ends the 409 of a `keys retire` that raced with the adoption of a lost `add-cell`.

**Rejected.** An origin that ignores such a revision [pauses admission indefinitely](lost-cell-blocks-rollouts.md). A change that waits for every origin [could not move a lost one](origin-wait-blocks-move.md).

**Limit.** The retired tokens are valid until an origin returns.

**Tests.** In `operations::lost_operations`, `returning_origins_show_a_lost_retirement_after_a_change_of_the_configuration` and
`lost_retirement_rejects_its_tokens_and_its_repetition_keeps_a_lost_cell` failed without the fix, on real processes.
