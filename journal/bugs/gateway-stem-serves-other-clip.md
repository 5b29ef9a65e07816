# The gateway served another clip for a taken-down ID

State: fixed

An independent model tester (clients) found it on real processes. After a takedown of `goal.mp4`, the gateway's `/clips/goal.mp4` served the clip `goal`, if it existed.

**Cause.** `Catalog::resolve_name` falls back to the stem, and the listing has no taken-down IDs. The path of a file in an HLS video and the generic playlist name had the same gap.

**Fix.** Before the gateway reads a name as anything but an exact ID, it sends `CatalogRequest::KnownClipId`. A replica answers after a Raft barrier whether a stored or a
taken-down clip has that ID, and such a name means no other clip, [as in the editor](taken-down-id-with-extension.md).

**Rejected.** Taken-down IDs in the listing: they would grow without a limit, and a listing whose transfer has timed out would lack them.

**Cost.** Two new variants in the protocol. A read whose name is no exact ID waits for one more round trip and barrier.

**Test.** `phone::current_version::taken_down_id_that_ends_with_an_extension_names_no_other_clip` failed without the fix.
