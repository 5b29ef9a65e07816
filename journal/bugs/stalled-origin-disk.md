# A stalled origin disk hung `clip publish`

State: fixed

Found by an independent model tester (storage). With each flush of the standby origin delayed by 600 s, the command had neither ended nor
printed anything after 90 s, although the other origin had stored the clip.

**Cause.** The editor waits for an origin while it answers `/healthz`, which needs no disk.

**Fix.** The origin probes its disk every second (disk_monitor.rs). After 20 s without a completed write, its open and new uploads and its
`/readyz` get 503. Stored clips are still served. `status` names an origin whose disk is stalled, full or failing; the tester's script showed
that it did not.

**Cost.** One small synced write per second. An upload at the start of a stall waits 20 s.

**Tests.** `stall_is_reported_only_while_no_write_completes` in disk_monitor.rs, and
`origin_health::status_names_an_origin_that_cannot_store_clips`. In the tester's script the command ends after 20 s, with the
error for a [single copy](publication-with-one-copy.md). An adapted copy passes `--allow-single-copy`, and requires success.
