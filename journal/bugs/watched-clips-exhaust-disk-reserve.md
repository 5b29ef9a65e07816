# Watched clips exhausted the disk reserve, and later requests failed

State: fixed

An independent model tester (clients) read one clip of 10 MB every 25 s on a phone whose fill had stopped with 31 MB free. From the third clip on, or the fourth without consent,
the gateway answered 507 (6 of 6 runs). With a restart after each clip, every read succeeded. 0.3.0 does the same.

**Cause.** `offer_clip` and `retain_stores` keep ended downloads in unlinked files. Only their count and byte limits evicted them. Clips of up to 4 MiB are on the heap,
which hid the bug from scaled tests.

**Fix.** Before a download, the phone deletes such data until twice the clip's size is free: offered clips, [the most cached first](full-sharers-delete-requested-copies.md), then evicted clips, symbol logs and recovery pieces.
It skips what is on the heap, and clips that the app or a pin also holds. The check waits for the files that are being freed in the background, within the storage wait limit.
Admission counts only on copies with recovery pieces, so a phone no longer encodes them without space for another download of that size.
On real processes with 31 MB of tmpfs, 30 of 30 consecutive reads succeed, and 3 of 30 did before.

**Rejected.** Repeating `create_buffer` after a failure: files are reserved in the background, so it succeeds with half of the space, and the remainder would go to the heap.
Evicting pins: later reads of a pinned URL must not be refused. An app that never releases its pins can therefore still fill the disk, for 30 minutes.
That breaks no promise: the manual of 0.3.0 promises the pins, and `Storage` before the acceptance on a full disk. No accepted request is lost, and the app can release its pins.

**Cost.** A phone with a nearly full disk offers fewer clips, also if the request fails nevertheless. A copy that it encoded while it had space is deleted without the
[extra deadline](viewing-evicts-requested-copies.md), like that of a sharer that leaves.

**Tests.** `disk_reserve_of_three_clips_suffices_for_consecutive_requests`, `full_disk_deletes_only_the_oldest_clip_that_the_app_does_not_hold` and
`copy_has_no_recovery_pieces_without_space_for_the_next_download` in xorcast-phone-core failed without the fix.
