# A cut link between the origins stalled every change, also outside a match

State: fixed

An independent model tester (operator) dropped the traffic between the two origins in `closed`. `config set` committed, and no server applied it.

**Cause.** Each origin waited for the other, which seemed down. The leader pauses admission for a stalled rollout, but its own survey showed no reason to wait.

**Fix.** Outside a match, the leader also pauses admission when the next server has not restarted for 10 s without a visible reason. In `live` the
change still waits, and `status` refers to that server's log, which names the other origin.

**Test.** `operations::moves::change_outside_a_match_takes_effect_although_an_origin_cannot_reach_the_other` failed without the fix. The tester's script
passes in both variants, and without its trigger.
