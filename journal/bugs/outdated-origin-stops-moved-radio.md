# An outdated origin that returns during a match stops a radio that has moved since

State: fixed

An independent model tester (restore) found it. After the backup, revision 1 raised the cap, origin 1 crashed, and revision 2 moved the radio. After the restore, only origin 1 returned, in `live`.
The radio exited, and 12 of 16 accepted requests were late or unfinished. With a higher cap, this was a regression of [the deferred merge](../deferred-merge.md).

**Cause.** Deferring a setting takes a new revision. It has the backup's radios, and supersedes revision 2, which the radio and the phones run.

**Partial fix.** If a radio accepts no connection, another origin is unmerged, and the origin's revision takes no capacity, the cluster adopts that revision unchanged. The radio ignores it.
The tester's script now has no late request.

**What remains.** A lost change that must wait, such as a lower cap, still takes a new revision and stops the radio. Start the origin with the last revision first.

**Rejected, without being built.**

- Radios and phones could keep their radios under a revision with earlier settings. Phones would then miss, for the whole match, a radio that was rebuilt at the backup's address.
- A radio could report its address. Its polls have no token, so any client could redirect the phones.
- Without a new revision, the origin would send under its lost lower cap.

**Cost.** Under those three conditions, [a replaced higher cap](live-merge-revives-replaced-cap.md) is in effect until the match ends. A radio behind a firewall meets the first.

**Fix.** [A restore replays the archived log](../restore-by-replay.md), which replaces everything above. No origin proposes a configuration, so an outdated one only follows the cluster.

**Test.** In `operations::archives` (system), `longest_archive_of_stopped_origins_has_the_settings_and_the_moves`.
