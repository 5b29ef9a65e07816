# A clip that became whole never played offline

State: fixed

A model tester made a spread clip popular. `clip list` showed 100% per phone, but `cached_share` stayed at 0.973 to 0.983, and 0 of 12 offline plays completed.

**Cause.** The clip kept its layout, so a phone stored as many pieces as the file has, from source and recovery pieces alike. Each segment is its own codeword, so some had too many and others too few.

| Option | |
| --- | --- |
| Store a longer prefix, until each segment has enough | The allocation knows no segments, the length differs between roles, and a first segment of a few pieces can need most of the list |
| Order the list by segments | The list is a stored format |
| **Give the clip a new content ID, [as in the opposite case](../season.md)** | Chosen. It needs no new command |

**Fix.** In `placement`, the leader renews a version with several segments that should be whole, and whose layout has recovery pieces.

**Test.** `spread_clip_with_segments_is_renewed_once_when_it_becomes_whole`.

**Cost.** Phones download the share that they had once more. An upgrade does this for each such clip, at the next allocation. [Some cases remain](spare-quota-leaves-clip-incomplete.md).
