# After a rollback that lost only placement records, running phones never reported again

State: fixed

An independent model tester (recovery) rolled all replicas back to before the phones' fill. The phones reconnected, but none was enrolled, and `status` showed no problem.

**Cause.** Enrolments and reports advance no write revision, so no origin showed the loss. The allocation revision stayed the same, and only its change makes a phone enrol again.

**Fix.** Every new history moves the allocation revision to the Unix time.

**Cost.** After a reboot of all replicas, each connected phone enrols once. It reports again only if the replicas lack its last report.

**Test.** `operations::restores::running_phone_reports_again_after_a_rollback_that_loses_only_its_record` timed out without the fix. The tester's script passes with and without its trigger.
