# Grants to unmeasured links block a small origin after a radio stall

State: fixed

**Found by** a model, when [rarer reports](../progress-reports.md) made the stored workload `origin-restores-reserve-1000834` fail. Its own seed had passed by chance: 16 of 32 scenario seeds had late requests before that change, and 13 after it.

**Cause.** During a stall of the radio, all of a cell's work goes to the origin, and is bound by links. Such work ignored the pace of the deadline grants, and on an unmeasured link it has the earliest deadline.
One round granted 8 pieces to each of 30 phones, which was over 4 s of the origin's cap. The radio returned 0.4 s later, but the last pieces of the earliest requests, whose holders had crashed, waited behind those grants.

**Fix.** While the cell's deadlines need more than the origin's whole cap, work on an unmeasured link follows the pace like any other. None of the 32 seeds has a late request, and they serve 59.0% instead of 56.6%.
Pacing the measured links too gave the same (58.8%), and was not taken, because a slow link that idles loses time for good.

**Test.** `grants_during_a_radio_stall_do_not_block_a_small_origin` in xorcast-sim, with eight seeds.

**Cost.** In that state, some links are measured later.
