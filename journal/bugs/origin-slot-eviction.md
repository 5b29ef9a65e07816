# Requests for unknown hashes closed open clips

State: fixed

A model's reading of `Library::get_slot` suspected it, and a test confirmed it: 3,100 fills for unknown hashes, which any phone can send during the
placement, closed an open clip. Its recovery pieces would then have to be encoded again.

**Cause.** Every hash got a slot, and the least recently used slot was evicted, open or not.

**Fix.** Unused empty slots are removed first, and only open clips count toward the limit. It has no cost that was measured.

**Test.** `recovery::unknown_hashes_close_no_clip` in crates/xorcast-origin fails without the fix.
