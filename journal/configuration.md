# One owner for the configuration, rotation of keys, and wrong clocks

Every node read its own `cluster.toml` once. A change never reached phones, a replica with another `cell_count` joined and
looked healthy, and a new key meant a new cluster and a new fill. A replica that started 10 s behind kept that time
after its system clock was corrected, and the leader discarded its commands as expired.

## Applying a change

| Option | Result |
| --- | --- |
| Read the parameters from the state at each use | Planners, the failure detector, the pacer and the mailboxes size themselves at the start. Each would need its own migration, which no other test exercises. |
| `exec` the program again | It rereads the secret files, so a rotation would activate new keys before phones trust them. It can also start a replaced executable. |
| **Restart within the process, one server at a time** | It reuses the handover and the recovery that the fault tests cover. A change of 3 replicas and 2 origins takes about 5 s. |

Addresses of replicas are the exception, and change without a restart. With the moved replica gone, a restart of either
other one would lose the majority. The other replicas disconnect the old process, and refuse it afterwards, before they
answer the new one; otherwise the new one could take its recovery floor from a replica that still counts the old one's votes.

The state holds no configuration until the first change. Seeding it at the first start would have broken two documented
uses: editing every file while the cluster is stopped, and reaching a replica through a proxy.

## Keys

`VerifyingKey` holds the current and the previous key, so none of its dozen users changed. Secrets do not travel through
Raft: a backup would contain them, and whoever has the old key would get the new one. `keys retire` finds a server with
old secrets by a TLS handshake that trusts only the new authority, because one file holds a server's certificate and keys.

Replicas renew the tokens of connected phones. Without that, retiring would disconnect every phone until its app fetched
a token. A phone token forged with the old key is renewed too, which is why a renewal lasts 30 days at most.

Three runs with 72 phones in 3 cells, at 3, 10 and 10 requests a second, changed the bus rate, moved a replica, and rotated,
installed and retired all keys during a live match. All 1,506 requests completed, the slowest in 3.3 s, and none was refused.

## Clocks

Each server samples every replica once a second. A sample bounds the offset by half its round trip, so load makes the
test less sensitive and never wrong. The reference is the clock that agrees with most others; on a tie, one that was
confirmed before, so that losing a replica does not hand the time to a wrong one. [The origins break a further tie](bugs/clock-tie-stops-origins.md).

A replica with a wrong clock is unready, and restarts when a majority's system clocks agree with its own. Following every
step would let one bad step remove a healthy replica. An origin only interprets the replicas' timestamps, so it takes
their time and keeps serving. Phones in 1970 failed the certificate check, whose validity starts in 1975; certificates are
now verified at a fixed time.

## Duplicate proposals

An 11 MB write at a follower entered the log 5 to 9 times. The proposer repeated its batch at every change of Raft's
server metrics, which include the time of the last contact with the leader. It now waits for another leader, and the
leader skips a batch that its log holds: 1 copy. The 100 entries that Raft keeps before a snapshot are limited to 24 MiB.
After 20 such imports a replica has used at most 475 MB, against 1.5 GB before.
