# A replacement, `clip segment` or an origin's restart ended an offline play

State: fixed

A model tester changed a clip during an offline play's download, which then ended with 404 (6 of 6 runs). A restart of the origins did the same to plays of a current clip (12 of 12).

**Cause.** An origin knew only current versions, so it could not tell a replacement from a takedown. Before its first catalog, it answered 404 too. The phone took the status of the last origin that it had tried as final.

**Fix.** The origins' catalog lists each clip's replaced originals since its last takedown, and they serve those pieces to offline plays. [The options](../offline-download.md).
An origin without a catalog [answers 503](origin-serves-withdrawn-clips.md). A 404 is final only if every origin gives it, and any other refusal if one does.

**Tests.** `replaced_version_is_served_only_to_an_offline_play_that_has_its_manifest`, `origins_learn_the_replaced_versions_since_the_last_takedown` and `download_fails_for_good_if_any_origin_forbids_it_or_all_lack_the_clip`.

**Cost.** An optional field in the origins' catalog. The rest of such a play bypasses the CDN. `phase placement` purges replaced versions, so a download still ends if both changes fall within it.
