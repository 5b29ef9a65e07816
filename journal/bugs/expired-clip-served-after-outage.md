# An expired clip was admitted when the majority returned

State: fixed

Found by a model tester. A clip expired during an outage of 20 s. About 20 requests, made 16 to 18 s after the expiry, were accepted and completed, and `HEAD` answered 200. The end of an embargo was missed in the same way.

**Cause.** The leader proposes `ApplyClipTimes` on a timer of 250 ms, so the admissions and queries that had waited for the majority committed first.

**Fix.** From command level 2, `Admit` has the time of the request, and the state refuses it as `Unavailable` if one of the clip's times is due but not applied. A replica answers `CommittedSummary` only when its snapshot has every due time. Neither changes the state, so a planner's wrong clock cannot expire a clip.

**Cost.** About 22 bytes per admission in the log. For up to 250 ms after such a time, requests for that clip are refused, and confirmations of the listing wait.

**Tests.** `request_is_unavailable_while_the_log_has_not_applied_a_due_time` (xorcast-control), and `catalog_feed::committed_summary_omits_a_clip_from_its_expiry_on` (coordinator).
