# A sharer could start one order after its data directory was deleted

State: fixed

This is the remainder of [the frames after a deletion](frames-after-directory-deletion.md), found by reading its fix. The deletion ends the consent,
but a sharer with a running lease transmitted until the check that its next order started had returned. Only a test showed it.

**Cause.** The check ran beside the transmission.

**Fix.** All frames wait for a check of the directory on another thread, as those of a phone with an upload budget already waited for its count. A check of over 0.2 s
discards them, and pauses sharing for 1 s.

**Rejected, without an attempt.** A check under the delivery lock would let [stalled storage block the phone](stalled-storage-blocks-phone.md) again. `fstat` of the open file
misses a renamed directory, and can block on FUSE. inotify exists only on Linux, and allows a user 128 instances.

**Cost.** Each order waits for one `stat` on another thread. The queue between the driver and the radio [went away](kernel-frame-after-opt-out.md) in the same change. The six
`faults::compact` workloads, each with 120 phone processes on two cores, had no late request (one run each). The added delay itself was not measured.

**Tests** in xorcast-phone. `first_order_after_a_deletion_of_the_data_directory_sends_no_frame` was expected to fail before.
