# A directory that a restore under 0.3.0 had abandoned diverged when it returned after the upgrade

State: fixed

An independent model tester (recovery) put such a directory back. Its replica was ready, and listed a taken-down clip, while `status` showed no problem.

**Cause.** All directories from before format version 4 have the same history, and the upgrade's history accepted any of their logs that was no longer than its own.
0.3.0's restore reused terms, so Raft's log matching passed too.

**Fix.** The upgrade's history records the last log ID of each replica, and accepts only those. Any other earlier directory is set aside.
An abandoned log can end at the same ID, so the history also records a random number that each directory gets at its first start after the upgrade.

**Cost.** An earlier copy of a 0.3.0 directory is set aside even if its log is compatible.

**Test.** `log_from_before_format_version_4_belongs_only_if_it_took_part_in_the_upgrade` is in raft/recovery_plan.rs. The tester's script passes with and without its trigger.
