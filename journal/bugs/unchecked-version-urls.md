# Released and pinned URLs served withdrawn clips

State: fixed

Found by a model tester. The URL of a released stream served the whole clip 30 s after its takedown, while another fan played it, and throughout an embargo. A listed URL that had been read once served a taken-down clip on a phone without a majority, and after the token's revocation; each read renewed that for 30 minutes.

**Cause.** The gateway served every buffer that still existed, also the copy that the phone keeps for its peers. Only a change of the listing ended a pin, and a phone that is cut off gets none.

**Fix.** Each request and completed clip has an owner: the app or the gateway. `authorize_read` lets only the app's own through unchecked. Any other read first asks a majority, as `HEAD` already did ([serving-rule.md](../serving-rule.md)).

**Cost.** Each HTTP request for a pinned listed URL takes a round trip and a Raft barrier, and gets 503 without a majority. Streams, plays and clips that the app holds are unaffected.

**Tests.** `phone::current_version::only_what_the_app_holds_is_served_without_a_majority_or_after_an_embargo` (system).
