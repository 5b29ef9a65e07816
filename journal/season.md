# A season against a fresh venue

**Question.** Do caches decay over a season? `scripts/check-season` plays 20 matches on real processes: three replicas, two origins, one cell of 40 phones, and 40 clips of 500 kB
with weights of 400 / rank. The cell stores 16.6 copies, as one of the reference venue does. New phones replace 30% of the crowd before each match. Each match publishes six highlights;
four are taken down, and two replace the oldest clips. The replicas lose their disks after matches 6 and 13. A fresh venue then gets the final catalog, and the season must reach 95% of its figures.
`season.rs` in the tests of `xorcast-control` plays the same season on the replicated state alone, in about a second per seed.

| Build (one run each) | Recorded pieces | Rebuildable at the forecast refusals | At the tolerated refusals |
| --- | --- | --- | --- |
| Fresh venue, for every build | 511,920 | 40 | 40 |
| 0.4.0 | 422,400 | 22 (13 after match 19) | 9 |
| Allocation without history, and [role reuse](role-reuse.md) | 511,920 | 29 | 0 |
| The same, with the renewal below | 511,920 | 40 | 40 |

The first two restored a backup, and the last replayed the archives. Release 0.4.0 also had a less strict estimate of readiness.

## What the check found

The guess was that the allocation and the roles were the whole problem. But with both fixed, the cell lost three clips per match at the tolerated refusals, down to none.
The seed made no difference, which pointed away from the roles.

A highlight is the most popular clip, so phones of a small cell store it whole. That layout places only the `k` source pieces, and it was frozen. Once the clip aged and was spread,
the cell needed every one of those pieces. The allocation then gave 27 old clips 53% each, in vain, and left 13% for 12 clips that a fresh venue stores whole.

| Option | Result |
| --- | --- |
| More storage for such a clip | That is what happened. It is not enough below the whole clip. |
| Recovery pieces in a whole clip's layout | Not built: a phone would hold `k` mixed pieces instead of the file, so a cache hit would need decoding, or further pieces |
| Another layout under the same content ID | Not built: the records are prefix lengths, and would name the wrong pieces until every phone has reported |
| **A new content ID for the same file** | Chosen. `clip segment` does the same, so phones, origins and open requests need nothing new. |

In `placement`, the leader commits `RenewContents` for each version whose layout has no recovery pieces, would not survive the tolerated sharer loss with its optimal storage,
and could be rebuilt by the forecast sharers with a new layout. The first rule required the new layout to survive that loss too, and missed a whole clip that fell to the tail;
the column "Renewal alone" is from that rule, and "Both" is equal under either. Each phone then downloads its new share of that clip, 13% here, instead of keeping that much of what it had.

In virtual time, as rebuildable clips at the forecast and at the tolerated refusals, over seeds 1 to 4:

| Phones | Copies | Fresh | Neither change | Role reuse alone | Renewal alone | Both |
| --- | --- | --- | --- | --- | --- | --- |
| 40 | 16.6 | 40, 40 | 28, 1 | 28, 1 | 40, 27 to 40 | 40, 40 |
| 40 | 10 | 40, 19 | 16, 1 | 16, 1 | 40, 5 to 18 | 40, 18 |
| 40 | 6 | 40, 10 | 28 to 29, 10 | 29 to 33, 10 | 28 to 29, 10 | 29 to 30, 10 |
| 200 | 16.6 or 10 | 40, 40 | 40, 40 | 40, 40 | 40, 40 | 40, 40 |

## What remains

- With 6 copies the season [stays below the fresh venue](bugs/small-quota-season-loses-coverage.md), and with 10 it lacks one clip of 19.
- A spread clip that becomes whole keeps its layout, so its phones hold recovery pieces instead of the file, [unless it has several segments](bugs/whole-clip-lacks-pieces.md).
