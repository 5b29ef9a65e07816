# `config set` overwrote an uncommitted edit, and a timeout of `phase placement` misreported the phase

State: fixed

An independent model tester (operator) saw `config set` discard an edit of `replicas_per_phone`. The second case was a lead from reading.

- `check_unedited` compared only the settings on which servers must agree, and so not addresses, `radios`, `replicas_per_phone` or
  `emulate_control_rtt`. It now compares all of them. A file of an earlier revision cannot be compared, because its base is not kept,
  and is still replaced.
- `phase placement` closes the match while it waits, and at its timeout said "nothing has changed". It now says that the phase is closed.

The tests are `repeated_configuration_commands_apply_once_and_keep_edits` and `timeout_of_a_phase_change_says_that_the_match_is_closed`
in `operations::repeated_commands`.
