# After an outage of 16 s, idle phones stayed disconnected for up to a minute

State: fixed

An independent model tester (clients) cut 12 idle phones from all servers, but not from their radio. They missed a later takedown for 36 s, and the cell had no sharers.

**Cause.** Each replica closed its connection after a message had been unacknowledged for 12 s. `CheckConnection` needs a surviving connection, so the phone noticed
only at its keepalive probe, after 60 s.

**Fix.** During a match, a phone sends its `Status` to one random replica every 10 s. After it has replaced a connection, it sends it to the others too.
Outside a match and [without a radio link](outage-before-match-delays-catalog.md), the minute remains, so that an idle phone does not wake its radio all night.

**Cost.** 100 messages a second for a cell of 1,000 phones. A probe during a shorter outage leaves that connection waiting for its next retransmission.

**Test.** `idle_phone_tests_one_connection_periodically_and_all_after_it_has_replaced_one` in xorcast-phone timed out without the fix. The tester's script passes.
