# Which late requests the checkers excuse

**Problem.** The manual excludes one case from promise 2: the radio fails, or the link or channel slows, after the acceptance, and the link cannot carry the rest. A model's review of 0.5.0 found that both checkers excused more, and that the product could earn an excuse by failing.

| Excuse in 0.5.0 | Now |
| --- | --- |
| The rest was what was missing at the deadline, plus what the origins had sent by then | What was missing at the fault, from the first sample after it (remainders.csv) |
| A channel's load was the origin bytes that its requests got in the end | What its accepted requests lacked at the fault, less their buses' share |
| Any slowdown or added loss was a lost radio | What remains of the bus counts, also after its return, against what the links of the cell leave |
| A fault up to 1.5 s before the request, or 0.5 s for a channel | Only after the acceptance |
| A request that was too large before the fault too | None: the same test must pass with the rates from before the fault |
| The share of a phone that reports no channel | None |
| The loss of all sharers | None; [counted apart](bugs/loss-of-all-sharers.md) |
| Fault check: any fault of the radio from 9 s before, on any channel or for 8 s of the link | The same rule, from the readable prefix and the cached bytes |
| Fault check: a decision in 3.1 s | 2.8 s, and the 0.1 s below which no stall of the machine is recorded |

**Allowances that remain.** A link starts `tolerated_stall_s` and a round trip after the loss of a radio, because nothing shows the loss earlier. A radio's return takes as long to count. A bus counts as plain multicast at its goodput.
A real run has no samples, so `check` takes every byte that is neither cached nor readable as missing. That is an upper bound, and it changes only the notes: a late request fails a real run in any case.

**Options.**

- *The link alone, without the bus.* It is the manual's wording, but an outage of 2 s, or a loss of 6% instead of 5%, would excuse every slow link.
- *The last sample before the fault.* A bus of 1,600 Mbit/s carries 40 MB between two samples, which would count as missing. The first sample after the fault can only understate the remainder.
- *The smaller of the remainder and the final origin bytes.* It is never more generous, but it depends on what the product did later.

**One case became more generous.** `random-links` 15004115 failed, and now has 3 excused plays. The old rule took the bytes of a phone's other plays as due by position instead of by segment, which [the journal suspected](bugs/slow-links-with-cell-fault.md) of understating them. That seed was not traced.

**The first version** of the fault check's rule had three gaps, which a model's review found: a fault just before the deadline left a link no time and so excused any rate, a download that never completed counted as uncached, and a returned radio counted as lost.

**Results**, of `xorcast workload stress --preset PRESET --seed 81000000 --count 50`. The last three presets are new.

| Preset | Failed seeds | Excused | After the loss of all sharers | Other late taps |
| --- | --- | --- | --- | --- |
| `random-links` | 3 | 27 | 7 | 1 |
| `random-channels` | 9 | 1 | 10 | 110 |
| `random-channel-links` | 31 | 2 | 17 | 170 |
| `random-link-slowdowns` | 4 | 33 | 7 | 4 |
| `random-radio-pauses` | 13 | 131 | 0 | 61 |

On the seeds of docs/performance.md, the failed ones rose from 1 to 7 of 100 for `random`, from 6 to 20 of 200 for `random-links`, and from 12 to 14 of 60 for `random-channels`. The earlier figures are those published with 0.5.0.

Most of the third row is [unmeasured links](link-probe.md), and most of the last is [a new bug](bugs/stopped-radio-counts-as-working.md). `run` replays `link_rate`: one workload of 8 requests had the same 4 excused ones as in the simulator. It refuses `bus_pause`, because one radio process serves several cells.

**Expected failures** now name one workload each. That showed three workloads that are not late (15004115, 17001050 and small-cell-300115), which became ordinary tests.
Most try up to 16 scenario seeds, because four of them are late with only about a third, and would otherwise pass after unrelated changes.
