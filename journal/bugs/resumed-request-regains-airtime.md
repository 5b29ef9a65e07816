# A request that resumed after `peering off` got the radio again

State: fixed

A model tester suspended an app during a play, and resumed it after `peering off` had returned. Seven phones transmitted 1.4 MB in the next 30 s.

**Cause.** The request resumed without peering, and so without airtime. But its planner remembered the allowances with which it had left, and gave them back.

**Fix.** A request without peering has no airtime after that step either.

**Test.** `requests::request_that_returns_to_its_planner_after_peering_off_gets_no_airtime` in xorcast-control.
