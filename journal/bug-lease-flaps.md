# The cap lease flapped between two healthy origins

State: open

Found by an independent model tester (core). With a round trip of 150 ms from phones to the origins, one pause of 1 s made each origin gain or lose the lease
50 to 80 times, and 30 to 61 requests were late. [Bidding](bug-origin-lease-ignores-phones.md) had caused it. It is fixed up to that round trip, and reduced at 300 ms.

**Causes.** Three kinds of fetch counted as the return of a phone that the holder had failed: one that was sent before the rejection arrived, one that
followed the lease back after a handover, and one whose timeout for the holder ended before its connection was open.

**Fix.** A return must ask for the rejected pieces. An acquisition forgets earlier rejections. Above a `control_rtt_ms` of 40, a return counts only
after four times the excess. The first attempt recognized a return by its grant, which missed a replacement grant; an existing test showed that.

**What remains.** At 300 ms, the holder's first keepalive arrives together with the phone's 450 ms timeout, so phones keep trying the other origin.
One run of the tester's script had 25 changes and no late request. Two runs of the first attempt with the same delay had 0 and 3 late
requests, and one without the delay had 33. An immediate
first keepalive, or a timeout that follows `control_rtt_ms`, has not been tried. On an overloaded machine, about a third of the
runs at 150 ms also had up to 3 late requests; their cause was not examined.

**Cost.** With a `control_rtt_ms` of 150, phones that cannot reach the holder wait up to 0.5 s longer for the other origin; with 300, up to 1.1 s.

**Tests.** In crates/xorcast-origin-core/tests/origin/handover.rs, `fetch_that_crosses_a_rejection_does_not_move_the_lease`,
`rejection_from_before_a_handover_does_not_move_the_lease` and `distant_phone_moves_the_lease_only_after_the_time_of_a_connection`.
`timeouts_of_a_distant_phone_do_not_move_the_lease_from_a_healthy_holder` is expected to fail.
