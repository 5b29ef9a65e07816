# Leads

Suspicions of independent model testers and developers that no test has confirmed or disproved.

## Not examined

| Area | Suspicion |
| --- | --- |
| Untrusted phones | Multicast senders are unauthenticated, and three colluding reporters exclude an honest sender. A phone can invent requests for the totals |
| Keys | `keys retire` while an origin with a token of the previous key is paused |
| Replicas | With five replicas and a one-way cut, requests were refused once despite a majority. 250 ms of jitter on one replica's link refused half of the requests once |
| Replicas | Another user's commit counter with a future modification time. Whether the code keeps every documented contract of openraft and redb |
| Start time | The slowest starts of one real cell are [slower than with 0.3.0](cost-of-fixes.md). One candidate: since 9d995b1 every sharer syncs its upload count every 3 s, and a test's phones share one disk. An announced prefix blocked for over 1 s once, with lying senders |
| Phones | The multicast radio after a network change. Swift's `fetchClip` and `openStream` cannot be cancelled. One suspended phone process exited once, perhaps through the tester's harness |
| Origins | A read of a closed clip that finds no file descriptor may reject the fetch. An upload reserves its `Content-Length` at once. An origin kept a moved replica's address once |
| API | A client that trickles a body holds its memory. |
| Tests | Only a tester's script covers the coordinator's detection of a lost phone connection. No test covers the timer that retries a failed compaction |
| Takeovers | A slow replica no longer blocks phones' reports of a planner, which weakens the guard against repeated takeovers. That was not run at full scale |
| Suspensions | A closed connection ends a suspended request's reservation, and a takeover over 10 s after its deadline reserves nothing for it. A phone that silently loses its network may lose its reservation after 13 s |
| Placement | If only a phone that receives nothing lacks a broadcast's test piece, the other phones may never get the clip. Five lying senders raised a new clip's cost to 2.8 copies once |
| Gateway | A `DELETE` of a stream's URL may have no effect before the gateway holds its pin. `Closed` has a `Retry-After` |
| Editor | An HTML page named `.mp4` replaced an AVI clip once. The check for zeroed samples skips ProRes and MJPEG with PCM audio |
| Media | A forward step of an MPEG-TS clip's timestamps gets no discontinuity, and its duration ignores longer audio. A downloaded clip with rare key frames started after 1.5 s instead of 0.3 s |
| Restores | An empty cluster takes its settings from a used origin's later revision. A later revision with fewer origins drops a backup's origin. A phone that knows of an origin whose addition was lost is locked out at the next rotation |
| Commands | After a lost retirement and a lost `add-cell`, `keys retire` takes effect but exits with a 409. One of two concurrent `add-cell` commands failed without naming the cause |
| Readiness | Its figures have not been compared with real delivery |

## Not reproduced

| Suspicion | Attempt |
| --- | --- |
| A replica and an origin that fail together make requests late | None in 72 simulated seeds, nor in a tester's partition of both on real processes |
| Requests are late when most senders lie | None in 8 simulated seeds with 60% lying; not tried without an origin |
| A repeated `POST /v1/tokens` gives a token that escapes revocation | Disproved by `attempts_of_one_token_request_are_listed_once_and_revoked_together` |
| A failed compaction loses pieces | Disproved by `failed_compaction_keeps_every_piece_and_its_retry_releases_the_space` |

## Intended

| Behavior | Reason |
| --- | --- |
| One phone's simultaneous requests for one clip are booked separately | A cancellation can cross the next request, which then needs the whole clip |
| A burst of requests delays the phones' deletion of a taken-down clip | It is the [documented wait](../docs/placement.md#changes). Only the code was read |
