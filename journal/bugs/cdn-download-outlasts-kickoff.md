# Downloads through a CDN continued after kickoff

State: fixed

Model testers found it twice. Fills took 100% of a Wi-Fi channel 10 s into `live`, and made 3 of 4 requests late. An offline play took 38 MB in `live`, and another completed 28 s after its phone's erasure.

**Cause.** Only an origin's refusal ended a download without a grant, and a phone with a CDN's authorization asked no origin for 150 s.

**Fix.** Both kinds go through one function. When the phone learns of a phase that forbids the download, of a takedown or of its rejection, it abandons the transfer and asks an origin before each further chunk.
[The options](../offline-download.md). The fills now take 47% of the channel, and the play ends 0.1 s after `phase live`.

**Test.** `kickoff_ends_a_fill_and_an_offline_play_through_nginx`.

**Cost.** The chunk in flight, of up to 2 MB, is lost. A phone that reaches no replica still uses its authorization.
