# A sharer's evicted clips exceeded the storage limit

State: fixed

An independent model tester (delivery) had a sharer read 70 clips of 7.2 MB in turn, at about 0.3 s each. Its unlinked files grew to 76 typical clips, where the manual's worst case
is 51. Clips on the heap doubled the peak memory. This was a regression of [bug-evicted-copy-supplies-less](evicted-copy-supplies-less.md), and 0.3.0 does not have it.

**Cause.** That fix removed the byte limit of the evicted clips, because the limit deleted copies on which admission had counted. Only the count limit of 64 remained.

**Fix.** While the evicted clips are at the byte limit, a completed clip does not become an offer, so it evicts nothing. No planner has counted on a copy that was never offered,
and the pieces that the download fetched under a grant are retained separately. The tester's script measures 21 typical clips in files, as before the regression, and 11 in its control.
With `--memory`, the process grows by 136 MiB, or 49 of those clips.

**Rejected.** Restoring the earlier limit, which deletes the oldest evicted clip, would restore the earlier bug. The first guess, that a bound needs such a deletion, was wrong.

**Cost.** After about 8 typical evictions within one deadline, a sharer keeps no further clip until an evicted one expires. A repeated request for such a clip downloads it again.
Evicted clips still keep their recovery pieces, about a quarter of their size. The manual's worst case had omitted all recovery pieces, and now names them.

**Test.** `sharing::burst_of_completions_keeps_the_earlier_clips_within_twice_the_size_limit` in xorcast-phone-core failed without the fix.
