# Replays of one clip evicted the pin of another

State: fixed

An independent model tester (media) opened 14 streams of one clip, and the listed URL of a paused and replaced clip answered 404. The fix of [one pin for all
streams](delete-releases-other-streams.md) had caused it.

**Cause.** Each stream's pin held a request, and counted against the size limit.

**Fix.** The pins of one version's streams hold one request and count once. The latest 64 are kept.

**Test.** `streams_of_one_version_hold_one_request_and_do_not_evict_each_other` in `xorcast-phone/tests/gateway`.
