# An idle cell accepts requests during its outage, which their links cannot carry

State: open

In `random-links` 17003081, a cell's radio fails at 2.4 s. Three requests arrive from 5.9 to 6.5 s, on links of 1.2 to 5.9 Mbit/s, and are 7 to 17 s late. In 17001011, a play arrives 2.8 s into an outage, on an unmeasured link of 2.9 Mbit/s.

**Cause.** The planner learns of an outage only from the results of its orders. In the first seed it had none, so admission counted on the bus. In the second, the planner had the outage and an unmeasured link counted as the cell's lowest decile,
or it had not noticed; the trace does not tell. `check` excuses a slow link only if the radio was lost at most `tolerated_stall_s` before the request.

**Probable fix.** An idle cell orders one frame a second, and admission [measures a link before it decides](unmeasured-link-without-radio.md) while the bus is down.

**Test.** `request_during_an_outage_of_an_idle_cell_is_refused_or_served_in_time` (xorcast-sim) is expected to fail.
