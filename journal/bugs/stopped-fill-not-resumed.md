# A fill that a match had stopped did not continue at `phase placement`

State: fixed

A lead of an independent model tester, reproduced in a test of the phone's state machine, not on real processes.

**Cause.** During a match, a phone that has 99% of its older clips' pieces downloads no more of them. It enrolled again only for a new allocation, and
`phase placement` makes none if the catalog and the forecast are unchanged. The phone stayed incomplete.

**Fix.** A phone whose plan omits assigned pieces enrols again when the match ends, as it does for retracted pieces.

**Cost.** One enrolment of each such phone, without a commit.

**Test.** `fill_that_a_match_has_stopped_continues_after_it_without_a_new_allocation` in xorcast-phone-core fails without the fix.
