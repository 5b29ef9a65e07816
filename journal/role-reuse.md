# New phones reuse the roles of absent ones

**Problem.** Pieces are balanced within a block of `phones_per_cell` consecutive roles. A new phone got the lowest role that no enrolled phone had, and phones never leave
the table, so a changing crowd became a sparse sample of ever more blocks ([the bug](bugs/crowd-turnover-unbalances-placement.md)).

**Decision.** When a match with a viewer ends, a role becomes *vacant* if none of its phones has connected in that match's attendance period. A new phone takes the lowest vacant
or unused role. Any connection of a holder ends the vacancy. An absent phone keeps its role, records and cache, so if it returns after a new phone, the two store the same pieces.

The vacant roles are computed once per match and stored. An enrolment therefore scans no phones, the data of 0.4.0 needs no conversion, and no new command is needed, because the log of format 4 is replayed under its own rules.

| Option | Result |
| --- | --- |
| Never reuse a role (0.4.0) | See below |
| **Reuse a role that missed the last match** | See below. With a turnover of 30%, the fans who have just left are not known yet, so about 1.3 blocks are in use. |
| Reuse a role that has not connected since the last match | Not built: new phones that arrive first would duplicate returning ones |
| Give a returning phone another role if its own is taken | Not built: it would download its whole cache again |

These are the clips of 40 that are rebuildable at the tolerated refusals after [the season](season.md) in virtual time, for seeds 1 to 4. Both columns renew obsolete layouts.

| Phones | Copies | Fresh | Without reuse | With reuse |
| --- | --- | --- | --- | --- |
| 40 | 16.6 | 40 | 27, 27, 40, 28 | 40, 40, 40, 40 |
| 40 | 10 | 19 | 5, 5, 18, 8 | 18, 18, 18, 18 |
| 40 | 6 | 10 | 10 each | 10 each |
| 200 | 16.6 or 10 | 40 | 40 each | 40 each |

**Limits, not measured.** A rehearsal with a viewer counts as a match, so it vacates the roles of all fans until they connect again. If two matches are less than three hours apart,
a phone that stayed connected after the first counts as attending the second, and its role becomes vacant one match later.
