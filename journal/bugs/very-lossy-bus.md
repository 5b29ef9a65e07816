# Requests were late on a bus with a configured loss of 80%

State: fixed

An independent model tester (deadline) found it in the simulator: 14 requests were late by up to 6.6 s.

**Causes.** Admission counted on the bus at a delivery ratio of 0.2, and the schedule gave the bus up below 0.2, so the noise of the
measurement moved whole requests to an origin that had not been booked for them. The allowance of 2.5 clips of airtime also ended each
request's transmissions halfway, since it needed 5.

**Fix.** The bus is given up only below 40% of the configured ratio, if that is less than 0.2. The allowance is divided by the configured ratio.

**Cost.** A lying receiver can use 2.6 clips of airtime at the default loss.

**Test.** `bus_with_a_high_configured_loss_delivers_what_it_has_admitted` (xorcast-sim); the workload was late without the fix.
