# A phone that enrols before any origin has returned loses its layouts

State: fixed

A model developer found this remainder of [an earlier bug](restore-reverts-layouts.md). It needs a backup from before the first enrolment, and a confirmation while every origin is down. Phones then drop the pieces of the clips whose layouts differ.

**Cause.** The first enrolment freezes the backup's layouts, because placement records refer to them.

**Options.** No fix was built. Adopting layouts later must also delete those clips' records and reject reports in flight. Refusing enrolments until an origin returns would withhold the caches while they are the only source.

**Fix.** [A restore replays the archived log](../restore-by-replay.md), which replaces everything above. The layouts are in the state before any phone can enrol. An older backup is refused, unless the operator accepts the listed loss of the allocation.

**Test.** In `operations::archives` (system), `phone_that_enrols_before_an_origin_returns_keeps_its_pieces`.
