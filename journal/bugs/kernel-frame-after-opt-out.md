# A frame could leave a phone after its opt-out had completed

State: fixed

An independent model tester saw one frame 0.27 s after an opt-out, on a multicast medium of 1 Mbit/s.

**Causes.** The kernel holds [one datagram](shared-medium-frames-after-opt-out.md) of each sender, which waits for one of every other. No call takes it back, and
`set_consent(false)` completed without regard to it. A token bucket of 20 kbit/s on the sender's interface reproduces that queued frame.

Reading found a second way. Commands passed through a queue and a task before they reached the radio's own queue, so the back end could take a frame from the second queue
while the purge was still in the first. That needs an opt-out from another thread, or a busy task, and was not reproduced.

**Fix.** The driver writes to the radio's queue under its own lock, and the multicast back end starts no frame while a purge is queued. An opt-out takes effect at once as before,
but completes only when the socket is writable again, or after 5 s.

**Limit.** On Linux and Android, the opt-out [now waits](../phone-radio-cost.md) until the socket is empty. Elsewhere, a writable socket can still hold short datagrams. No system call shows or purges the queue of a Wi-Fi chip, so no fix is possible for that.

**Test.** `multicast::kernel_holds_no_frame_of_a_drained_radio` in xorcast-radio.
