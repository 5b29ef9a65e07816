# The cap lease flapped between two healthy origins

State: fixed

Found by an independent model tester (core). With a round trip of 150 ms from phones to the origins, one pause of 1 s made each origin gain or lose the lease
50 to 80 times, and 30 to 61 requests were late. [Bidding](origin-lease-ignores-phones.md) had caused it.

**Causes.** Three kinds of fetch counted as the return of a phone that the holder had failed: one that was sent before the rejection arrived, one that
followed the lease back after a handover, and one whose timeout for the holder ended before its connection was open.

**Fix.** A return must ask for the rejected pieces. An acquisition forgets earlier rejections. Above a `control_rtt_ms` of 40, a return counts only
after four times the excess. The first attempt recognized a return by its grant, which missed a replacement grant; an existing test showed that.

**Second fix.** From 300 ms, the holder's first keepalive arrived with or after the phone's 450 ms timeout, so phones kept trying the other origin. A fetch's first
timeout is now at least `control_rtt_ms` plus two keepalive intervals. A return must also name the same clip, because clips of one size end with the same pieces.
An immediate first keepalive was not tried: it cannot help from 450 ms.

Each origin's lease changes with 80 phone processes behind a delaying proxy, in one run each. A pause needs 2. No request was late.

| Round trip | Fault | Before | After |
| --- | --- | --- | --- |
| 300 ms | A pause of 1 s | 4 | 2 |
| 350 ms | None | 4 | 0 |
| 600 ms | None | 6 | 0 |

The tester's script, which had 25 changes at 300 ms after the first fix, was not run again. A phone whose round trip is far above `control_rtt_ms` can still move the lease.

**Cost.** With a `control_rtt_ms` of 150, phones that cannot reach the holder wait up to 0.5 s longer for the other origin; with 300, up to 1.1 s. Above 150, a new fetch also
waits longer for a silent origin, by the excess.

**Tests.** In crates/xorcast-origin-core/tests/origin/handover.rs, `fetch_that_crosses_a_rejection_does_not_move_the_lease`,
`rejection_from_before_a_handover_does_not_move_the_lease` and `distant_phone_moves_the_lease_only_after_the_time_of_a_connection`.
For the second fix, `distant_phone_leaves_only_an_origin_whose_first_keepalive_is_overdue` (xorcast-phone-core) and
`timeouts_of_distant_phones_do_not_move_the_lease_from_a_healthy_holder` (xorcast-sim). The latter replaces a test without a phone, whose scripted fetches were those
of a phone that cannot reach the holder.
