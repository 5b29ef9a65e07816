# `HEAD /clips/{id}/index.m3u8` downloaded and pinned the clip

State: fixed

An independent model tester (clients) found it. After a replacement, the first read of the listed URL then got the replaced version.
The fix for [a listed URL](head-downloads-hls-clip.md) had missed this route.

**Cause.** A name can mean up to three clip IDs, and only the first was looked up in the listing. The others were requested.

**Fix.** `HEAD` looks up all of them, and answers 404 from a current listing too. If the listing is not current in time, it pins nothing.

**Cost.** None.

**Test.** `editor::hls::head_for_a_file_below_a_clip_id_needs_no_admission` failed without the fix. The tester's script passes.
