# A wipe left the phone's token in a temporary file

State: fixed

A model tester stopped a phone while it stored its renewed token. `.tmpXXXXXX` outlasted every start and wipe.

**Cause.** `stop()` did not wait for that write, and the wipe knew only fixed names.

**Fix.** The write holds the storage, for which `stop()` waits. The temporary file has a prefix of its own, and each start and wipe deletes such files, and any `.tmp` file of an earlier release that holds a token.

**Test.** `operations::privacy::next_fan_has_no_consent_and_a_wipe_leaves_no_interrupted_write`. No test of the project slows the write during a stop; the tester's reproduction does, and passes.
