# An origin that returns during a match stops a radio whose move a restore has lost

State: fixed

An independent model tester (restore) found this regression of [the safe merge](live-merge-breaks-deadlines.md). The radio had moved after the backup, and was serving at its new address.
When the origin that remembered the move returned in `live`, the radio exited, and 54 of 213 accepted requests were late or unfinished.

**Cause.** `merge_lost_config` omits the move, but commits a successor with the backup's address. That supersedes the revision that the radio and the phones run.

**Fix.** The replica connects to the radios of both revisions. [The merge](../deferred-merge.md) takes the remembered list at once, unless a cell would lose its running radio.
That also covers added and removed radios.

**Rejected.** Always applying the move would again stop a radio that runs at the backup's address.

**Cost.** If the lists differ and a radio's host is silent, each merge takes up to 1.5 s longer.

**Limit.** A replica that cannot reach the radios [relies on their polls](merge-stops-radio-behind-firewall.md).

**Tests.** In `operations::config_merges`, `origin_that_returns_during_a_match_stops_no_moved_radio` failed without the fix.
`merge_after_the_match_applies_only_the_last_settings` covers a radio at the backup's address.
