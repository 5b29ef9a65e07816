# Multicast frames outlived a suspension

State: fixed

An independent model tester (clients) suspended a sharer for 7 s. It then sent up to 33 frames of the old round.

**Cause.** The pacer caught up with each past timeout, and compared a frame's expiry with that time instead of the clock.

**Fix.** A pacer that is late by over a frame's lifetime restarts at the present time, which drops the expired frames.

**Limit.** After a delay of under 500 ms the pacer still catches up, so a frame can leave up to 1 s after it was queued. `peering off` [waits for that](peering-off-ignores-open-play.md), and an opt-out purges the queue.

**Test.** `frames_expire_while_the_sender_is_suspended` in xorcast-radio failed without the fix.
On real processes, four suspensions were followed by 9, 4, 2 and 33 old frames without the fix, and by none with it.
