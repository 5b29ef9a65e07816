# A play's refused resumption ended the response of an accepted request

State: fixed

The black-box check found it on real processes: a request and a play of one version, a pause, a takedown, and a resumption. The request completed, but its HTTP response ended short.

**Cause.** Both have one URL, and the response read through the play. Another request took over only from one that had ended, and a play without a booking stays open.

**Fix.** After a refusal, a reader continues with any open request of the version that has none.

**Test.** `reader_continues_with_another_request_for_its_version_when_a_play_loses_its_booking` in xorcast-phone's gateway tests.
