# After 8.5 minutes of stalled writes, the console ignored an opt-out

State: fixed

An independent model tester (consent) froze the file system of a sharer without an upload budget, and opted out 9 minutes later. 14.2 MB of frames followed.

**Cause.** The delivery timer started a save of the upload count every second, although one was pending. Each took one of the 512 threads of Tokio's blocking pool,
which the console's input and the jobs need too.

**Fix.** At most one periodic save is pending. The changes of the settings [share one thread](stalled-storage-blocks-phone.md).

**Cost.** Without a budget, a crash loses the bytes counted during a slow sync.

**Test.** In xorcast-phone, `stalled_periodic_save_takes_one_thread_and_blocks_no_opt_out`.
