# The merge of single settings reverted confirmed ones, and broke the way back to 0.3.0

State: fixed

An independent model tester (restore) found five regressions of [the first merge](restored-cell-reverts-configuration.md), and one gap:

- 0.3.0 rejected `cluster.toml` and the servers' copies, for the table `[setting_revisions]`.
- After a restore, a returning origin silently replaced the cap with an earlier one, if `config set` had confirmed the backup's value, if a change had been undone,
  if the replicas' file came from `GET /v1/config`, or if 0.3.0 had made the last change.
- One conflicting address dropped the whole merge, so retired tokens stayed valid.

**Cause.** The table had a revision for each changed setting, and a missing entry counted as the oldest. But an unchanged value, an API client and 0.3.0 record none.

**Fix.** The table is removed. The settings of an operator's last revision win as a whole, and a comment names that revision. Without the comment, the revision's own number counts.
Keys, cells and origins are merged and validated separately.

**Cost.** [A change after a restore again drops lost settings and moves](change-after-restore-drops-lost-settings.md).

**Tests.** `operations::lost_operations::returning_origins_override_no_setting_that_a_command_has_confirmed` failed without the fix. The unit tests of config_merge.rs cover the format, the undone
change and the conflict. The tester's six scripts pass on real processes.
