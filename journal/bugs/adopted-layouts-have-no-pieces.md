# After a restore, phones evicted the clips that the backup had not allocated

State: fixed

An independent model tester (publishing) took a backup directly after publishing 30 clips, filled ten phones, and restored it. The cell could then rebuild 3 of 33 clips. [An earlier fix](restore-reverts-layouts.md) caused this.

**Cause.** A remembered layout entered the allocation with no pieces. The optimizer took the clip for an old one, so the download limit applied to it.

**Fix.** Origins also remember each clip's amount, which a clip gets if the allocation lacks it. Stored logs keep the earlier command.

**Rejected.** Treating every clip without pieces as new would lift the download limit of an allocation of whole clips.

**Cost.** About 25 bytes per file in the origins' record.

**Test.** `clips_that_a_backup_has_not_allocated_keep_their_pieces` (control).
