# The rehearsal

**Problem.** `readiness` is an estimate. Nothing let an operator see what the real phones, radios and origins serve before the first halftime.

**Design.** Each replica invites a share of its connected phones, at times and with clips that a hash of the rehearsal's ID selects. A phone makes an ordinary request, so admission and delivery are those of a match.
It answers only the first invitation, to its sender, and the command sums the replicas' counts. That also covers `replicas_per_phone`.

| Question | Chosen | Rejected, without being built |
| --- | --- | --- |
| How it avoids the demand | The phone omits the usual reports, and sends its own | A flag on each report: it would reach the log, the tags and every total |
| Where the counts live | In the replicas' memory | In the replicated state: a rehearsal can be repeated |
| Who waits for a phone's time | The replica | The phone: a kickoff could not withdraw the invitations |
| The phase | `placement` | `live` begins a match, and its fans would compete with the rehearsal |
| Consent | To sharing, and the app's permission to fill | Consent alone says nothing about a metered link |

**Limits.** Suspended apps take no part, and phones make whole downloads, not plays. Its arrivals enter the price's recent history. It has run with three phones; no result has been compared with a match.
