# Lying senders

## Problem

A wrong symbol shows only when its stripe is decoded, which under load is about 2 s before the deadline. The first design
then fetched the symbol hashes, ignored all further frames, and fetched the replacements from the origin: two round
trips, whatever the malicious senders did next.

It passed on two simulated reference cells with 2% of phones lying and 5% of caches damaged (longest wait 18.82 s), and
also with an origin crash, a mass opt-out with a leader crash, 3 times the demand, or 10% lying (at most 19.03 s).

It failed in a small venue, whose origin sends 110 pieces a second at scale 50:

```sh
xorcast workload generate --output W --preset demo --malicious-share 0.02 --corrupt-share 0.05 \
    --fault mass-opt-out@5 --fault origin-crash@25 --demand 2 --seed N
```

11 of seeds 2 to 16 had late requests, with waits of up to 38.9 s. Five of those seeds were run without malicious senders and damage,
and had none. Admission reserves no origin capacity for repairs, and nearly every download needed one.

## Options

- **Bus replacement.** The phone ignores only the senders that it has caught, and reports its true deficit, so the planner
  replaces the symbols. The origin helps only from 1.5 s before the deadline.
- **Suspects.** The planner passes each report on to the cell's other requesters, which check that sender's symbols at
  once. Their reports complete the quarantine, and their replacements start many seconds earlier.
- **Sampling.** A phone checks one of every 32 pieces of a sender, or one at 64, 128, 256, ... pieces.

Bus replacement alone removed all lateness from the workload above (longest wait 18.93 s). Two other changes were made
at the same time and were not measured apart from it: the origin serves a phone's own fetches before grants of equal
deadline, and phones drop a former planner's grants. Sampling and suspects, which we had expected to be the cure, changed
the mean served share there by under 0.1 point.

They matter with 10% lying. Each column is the demo preset at twice the demand, seeds 21 to 32. "Relays" adds
`--unplaced-share 0.2 --republish-count 4`, and "few sharers" adds `--fault mass-opt-out@5`. The figures are the mean served
share, the seeds with a late request, the longest wait, and the mean number of fetches under an acceptance.

| Bus replacement with | Relays | Few sharers |
| --- | --- | --- |
| nothing | 70.1%, 2, 30.6 s, 83 | 78.9%, 1, 20.1 s, 119 |
| sampling at doublings | 75.6%, 1, 33.9 s, 210 | 78.9%, 1, 20.1 s, 132 |
| suspects | 75.6%, 0, 18.7 s, 165 | 79.2%, 0, 18.9 s, 301 |
| **suspects, sampling at doublings** | 75.0%, 0, 18.9 s, 304 | 79.2%, 0, 18.9 s, 301 |
| suspects, sampling 1 in 32 | 75.9%, 0, 18.7 s, 613 | 79.6%, 0, 19.1 s, 1,307 |

## Choice

Suspects cost nothing while nobody lies. Sampling costs origin requests in honest venues too, and added nothing measurable
to suspects. We kept its cheap form for a case that suspects cannot cover: a lying seed with a single receiver, which would
otherwise lose its whole download 2 s before the deadline. Checking every symbol as it arrives was not built: 4 bytes per
1,344 is 0.3% of the peer traffic, which is about 5% of the reference origin's cap.
