# The current listed URL answered 404 after `clip segment`

State: fixed

An independent model tester (clients) ran `clip segment` while the gateway downloaded that clip. The new URL from `/catalog` answered 404 until the old download ended.

**Cause.** The command changes only the content ID, which `Catalog::is_outdated` did not compare. The read joined the old download, whose content ID did not match the URL.

**Fix.** It compares the content ID too.

**Cost.** A new read of `/clips/{id}` also starts a second download then.

**Test.** The system test `listed_url_of_a_segmented_clip_does_not_join_the_download_of_its_old_encoding` failed without the fix.
