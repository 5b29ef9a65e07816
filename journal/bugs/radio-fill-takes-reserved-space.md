# Placement over the radio took the disk space that is reserved for requests

State: fixed

An independent model tester (clients) started a match for a phone whose fill had stopped with 31.5 MB free. 20 s later 53 kB were free, and each request failed. 0.3.0 does the same.

**Cause.** A collection's buffer ignored `min_free_bytes`. Storing its pieces then failed, and the complete collection kept its buffer.

**Fix.** A buffer on disk needs space for itself and for its pieces in the cache, beside the reserve. Otherwise the phone reports `DiskFull`, which the first version of the fix omitted.

**Cost.** A phone with less space does not collect a share of over 4 MiB from the radio, even if an eviction of its surplus would free enough.

**Tests** in xorcast-phone. `radio_fill_opens_no_buffer_in_the_disk_reserve` failed without the fix, and without the report. `fill_buffer_on_disk_needs_space_beside_the_reserve` covers the size threshold.
On real processes, the original case keeps 31.5 MB free, and its request completes.
