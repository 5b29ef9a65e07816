# An opt-out whose write had failed was not written again

State: fixed

An independent model tester (clients) failed the writes of the settings file for 2 s, during which the fan opted out. The app got the error, and the phone stopped sharing.
After a crash 30 s later, it started with the old consent and sent about 2,170 frames. 0.3.0 does the same.

**Cause.** Only another setting, an upload or `stop()` wrote the file again.

**Fix.** The poll of the data directory, every 10 s, repeats a failed save. That covers the limits, the upload count and the save after a deletion too.
The call still returns the error, because a crash before a successful write keeps the old value.

**Cost.** One write and one warning per poll while the disk fails.

**Test.** `opt_out_whose_write_has_failed_is_written_again` in xorcast-phone failed without the fix.
