# The remedy of a conflict discarded the writes that it promised to keep, and listed writes that nobody had made

State: fixed

A model tester found it by following the runbook. All replicas and origin 0 rebooted on earlier disk images while origin 1 was down, and served. When origin 1 returned, the cluster stopped,
and `xorcast status` said that `xorcast restore` would keep origin 1's writes. The command selected origin 0's archive, and no option could select the other.

It did list the losses, but one of them was "the publication of clip c5", which only the kept history had taken down. The runbook says to repeat lost writes, which would have published that clip again.
The same happened when a discarded log was compared with a new backup.

**Cause.** Archives are ordered by term, and the history that began with the rollback has the later one. The existing test had no archive of that history.
The list compares two states, and assumed that the restored one is an ancestor of the other.

**Fix.** `--prefer-origin N` considers only archives that include origin N's, and the remedy names it. Selecting exactly that archive would be wrong when all replicas are empty: the remedy then names
any origin, and another can be ahead. The version counts show which history has taken down or published a clip, so the list omits the kept history's.

**Limit.** Settings, replaced files and details have no such order. Where only the kept history has changed one, the list still names it, as the manual says.

**Test.** `operations::archives::remedy_of_a_conflict_keeps_the_writes_of_the_origin_that_it_names` (system), and `lost_writes_of_a_diverged_history_omit_the_kept_takedowns_and_publications` in `xorcast-control`.
