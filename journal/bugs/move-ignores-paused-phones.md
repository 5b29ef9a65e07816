# A move stops the only replica of suspended phones

State: fixed

An independent model tester (delivery) found it on real processes. With `replicas_per_phone = 2`, all 8 phones of a cell were cut from replica 0, and were suspended for 6 s. `config move replica 1` committed in `live`, and their later requests were refused.

**Cause.** A regression of [an earlier fix](suspended-phones-block-move.md): `ping_phones` ignored silent phones, even if none answered.

**Partial fix.** Replicas also report their silent phones. In `live`, one that is connected to the moved replica and to no replacement delays the move if it has an open request, or if no phone of its cell answers a replacement. That ends when its connection closes, or 60 s after its first unanswered ping, because an app can stay suspended indefinitely.

**Cost.** Such a phone also delays a move by up to 60 s without a partition, if its other replicas have restarted during its suspension.

**Failed attempt.** The first version applied in every phase, and ignored a silent phone's connection to a replacement unless its cell answered there. Without any fault, a move then [refused all requests for 38 s](suspended-phone-pauses-admission.md), or [failed after 2 minutes](waking-phones-block-move.md). Both parts are undone.

**Remainder.** A phone that reaches no other replica has none until the moved one starts, if it:

- stays suspended for those 60 s;
- is suspended outside `live`, or still has a dead connection to a replacement;
- is suspended without an open request while others of its cell reach a replacement;
- runs without an open request, and is among [at most 1% of its cell](move-ignores-half-of-a-cell.md).

A suspended phone cannot show which replicas it would reach. Waiting for each one [blocked moves](suspended-phones-block-move.md) without any partition.

**Tests.** `only_replica_of_a_suspended_cell_does_not_move` (system) failed without the fix, and `silent_phones_delay_a_move_until_the_timeout_unless_their_cell_answers_a_replacement` (coordinator) covers the conditions. `only_replica_of_a_suspended_idle_phone_does_not_move` and `dead_connections_of_suspended_phones_permit_no_move` (coordinator) are expected to fail.

**Final fix.** The pings and the tests above are gone. A running replica [moves only outside a match, without open requests](../moves.md). `running_server_does_not_move_during_a_match` (system) has a suspended phone that reaches only the moved replica.
