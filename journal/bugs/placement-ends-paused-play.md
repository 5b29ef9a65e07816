# `phase placement` ended a paused play

State: fixed

Found by a model tester. A fan paused, the clip was replaced or segmented, and the operator began the next placement. The resumption was refused as `UnknownClip` for good.

**Cause.** That phase purges the retired versions without an open request, and a paused play has none.

**Fix.** From command level 2, it keeps a version until two of the cluster's days have begun since its retirement. That covers the 24 hours for which the origins keep the file by default.
Keeping each paused play in the replicated state would leave one for every phone that never returns.

**Cost.** The versions that were retired in the last one or two days of a match stay known, and keep their slots in the placement records, until the end of the next match. More than 10,000 retired versions are still purged at once.

**Test.** `replaced_version_of_a_paused_play_outlasts_the_match_by_a_whole_day` (xorcast-control).
