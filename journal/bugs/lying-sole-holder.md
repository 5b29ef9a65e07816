# The planner kept ordering a lying sender that all requesters had reported

State: fixed

A sweep of the stored workloads with other seeds found it (`relays-at-takeover-7720081`, `--set seed=7720084`): one request was late by 0.16 s.

**Cause.** The cell's only copy of a clip was on a lying phone. Both requesters reported it and discarded its frames, but a quarantine needs three
reports. The planner used their whole airtime allowance on it within 2 s, and measured 95% loss. The origin then had to send each a copy.

**Fix.** A sender counts as holding nothing of a clip while every waiting requester of that clip has reported it, so a false report still costs no other
requester a sender. In a venue with an origin, the frames that were ordered until then do not count as losses. That condition was added after two other
variants had each missed one test's floor on the served share by one or two requests.

**Test.** `sender_gets_no_orders_exactly_if_every_requester_of_the_clip_has_reported_it` (xorcast-planner), seen failing without the fix.
