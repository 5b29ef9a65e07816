# A change after a restore without origins drops the lost settings that they remember

State: fixed

An independent model tester (restore) changed a setting after a backup, restored that without origins, and changed another setting. After the origins' return, the first had the backup's value,
and `status` was silent. An origin whose own move was lost exits, and names its address. Keys, cells and added origins are kept.

**Cause.** The operator's revision is later than the origins', and [the merge](restored-cell-reverts-configuration.md) takes its settings as a whole.

**Failed attempt.** A revision for each setting fixed this, except for changes that 0.3.0 had committed. It caused [five regressions](setting-merge-reverts-settings.md), and is undone.
`PUT /v1/config` and `config apply` send a whole file, so the cluster cannot tell a value that the operator has confirmed from one that was overlooked.

**Workaround.** Start an origin before the first change, or repeat the lost changes.

**Fix.** [A restore replays the archived log](../restore-by-replay.md), which replaces everything above. The log has the whole configuration before the cluster starts. A restore without the archives needs `--accept-data-loss`, and takes the operator's file.

**Test.** In `operations::archives` (system), `longest_archive_of_stopped_origins_has_the_settings_and_the_moves`.
