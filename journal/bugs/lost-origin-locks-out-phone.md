# A phone that knew of a lost origin missed the next rotation

State: fixed

A model developer reproduced this lead on real processes. A restore lost the addition of an origin, and the running phone never got the new keys.

**Cause.** It ignored every revision with fewer origins, because open fetches name origins by index.

**Fix.** It follows them. The fetch client keeps an entry for each index that a fetch names.

**Test.** `operations::lost_operations::phone_that_knows_a_lost_origin_follows_the_next_revision` failed without the fix.
