# Without a reboot, the upgrade after an undone one still stopped the venue

State: fixed

An independent model tester (restore) upgraded, restored the earlier backup with 0.3.0, and upgraded again. The cluster served nobody until a confirmation.

**Cause.** [The first fix](second-upgrade-shows-false-loss.md) took effect only when a history began, and the first upgrade's commit counter had survived.
If it was ahead of the database, the replicas [read an origin before that](replaced-directories-serve.md). Otherwise the directories counted as current, and no history began.

**Fix.** A restore by 0.3.0 supersedes the earlier records before the first history too. A database from before format version 4 never counts as current.

**Cost.** With a counter that is ahead, the second upgrade still needs one running origin.

**Tests.** `restoration::record_from_before_a_restore_by_format_version_3_shows_no_loss_before_the_first_history` in crates/xorcast-control, and
`counter_of_an_abandoned_upgrade_makes_no_database_of_format_version_3_current` in raft/storage/commit_counter.rs.
