# Phones keep a taken-down clip while fans request other clips

State: open

An independent model tester (clients) took a clip down while three phones kept requesting others. Another phone still had its pieces 60 s later, and served it at the URL of
a released stream. Without the other requests, both were gone after 2 s. 0.3.0 does the same.

**Cause.** Phones learn of retired versions from an assignment, for which they ask after a new allocation. The leader defers that during a burst, which has no time limit.

**Partial fix.** It bounds the delay to 90 s. An assignment retires every removed version without a request, even if the allocation still has it. After `forecast_burst_s` of deferral, the leader commits
the unchanged allocation under a new revision, and again at that interval if further versions have been retired. The phones then evict only those.

**Rejected.** Deleting on the listing's notice: the listing does not say when the version's requests have ended, and [an early deletion made them take 31 s](bug-takedown-purges-requested-copies.md).
No fixed delay replaces that, because requests can be postponed. Each eviction also waits for a recorded report, so every phone would still write to Raft during the burst.
An allocation without the clip: it changes the other clips' piece counts.
Repeating the allocation at once: every phone of the venue would ask and report at the peak of a halftime. During a burst, the deletion therefore takes up to `forecast_burst_s`.

**Left to try.** A replica's message with only the retired versions, after which the phone evicts without a report. The record then exceeds the cache,
which a restore that revives the version must correct.

**Cost.** In a burst that outlasts a change of the catalog by that long, each phone fetches one short assignment, and reports its eviction.

**Test.** `placement::takedown_reaches_the_phones_once_while_other_requests_defer_the_allocation` in xorcast-control failed without the partial fix.
`placement::takedown_reaches_the_phones_within_one_deadline_despite_other_requests` is expected to fail.
The tester's script observes 60 s, and so still fails. A copy that observes 110 s finds the clip deleted after 91 s, and fails without the fix.
