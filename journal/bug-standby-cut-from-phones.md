# A replica that was cut from the phones only takes over a cell without its sharers

State: open

Found by an independent model tester (core). With `replicas_per_phone = 2`, a planner lost its link to the phones for 20 s, and its successor was killed 10 s after the heal.
The first replica was ready with 4 of 80 phones, and took the cell. 9 to 19 of 48 requests were late, by up to 5.6 s. With connections to all replicas, none was late in two runs.

**Cause.** The replica closed the connections after 12 s without an acknowledgment, which an idle phone notices after 60 s. [`PeerReturns`](bug-healed-standby-without-sharers.md)
requests a `CheckConnection` only after a gap in the replicas' heartbeats, and those never stopped.

**Fix to try.** A replica names the phones whose connections have timed out in its heartbeats, and their planners send `CheckConnection` to those that they still have.
A broadcast for each timeout would not do, because phones leave coverage all the time. No fix has been attempted.

**Test.** `phones_check_their_connections_to_a_standby_that_was_cut_from_phones_only` (xorcast-control) is expected to fail.
`phones_check_their_connections_to_a_standby_that_was_cut_from_phones_and_peers` is its control.
