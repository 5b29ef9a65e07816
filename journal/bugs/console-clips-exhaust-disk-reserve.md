# The console's completed clips exhausted the disk reserve

State: fixed

An independent model tester (clients) let the fill of `xorcast phone` stop at the reserve of three clips, and sent five console requests, 32 s apart. The last two failed with "the phone cannot store the clip".

**Cause.** The console pins each completed clip for 30 minutes, which the manual did not say, and a request [deletes no pinned clip](watched-clips-exhaust-disk-reserve.md).

**Fix.** A request that still lacks space after all other deletions releases the console's pins, the least recently read first. It skips those that were completed or read within 30 s, which a player may be using.
The release runs under the lock of the phone's state, so the pins no longer drop an open request, which takes that lock, under their own.

The console also held each clip for its first 30 s after a `DELETE`, so the fourth of five requests 1 s apart failed although the app had released every URL. A `DELETE` now ends that time.
The URLs of `accepted` and `completed` name their request's serial, so that it does not invalidate the URL of another request for the same version.

**Cost.** On a full disk, a console URL that has not been read for 30 s can answer 404, also if the new request fails nevertheless. Listed URLs and `/streams` keep their pins. Two requests of the console for one version have different URLs.

**Tests.** `full_disk_makes_the_driver_release_only_the_necessary_clips`, `full_disk_releases_only_the_idle_console_pins_that_hold_a_file`, `storage_of_a_phone_releases_the_pins_of_its_gateway` and `clip_is_freed_once_each_of_its_urls_has_been_deleted`. Each failed without the fix.
