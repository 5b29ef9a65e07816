# A restore accepted another cluster's backup, and refused a new file system

State: fixed

A model tester found both by reading.

**Cause.** Only the clips' signatures and the stored configuration showed whose a backup is, and one from before the first clip and the first change has neither. The target counted as used if it had ext4's `lost+found`.

**Fix.** A backup names its cluster in its trailer, which 0.5.0 skips. A backup of an earlier release is checked as before. `lost+found` is ignored.

**Test.** `operations::restores::backup_without_clips_is_restored_only_in_its_cluster_and_also_on_a_new_file_system` (system).

**Cost.** None that was measured.
