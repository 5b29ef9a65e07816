# Replicas that have all lost their disks serve an empty cluster until an origin answers

State: open

A model tester met it on real processes: three replicas booted on empty directories, with `cluster.toml` at revision 0, while the origins were down. They accepted a revoked token. Phones got 404 for every clip,
and an empty catalog that counted as synchronized. It also happened briefly when an origin started together with them.

The first origin stopped the cluster with a conflict. The restore then lost nothing of the earlier history, and the six phones had kept their caches.

**Cause.** To the replicas, this is a first start, which needs all replicas and asks only the origins that answer (`plan_generation`). A `revision` above 0 in a replica's file prevents it.

**Option, not built.** A first start waits for every origin, as a start on mostly new directories does. Every cluster that starts without its origins would then wait, as in the manual's installation and in the coordinator's tests.

**Test.** `operations::archives::empty_replicas_serve_nobody_before_an_origin_has_answered` (system) is expected to fail.
