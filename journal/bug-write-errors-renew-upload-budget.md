# Write errors and a crash renew the upload budget

State: open

An independent model tester (clients) found it on real processes. A sharer whose writes fail and that then crashes can exceed its upload budget.

**Cause.** `write_upload_count` only logs its error, and the frames are sent.

**Attempts.** None, for lack of time.

**Test.** None in the repository.
