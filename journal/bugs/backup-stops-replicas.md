# A backup could stop every replica, and an interrupted restore left a half-written directory

State: fixed

Both were leads from a model's reading of the code.

- A backup was a Raft snapshot that the replica first wrote to its disk. A failed write stopped the replica, and the command repeated
  its request at the next. A backup is now encoded in memory. `operations::histories::backup_needs_no_write_to_the_replicas_disks`
  stopped all three replicas of 0.3.0.
- `restore` wrote the database, the marker and the snapshot one after another. It now begins with one file that holds all of it. After
  an interruption, the replica refuses to start instead of forming an empty cluster, and `restore` can be repeated.
  `interrupted_restore_starts_no_empty_cluster_and_can_be_repeated` fails on 0.3.0.
