# An opt-out waited for the console's output, or for another thread's write

State: fixed

It was a lead of an independent model tester. The phone kept its consent for as long as the wait lasted.
[Stalled storage](stalled-storage-blocks-phone.md) delayed it in other ways too.

**Causes.**
- The console stopped reading commands while 256 events were unread.
- `set_consent` first checked the settings file, under the lock that a write holds.

**Fix.** The console always reads commands. An opt-out takes effect before any file access.

**Cost.** Unread events of valid commands take memory without a limit. Above 65,536 queued events, [the errors of invalid commands lose their causes](console-drops-errors.md).
The fix exposed [an exhaustion of the blocking pool](periodic-saves-exhaust-pool.md).

**Tests.** In xorcast-phone, `opt_out_takes_effect_while_the_parent_reads_no_events` and `stalled_periodic_save_takes_one_thread_and_blocks_no_opt_out`.
