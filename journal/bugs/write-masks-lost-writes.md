# A new write hid the loss of a takedown or a revocation

State: fixed

An independent model tester (operator) rolled back the disks of all replicas, and ran one command before the origins were read. Phones then
got a taken-down clip, a revoked token worked, and `status` showed nothing.

**Cause.** A loss showed only while an origin's write revision exceeded the state's, and new writes reused the lost revisions.

**Fix.** Each Raft history begins with `BeginHistory`, which moves the write revision to the Unix time in microseconds and stores the skipped
range. A record with a revision in such a range is of a lost write, whenever its origin returns. Clips that have been published or taken down
since are not named. A replica that enters a history also reads the running origins before it serves.

**Cost.** After a reboot of all replicas, an origin whose host does not answer delays their start by up to 2 s. While every origin that
remembers the lost writes is down, the cluster serves the earlier state, because nothing distinguishes it from that after a power failure.
The first change of the configuration in a later history gets the Unix time as its revision, as after a restore: the tester once saw a lost
revision reused, with which the origins exited at their start.

**Test.** `operations::restores::later_writes_do_not_hide_a_loss_from_origins_that_return` timed out without the fix, and
`change_after_an_unnoticed_rollback_reuses_no_configuration_revision` failed. The tester's script passes
in its four variants, and without its trigger.
