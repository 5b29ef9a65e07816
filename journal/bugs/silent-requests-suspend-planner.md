# Silent requests made the other phones report too seldom

**Found by** a model reviewer, by reading the change that [omits reports](../progress-reports.md).

**Cause.** The interval of the reports grew with all open requests, also with those of suspended apps. A planner that hears no phone for 220 ms plans nothing.
In a cell without sharers, two running apps among 50 requests thus reported once a second, and got rounds for a fifth of the time. No late request was shown.

**Fix.** A silent request counts as a stall, so with an eighth of them, every report is sent and acknowledged again. The planner notices that within 2 s, and a phone with its next acknowledgment, up to 3 s later. Four cells of `crowd` send exactly as many reports as before.

I first subtracted the silent requests from the count for the interval. That is a second rule, and it served 39.9% of `two-stalls-801287` with its own seed, whose test requires 40%. Over 16 scenario seeds, the means were
41.2% without a fix, 41.6% with that one and 42.0% with the final one, each ± 0.6. So the final fix is no worse, but that the single seed passes, at 40.5%, is largely luck.

[A further patch](silent-requests-suspend-planner.patch) tells the phones at their next report. Its mean is 41.6%, within the noise, but that test's own seed then serves 39.2%, so it is not applied.
About a quarter of all seeds are below that test's floor, before and after, so any change of the planner can fail it.

**Test.** `cell_whose_other_phones_are_silent_gets_every_report`.
