# Listed URLs followed the content ID, not the version

State: fixed

Found by a model tester. After the publication of eight other clips, the listed URLs of three unchanged clips answered 404. And after a replacement, the subtitles URL of version 1 served the cues of version 2 beside a stream of version 1.

**Cause.** A new layout or `clip segment` gives a version another content ID, and the URL has the old one. The subtitles' route looked up only the clip's ID.

**Fix.** The catalog remembers the publication of each URL that it has handed out, and the gateway which content it has admitted for it. The hash alone would not do, because two clips can have one file. A subtitles URL has its version, and answers 404 for another; a corrected text of the same version is still served.

**Cost.** 8 bytes in each of two maps per renewed clip, until the process ends. A `POST` of a position to such an earlier URL has no effect; its reads still seek.

**Tests.** `phone::current_version::listed_urls_outlast_new_segments_and_the_subtitles_url_no_replacement` (system).
