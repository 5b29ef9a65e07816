# A backlog of placement reports ended all commits

State: fixed

A model tester connected 375 apps at once, with 10,000 clips and 80 ms between the replicas. Every request was refused from then on, also after those apps had exited, and `status` named nothing.

**Cause.** Expired commands still filled a batch's 240 KiB, and the emptied batch waited for a commit. Up to 512 reports were queued again every 2 s, so the queue stayed longer than its timeout.

**Fix.** In `backlog.rs`, an expired command fails before it takes space. Placement reports have their own queue and memory limit, and get only the space that other commands leave. A discarded batch halves that space, because a full one would always expire on a slow link. `status` names three slow commits in a row.

The simulation then found a second livelock, with commits of over 2.5 s. A command failed only when the next batch was formed, so its repetition always came just too late. Commands now fail when they expire.

**Tests.** In xorcast-raft, `backlog::tests`, `backlog_of_reports_drains_and_delays_no_other_write` and `repeated_write_commits_between_batches_that_outlast_its_wait`.

**Cost.** A report can be overtaken by later commands of other kinds, as its repetition always could. The queues' limit is now twice 128 MiB.
