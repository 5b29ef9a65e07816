# The console's completed clips exhausted the disk reserve

State: open

The fix below is partial: the console holds each clip for 30 s, even after `DELETE`. That remainder has no test.

An independent model tester (clients) let the fill of `xorcast phone` stop at the reserve of three clips, and sent five console requests, 32 s apart. The last two failed with "the phone cannot store the clip".

**Cause.** The console pins each completed clip for 30 minutes, which the manual did not say, and a request [deletes no pinned clip](bug-watched-clips-exhaust-disk-reserve.md).

**Fix.** A request that still lacks space after all other deletions releases the console's pins, the least recently read first. It skips those that were completed or read within 30 s, which a player may be using.
The release runs under the lock of the phone's state, so the pins no longer drop an open request, which takes that lock, under their own.

**Rejected.** Ending the first 30 s at a `DELETE`: two requests of one version have one URL, so the release of one would invalidate the other's.

**Cost.** On a full disk, a console URL that has not been read for 30 s can answer 404, also if the new request fails nevertheless. Listed URLs and `/streams` keep their pins.

**Tests.** `full_disk_makes_the_driver_release_only_the_necessary_clips` and `full_disk_releases_only_the_idle_console_pins_that_hold_a_file`.
