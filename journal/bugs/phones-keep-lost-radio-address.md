# Phones keep a radio's address that a restore has lost

State: fixed

A model developer found this remainder of [an earlier bug](phones-keep-lost-revision.md). If a restore loses a radio's move, and the radio starts at the backup's address, phones that knew the move have no radio until the next change of the configuration.

**Cause.** Phones keep the lost revision's radios, because a radio that survived the restore still runs there.

**Fix.** While its revision is lost, a phone without a radio tries its own address and the restored cluster's [concurrently](radio-fallback-delays-reconnection.md). Replicas repeat the second on each connection, so nothing new is stored.

**Rejected.** Taking only the backup's address would disconnect phones from a surviving radio.

**Cost.** Such a phone reaches the second address 250 ms later.

**Test.** `phone_finds_a_radio_at_the_address_of_the_backup` (system) failed without the fix. `phone_finds_the_radio_of_the_backup_after_two_lost_revisions` failed with its first version, which used the revision with which the phone had opened its radio.
