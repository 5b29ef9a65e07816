# The origin sends the pieces of a tail clip that an unfinished cache lacks

State: limit. It is an intended cost, which [placement](../../docs/placement.md#allocation) states.

It is the remainder of [the same cost of spread clips](warm-up-of-spread-clips.md), found by varying that test's storage.

**Cause.** A clip with fewer than about 3.4 copies in a cell has pieces with one holder, as has every spread clip where a second holder would cost requests.
With 2.4 copies of each of 20 clips, a third of the phones with a fifth of their cache cost the origin 9 to 13 copies. With a mean of 4.2 copies and a low forecast that is mostly for one clip, they cost 9.4.
The reference venue has about 320 tail clips. That traffic has the lowest priority, and stays under the cap.

**Failed attempts.** Second holders in every venue cost cells of 30 phones 2 to 7 points of their served share. With at least 3.4 copies of every clip
in a lightly loaded venue, `small-cell-409162` served 30% instead of 37%, below its floor.

**Left to try.** A sharer that decodes the clip and encodes the missing pieces. That costs a copy of airtime per clip, and cannot replace the origin where sharers hold fewer than `k` pieces.

**Test.** `unfinished_caches_cost_few_copies_of_tail_clips` in xorcast-sim is expected to fail.
