# A batch above the subtitle limit ended all replicas, again at each start

State: fixed

A model tester found it on real processes. `clip update --csv` gave 600 clips 16 subtitle files of 60 kB. All 576 MB entered the log, and three replicas with 2 GiB each failed in an allocation.

**Cause.** The staged parts were limited in clips and posters, but not in subtitles. Every limit was checked only when the entry was applied, so even a rejected part stayed in the log.

**Fix.** The proposer checks a part against the other parts of its batch, and a whole write against the stored catalog, at any command level. From level 2, subtitles also count when interrupted batches are evicted. The command refuses such a batch before any upload.

**Cost.** One pass over the staged parts and the catalog for each publication or update. Until every replica is upgraded, interrupted batches keep up to 20 MB of subtitles each.

**Test.** `subtitles_above_the_total_limit_reach_no_log`, `staged_subtitles_stay_within_the_limit_of_one_catalog`, `proposer_counts_the_stored_subtitles`.
