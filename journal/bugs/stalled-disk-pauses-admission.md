# With one stalled disk, a change of the configuration refused all requests indefinitely

State: fixed

An independent model tester (operator) stalled the disk of a replica or an origin, and raised `origin_mbit_s`.

**Cause.** A server stored a revision before it adopted it, and kept answering with the old one. The leader paused admission until that ended.

**Fix.** After 2 s, the write continues in the background and the server restarts in its turn. If the restart blocks on the disk, it counts as down.

**Test.** `operations::stalled_disk::servers_with_stalled_disks_hold_up_no_rollout`.
