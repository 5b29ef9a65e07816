# A phone with spare quota does not complete a spread clip

State: open

A model tester gave a phone three times the catalog's size as its quota, and 9 of 12 clips did not play offline. `cached_share` reports that correctly.

**Cause.** [The same as for a clip that becomes whole](whole-clip-lacks-pieces.md): an assignment ends at as many pieces as the file has. A renewal does not apply, because the clip is spread for all other phones.
A clip that becomes whole during a match is also incomplete until the next `placement`.

**Possible fix.** An assignment could extend the prefix while quota is left. That needs each clip's segments in the allocation, which is replicated state. It has not been tried.

**Test.** `phone_with_spare_quota_stores_enough_pieces_of_each_segment` in xorcast-placement is expected to fail.
