# An origin refused the fill of a phone that had lost pieces

State: fixed

An independent model tester (core) restarted phones on empty or earlier directories during a match. The app got the error
"the fetch exceeds the authorized amount", and the fill continued after its backoff.

**Cause.** A fill grant covers what the phone's record lacks. The first enrolment precedes the full report that corrects the record, so its grant could have 0 bytes.

**Fix.** If its first grant does not cover the missing pieces, the phone reports, enrols again, and only then downloads.

**Test.** `phone_that_has_lost_its_cache_downloads_only_with_a_grant_for_its_corrected_record` in xorcast-phone-core.
