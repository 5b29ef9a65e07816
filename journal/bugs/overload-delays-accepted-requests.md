# Retries delay accepted requests, and slow commits refuse low renditions

State: open

Model testers found both on real processes. A storm of refused retries takes the planner's CPU time, which is no resource of admission.
With commits of 200 ms, the origins' ledger counts admissions that have not committed, so the start of a burst refuses low renditions.

**Test.** None yet; only the testers' scripts show it.
