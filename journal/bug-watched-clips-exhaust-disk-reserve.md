# Watched clips exhaust the disk reserve, and later requests fail

State: open

An independent model tester (clients) read one clip of 10 MB every 25 s on a phone whose fill had stopped with 31 MB free. From the third clip on, or the fourth without consent,
the gateway answered 507 (6 of 6 runs). With a restart after each clip, every read succeeded. 0.3.0 does the same.

**Cause.** `offer_clip` and `retain_stores` keep ended downloads in unlinked files. Only their count and byte limits evict them, and nothing does when `create_buffer` reports
`StorageFull`. Clips of up to 4 MiB are on the heap, which hides the bug from scaled tests.

**Left to try.** No fix has been tried. At `StorageFull`, the phone could drop these copies and create the buffer again. Admission counts on offered clips, so that can make
other phones' accepted requests late. Files are also freed in the background, so the second attempt must wait.

**Test.** `disk_reserve_of_three_clips_suffices_for_consecutive_requests` in crates/xorcast-phone-core/tests/delivery/evictions.rs is expected to fail.
