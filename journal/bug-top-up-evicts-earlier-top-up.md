# A top-up deletes a clip that was published earlier in the same match

State: fixed

An independent model tester (core) found it.

**Symptom.** In `live`, three unpopular clips were replaced, and became rebuildable. After another publication, one of them fell from a stored fraction of 0.117 to 0.

**Cause.** The amount from which a cell can rebuild a clip was a minimum only for versions that the previous allocation lacked. In the next top-up, the clip's optimum was 0, so its whole amount counted as surplus.

**Fix.** The minimum holds for every version from `first_live_content` on. In the script, all three clips now keep 0.117.

**Cost.** Later top-ups take their storage from the clips that predate the match instead.

**Test.** `later_top_ups_keep_an_unpopular_clip_of_the_same_match_rebuildable` (placement) failed without the fix.
