# Origins that remembered a lost `add-cell` followed no later configuration

State: fixed

An independent model tester (operator) restored while the origins were down, and changed a setting. The next change paused admission indefinitely.

**Cause.** A server followed a later revision only if that was a permitted change of its own, which cannot remove a cell or an origin.

**Fix.** Only a commit checks that. A server follows any later revision with its cluster's ID, geometry and replica count.

**Test.** `operations::lost_operations::origins_that_remember_a_lost_cell_follow_the_next_revision`.
