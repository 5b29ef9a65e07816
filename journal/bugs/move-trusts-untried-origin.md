# A move relies on an origin that phones have not tried

State: fixed

A model developer derived this from [the fix for a known partition](move-stops-reached-origin.md).

**Symptom.** A move or a restart stops the holder although phones cannot reach the other origin, so accepted requests are late until its successor runs. It needs one of these cases:
the other origin is a standby that no phone has tried, it has restarted since the last failover, or some phones still reach it.

**Cause.** Only a failover shows that phones cannot reach an origin, and a restart or any phone's contact cancels that evidence.

**Partial fix.** Before the move of a running origin, each replica sends `ProbeOrigins` to up to 32 of its connected phones, those with open requests first. Each connects to every origin and reports the result.
If a phone reaches only the origin that would stop, a move in `live` waits, and one in another phase needs a time without open requests. That covers all three cases for the sampled phones.

**What remains.** The change still trusts the origin if no cut-off phone is in a sample. A cut-off tenth of the phones is missed with a probability of about 3%.
The restarts that follow a move trust the moved origin's new address.

**Rejected.** Requiring a recent contact would block every move beside an idle standby. Asking every phone would spend the cap on handshakes.

**Cost.** Two more messages in the protocol, 32 handshakes per replica, origin and attempt, and 3 s per move if a sampled phone does not answer.

**Tests.** The system test `origin_does_not_move_until_phones_reach_its_untried_replacement` failed without the fix.
`origin_that_no_phone_has_tried_since_its_start_is_no_replacement` (xorcast-net), in which no phone answers, is expected to fail.

**Final fix.** The probe and the tests above are gone. A running origin [moves or restarts only outside a match, without open requests](../moves.md), and follows a higher cap and the moves of other servers without a restart. The tests are `running_server_does_not_move_during_a_match` and `rates_rise_without_a_restart_while_a_request_is_open` (system).
