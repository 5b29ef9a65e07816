# With a small quota, a season ends with fewer rebuildable clips than a fresh venue has

State: open

[The season](../season.md) in virtual time found it. If a cell of 40 phones stores 6 copies of the catalog, its forecast sharers can rebuild 29 or 30 of 40 clips after 20 matches, and all 40 in a fresh venue.
The origin covers the rest, `readiness` reports it, and no promise is broken.

**Cause.** Not isolated; neither role reuse nor the renewal of layouts changes it. The tail has just enough pieces for one full block of roles. The suspects are the 30% of
phones outside that block, and the layouts of highlights, which have 1.5 `k` pieces.

**Test.** `season_with_six_copies_ends_within_five_percent_of_a_fresh_venue` (xorcast-control) is expected to fail.
