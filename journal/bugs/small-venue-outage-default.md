# A venue of under 20 cells tolerated the loss of no cell's radio or sharers

State: fixed

Two independent model testers (deadline, record) found it. With the settings of `init`, a crash of the radio made 23 of 30 accepted requests late.

**Cause.** `tolerated_cell_outages` was `cell_count` / 20, rounded down.

**Fix.** `init` writes at least 1. An existing venue keeps its 0 until the operator sets it, which is a step of the upgrade. Workloads stand for a
slice of a large venue, and keep their default.

**Cost.** A small venue accepts only what its origin could send to the busiest cell: 26 requests instead of 60 in the tester's two cells.
A venue of one cell accepts what the origin alone could serve.

**Test.** `new_venue_of_any_size_tolerates_the_outage_of_a_cell` (xorcast). Both testers' scripts pass.
