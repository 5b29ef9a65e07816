# Phones keep a radio's address that a restore has lost

State: open

A model developer found this remainder of [an earlier bug](bug-phones-keep-lost-revision.md). If a restore loses a radio's move, and the radio starts at the backup's address, phones that knew the move have no radio until the next change of the configuration.

**Cause.** Phones keep the lost revision's radios, because a radio that survived the restore still runs there.

**Options.** No fix was built. Taking the backup's address would disconnect phones from a surviving radio. A phone would have to store and try both.

**Test.** `phone_finds_a_radio_at_the_address_of_the_backup` (system) is expected to fail.
