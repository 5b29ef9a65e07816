# An evicted copy could supply less than admission had counted on

State: fixed

Found by reading the fix of [bug-viewing-evicts-requested-copies](viewing-evicts-requested-copies.md). Both cases need all holders of an uncached clip to evict it together,
in several cells. The origin then had work that no admission had booked. Neither has been shown to make a request late.

1. **Many evictions.** Evicted clips had the byte limit of the offered ones. A sharer that evicted more than 8.5 typical clips within one deadline deleted some early.
2. **Loss.** An evicted clip had no recovery pieces, because their absence told admission not to count on it. With more than two stripes, the origin then had to
   replace lost symbols: up to 3% of the clip on real processes with 4 stripes and 15% loss, where the fans waited up to 3.3 s.

**Fix.** `ClipOffer::is_evicted` tells admission instead, and the phone keeps all pieces. The byte limit is gone. It protected the phone's own requests from a full disk,
and those now [delete what is in their way](watched-clips-exhaust-disk-reserve.md). A `Status` still lists at most 64 evicted clips, so a phone that
evicts more files within one deadline [deletes the smallest early](many-evictions-delete-early.md).

**Cost.** One byte per offer, in protocol version 4. The evicted clips [exceeded the storage limit](evicted-clips-exceed-limits.md) until a later fix.

**Tests.** `evictions::evicted_clip_outlasts_a_burst_of_completions` and `evictions::evicted_clip_sends_its_recovery_pieces` in xorcast-phone-core, and
`admission_books_the_loss_of_evicted_copies_although_they_have_recovery_pieces` in xorcast-planner, failed without the fix. It has not been run on real processes.

Evicted copies are now [withdrawn and released](../eviction.md), and these tests begin with `withdrawn_clip`.
