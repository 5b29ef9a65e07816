# Phones that receive nothing could keep a new clip from the whole cell

State: fixed

It was a developer's lead, and the simulator reproduced it. After a loss of all frames and a restart of the relays, none of 20 working phones got the clip, beside 100 that received nothing.

**Cause.** [Until the answers change](lossy-cell-refetches-new-clip.md), each retry fetched only the lowest piece that no sharer held. If no working phone lacked it, they never changed.

**Fix.** Each retry fetches one piece for each of 8 random phones.

**Cost.** Up to 8 pieces per retry instead of one.

**Test.** `phones_that_receive_nothing_do_not_block_a_highlight_after_a_radio_outage` (xorcast-sim), which failed without the fix.
