# After a reboot of all replicas on earlier disk images, the old state is served while the origins are down

State: open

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

**Test.** `operations::restores::rolled_back_cluster_lists_no_taken_down_clip_while_its_origins_are_down` is expected to fail.
