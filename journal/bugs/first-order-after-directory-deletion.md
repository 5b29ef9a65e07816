# A sharer can start one order after its data directory was deleted

State: open

This is the remainder of [bug-frames-after-directory-deletion](frames-after-directory-deletion.md), found by reading its fix. The deletion ends the consent,
but a sharer with a running lease transmits until the check that its next order starts has returned. Only a test shows it.

**Cause.** The check runs beside the transmission.

**Rejected, without an attempt.** A check under the delivery lock would let [stalled storage block the phone](stalled-storage-blocks-phone.md) again.

**Left to try.** Holding all frames until the check has returned, as a phone with an upload budget holds them for its count. Every order then waits for another thread,
and a wait of 0.2 s pauses sharing for 1 s. That needs a measurement of deadlines on real processes that are short of CPU.

**Test.** `first_order_after_a_deletion_of_the_data_directory_sends_no_frame` in xorcast-phone is expected to fail.
