# Operator commands that cannot hurt

Release 0.2.0 checked a change against a list of parameters, and then let each server restart after a timeout. Tried as an
operator would, with a configuration file per server:

| Command | Result | Cause |
| --- | --- | --- |
| `keys retire` right after the last restart | 35 of 107 accepted requests never ended | Their acceptances had the retired key |
| `config set origin_mbit_s`, raised, with an unready standby origin | 41 of 56 late | Replicas restarted after 5 s, the serving origin after 60 s |
| `config move` while another server was down | No service, and no output for 185 s | The rule counted configured servers, not running ones |
| `config set` in the phase `placement` | Found by reading | The check of open requests preceded the commit, and admission went on during the restarts |
| `restore` | Revoked tokens and clips worked again; the next change made every origin exit | A backup lacks later revocations and revisions |

## One rule

A server stops only while others replace it, or while no request is open and none is accepted.

| Option | Result |
| --- | --- |
| Close the match, drain, change and reopen, for every change | Simplest, but raising the origin's cap at the peak would refuse everybody for a deadline and a rollout, about 27 s. Not built. |
| Pause admission first, and then drain | A command that dies leaves the pause behind, which needs a lease. Not built. |
| Give each admission its planner's revision, and check that against the origins' in the state | It covers the cap only, and refuses requests during every rollout. Not built. |
| **Commit only if no request is open, and pause in the same entry; otherwise roll in order** | No state outlives a command that fails. Under steady load it waits, and says that closing the match ends the wait. |

The order is origins, then replicas, because origins provide what planners spend. No wait has a timeout after which a
server proceeds: that timeout was the second fault above. A replica that crashes during a rollout starts with the new
cap out of order, so an origin with another cap than a running replica restarts at once.

The same function of a survey serves the servers, the check before the commit, `status` and the command's progress lines.
The leader pauses admission for a server that nothing replaces, and resumes it when every running server has the revision.

A wrong step: the node report gained a read of the state, while `status` already held the read lock. A commit that waited
between the two reads deadlocked the replica. No test of the commands hit it; the recovery tests did in 7 of 8 runs.

## Retiring keys

`keys retire` waits for the requests that were accepted before the last start of any replica. Under load it took 43 s.
Accepting the old key for acceptances during their hour of grace would be faster, but would leave a stolen key useful.
Late and postponed requests outlive their entry in the state, so a planner signs a resumed acceptance again. A phone that
sleeps through both gets an error that tells it to request again.

Manifests went in one request, which exceeded 64 MiB from about 1,400 clips. They now go in pages of about 8 MB. With
10,000 clips and their low renditions, on a busy machine, `keys rotate` took 12 s, `keys retire` 46 s, the backup of 132 MB
1.5 s and its restore 2.3 s.

## Restore

| Option | Result |
| --- | --- |
| Origins remember revocations and takedowns | Not enough alone: they can be down, or 200 ms behind. Kept for tokens, where an operator's omission is a leak. |
| Invalidate every token from before the restore | 40,000 phones would need new ones at the worst time |
| **Serve nobody until an operator confirms** | The confirmation must not be open to a revoked token, so it takes one that the coordinators' key has signed since the restore |

Setting the phase confirms, because the tutorials of 0.1.0 and 0.2.0 already do that with such a token.

The hold cannot be written into the restored snapshot: a replica with a newer log would append to the changed snapshot,
and the states would diverge. Nor can the restored replica alone commit it, because the others would serve until then, and
for good if it crashed. Replicas therefore exchange a marker with their log positions, which every empty replica must ask for
anyway, and each commits the hold before it serves.

Raising the revision at the restore would have pushed the restored, older settings to every origin and phone. So replicas
adopt an origin's later revision, and only the next change jumps to the restore's Unix time.

## An outdated phone

After a rotation, an old configuration fails TLS as a captive portal does, which must not fail accepted requests. Every
authority has the same name, so its certificates fail with a bad signature; a portal's have an unknown issuer.
