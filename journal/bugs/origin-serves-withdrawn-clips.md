# Origins served taken-down and embargoed clips

State: fixed

Found by model testers. A token that was issued after a takedown downloaded the whole clip as a fill. An origin that reached no replica permitted a CDN to serve a taken-down clip for the 89 s of the observation, because nginx asks the next origin after a refusal. Any phone got the manifest of an embargoed clip.

**Cause.** Each route chose for itself whether to consult the catalog, and how old that could be. The catalog had no embargoes.

**Fix.** Every such route calls `authorize_download` ([serving-rule.md](../serving-rule.md)). A permission's `max-age` ends 15 s after the catalog's read. An assignment now only keeps a retired version whose requests are open, because one refused clip would otherwise fail the fill of all others.

**Cost.** An origin without a majority refuses fills after 15 s, also those with a grant, and a CDN then stops too. A request for a stored but unlisted file waits up to 200 ms for a new catalog.

**Tests.** `serving` in xorcast-origin, and `taken_down_version_with_an_open_request_is_kept_but_not_filled` (xorcast-control).
