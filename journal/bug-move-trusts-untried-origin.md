# A move relies on an origin that phones have not tried

State: open

A model developer derived this from [the fix for a known partition](bug-move-stops-reached-origin.md).

**Symptom.** A move or a restart stops the holder although phones cannot reach the other origin, so accepted requests are late until its successor runs. It needs one of these cases:
the other origin is a standby that no phone has tried, it has restarted since the last failover, or some phones still reach it.

**Cause.** Only a failover shows that phones cannot reach an origin, and a restart or any phone's contact cancels that evidence.

**Not tried.** Requiring a recent contact would block every move beside an idle standby. A trial handover before the commit, or probes by the phones, would give the evidence.

**Test.** `origin_that_no_phone_has_tried_since_its_start_is_no_replacement` (xorcast-net) is expected to fail.
