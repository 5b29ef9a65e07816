# An opt-out waited for the console's output, or for a stalled disk

State: fixed

It was a lead of an independent model tester. The phone kept its consent, or its queued frames, for as long as the wait lasted.

**Causes.**
- The console stopped reading commands while 256 events were unread.
- `set_consent` first checked the settings file, under the lock that a write holds.
- With an upload budget, the radio's task wrote the upload count on the runtime's only worker, so a `Purge` waited behind that write and its frames.

**Fix.** The console always reads commands. An opt-out takes effect before any file access. Frames wait in a `TransmitQueue` while another thread
stores their count, and a `Purge` discards them.

**Cost.** Unread events of valid commands take memory without a limit. Above 65,536 unread events, the errors of invalid commands are dropped.
With an upload budget, each transmission waits for a thread switch.

**Tests.** In xorcast-phone, `opt_out_takes_effect_while_the_parent_reads_no_events` and
`driver::radio::tests::opt_out_during_a_stalled_settings_write_discards_the_waiting_frames`.
