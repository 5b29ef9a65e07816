# Honest requests exhausted the planner's limits

State: fixed

Independent model testers suspected both cases from the code; the tests below reproduced them.

**Grants.** While a phone could not reach the origins, each failed deadline grant used its allowance. When the link returned after 13 s,
the planner had nothing left to grant, and the request waited for the phone's final fetch. A refund would let a lying phone fetch without
limit. Now a deadline grant that delivers nothing is followed by single pieces until one arrives, which costs one round trip at the recovery.

**Resumptions.** A planner ignored a request after 8 resumptions, and counted every postponement, every return after a long silence, and
every reconnection after the deadline. Such a request was left to the origin. Now a request that has left or fallen silent always
returns with its remaining allowances, and only new allowances count, so the bound on a lying phone is unchanged. After 64 postponements
the planner ignores further suspensions, and still serves the request.

**Tests**, each seen failing without the fix: `outage_of_the_link_leaves_enough_allowance_for_the_rest` (xorcast-planner) and
`request_is_resumed_after_any_number_of_suspensions_and_moves` (xorcast-control). `replayed_acceptance_gets_new_allowances_eight_times` keeps the bound.
