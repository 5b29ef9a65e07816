# A batch was repeated only if its last part failed

State: fixed

An independent model tester (media) found it by reading. If the cluster dropped a batch's staged parts before its last one, the command failed instead of
sending them again.

**Cause.** The loop over the parts returned the error itself.

**Fix.** Every part's error reaches the retry.

**Test.** `dropped_parts_are_sent_again` in `xorcast-editor` has a batch of three parts.
