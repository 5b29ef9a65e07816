# A stall of a full Wi-Fi channel makes requests late

State: open

A model tester dropped all packets of two full channels for 1.2 s, which is within `tolerated_stall_s`. 2 to 17 of about 50 accepted requests were late, after up to 30 s, in four of four runs.

**Causes.** The phones also asked the second origin, and stayed there; that [is fixed](two-origins-serve-one-channel.md). The script still has 16 late requests of 55, and fails with one origin too.
The probable remainder, from reading: during the stall, the origin keeps sending at the channel's rate into its sockets. The retransmissions then compete with the paced chunks, out of deadline order, and the meter takes them for foreign traffic.

**Left to try.** Count a channel's unacknowledged bytes against its airtime, and bound them by time.

**Test.** `channels::stalled_channel_gets_no_more_than_it_can_carry_afterwards` in xorcast-origin-core is expected to fail. It shows the probable cause, not the lateness.
