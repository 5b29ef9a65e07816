# After its partition had ended, a replica took a cell whose sharers it could not reach

State: fixed

An independent model tester (core) cut a replica from the phones for 34 s, and killed the cell's planner 9.5 s after the partition had
ended. A fifth of the accepted requests were late, by up to 3.3 s.

**Cause.** The replica's probes had put its connections into TCP's backoff, 26 s by then, and its announcement queued behind them. An idle
sharer sends nothing, so it did not notice. The replica still counted those phones, and was first in the cell's succession.

**Fix.** A replica closes a phone's connection after 12 s without an acknowledgment, as the phone does. A standby with fewer than half of
the last planner's phones comes last in the succession, and takes the cell unasked only after 2 s. The first attempt also delayed a
standby without any phone; an existing test showed that, and such a claim displaces nobody.

**Cost.** After an outage of over 12 s, an idle phone reconnects at its next message or keepalive probe, within 60 s. If every standby lacks
phones, a takeover starts 0.45 s later.

**Tests.** `standby_that_lacks_most_phones_leaves_the_cell_to_the_next` in xorcast-control failed before the fix. It does not cover the socket
option, which the tester's script does: 0 of 72 late, with a longest wait of 10.8 s.
