# Two full fault tests with mass crashes fail on four cores

State: limit. A test machine that restarts hundreds of phones at once needs [spare cores](../../docs/multi-host.md).

A model developer ran `faults::full` at e88b6fb, each test on four cores. `leader_crash_with_mass_crash` and `total_crash` failed in three runs of three.
Refusals took up to 5.8 s, and `total_crash` had 34 to 95 frames after opt-outs. The records could not show whether the library had those opt-outs.

**Cause.** `total_crash` restarts 420 phones within 1 s, and each verifies its cache. That saturates four cores for about 3 s, with 0.3.0 too.
Unlike `xorcast run`, the tests did not raise the priority of the harness and the radios, so the harness replayed events late.

**Fix.** The tests have those priorities. A run records when the library applied each opt-out, and when each command left its phone and reached the bus.
The rule `frame_after_library_opt_out` compares the first two without a tolerance.

One run each, on four private cores of a busy machine:

| Test | Priorities | Latest replay of an opt-out | Frames 0.25 s after its event | Frames from a phone after the library had it | Slowest refusal | Late requests |
| --- | --- | --- | --- | --- | --- | --- |
| `total_crash` | No | 4.4 s | 519 of 6 phones | 0 | 5.9 s | 7, outside the envelope |
| `total_crash` | Yes | 0.01 s | 0 | 0 | 2.9 s | 0 |
| `leader_crash_with_mass_crash` | Yes | 0.02 s | 0 | 0 | 2.9 s | 7, of up to 28.7 s |
| The same, repeated to keep its records | Yes | | 0 | 0 | 2.9 s | 0 |

Of the 519 frames, 437 preceded the library's opt-out. The other 82 had left their phone before it, and waited in the starved radio process, which read that phone's purge 1 s late.

**The late requests.** The third run used a build with an unoptimized executable and harness. Two more runs of such a build had 9 and 18 late requests. In the second, all three buses idle from the restart of 302 phones on,
for 6 s, while the replicas share the four cores with them: the [starvation of all replicas](all-replicas-starved.md). The same workload under `xorcast run`, with release builds on four cores:

| Build | Runs | Buses below half of their rate | Served | Late requests |
| --- | --- | --- | --- | --- |
| 0.4.0 | 2 | 5 s, 4 s | 73.4%, 72.6% | 0 |
| 804396a1 | 2 | 4 s, 4 s | 73.0%, 73.9% | 0 |

**Not known.** The records of the [full venue](../full-venue-runs.md) lack the new times, so its frames after opt-outs cannot be classified.

**Tests.** Those two, which CI does not run.
