# Watched clips left no space for an offline play or a fill

State: fixed

A model tester watched two clips on a phone whose disk had only the fill's reserve, went offline, and played a wholly cached clip. It failed with `Storage` (3 of 3 runs). The same copies stopped the fill of a new clip.

**Cause.** Only an accepted request [deleted such copies](watched-clips-exhaust-disk-reserve.md).

**Fix.** Each `ClipAssembler` is created after the same deletion, and so is a fill's check of the free space. A sharer's fill during a match deletes nothing, because other phones' requests can count on its copies.
If the original cannot be stored, a wholly cached low rendition now plays.

**Test.** `offline_play_and_fill_take_the_space_of_watched_clips`, on a tmpfs. The change to the low rendition has none.

**Cost.** A phone with a nearly full disk offers fewer clips.
