# A running `xorcast dashboard` followed no move or key rotation

State: fixed

A lead, confirmed by reading: the command built one client at its start. It then showed an error, not a stale page.

**Fix.** It reads its configuration and token again each second, and follows the replicas' moves like a radio.

**Test.** `dashboard_command_follows_a_key_rotation` (system). No test moves all replicas under it.
