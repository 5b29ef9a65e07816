# An origin that returns during a match stops a radio whose move a restore has lost

State: open

An independent model tester (restore) found this regression of [the safe merge](bug-live-merge-breaks-deadlines.md). The radio had moved after the backup, and was serving at its new address.
When the origin that remembered the move returned in `live`, the radio exited, and 54 of 213 accepted requests were late or unfinished.

**Cause.** `merge_lost_config` omits the move, but commits a successor with the backup's address. That supersedes the revision that the radio and the phones run.

**Not tried.** Finding out at which address the radio runs; replicas do not survey radios. Always applying the move would again stop a radio that runs at the backup's address.

**Workaround.** Start the origins before confirming the restore.

**Test.** `operations::config_merges::origin_that_returns_during_a_match_stops_no_moved_radio` is expected to fail.
