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

## Repair without an origin

With `origin_mbit_s = 0`, a download that had received one wrong symbol never finished: 65 of 225 requests with three
liars among 600 phones (finding 9 of promise-check.md). At 1 Mbit/s, the same workload had 45 late requests, with waits of up to 502 s.

### Design

- **Error location.** Each symbol is reduced to one field element by a secret linear combination. Berlekamp-Massey on the
  syndromes of s surplus symbols names up to s/2 wrong ones. Only one stripe is corrected; its liars' symbols are then discarded
  from the others.
- **Proof before blame.** Symbols of another clip are a valid codeword, so location would name an honest minority. The
  phone therefore encodes the stripe again after it has matched its hash, and reports only senders whose symbols differ.
- **Early surplus for suspects.** A suspect's symbols are kept, and as many again are requested, up to k/8. Decoding is
  tried from k symbols on, so a false report costs at most that airtime and 0.2 s, and causes no further report.
- **Withholding**, for errors too many to locate. Some senders' symbols count as missing, and are restored if nobody
  replaces them.

For k = 2,233, location takes 4.9, 9.7 and 35 ms at a surplus of k/16, k/4 and k, against 2.9 to 5.0 ms for decoding
(`cargo bench -p xorcast-coding`, medians on a shared EPYC VM). The simulator charges three decodings at 300 MB/s, about 32 ms,
for a correction.

### Many senders

```sh
xorcast workload generate --output W --preset demo --demand 2 --malicious-share 0.02 --seed N
xorcast simulate W --output O --set origin_mbit_s=0
```

Seeds 41 to 52, which were not used during development. The figures are the mean served share, the violations of all
seeds, and the longest wait.

| Version | 2% lying | 10% lying |
| --- | --- | --- |
| Hashes only | 4.2%, 1,358 unfinished | 0.5%, 1,426 unfinished |
| **All of the design** | 78.8%, none, 18.40 s | 75.2%, none, 19.18 s |
| ... without the early surplus for suspects | 77.7%, none, 18.75 s | 69.6%, 92 late, 21.88 s |
| ... started only by the 0.5 s timeout, without knowing the cap | 78.7%, none, 18.90 s | 75.5%, none, 19.57 s |
| All, with an origin of 1 Mbit/s | 78.7%, none, 18.42 s | 77.1%, none, 18.82 s |
| All, at `--scale 5` (several stripes) | 79.2%, none, 18.39 s | 75.7%, none, 19.02 s |

The workload of finding 9 serves 83.1% instead of 54.7%, within 18.50 s, and also passes at scales 5 and 1. Seed 41
passes with real processes (18.31 s). We had expected to need a larger repair reserve; the time budget is unchanged.

With their own origins, 33 of 36 workloads with liars have the same served share and longest wait as before. The other three are
random fault mixes in which the repair starts. They stay on time, and one of them serves 91.1% instead of 92.9%.

Admission reserves no airtime for a surplus. With 30% lying, all four seeds finish but have late requests (up to 24.9 s).
With 10% lying and a mass opt-out, one request in four seeds took 20.01 s.

### Few senders

One requester, and 2 to 9 holders of the whole clip, of which a quarter to two thirds lie; 14 workloads. One receiver's
report quarantines nobody.

| Senders withheld | Finished | At `--scale 5` |
| --- | --- | --- |
| The largest, one after another | 3 | not run |
| **A cover of the conflicts between copies of a piece, else the largest** | 10 | 7 |
| ... if a request may cost 50 clips of airtime instead of 2.5 | 14, of which 3 late | 14, of which 3 late |

The planner does not know whom a phone withholds, so those senders keep using the request's airtime allowance.

These workloads exposed a second way to stay open, without any liar. A phone reported a piece as held when it had more than
half of its symbols, and left the remainder to its final fetch. With several stripes, no surplus pieces among the sharers and no
origin, nothing repeated them. Such a phone now reports the pieces of its least complete stripe.

An overdue request that has used up its allowance is now resumed with a new one, up to 8 times. All 14 then finish at the default scale, 4 of them late.

## The resulting rules, at commit f87b6740

A phone checks symbols against 4-byte hashes from the origin. It draws their key afterwards, so a sender cannot prepare a collision.

| Trigger | Symbols checked |
| --- | --- |
| A decoded stripe does not match the manifest | the segment's unverified ones |
| `SuspectSenders`: another receiver has reported a sender | all of that sender |
| One sender has supplied 64, 128, 256, ... pieces | one piece of that sender |

The phone discards wrong symbols, ignores their senders for the download, and sends `ReportSenders`, unless its side information was unverified. Three receivers' reports quarantine a sender. The planner replaces the symbols; the phone fetches those that it or its player needs within 0.5 s.

If the hashes take longer than 0.5 s, the phone adds surplus symbols to its deficit. Reed-Solomon error location needs two per wrong symbol, or one without that symbol's sender. For a segment of k source pieces:

| Condition | The phone |
| --- | --- |
| Suspected senders have supplied symbols | asks for as many again, up to k/8 |
| A stripe does not match the manifest | asks for k/16 more, doubling while error location fails |
| Peers have no more pieces, one sender dominates, or the surplus reaches k | counts some senders' symbols as missing, so that other holders repeat them |

It then reports a sender only after the stripe has matched its hash.

| Behavior | Effect |
| --- | --- |
| A sender transmits wrong payloads | Receivers find and replace them, also without an origin. Reports of three different receivers exclude the sender until the cell's planner changes. It also sends nothing of a clip while all requesters of that clip have reported it. |
| A receiver reports honest senders | Alone, it keeps up to 128 of them from relaying origin pieces and from placement over the radio, because the planner cannot tell which of the two lies. Other sharers or the origin send those pieces. Without an origin, it also costs each open request up to an eighth of a clip of airtime. |
| A receiver misreports its progress | At most 2.5 / (1 - `bus_loss`) clips of airtime, 1.5 clips of its own grants and 1.5 clips of relays' grants. A planner issues this allowance at most 8 times per request. When most of a clip's requesters report that they do not hear its holder, each pays only its share of the transmissions that they have shared. |
