# Storage that the download limit left empty stayed empty

State: fixed

An independent model tester (operator) took down 10 of 20 clips. Three matches later, the caches were still 59% full.

**Cause.** A match renewed the limit, but only a change of the catalog or the settings ran the optimizer.

**Fix.** A limited allocation has a nonzero `unallocated_millionths` and ledger. Once a match has reset the ledger, it is outdated in the placement phase.

**Cost.** One allocation after each match until the optimum is reached. An allocation of 0.3.0 that is limited but fills the quota lacks this mark until its next revision.

**Test.** `limited_allocation_continues_once_after_each_match_until_it_is_optimal` (control) failed without the fix.

The download limit and these tests [have since been removed](../allocation-without-history.md).
