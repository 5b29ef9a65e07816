# A sharer that evicts over 64 files within one deadline deletes some early

State: fixed

This is the remainder of [bug-evicted-copy-supplies-less](evicted-copy-supplies-less.md), found by reading its fix. Admission can have counted on the deleted copy, which is the smallest.
If all holders of an uncached clip delete it together, the origin has work that no admission has booked. Only a test shows the deletion, and no late request has been seen.

**Cause.** A `Status` lists at most 64 evicted clips, and the planner orders only what is listed.

**Rejected, without an attempt.** A higher limit: a phone may make 20 requests a second, and `deadline_s` can be 3,600, so no limit that suits a `Status` covers every case.

**Left to try.** Letting the planner name the copies that accepted requests need, so that the phone deletes others.

**Final fix.** The text above describes 0.4.0. [Evictions have two phases](../eviction.md): a withdrawn copy stays until the planner releases it, and a phone with a full `Status` offers no new one.

**Tests.** `withdrawn_clip_outlasts_many_completions_of_small_files` (phone-core) failed without the fix.
