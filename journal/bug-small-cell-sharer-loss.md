# Requests were late when a small cell lost nearly all of its sharers

State: fixed

Stress sweeps had found four such seeds, which `workload stress` filed as outside the envelope: `random-combinations` 60120, 409087 and
409162, and `random-crowds` 300115. One to five sharers were left, and waits reached 35 s. An independent model tester (deadline) added a
cell with one or two sharers, whose last one opted out.

**Causes.** Admission counted on the mean number of survivors, although each sharer leaves independently: of 14, 4.6 ± 1.8 remain. It also
assumed that some phone survives to relay the origin's pieces, and that a cell with few sharers has already had its loss.

**Fix.** The supply after a sharer loss is that of two standard deviations fewer survivors, which is the margin that unequal caches already had.
Where the tolerated loss leaves less than one of the present sharers, admission books a copy for each requester.

**Failed attempt.** Three standard deviations below the forecast survivors also passed these seeds. The placement has no redundancy for that:
a cell of 100 sharers with a small origin accepted 2 clips instead of more than 10.

**Cost.** Small cells with a small origin refuse more: 300115, whose origin needs 40 s for a clip, serves little more than cache hits.
The reference venue's served share did not change even with three deviations.

**Limit.** The margin is statistical. A cell that loses still more needs `tolerated_cell_outages`. `workload stress` now reports any late request of an
unchanged preset as `FAILED` again; `OUTSIDE` remains for faults that the command line has added.

**Tests.** `small_cell_that_loses_more_than_its_share_of_the_sharers_makes_no_request_late` and `departure_of_the_last_relay_makes_no_request_late`
(xorcast-sim), with `tolerated_cell_outages = 0`. All five workloads were late without the fix.
