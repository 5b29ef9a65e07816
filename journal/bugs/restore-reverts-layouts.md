# The restore of a backup without phones emptied the phones' caches

State: fixed

An independent model tester (operator) took a backup, published more clips, and filled ten phones. After the restore, the phones dropped every piece of the backup's clips. 0.3.0 does the same.

**Cause.** Until the first enrolment, each allocation chooses new layouts. The restore froze those of the backup, which no phone had ever had.

**Fix.** Once a phone has enrolled, the origins' record includes the layouts. The new command `AdoptLayouts` gives them to a restored state without phones. Frozen layouts never change, so the order of the origins does not matter.

**Rejected.** Freezing the layouts at each backup would make a backup worsen the allocation.

**Cost.** About 200 bytes per file in the origins' record, which is sent once more after a publication.

**Limit.** An origin that remembers the layouts must be merged before the first phone enrols again. Otherwise the phones download those pieces again.

**Test.** The system test `backup_from_before_the_first_enrolment_gets_the_later_layouts` failed without `AdoptLayouts`.
