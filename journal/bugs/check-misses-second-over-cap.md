# `check` passed a second above the origins' cap

State: fixed

Found by a model's audit of the manual. The origins promise their cap in any second, but `check` accepted five times the cap in one.

**Cause.** It shared the bus's rule: 5 s windows, with 2% of slack.

**Fix.** It also tests each second of origin.csv, without slack. An origin logs a message with the timestamp at which its limiter charged it, so a busy host
cannot move bytes to another row. Different clocks can: if the phones ran on several hosts, a second in which several origins sent gets the permitted offset of 100 ms.
No record names the origins' hosts, so a run with one phone host gets no allowance. The rows are whole seconds; crates/xorcast-origin-core tests the limiter itself.

**Test.** `origins_together_keep_the_cap_in_each_second` in crates/xorcast-workload. The checker's valid fixture had such a second, and was corrected.
In three real-process runs on an overloaded host, with a saturated origin that crashed and took the lease back, the largest second had 98.9% of the cap.
