# A served read of `/clips/{id}/index.m3u8` counted two refusals

State: fixed

An independent model tester (clients) played one HLS video ten times, and the totals had 30 refusals for unknown clips.

**Cause.** A clip can be too new for the listing, so the gateway requested each ID that the name could mean, and the phone reported each refusal.

**Fix.** For a name with several meanings, the gateway first brings its listing up to date, and requests only a listed ID. If the listing does not arrive in time, it
still tries them all.

**Cost.** One round trip with a Raft barrier instead of two refused requests. Such a name that means no clip now counts as no request.

**Test.** `editor::hls::served_read_of_a_playlist_by_its_name_counts_no_refusal` failed without the fix. The tester's script passes.
