# A restore revived an erased phone whose connection the log had not recorded

State: fixed

`one_discarded_log_undoes_a_restore_and_keeps_the_erasures_and_tokens_since` failed in a full CI run, and then in 5 of 24 runs side by side.

**Cause.** A record gets its ID with the periodic attendance, shortly after the enrolment. If the log ended between the two, the restore took the phone for a fan who had returned with a new token, and skipped its erasure.

**Fix.** At first, only a restore erased such a record too. An erasure that a late origin returned to a running cluster still skipped it, because it could be that of a returned fan.
Now every record gets an ID at a restore, or at the start of a timeline that can lack writes. A record without one is then always a later one.

**Test.** That test, unchanged, and `late_erasure_removes_a_record_without_an_id_only_if_it_precedes_the_restore` in xorcast-control.
