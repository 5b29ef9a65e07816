# After a restore without origins, a change of the configuration erases a lost `keys retire`

State: open

An independent model tester (restore) stopped the origins, restored a backup from before a retirement, confirmed, and ran `config set`. After the origins' return, `status`
had no problem, and a retired token took a clip down. [The fix for running origins](bug-restore-revives-retired-keys.md) does not cover this.

**Cause.** The new revision is later than the origins', so they adopt it, and overwrite their only record of the retirement. Until one returns, no server has any evidence.

**Options.** None was built, for lack of time.

| Option | Result |
| --- | --- |
| An origin ignores a revision that trusts a retired key | Rejected: an origin that follows no revision [pauses admission indefinitely](bug-lost-cell-blocks-rollouts.md) at the next change |
| A change waits until every origin has been read | Rejected: a lost origin [could not be moved](bug-origin-wait-blocks-move.md) |
| An origin stores retired keys apart from its configuration, like revocations, and the replicas merge them | Left to try. It can reject the tokens, but the manifests need the operator's `keys retire` again |

**Test.** `operations::lost_operations::returning_origins_show_a_lost_retirement_after_a_change_of_the_configuration` is expected to fail.
