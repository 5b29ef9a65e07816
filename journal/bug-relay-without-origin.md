# Relays that reach no origin make requests late

State: open

An independent model tester (core) found it on real processes. Idle sharers that reach no origin can make other phones' requests for uncached clips late.

**Cause.** `find_free_relay` prefers empty relays, and so those whose fetches fail. With 12 such phones of 50, 11 to 22 of 36 requests were late.

**Attempts.** Making a failed relay the last choice for 30 s left none late in two runs on real processes. It is not merged: with it and the change for moving back, `two-stalls-801287` served 39.2%, below its floor of 40%.

**Test.** None in the repository.
