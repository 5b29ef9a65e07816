# After a takeover, an excluded sender stalled a new clip's placement

State: fixed

An independent model tester (delivery) published two clips across planner failures, with 4 lying senders among 24 phones. In about half of the runs, 1 to 12 phones still lacked
the second clip after 55 s. Without lying senders, it took 20 to 23 s.

**Cause.** A phone ignores an excluded sender under every planner, but named it in only one demand. A new planner kept ordering that sender, and the phone discarded the frames without another report.

**Fix.** Every demand names all excluded senders, and the list of unreported ones is gone. The planner already ignores a repeated report.
The tester's script took 20 to 25 s in 6 of 6 runs. Without the fix, five runs took 23 to 39 s, and one had not ended after 55 s.

**Cost.** A demand carries up to 128 phone IDs, and none if no sender has lied. A takeover no longer ends a sender's exclusion while its reporters lack pieces.

**Test.** `every_demand_names_the_excluded_senders` in xorcast-phone-core failed without the fix.
