# After a rollback of all replicas, the old state is served while the origins are down

State: open

A developer noted it with [the fix for running origins](bug-rollback-serves-phones.md). Until an origin that remembers the loss runs, the cluster lists taken-down clips and
accepts revoked tokens. Phones that have connected by then stay connected.

**Cause.** To the replicas, a rollback of all disks equals a reboot. Only an origin has evidence, and a replica waits 2 s for it.

**Fix.** None was attempted. Waiting for every origin would stop the venue after any power failure that one origin does not survive. Left to try: waiting for one
origin, which would leave only the writes that it has missed.

**Test.** `operations::restores::rolled_back_cluster_lists_no_taken_down_clip_while_its_origins_are_down` is expected to fail.
