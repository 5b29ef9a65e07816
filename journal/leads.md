# Leads

Suspicions of independent model testers and developers that no test has confirmed or disproved.

## Not examined

| Area | Suspicion |
| --- | --- |
| Untrusted phones | Multicast senders are unauthenticated, and three colluding reporters exclude an honest sender. A phone can invent requests for the totals |
| Tokens | Tokens from before 0.3.0 or since a restored backup are unlisted, and escape their issuer's revocation. A repeated `POST /v1/tokens` with one idempotency key returns another token under the same ID |
| Keys | `keys retire` at a replica that has never seen an origin's token, or while that origin is paused |
| Replicas | With five replicas and a one-way cut, requests were refused once despite a majority. 250 ms of jitter on one replica's link refused half of the requests once |
| Replicas | If every `cluster.toml` is at revision 0, replicas that all start empty form a cluster, and directories that return one at a time are set aside |
| Upgrade | A 0.3.0 directory of another history is accepted if its log ends at exactly a participant's last log ID |
| Replicas | Another user's commit counter with a future modification time. Whether the code keeps every documented contract of openraft and redb |
| Clocks | A forward step made up to 3 requests late, by up to 5 s, in some runs |
| Start time | The slowest starts of one real cell were slower than with 0.3.0 in [three runs](cost-of-fixes.md). An announced prefix blocked for over 1 s once, with lying senders |
| Admission | An idle cell refuses most of one phone's simultaneous requests for one clip, and a manifest whose two segments both start at 0 |
| Placement | A phone obeys `UseOrigin` from a former planner, and fills from the origin instead of the radio. A burst delays a purge, and under 200 phones one request is a burst |
| Phones | A delayed `Assignment` while an enrolment is overdue. `phase placement` starts no enrolment. `phase closed` can change the posters' reservation, and evict pieces |
| Phones | The multicast radio after a network change. Swift's `fetchClip` and `openStream` cannot be cancelled. One suspended phone process exited once, perhaps through the tester's harness |
| Origins | All editors share one phone ID, so two downloads may move the cap lease. An upload reserves its `Content-Length` at once. An origin kept a moved replica's address once |
| API | A client that trickles a body holds its memory. Staged posters above 40 MB may give the wrong error. `POST /v1/clips` accepts a file with one copy; only the commands require two |
| Tests | Only a tester's script covers the coordinator's detection of a lost phone connection. No test covers the retry of a failed compaction |
| Readiness | Its figures have not been compared with real delivery |

## Not reproduced

| Suspicion | Attempt |
| --- | --- |
| A replica and an origin that fail together make requests late | None in 72 simulated seeds, nor in a tester's partition of both on real processes |
| Requests are late when most senders lie | None in 8 simulated seeds with 60% lying; not tried without an origin |
