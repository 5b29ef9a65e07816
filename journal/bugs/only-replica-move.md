# Moving the only replica started an empty cluster

State: fixed

Found by an independent model tester (operator tools). `config move replica 0` said to start the successor. It became the leader of an empty state, in which revoked tokens worked
again. Even with a copied data directory, the origins and phones never learned the new address, and admission stayed paused.

**Cause.** An empty replica without peers began a cluster at any revision. The old one exited before it had published the new configuration.

**Fix.** The only replica refuses to start without state once the revision is above 0, and names the remedy. For the only replica or the only
origin, the command says to copy the data directory. With fewer than 3 replicas, the old process publishes the configuration for 3 s before it
exits, and admission resumes only when a majority answers at the new addresses.

**Cost.** That move takes 3 s longer, and the copy is the operator's step. An origin or a phone that is offline during those 3 s needs the new
`cluster.toml`. An only origin that starts on an empty directory still starts, and lacks the clips until the files are copied.

**Test.** crates/xorcast/tests/system/operations/moves.rs: `only_replica_and_only_origin_move_with_their_data`, which fails without the fix.
The tester's script passes with `--copy`. Without it, the script deletes the only copy of the state. An adapted copy keeps the old directory,
copies it when the successor refuses, and passes with and without its trigger. A move among 2 replicas has no test.
