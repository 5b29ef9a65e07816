# Nearly full sharers delete requested copies together

State: fixed

An independent model tester (publishing) found this regression of [the fix for the disk reserve](watched-clips-exhaust-disk-reserve.md). Equally full sharers had watched one uncached clip and three cached ones.
A fan per cell was accepted for the uncached clip, and the sharers played another. Up to 3 of 6 requests were late, and the slowest took 28.8 s.

**Cause.** Each sharer deleted its oldest copy, which was the requested one. Admission treats such losses as independent.

**Partial fix.** A phone first deletes the copy of the clip of which it caches the largest share, because other caches can supply that. The tester's script now takes 4.1 to 4.3 s (one run).
With the default `tolerated_sharer_loss`, it takes 4.0 s instead of up to 22 s (one run). Among equally cached clips, the copy whose last order or completion is oldest goes first.

**What remains.** A requested copy is still deleted if no other is more cached or less recently used: the deletion can precede the first order, and a phone can have only one copy to delete.
Marking the copies of a nearly full phone as evicted has not been tried. It would refuse requests that the cell can serve, and a burst of downloads would still delete unmarked copies.

**Rejected.** Undoing the earlier fix, without which every later request of a full phone fails.

**Cost.** Each deletion lists the cached pieces of up to 64 clips.

**Final fix.** The text above describes 0.4.0. [Evictions have two phases](../eviction.md): a nearly full sharer withdraws copies before it needs their space, and the planner releases those that no request needs. A download that still finds no space deletes one at once; see the limits there.

**Tests.** `full_disk_keeps_a_requested_copy_among_uncached_ones` (phone-core) and `planner_releases_a_withdrawn_copy_when_the_earlier_requests_have_ended` (control).
