# The origin sends every piece of a spread clip that an unfinished cache lacks

State: open

It is the remainder of [the warm-up's cost in a lightly loaded venue](bug-warm-up-of-light-venue.md), found by varying that test's popularity.

**Cause.** A venue keeps spread clips if it is busy, if coding all clips does not fit, or if that would displace popular whole clips. A third
of the phones with a fifth of their cache then cost the origin 8 to 15 copies in a cell with 20 clips. That traffic has the lowest
priority, and stays under the cap.

**Attempt: two holders per piece,** by halving a spread clip's code. It needed 3 to 5 copies in each variant, and kept the whole clips.
With 5.1 copies per clip, `small-cell-409087` accepted a large request more, which was late after the loss of 49 of 54 sharers. With as many
copies as the model chose, nothing was late, but it served 39% instead of 57%, below the floor of that time. Neither was kept.
Both were measured with a margin for small cells that has since been [removed](bug-small-cell-sharer-loss.md).

**Second attempt,** for clips with at least 2.7 copies and without that margin. The test passes, which otherwise needs 26 copies. But after the tolerated sharer loss,
a cell would hold 0.204 instead of 0.231 different pieces per stored piece, so admission would book more of the origin. The served share was not measured, and it was not kept.

**Left to try.** Two holders per piece, together with such a margin; or a sharer that decodes the clip and encodes the missing pieces.

**Test.** `unfinished_caches_cost_few_copies_beside_two_whole_clips` in xorcast-sim is expected to fail.
