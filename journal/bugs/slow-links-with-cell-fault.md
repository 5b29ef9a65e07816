# On unequal links, a cell's fault can make requests late

State: open

`xorcast workload stress --preset random-links --seed 15000000 --count 150` fails 7 seeds, with 1 to 25 late requests each and waits of up to 36 s.
No other promise breaks. These are beyond the requests whose own link could not carry their remainder, which the envelope excludes.

**Cause.** Not traced. In [an earlier sweep](../links.md), every failed seed had a cell's outage, slowdown or opt-out.

**Test.** `fault_of_a_cell_makes_no_request_late_on_unequal_links` (xorcast-sim) is expected to fail.
