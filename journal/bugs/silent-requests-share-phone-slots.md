# Admission attributed a silent phone's requests to the next phone in its slot

State: fixed

It was a lead from reading the code. No run has shown a late or refused request because of it.

**Cause.** A silent request kept its phone's slot, which the planner reuses. The reserves for the busiest mover and for a lossy receiver therefore summed
the requests of different phones, or divided those of a phone that had returned to another slot.

**Fix.** `merge_demands` finds the slot by the phone's ID, and gives each absent phone an index of its own.

**Test** in xorcast-planner: `merged_demands_have_equal_phone_indexes_only_for_one_phone`.
