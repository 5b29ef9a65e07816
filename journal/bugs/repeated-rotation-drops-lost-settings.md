# Repeating an abandoned `keys rotate` discarded deferred settings

State: fixed

An independent model tester (catalog) found it on real processes. A restore had [deferred](../deferred-merge.md) `origin_mbit_s = 30`. After `keys rotate` with pending keys older than 10 minutes, that value never returned, and the command wrongly called `cluster.toml` outdated.

**Cause.** Before it [replaces abandoned keys](rotation-reuses-abandoned-keys.md), the command writes the unchanged configuration. The replica took that as the operator's confirmation of the settings.

**Fix.** That write has the query `keeps_deferred_settings=true`. It still supersedes delayed requests, but commits no new revision.

**Cost.** One more query parameter of `PUT /v1/config`.

**Test.** `repetition_of_an_abandoned_rotation_keeps_the_deferred_settings` (system) failed without the fix.
