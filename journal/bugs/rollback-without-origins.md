# After a reboot of all replicas on earlier disk images, the old state is served while the origins are down

State: limit. What can be fixed is fixed, and the manual states the remainder.

A model developer noted it with [the fix for running origins](rollback-serves-phones.md). Until an origin that remembers the loss runs, the cluster lists taken-down clips and
accepts revoked tokens. [The cases that leave evidence](replaced-directories-serve.md) are fixed. Two remain: a rollback below the file system together with a reboot,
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
| A phone's listing, assignment or configuration | They are unsigned, so one phone could invent a later revision and stop any venue after a power failure |
| A phone's manifests | An origin signs one at the upload, before any commit, and it has no revision or time. An unknown one can be that of a failed publication, or of a clip that was taken down before the image |
| A phone's acceptances | They are signed, but a takedown or a revocation leaves none. One shows a lost publication only while its phone has a request for that clip open across the reboot |
| A signed listing revision | Not built; it needs a new message. It would prove a real loss, but only after a phone that knows of the write has connected, and its holder could choose the moment at which the venue stops |

No evidence from phones closes either case. A replica cannot wait for it, because after a power failure no phone need ever connect, and a phone that has missed the write or hides it looks like one
that confirms the state. So the first client, such as the holder of the revoked token, gets the same answer in both executions. Phones could only shorten the time until an origin returns.

**Fix.** [Origins archive the log](../restore-by-replay.md). Replicas replay an archive that is ahead of them by themselves, so a rollback loses nothing while one origin with the writes answers.
If the directories are visibly new or copied, they wait for the origins.

**What cannot be fixed.** The argument above still holds for an invisible rollback of every replica while no origin with the writes runs: it is a power failure to every running server.
That exceeds the number of old disks that the manual states. The first origin that returns now stops the cluster, and a restore gets the lost writes back, where before the operator had to repeat them.

**Test.** In `operations::archives` (system), `earlier_directories_of_all_replicas_wait_for_the_archives_and_lose_no_write` and `archive_that_conflicts_with_the_log_stops_the_cluster_until_a_restore`.
