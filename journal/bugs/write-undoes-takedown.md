# `clip replace`, or a retried write, undid a confirmed takedown

State: fixed

Independent model testers (storage, editor) took a clip down during the upload of `clip replace`, which then revived it without its title.
The storage tester also dropped the response to a publication, took the clip down, and saw the client's failover publish it again.

## Cause

- `replace` checked that the clip exists before its upload, and then sent an unconditional publication. The checks of the kind of
  content, and of an unchanged file's segments, were as stale.
- The client assumed that every request is idempotent. That holds only without other writers: a retry gets a new base revision, and so is a new write.

## Fix

- A publication can have an `expected_version`, which the commit checks. `publish` and `replace` send the version against which they
  checked the file. After a conflict they check and upload again, at most 20 times, and fail if the clip has been taken down.
- All attempts of a write have one `Idempotency-Key`. The replica hashes it with the token, the path and the body, and the state keeps
  the last 65,536 hashes of applied writes. A repetition changes nothing and gets the first response ([stored](write-response-from-later-state.md) since a later
  fix). This covers the catalog, the forecast, the phase, peering, seats and the configuration. A staff token's ID is
  derived from the hash, so a retry lists no second token.

Keeping the first attempt's base revision for the retry was rejected without being built: the retry could not tell its own write from a later
one, so every lost response would end in an error.

## Other conditions that were checked before the commit

They are now `WriteConditions` of the commit, or rules of the state machine.

| Condition | How it showed |
| --- | --- |
| A configuration change is judged for the phase | An independent model tester (operator tools) lowered the origins' cap 4 s into a match |
| Segments do not change in `live` | An independent model tester (clients) let `clip segment` discard the placement during a match |
| Manifests, seats and tokens are checked against the committed configuration | By reading: a publication with the previous key could commit after `keys retire` |
| `keys retire` has checked every manifest | By reading: one could be published between the check and the commit |

## Cost

The stored format has the conditions, `expected_version`, and up to 1.3 MB of hashes. A write that races with a configuration change gets a 503.
Concurrent replacements of one clip upload again. A client that sends no key behaves as before.

## Tests

`repeated_writes` in crates/xorcast/tests/coordinator holds each write in a proxy; both tests failed before the fix, with the clip
revived. `api_writes` in crates/xorcast-control tests each condition. It uses the new types, so it was not run without the fix.
