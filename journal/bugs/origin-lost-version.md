# A request whose version no origin held never ended

State: fixed

Found by an independent model tester (record). Two suspended phones had an accepted request, the editor replaced the clip, and each origin in turn
got an empty disk after the other was ready. The requests were still open 100 s after the phones had resumed.

**Cause.** An origin copied only the catalog's files, and the coordinator forgets a replaced version within a minute. The phone retried
`UnknownClip` like `Unavailable`.

**Fix.** Origins list their files to each other, and copy those outside the catalog (retained_clips.rs). An origin is not ready before it has asked
the others and copied what they retain. A copy continues the other origin's retention time, and a file with less than 15 minutes left is not copied;
otherwise the origins would restore each other's deletions.

The phone fails a request with `ClipLost` once every origin has answered `UnknownClip` throughout 30 s in which its deficit has not changed
(lost_clip.rs). A silent or unavailable origin may have the version, so the request then stays open. An origin gives that answer too for a
file that has stayed damaged for 10 s.

**Cost.** One new endpoint, read every 30 s. A start takes 2 s longer for each origin that does not answer. If a running origin's directory is deleted,
it can be ready for up to 2 s before it notices the retained files. The bindings report the failure as `Network`.

**Tests.** `recovery::refilled_origins_keep_a_replaced_version` and `recovery::clip_that_stays_damaged_counts_as_absent` in crates/xorcast-origin, and
the first test of crates/xorcast-phone-core/tests/delivery/lost_clips.rs, fail without the fix. Two more check that a request which can complete does.
In the tester's script both requests complete. Its variant with a clock jump no longer deletes the file, so an adapted copy deletes it from both
stopped origins; both requests then fail explicitly.
