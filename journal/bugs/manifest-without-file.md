# A publication was confirmed although no origin had its file

State: fixed

Suspected by a model's reading of `publish_clips`. A manifest stays valid after the origins have deleted its file, which they do a retention time
after an upload or a takedown, or have lost it. Publishing it then replaced a good version with one that nobody could get.

**Cause.** The replica checked only the signature.

**Fix.** Before the commit, the replica sends the new encoding hashes to every origin (stored_files.rs). Each restarts their retention time, so no
deletion can follow, and returns those that it stores. If all origins lack one, the write gets 409.

**What remains.** An origin that does not answer within 2 s can have the file, so the write then commits; a refusal would make publishing depend
on every link from a replica to an origin. `status` names the clip if it is lost.

**Cost.** One connection and request per origin for each publication, and 2 s if the only origins with the file are silent.

**Test.** `origin_health::manifest_whose_file_no_origin_has_is_not_published`. The coordinator's tests publish manifests without content, and now give
the origin an empty file for each.
