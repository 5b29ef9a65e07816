# The pacing of grants withheld a request's last piece

State: fixed

A stress sweep found it (`random-mixed` 5000013). During a radio outage, a request lacked one piece for 10 s and got no grant. A tolerated stall then
covered its final fetch, and it was 0.5 s late. 8 of 100 scenario seeds had that.

**Cause.** Deadline grants wait while the cell is ahead of the rate that its remaining work needs. A grant of most of that work lowers the rate to nearly zero,
so the advance that it had caused took until after the deadline to fall.

**Fix.** Work that is due within 1.6 s may be one minimum grant further ahead. None of 200 scenario seeds is late.

**Cost.** Up to 8 pieces earlier per cell. The mean served shares of the stress presets changed by less than 0.2 points.

**Failed attempt.** Reducing the advance at the rate of the last grant also left none of 200 seeds late. But it changed the pacing of all grants,
and one workload of `unplaced_clips_that_saturate_the_origin_make_no_request_late` then served 36.4%, below its floor of 37%.

**Wrong guess.** That the piece counted as in flight on the failed radio. [That bug's fix](playback-fetch-delays-rescue.md) changed 9 late seeds to 8.

**Test.** `pacing_of_earlier_grants_does_not_delay_the_last_piece` (xorcast-sim); each of its 8 seeds failed without the fix.
