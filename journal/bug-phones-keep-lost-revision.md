# Phones keep a revision that a restore has lost

State: open

An independent model tester (restore) moved a failed origin 0, restored an earlier backup while origin 1 was down, and started origin 0 on its old host. A phone kept the lost address,
and its accepted request was still open after 30 s. With a lost `keys retire`, requests fail with an invalid manifest signature.

**Cause.** A restore does not raise the configuration's revision until the next change, and phones follow only later revisions.

**Left to try.** No fix has been attempted. The confirmation could commit the same settings under a new revision (`with_revision`) if an origin has not been read.
`config apply` would then refuse the operator's own file, which can be the only copy of the lost changes.

**Workaround.** Change any setting after the restore.

**Test.** `operations::lost_operations::phone_drops_the_move_of_an_origin_that_a_restore_has_lost` is expected to fail.
