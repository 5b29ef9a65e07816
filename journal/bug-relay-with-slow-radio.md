# Relays with slow transmitters make requests late

State: open

An independent model tester (core) found it on real processes. Idle sharers with very slow transmitters can make requests for uncached clips late.

**Cause.** Probably that they keep their leases, and get further grants. Up to 9 of 36 requests were late.

**Attempts.** Making a failed relay the last choice for 30 s left none late in two runs on real processes. It is not merged: with it and the change for moving back, `two-stalls-801287` served 39.2%, below its floor of 40%.

**Test.** None in the repository.
