# An invalid write was committed and exhausted the replicas' memory, and an accepted duration aborted phones

State: fixed

An independent model tester (API) sent a takedown of 16 million IDs. It was committed, took over 2 GB on each replica, and did so again at
each replay. The tester also published a manifest with a duration of 2^64 - 1 s, and each phone that seeked in it panicked.

## Cause

Only the state machine validated a write, after the commit, and nothing limited a list's length. No check bounded a playback time. A related lead
was true too: the API accepted a low rendition of any duration.

## Fix

- The JSON parser stops after 10,000 clips, or 100,000 forecasts or manifests.
- `validate_command` makes every check that needs no state before the proposal and the audit line.
- A body has at most 2 MiB unless its route is a bulk one. Bodies above 256 KiB share 128 MiB per replica, beyond which they get a 503.
- An error message has at most about 4 kB.
- A playback time is at most 1,000 hours, and the renditions' durations agree as the commands already required. The limit is in the commit, not in
  the manifest's validation, so that a stored clip still opens; phones clamp the times of such a clip.

Cost: a third concurrent write of 64 MiB at one replica must be repeated. A log that release 0.3.0 has already filled with such an entry still replays it.

## Tests

`write_limits` in crates/xorcast/tests/coordinator; both tests failed before the fix. `seek_in_a_clip_with_the_largest_playback_time_is_due`
covers the phone. The shared limit on bodies has no test.
