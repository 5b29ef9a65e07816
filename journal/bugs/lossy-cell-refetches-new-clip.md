# A cell that lost every frame fetched a new clip again and again

State: fixed

An independent model tester (core) published a clip while a cell's radio confirmed frames and delivered none. After 50 s that cell had cost the origin
about 5 copies instead of 1.5.

**Cause.** A stalled broadcast forgot all of its relays, because they might not hold their pieces. Each retry then fetched the clip again.

**Fix.** It forgets them all only if some piece has arrived. Otherwise it forgets the smallest, and each retry fetches [a few test pieces](test-piece-blocks-placement.md) through a new relay until the
phones' answers change. If one of them arrives and the others do not, their relays are replaced.

**Cost.** One relay's pieces, and up to 8 pieces per retry. If all relays have failed, their replacement takes one more retry.

**Test.** `highlight_is_fetched_once_although_the_cell_loses_every_frame_for_40_s` (xorcast-sim), which had 6.2 copies without the fix. The tester's script passes.
