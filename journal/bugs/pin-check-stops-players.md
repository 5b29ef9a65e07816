# The check of pinned URLs stopped players

State: fixed

A model tester found three regressions of [unchecked-version-urls.md](unchecked-version-urls.md). Release 0.5.0 had none of them.

| Symptom | Cause | Fix |
| --- | --- | --- |
| An offline play of `xorcast phone` got 503 after 30 s | The console's pin counted as the gateway's, although it is the only way in which such an app holds a completed clip | It counts as the app's. A known takedown still ends it |
| After the token's expiry, a downloaded clip's listed URL answered 502 | No replica answers such a phone | The read follows the rule of offline plays, which that token may make too |
| While 2,400 other clips were published over a link of 0.5 Mbit/s, a read got 503 | The check waited for the whole listing, for at most 2 s | The answer to `KnownClipId` now names the clip's taken-down versions, so the check needs no listing. With a replica of 0.5.0, it still does |

**Cost.** With an expired token, a listed URL that had been read could miss a takedown, until [replicas answered that query](expired-token-ends-resumption.md).
The URL of the console's completed clip misses a takedown while the phone is cut off, as in 0.5.0.

**Tests.** `completed_clip_of_the_console_needs_no_majority_until_its_release` (xorcast-phone), `pinned_url_outlasts_the_expiry_of_the_token_but_not_its_revocation` (system),
and `query_for_one_clip_names_its_taken_down_versions` (xorcast-control). No test of the project has the slow link.
