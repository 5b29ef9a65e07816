# An upload replaced a clip that was taken down and published again meanwhile

State: fixed

This was a lead of an independent model tester, which a model developer reproduced. The manual says that a takedown fails an upload in progress. If a corrected clip followed the takedown, the upload replaced it instead.

**Cause.** The check after the conflict recognized a takedown only by the clip's absence.

**Fix.** A check records each clip's last taken-down version, and the next one fails if that has risen. It lists the takedowns before and after the catalog, so that none falls between two reads.

**Cost.** One more read per check.

**Test.** `editor::concurrency::takedown_and_republication_during_an_upload_fail_it` (system) failed without the fix.
