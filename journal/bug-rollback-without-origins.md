# After a reboot of all replicas on earlier disk images, the old state is served while the origins are down

State: open

A model developer noted it with [the fix for running origins](bug-rollback-serves-phones.md). Until an origin that remembers the loss runs, the cluster lists taken-down clips and
accepts revoked tokens. [The cases that leave evidence](bug-replaced-directories-serve.md) are fixed. Two remain: a rollback below the file system together with a reboot,
and a rollback of writes that the origin which answers has missed too.

**Cause.** In both, every running server has the same disk and gets the same messages as after a power failure at the time of the image, after which it must serve.
So a replica can only serve in both cases, or in neither.

**Options.**

| Evidence | Result |
| --- | --- |
| Commit counter, inode and change time | Built. An image keeps the last two, and the reboot clears the first |
| An answer of one origin after every reboot | Rejected: a venue whose only origin does not survive a power failure would serve nothing, although peers could. It leaves the second case |
| An answer of every origin | Rejected: it covers both cases, but one failed origin would stop any venue after a power failure |
| The time since the last write | A long outage has the same |
| A phone's last listing revision | Not built. Phones are untrusted, so it needs a signed revision in the protocol. It cannot help before a phone that knows of the write has connected |

**Test.** `operations::restores::rolled_back_cluster_lists_no_taken_down_clip_while_its_origins_are_down` is expected to fail.
