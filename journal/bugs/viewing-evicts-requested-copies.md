# Plain viewing evicted the copies on which admission had counted

State: fixed

An independent model tester (core) had the sharers of 6 cells watch an uncached clip and 7 others. One fan per cell was accepted for the first clip, and the sharers then
watched a ninth. The origin had to serve all 6 fans, who waited up to 27.6 s without any fault.

**Cause.** Admission treats the losses of completed copies as independent, and books nothing for a clip that has many. Phones that watch the same clips evict together.

**Fix.** A sharer offers an evicted clip for one more deadline, which each order for the clip renews. It offers only the source pieces. Admission never counts on the survival
of such a copy, so the sharer-loss scenario books the requests that are accepted after the eviction. The same fans now wait up to 2.5 s, and 1.7 s without an eviction.
Evicting the least recently sent clip would not suffice, because the eviction can precede the first order.

**Cost.** A sharer frees the space 20 s later, and its worst case grows by 8.5 typical clips. A `Status` lists up to 128 offers instead of 64.
[A later fix](evicted-copy-supplies-less.md) keeps the recovery pieces too.

**Tests.** The four plain tests of `evictions` in xorcast-phone-core failed without the fix.
