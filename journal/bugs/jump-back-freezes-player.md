# Two quick jumps froze Chromium for 90 s

State: fixed

A model tester jumped near the end of a play of 400 s, and back to a played part before data had arrived. The video froze for about 90 s (3 of 3 runs).

**Cause.** Chromium starts a jump only when its waiting read has ended. A jump to a decoded segment dropped all playheads, including the one that would have served that read, which then waited for the paced download.

**Fix.** Such a jump finishes each waiting read that a dropped playhead covered, as any other jump does. The video continues after 1.1 s.
It does not finish the other reads: every `resume` is such a jump, and its read at the end of the prefix would take the rest of the clip from the origins.

**Test.** `jump_back_to_a_decoded_segment_finishes_the_waiting_read_of_the_previous_jump` in xorcast-phone-core.

**Cost.** 1 s of playback, or one file of a playlist, from the origins' spare capacity per abandoned jump.
