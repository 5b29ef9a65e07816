# Nearly full sharers delete requested copies together

State: open

An independent model tester (publishing) found this regression of [the fix for the disk reserve](bug-watched-clips-exhaust-disk-reserve.md). Equally full sharers had watched one uncached clip and three cached ones.
A fan per cell was accepted for the uncached clip, and the sharers played another. Up to 3 of 6 requests were late, and the slowest took 28.8 s.

**Cause.** Each sharer deleted its oldest copy, which was the requested one. Admission treats such losses as independent.

**Partial fix.** A phone first deletes the copy of the clip of which it caches the largest share, because other caches can supply that. The tester's script now takes 4.1 to 4.3 s (one run).

**What remains.** Among equally uncached clips, the oldest copy goes, even if it has had an order. Preferring copies without a recent order has not been tried.
It would not suffice: the deletion can precede the first order, and a phone can have only one copy to delete.

**Rejected.** Undoing the earlier fix, without which every later request of a full phone fails.

**Cost.** Each deletion lists the cached pieces of up to 64 clips.

**Tests.** In xorcast-phone-core, `full_disk_deletes_the_copy_of_a_cached_clip_first` failed without the fix, and `full_disk_keeps_an_ordered_copy_among_uncached_ones` is expected to fail.
