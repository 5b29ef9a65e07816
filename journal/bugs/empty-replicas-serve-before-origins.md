# Replicas that have all lost their disks serve an empty cluster until an origin answers

State: fixed

A model tester met it on real processes: three replicas booted on empty directories, with `cluster.toml` at revision 0, while the origins were down. They accepted a revoked token. Phones got 404 for every clip,
and an empty catalog that counted as synchronized. It also happened briefly when an origin started together with them.

The first origin stopped the cluster with a conflict. The restore then lost nothing of the earlier history, and the six phones had kept their caches.

**Cause.** To the replicas, this is a first start, which needed all replicas and asked only the origins that answer (`plan_generation`). A `revision` above 0 in a replica's file prevented it.

**Fix.** A first start waits until every origin has answered that its archive is empty. `xorcast status` and each replica's log name the missing origins.

| Which origins must answer | Verdict |
| --- | --- |
| Any one, or a majority | An empty archive proves nothing: its disk can have been lost with the replicas', as when they share hosts. The one that is down then has the only history |
| All but one, as after a power failure | The same. That rule counts only archives that are not empty |
| **All** | The rule for mostly new directories, so a first start is no special case any more |
| None, with an option such as `--bootstrap` | It stays in the unit file, and then has the same fault |

**Cost.** A new venue needs every origin in `cluster.toml` once. One that is installed later is added with `xorcast config apply`. A restore still starts without origins, because the operator has chosen its history.

**Tests.** `operations::archives::empty_replicas_serve_nobody_before_every_origin_has_answered` (system), in which the origin that answers has an empty disk too.
In the Raft simulation, two ninths of the seeds end with the loss of every disk but one origin's, which is down or cut off. The defect `SkipsAbsentOrigins` is the earlier rule, and a test requires that it loses a confirmed write.
Seeds 0 to 499 pass, 124 of them with this case.
