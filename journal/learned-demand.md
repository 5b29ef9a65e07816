# Learned demand

Pricing, spare grants and top-ups used only the editor's forecast. A highlight published at the catalog's lowest weight
was hardly placed, and was priced as if nobody else would want it, so the most requested clips were refused most.

## Counting

The counts come from the phones' reports (dashboard.md), so refusals count, also those of a phone without a planner.
A phone must count once per clip and match, and the batches must name no phone.

| Option | Result |
| --- | --- |
| Each planner remembers its phones | Rejected on paper: a move or a takeover counts the phone again |
| The phone marks a request as a repeat | Rejected on paper: it needs the match number and a file on the phone, and a phone that lies can move the estimate at will |
| The replica replaces the ID by a keyed hash of phone, clip and match, and the state keeps the hashes until the match ends | Chosen. 9 bytes per viewer, for at most 2^22 viewers |

The hash's key was the signing key, so a rotation during a match counted 40 phones as 80.

| Option | Result |
| --- | --- |
| A key for each match in the replicated state | Rejected on paper: a backup would then reveal who watched what, because phone IDs can be enumerated |
| Tag each report under the current and the previous key | Rejected on paper: two rotations in one match count twice again |
| The secrets keep the first key across rotations | Chosen. Whoever has stolen that key can still test the hashes of a backup that was made during a match |

## Export

The export was each count plus one half. That put the counts on another scale than the weight of a clip that had no match
yet, whether the file named that clip or not, and a rehearsal of one request flattened the forecast. Now the clips that had
the match divide their present total weight by `(count + M * share) / (sample + M)`. The sample is the number of all viewers
while the clip was published, and M is half the number of clips, so equal weights give the old proportions. A flag "was
published while live" was the first design; the sample also covers a clip of the last minute, and needs no rule for phases.

## Estimate

Applying a batch adds integers, and halves the recent counts every 30 s. The estimate is computed on reading.

- The forecast is a gamma prior that weighs as much as 1.5 viewers, which is the variance of a log-normal error of 0.7.
  Alone it learns too slowly: by calculation, a clip forecast at 0.03% that has 20 of 300 requests gets 0.4%. The observed
  share less 1.5 standard deviations therefore overrides it, and gives 4.4%.
- A Dirichlet prior would learn as fast, but after 3,000 requests it gives a clip that has none a tenth of its forecast,
  and a top-up would evict it. It was not built.
- A clip that is first published during a match has a prior of at least 5%, and only later requests count against it.

No constant was tuned.

## What each part gains

`xorcast workload generate --preset unforecast --cells 8 --seed N`, simulated with whole-clip delivery. Each entry is
the served share, then that of the ten most requested clips, in percent. No promise was broken.

| Estimate | Seed 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| The forecast alone | 78.3, 88.3 | | | 71.6, 65.6 | |
| With counts | 79.9, 97.1 | | | 72.2, 72.4 | |
| With the prior for new clips | 83.3, 100 | 81.4, 100 | 83.1, 100 | 76.8, 97.9 | 79.1, 98.2 |
| With both, as built | 83.3, 100 | 81.2, 100 | 83.3, 100 | 75.5, 95.9 | 79.3, 98.8 |
| Both, and `--highlight-weight exact` | 83.1, 100 | 81.1, 100 | 83.1, 100 | 76.9, 98.3 | 79.2, 98.8 |

The expectation was that the counts would matter most. They gain 0.6 to 1.6 points alone, and nothing on top of the prior;
on seed 4 they lose 1.3 points and on seed 6 2.3 (76.2 against 78.5), for a reason that was not found. The prior gains 5 points because it acts before the burst,
when a highlight can still be placed: the coded share rises from 45% to 55 to 63%, and the counts leave it at 44%. This preset has no
requests before halftime, and every new clip in it is popular. The counts are for the days on which that is not so.

With segments and the planner of commit fc9fedb, seed 6 serves 78.0% with both and 78.3% with the prior alone, and refuses
none of the ten clips. Seeds 4 and 7 serve 74.4% and 81.3% (the ten clips: 94.6% and 97.5%), and with exact highlight
weights 75.0% and 81.8%.
