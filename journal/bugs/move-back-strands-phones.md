# A cell moved back to a replica that a few phones could not reach

State: fixed

An independent model tester (core) cut two of 30 phones off from replica 0 only. The first request of one caused a takeover. Then 8 of its 12 requests were refused as `Unavailable`.

**Cause.** A move back needed only 90% of the phones, so it reverted the takeover without the phones that had caused it. The standby then ignored the reports of fewer than three phones for another 30 s.

**Partial fix.**

- A replica that loses a cell while it is preferred takes it back only after as many phones as the planner has have sent it a `Status` since. They need not answer the same probe. That rule [ends after 3 minutes](churn-keeps-cell-on-standby.md).
- A move back to the default planner no longer restarts the 30 s, so one phone can revert a move to a restarted replica.

On real processes, all 12 requests of the tester's script then completed, each within 1.9 s.

**Cost.** After such a takeover, one phone that stays suspended, or that lies, keeps its cell on the standby for up to about 4 minutes. The replicas' load is then less even. A phone that reaches only the preferred replica can then wait for the end of the 30 s. A failure or shutdown of the standby still moves the cell.

**Tests** in xorcast-control, which failed without the fix: `cell_moves_back_only_when_its_reporter_reaches_the_preferred_replica` and `request_of_one_phone_reverts_a_move_back_to_a_restarted_replica`.

**Still open.** A replica that restarts forgets the takeover, and needs only 90% again. If that happens within 30 s of the takeover, the one or two phones are refused for the rest of those 30 s, which limit the takeovers that a lying phone causes.
Requiring every phone after each restart would let suspended phones keep all cells off a restarted replica, and was not tried.
`reporter_keeps_a_planner_when_the_preferred_replica_restarts_after_the_takeover` shows it, and is marked as expected to fail.

The rule also compares counts, not phones. An independent model tester (phones) cut one of 30 phones off from replica 0 and another from replica 1. Each replica then had 29, so the cell moved back, and 5 of the first phone's 12 requests were refused.
Heartbeats would have to name the reporters, which changes the protocol and was not tried. `reporter_keeps_a_planner_when_another_phone_does_not_reach_the_standby` shows it, and is marked as expected to fail.

**Final fix.** In `live`, a cell [moves back only from an overloaded replica](../moves.md). Both tests now run in that phase, and pass. Outside a match, and after a move from an overloaded replica, the two cases remain; the manual states that limit.
