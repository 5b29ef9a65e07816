# After a brief clock fault, one old directory replaced two current ones

State: fixed

An independent model tester (operator) rebooted all replicas while one clock was a day ahead. After a later restore, a directory from before it
returned, and both current replicas set their state aside.

**Cause.** A history's terms start at the time of its creator, and order unrelated histories. The abandoned history had the later term.
Two restores of a backup with such a term also got one history ID.

**Fix.** A history begins only after answers from all replicas, so its time is now the median of their clocks. After a term that is still in the
future, the ID has an offset of up to a minute that depends on the time, so two of them coincide once in 60,000 cases.

**Limit.** If most replicas' clocks are ahead when a history begins, its directories and backups still count as later than a restore within
that offset, unless the restored majority is running. The displaced state is set aside, not deleted.

**Tests.** `operations::restores::restore_on_a_replica_with_a_fast_clock_forms_a_majority_with_the_right_time` failed on its assertion of the term.
`recovery_plan.rs` has a unit test. The tester's script passes with and without its trigger; it once passed without the fix too, because
another replica created the history.
