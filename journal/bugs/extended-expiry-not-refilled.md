# A clip whose expiry was extended was not stored again

State: fixed

Found by a model tester. A phone was offline while the editor extended an expiry, and deleted the clip at the old time. After its reconnection, the clip had `cached_share` 0 and the fill counted as complete.

**Cause.** The phone added the version to the coordinator's retired ranges, which only a new allocation replaces.

**Fix.** The phone's own expiries are a separate set. It is cleared when the listing matches a replica's again, and the phone then asks for its assignment.

**Cost.** One enrolment per phone that has expired a clip itself.

**Tests.** `version_that_the_phone_has_expired_is_stored_again_if_it_is_still_assigned` (xorcast-phone-core), and `phone::expiries` (system).
