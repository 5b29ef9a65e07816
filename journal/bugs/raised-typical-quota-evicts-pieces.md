# Raising `typical_quota_bytes` evicted placed pieces

State: fixed

An independent model tester (operator) doubled the setting to the phones' real quota after a match. They deleted 42% of their pieces.

**Cause.** A revision took the amounts of the previous typical quota as stored, so the download limit left the rest of every quota empty.

**Fix.** It starts from what the previous allocation assigns to a phone with the new typical quota.

**Cost.** 250 assignments are computed per change of the setting.

**Test.** `correcting_the_typical_quota_keeps_caches_full_within_the_download_limit` (placement) failed without the fix.
