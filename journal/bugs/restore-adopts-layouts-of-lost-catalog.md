# After a restore, clips keep the layouts of a lost catalog

State: fixed

An independent model tester (storage) found this regression of [an earlier fix](restore-reverts-layouts.md).

**Symptom.** A backup has 33 clips and no phone. Then 40 clips with weight 50 are published, and ten phones fill. After the restore and 35 s of placement, the cell can rebuild 0 of 33 clips; before that fix, all 33. If the backup directly follows its publication, the counts are 3 and 30.

**Cause.** `adopt_layouts` freezes every remembered layout, even if phones stored little or nothing of the clip. That layout does not suit the clip's amount in the restored catalog. If the backup had not allocated the clip, the download limit also applies to it.

**Rejected without a trial.** Skipping layouts whose remembered amount is 0 or small. An origin renews its record only after a write or a new content, so an amount can predate the allocation that followed a change of weights. Phones would then lose pieces that they store. A fix needs current amounts, or the phones' holdings.

**Fix.** [A restore replays the archived log](../restore-by-replay.md), which replaces everything above. The catalog and the allocation come from one log, and `adopt_layouts` is deleted.

**Test.** In `operations::archives` (system), `phone_that_enrols_before_an_origin_returns_keeps_its_pieces`.
