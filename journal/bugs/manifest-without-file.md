# A publication was confirmed although no origin had its file

State: fixed

Suspected by a model's reading of `publish_clips`. A manifest stays valid after the origins have deleted its file, which they do a retention time
after an upload or a takedown, or have lost it. Publishing it then replaced a good version with one that nobody could get.

**Cause.** The replica checked only the signature.

**Fix.** Before the commit, the replica sends the new encoding hashes to every origin (stored_files.rs). Each restarts their retention time, so no
deletion can follow, and returns those that it stores. If all origins lack one, the write gets 409.

At first, an origin that did not answer within 2 s counted as having the file. Now one must confirm it: the silent origins get another 10 s, and
then the write gets 503. A replica that cannot reach an origin does not stop publishing, because the client repeats the request at the next one.

**Cost.** One connection and request per origin for each publication, and up to 12 s if the only origins with the file are silent.

**Test.** `origin_health::manifest_whose_file_no_origin_has_is_not_published` and `write_limits::manifest_is_not_published_while_no_origin_answers`. The coordinator's tests publish manifests without content, and now give
the origin an empty file for each.
