# An origin or a radio whose disk was briefly full never stored a change of the configuration

State: fixed

It was a lead from [the same bug in the origin's other files](origin-memory-write-not-repeated.md). Both origins' writes failed during `config set`. After their
restart and a restore, the cluster had the backup's configuration again.

**Cause.** A server wrote each revision once, and only logged a failure. So did a replica whose write failed after a stall of 2 s.

**Fix.** The write is repeated every second, and never replaces a later revision. A replica whose write fails at once still exits. Phones already repeated theirs.

**Cost.** One sleeping thread for each revision that is not stored yet. A server that stops while its disk is still full gets the revision back only from the replicas.

**Test.** `operations::lost_operations::restore_keeps_a_configuration_that_the_origins_first_failed_to_store` failed without the fix. Radios and stalled replicas use the
same loop, and have no test of it.
