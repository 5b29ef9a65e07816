# The URL of a completed request served an older, damaged copy

State: fixed

An independent model tester (clients) damaged the file of a completed clip that a stream or pin held: once, with a stuck sector, or by truncation. A new request downloaded a good copy and completed, but its URL served wrong bytes or ended early.

**Cause.** A URL names a version, not a buffer. The registry returned the oldest buffer of the version, and the console's pin kept its first one.

**Fix.** Reads [detect the damage](replay-serves-damaged-clip.md). The registry prefers the most recently verified copy, a response tries every other copy after a failed read, and the pins move to the copy that replaces theirs.

**Tests.** `version_url_serves_the_intact_one_of_two_copies` and the system test `pinned_urls_serve_the_published_bytes_after_damage_to_their_file`. Each failed without the fix.
