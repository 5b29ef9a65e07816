# An evicted copy can supply less than admission has counted on

State: open

Found by reading the fix of [bug-viewing-evicts-requested-copies](bug-viewing-evicts-requested-copies.md). Both cases need all holders of an uncached clip to evict it together,
in several cells. The origin then has work that no admission has booked. Neither has been shown to make a request late.

1. **Many evictions.** Evicted clips have the limits of the offered ones. A sharer that evicts more than 8.5 typical clips, or 64 clips, within one deadline deletes some early.
   Without a limit, cache hits could fill its disk.
2. **Loss.** An evicted clip has no recovery pieces, because their absence is what tells admission not to count on it. With more than two stripes, the origin must then
   replace lost symbols: up to 3% of the clip on real processes with 4 stripes and 15% loss, where the fans waited up to 3.3 s.
   A flag in `ClipOffer` would let the phone keep those pieces, and changes the protocol. It has not been tried.

**Tests.** `evictions::evicted_clip_outlasts_a_burst_of_completions` and `evictions::evicted_clip_sends_its_recovery_pieces` in xorcast-phone-core are expected to fail.
