# Phones keep a taken-down clip while fans request other clips

State: fixed

An independent model tester (clients) took a clip down while three phones kept requesting others. Another phone still had its pieces 60 s later, and served it at the URL of
a released stream. Without the other requests, both were gone after 2 s. 0.3.0 does the same.

**Cause.** Phones learn of retired versions from an assignment, for which they ask after a new allocation. The leader defers that during a burst, which has no time limit.

**Fix.** While the allocation is deferred, each replica sends `ContentsRetired` whenever the removed versions without an open request change, and to each phone that connects.
The phone deletes its completed copies at once. It evicts its pieces after a recorded report, so the record never exceeds the cache, and aborts a download that would delay that.
A restore changes the allocation's revision, so phones store a revived version again.

An earlier partial fix stays, because an assignment from a lagging replica can follow the notice: after `forecast_burst_s` of deferral, the leader commits the unchanged allocation under a new revision.

**Rejected.** Deleting on the listing's notice: the listing does not say when the version's requests have ended, and [an early deletion made them take 31 s](takedown-purges-requested-copies.md).
An allocation without the clip: it changes the other clips' piece counts. Repeating the allocation at once: every phone would fetch an assignment at the peak of a halftime.

**Result.** On real processes, with three phones requesting other clips, a fourth phone's record lost the clip after 0.4 s. Without the fix, it still had it when the run ended after 25 s.

**Cost.** During a burst, a removal costs one message per connection, and one small Raft entry per phone that stores the version. Phones spread those entries to 4,000 a second,
which takes 10 s for 40,000 phones. That load has not been measured. A request that has expired during a suspension now loses the version's copies in a burst as early as outside one.

**Tests.** `placement::takedown_reaches_the_phones_within_one_deadline_despite_other_requests` in xorcast-control was the expected failure, and now expects the notice.
`retirement_notice_omits_a_version_until_its_requests_end` covers accepted requests. Other `retirement_notice_` tests cover xorcast-phone-core and xorcast-phone.
