# A move stops the only replica of suspended phones

State: open

An independent model tester (delivery) found it on real processes. With `replicas_per_phone = 2`, all 8 phones of a cell were cut from replica 0, and were suspended for 6 s. `config move replica 1` committed in `live`, and their later requests were refused.

**Cause.** A regression of [an earlier fix](bug-suspended-phones-block-move.md): `ping_phones` ignored silent phones, even if none answered.

**Partial fix.** Replicas also report their silent phones. One of the moved replica delays the move if no phone of its cell answers a replacement, or if it has an open request and no connection to a replacement. That ends when its connection closes, or 60 s after its first unanswered ping, because an app can stay suspended indefinitely.

**Cost.** In `live`, a cell whose connected phones are all suspended delays a move by up to 60 s.

**Remainder.** A phone that reaches no other replica has none until the moved one starts, if it:

- stays suspended for those 60 s;
- is suspended while others of its cell reach a replacement, and has no open request, or still has a dead connection to that replacement;
- runs without an open request, and is among [at most 1% of its cell](bug-move-ignores-half-of-a-cell.md).

A suspended phone cannot show which replicas it would reach. Waiting for each one [blocked moves](bug-suspended-phones-block-move.md) without any partition.

**Tests.** `only_replica_of_a_suspended_cell_does_not_move` (system) failed without the fix, and `silent_phones_delay_a_move_until_the_timeout_unless_their_cell_answers_a_replacement` (coordinator) covers the conditions. `only_replica_of_a_suspended_idle_phone_does_not_move` (coordinator) is expected to fail.
