# A restore lost writes that all replicas had confirmed

State: fixed

The fault check found it: two placement reports, confirmed 0.1 s before the replicas' disks were erased, were missing for 14 s. The checker and the manual then got an exception for that.
A model reviewer pointed out that a restore also ignored the replicas' directories where those had survived.

**Cause.** All replicas usually have an entry before an archive does, and that confirmed a report. The restore read only archives.

**Fix.** While an origin runs, a report is confirmed only once an archive has it. `restore --replica DIRECTORY` reads a surviving replica like any other source: it is restored if it is the longest, and otherwise compared.
Its first version took a dead leader's uncommitted entry for another history, and listed that replica's older values as lost. A model tester found that. Entries beyond the committed position now count only if no later leader has overwritten them.
After a conflict, a restore without such a directory lists the replicas' writes as unknown, and no longer says that nothing is lost. The checker's exception is gone.

All replicas still confirm a report while no origin runs, and a staff write while none archives. It then has three or five copies, and a restore keeps it if one survives. If every one of those disks is lost, nothing has the write.
A model tester saw such a restore print that nothing was lost, after both origins' disks had been full. A running origin now reports the latest write that it has heard of for 1.5 s, and a restore that lacks it says so.
A more recent one can still be on its way to an archive, and is not confirmed. A replica that still runs without a majority reports its latest write too.

An origin that was down or cut off cannot know, and its archive is the same whether or not the replicas took a write. So without `--replica`, a restore states the limit of its knowledge: when a running origin last heard from a majority, or else that it loses any write since the origins stopped.
That statement needs no `--accept-data-loss`. Every restore without a replica's directory has it, so operators would always pass the option, which would also accept the losses that they can avoid.
Confirming no write without an archive would make the list exact, but a venue whose origins are down could then confirm no takedown or revocation against a power failure.

**Test.** `operations::archives::placement_report_is_unconfirmed_until_an_archive_has_it`, `restore_names_the_loss_of_a_write_that_no_running_origin_could_archive`, `restore_lists_the_time_since_all_origins_stopped_as_lost`, `restore_states_how_long_the_origins_have_followed_the_replicas_and_asks_a_running_replica`, `uncommitted_entry_of_a_surviving_replica_is_no_loss` and `surviving_replica_has_the_writes_that_no_archive_has` (system), and `report_just_before_a_restore_must_not_be_forgotten` in `xorcast-fault-check`.

**Cost.** The acknowledgment of a report waits for an origin's next pull, up to 0.2 s. While the running origins cannot archive, each takes its timeout of 0.5 s, and says that it is unconfirmed.
