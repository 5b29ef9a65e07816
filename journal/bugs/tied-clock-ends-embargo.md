# One replica's wrong clock ended embargoes and expired clips

State: fixed

Found by a model tester. Two replicas started before the others, one with a clock that was two hours ahead. It won the tie by its index, ended an embargo and took a clip down an hour early. The correction of the clock undid neither.

**Cause.** The leader's timed commands required only that its clock was not known to be wrong. The time of an API write, which ends a past embargo, had the same fault, and so had the start of a day.

**Fix.** All three use the earliest of the tied clocks, as tokens do. A leader whose clock has not been compared yet applies no time.

**Cost.** In a tie, a time is applied late if the earlier clock is the wrong one. The tie ends when a third replica or an origin starts.

**Tests.** `leader_applies_only_the_times_that_have_passed_by_every_possible_clock` (xorcast-control). No test covers the time of an API write.
