# Commands did not wait for a resumed request

State: fixed

Found by an independent model tester (operator tools). After a suspension of 45 s, `phase placement` and a lower cap took effect while the request was being served.

**Cause.** The replicated state drops a request after its deadline, and a resumption commits nothing.

**Fix.** The planner commits `ReopenRequests` for each request that it serves and that the state lacks or would soon drop: until its current
deadline, and afterwards while its deficit falls. The resumption does not wait for that commit.

**Cost.** A new command and a new field of the state. A command that commits before the reopening does not wait. A late request without
progress holds up nothing, because it can be waiting for that very command. A closed match reopens requests for only 10 minutes, so that a
lying phone cannot keep it from ending.

**Tests.** crates/xorcast-control/tests/control/reopening.rs. The tests of the resumed and of the late request fail without the fix. The tester's
script passes with and without its trigger.
