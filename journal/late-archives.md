# The leader reads the archives that a restore has missed

**Problem.** [A restore replays one log](restore-by-replay.md), and compares it with the archives that it can reach. An origin that was stopped, or that an outdated `cluster.toml` did not name, later set its archive aside unread.
That [revived keys and hid tokens](bugs/restore-without-origins-revives-credentials.md), and [stopped moved origins](bugs/outdated-file-replaces-moved-origins.md). Both were regressions from 0.4.0, whose merge of every field had caused nine other bugs.

**Design.** The replicas refuse the pulls of an archive with entries that the restore has neither replayed nor compared. The leader fetches it, replays it as `restore` does, and commits only what no write can reverse:

| From the archive | Effect |
| --- | --- |
| Revocations and erasures | Repeated. Each revocation of either history covers the tokens that only the other has |
| Staff tokens | Recorded, so that they are listed, and a later revocation of their issuer covers them |
| A retirement of keys | Repeated, with the archive's signatures. The origins' previous key stays if a restored clip has no other, and `status` asks for `keys retire` |
| The configuration | Only before the confirmation, and only if the origin runs at an address that the restored file lacks. Servers that run at their restored addresses keep them |

All of these are existing commands, and repeating them is harmless, so the leader stores nothing about its progress. The confirmation waits while a running origin's pulls are refused.

## Options

None of the others was built.

| Option | Why not |
| --- | --- |
| Refuse a restore while an origin is absent | Its disk can be lost for good |
| Stop the cluster when such an origin returns | That can be during a match, and the operator has accepted the loss |
| Revoke the late tokens, as `restore` does | The operator has seen no list of them, and the back end can be using one |
| Put the chain of issuers into each token | It covers neither earlier tokens nor keys |
| Let the origin read its own archive | Origins store opaque bytes, and have no state machine |
| Take every late origin's configuration | It would override changes since the restore, and stop servers. That was the merge of 0.4.0 |

## Costs

The leader replays one log for each such origin, with the memory of a second state. That was not measured on a full venue. The origin archives nothing meanwhile, and never if the leader cannot connect to it.
An archive that cannot be replayed is logged as an error, and set aside.
