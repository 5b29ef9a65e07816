# One replica's wrong clock can stop both origins

State: fixed

This was a lead of an independent model tester, which a model developer reproduced. All replicas crashed, and two restarted, replica 0 with a clock 20 years ahead. Both origins took its time, and exited because their token had expired. With 1 hour, they recovered when the third replica started.

**Cause.** Of two unconfirmed clocks, that of the lower index counted as right.

**Fix.** Each replica reports how many origins agree with its clock, and that count breaks the tie. A replica that wins only by its index, while no origin agrees with it, serves but stays unconfirmed, so the first origin can overrule it.
Meanwhile an origin keeps a clock that agrees with either replica. It never takes an unconfirmed clock under which its valid token has expired.

**Rejected.** If only the origins ignored that replica, they would misread its deadlines. If each replica counted the origins for both clocks, a partition could make both yield.

**Cost.** In a tie without an agreeing origin, a replica becomes ready 1 s later. If equally many origins agree with each clock, the first to be confirmed wins.

**Tests.** `origin_keeps_a_clock_that_agrees_with_one_of_two_replicas` (server_command.rs) and the system test `origins_decide_between_the_clocks_of_two_restarted_replicas` failed without the fix.
