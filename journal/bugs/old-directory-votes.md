# A directory that was moved back, or rolled back in place, voted at once

State: fixed

An independent model tester (storage) renamed a replica's directory, ran the replica on an empty one, and renamed the first back. It
elected a lagging replica, and acknowledged writes were lost. A model's audit named the rollback of a file system without a reboot.

## Cause

All evidence that a directory is current was inside it, and survived a rename or a rollback.

## Fix

- The commit counter is now a file in `/dev/shm`, named after the directory's path. It never decreases. Without it, the replica waits for all others.
- That cannot show that the replica has run on another host meanwhile. So a replica that starts without evidence takes a new
  *incarnation*, which every other replica stores before it answers. Requests carry the incarnations, and those from or to an earlier
  one are refused. That replica then restarts and waits for all.

A plain restart still needs only a majority.

## Cost

One small file in `/dev/shm` for each data directory; a later start removes those of deleted directories after an hour. A container
that loses `/dev/shm` at a restart waits for all replicas, unless `XORCAST_RUNTIME_DIRECTORY` names a `tmpfs` of the host. So does the
first start after the upgrade.

## Tests

The three tests `operations::histories::*_votes_only_after_it_has_caught_up` fail on 0.3.0.
