# `status --wait` succeeded while an archive was empty

State: fixed

A model tester restored a state of 50 MB over slow links. `status --wait` succeeded, the power failed, and one replica stayed down. Nothing served, because no archive had the new generation yet.

**Cause.** The command ignored the archives, which the recovery needs in place of an absent replica.

**Fix.** It waits until the leader knows a position of every origin's archive.

**Test.** `status_waits_until_every_origin_has_archived_the_log`. **Cost.** The command also waits for that transfer, and fails while an origin cannot archive.
