# A few starved cells cost the other cells their originals

State: open. No test shows it: the simulator cannot starve one cell's phones and radio of CPU time.

**Found by** [a run of twenty real cells](../time-account.md#fourth-account) that logged every admission. Four phone hosts and one replica lost about half of their CPU time.

**Cause.** The starved cells' accepted requests fall behind, and book the origins. That adds to the reserve for a loss of sharers, which a real crowd already keeps near its limit. Healthy cells then refused 8 to 31% of their originals.

**Not fixed**, because those bookings are real, and so is the reserve. A fix must either accept less in a cell that falls behind, or count such a cell as the envelope's one fault and release the other reserves.
