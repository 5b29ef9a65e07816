# Write errors and a crash renewed the upload budget

State: fixed

An independent model tester (clients) found it on real processes. A sharer whose writes failed and that then crashed delivered 4.2 MB in three runs, with a budget of 1.5 MB.

**Cause.** `write_upload_count` only logged its error, and the frames were sent.

**Fix.** A failed write discards its frames and pauses sharing, like a stalled one. The phone repeats the write every second, and shares again after one has succeeded or the budget has been removed.

**Cost.** A phone with a budget does not share while it cannot write.

**Test.** `budget_pauses_sharing_until_the_upload_count_can_be_written` failed without the fix.
