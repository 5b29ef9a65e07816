# The probe of other phones erases the failover that protects an origin

State: fixed

An independent model tester (restore) found this regression of [the probe of the origins](move-trusts-untried-origin.md). One cell had failed over to origin 1, and did not answer the probe.
`config move origin 1` succeeded in `live`, and 2 to 8 accepted requests never completed.

**Cause.** A move that waited because of a failover ran the probe, and any phone's handshake ended that wait.

**Fix.** Such a move runs no probe.

**Cost.** After the network's repair, the move waits in `live` until a phone fetches from the other origin, or that restarts.

**Limit.** With three origins, the probe of a permitted move can still erase the failover from one of them.

**Test.** `operations::moves::idle_phone_does_not_erase_the_failover_of_another` failed without the fix.
