# The last part of a batch committed earlier parts whose files no origin had

State: fixed

An independent model tester (recovery) staged a replacement, deleted its file on the origins, and sent the last part. The good version was replaced by a lost one.

**Cause.** The replica asked the origins only for the files of the request's own part.

**Fix.** For the last part, it asks for those of the whole batch. The staged parts remain after a refusal, so another upload suffices.

**Test.** `origin_health::batch_is_not_published_if_no_origin_has_the_file_of_a_staged_part` failed without the fix. The tester's script passes with and without its trigger.
