# One replica with a fast clock stopped a restored cluster, and froze the placement after the next restore

State: fixed

An independent model tester (operator) restored on a replica whose clock was 2 hours ahead. No replica became ready until it was corrected.
After a later restore, running phones placed no new clip.

**Cause.** That replica became the leader, and discarded the others' `Restore` as expired. A leader with a wrong clock hands over only to a
replica that sends heartbeats, which starts after that commit. Its own `Restore` put the allocation revision into the future, and phones
ignored every announcement of a lower one.

**Fix.** A replica with a wrong clock commits no time at its start, and hands the leadership to the others in turn until they have. A phone
enrols when a replica announces any other revision than its own; a lower one takes effect only after a commit. `xorcast phase` applies
`--timeout` to each of its writes, and closes the match only on the way to `placement`.

**Failed attempt.** Only withholding the commit, as the fix of the restore host's clock did, left the cluster without a majority.

**Tests.** `operations::restores::restore_on_a_replica_with_a_fast_clock_forms_a_majority_with_the_right_time` timed out without the fix.
`phone_follows_allocations_after_the_revision_has_moved_back` is in crates/xorcast-phone-core.
`repeated_writes::waiting_phase_command_ends_at_its_timeout_and_closes_only_for_the_placement` covers `phase`. The tester's script
passes with and without its trigger.
