# A restore revived an erased phone whose connection the log had not recorded

State: fixed

`one_discarded_log_undoes_a_restore_and_keeps_the_erasures_and_tokens_since` failed in a full CI run, and then in 5 of 24 runs side by side.

**Cause.** A record gets its ID with the periodic attendance, shortly after the enrolment. If the log ended between the two, the restore took the phone for a fan who had returned with a new token, and skipped its erasure.

**Fix.** A restore erases such a record too. The test is unchanged.

**Remainder.** An erasure that an origin returns to a running cluster still skips it, because it can be that of a returned fan.
