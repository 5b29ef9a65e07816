# Relays with slow transmitters make requests late

State: fixed

An independent model tester (core) limited the radio links of 12 idle sharers in a cell of 50 to 20 kbit/s each, on real processes, just after 36 phones had requested three new clips. In three runs, 9, 7 and 0 requests were late.

**Probable cause.** These phones keep their leases. The planner keeps giving them origin pieces that they cannot broadcast in time, and counts on those that they hold.

**Failed attempt.** A sender whose sampled order result was overdue got the [relay backoff](relay-without-origin.md). Two runs of the tester's script then had no late request, but 44 of 576 in the mock cells still were, against 120.

An overdue result does not identify a slow transmitter. In the stored workload `two-stalls-801287`, all 59 were of suspended phones, whose backoff then outlasted their suspension.
The different relays changed the later admissions, and 62 of 158 requests were served instead of 67, which is below the workload's floor of 40%. The mean over 200 seeds hardly changed (66.5 against 66.8, with a standard deviation of 3.2).
The change was dropped. A fix needs a signal that separates the two cases, and must also stop counting on the pieces that such a relay holds.

**Fix.** The signal is in the piece sets, which say which sender's transmissions have arrived (`receptions.rs`). After 32 missed pieces without a heard one, a relay gets the backoff, and others fetch its pieces.
A receiver counts only while it hears some sender, and a round only if the radio has sent a part of it. Without the second condition, a stall of the radio replaced four healthy relays,
and the stored workload `origin-restores-reserve-1000834` had late requests in 5 of 8 seeds instead of 2. A suspended relay is treated the same, but only if it had pieces on order. The tester's script was not run again.

**Test.** `relays_with_slow_transmitters_make_no_request_late` (xorcast-planner) was the expected failure.
Since relays are chosen by their links, 12 faulty phones among 1,000 are rarely chosen, so the test has 200.
