# Requests were late without a fault when no relay buffer was free

State: fixed

An independent model tester (core) found it on real processes. In cells with 4 sharers, groups of three phones that do not share requested 24 nearly uncached clips. 63 to 71 of about 160 accepted requests were late, and the origin sent 2.9 copies per cell and clip.

**Cause.**
1. The planner looked for space for the largest relayed grant, whatever the actual size. With a fast origin that is the whole buffer, so one small grant made a relay count as full.
2. Without a relay, each requester fetched its own copy of deadline work, at the rate that admission had booked for one copy.

**Failed attempts,** in the simulator, where 79 requests were late. Evicting loads that no requester needs: 79. With that, only waiting for space: 59; only sizing grants to the space: 89. Waiting only while the origin has no slack: 123. Letting preemptible work wait too made none late, but raised the median startup with an ample origin from 0.14 s to 7.1 s.

**Fix.** Where no requester can relay, a grant takes the space that a relay has. If there is none, deadline work waits for it and is not charged to the rate; only preemptible work falls back to the requester. So that the wait ends, a load can be evicted once no listening requester needs it, or its relay no longer counts as a holder. The load of an open grant is never evicted.

**Result.** On real processes, none was late in two runs, with 1.1 to 1.2 copies and waits of up to 11.2 s. Of 400 simulated one-cell variants (1 to 12 sharers, with opt-outs, crashes and stalls), 65 had late requests before and none after.

**Cost.** Those variants serve 12% more requests in total, but three with a slow bus serve 12% to 17% fewer. Admission still does not model the throughput of the relay buffers; no variant was late for it.

**Tests.** `full_relay_buffers_make_no_request_late` and `partly_full_relay_buffers_make_no_request_late` (xorcast-sim).
