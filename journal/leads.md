# Leads

Suspicions of independent model testers and developers that no test has confirmed or disproved.

## Not examined

| Area | Suspicion |
| --- | --- |
| Untrusted phones | Multicast senders are unauthenticated, and three colluding reporters exclude an honest sender. A phone can invent requests for the totals |
| Origins' connections | In one run with 24 origins, placement's relays held three connections per phone. Their open fetches have since been limited, which no large run has checked |
| Keys | After a rotation whose keys were not installed and a restore without origins, a recovery token got 401 once |
| Replicas | With five replicas and a one-way cut, requests were refused once despite a majority. 250 ms of jitter on one replica's link refused half of the requests once |
| Replicas | Whether the code keeps every documented contract of openraft and redb |
| Start time | The slowest starts of one real cell were [slower than with 0.3.0](cost-of-fixes.md). One candidate: sharers sync their upload counts, and a test's phones share one disk. An announced prefix blocked for over 1 s in several runs on a busy machine |
| Phones | Swift's `fetchClip` and `openStream` cannot be cancelled, because UniFFI forwards no cancellation. After repeated restarts, phones once stayed off one replica for over 20 s. A torn `index.copy` may block an eviction on a full disk |
| Origins | An upload reserves its `Content-Length` at once. `status` can miss that all phones are cut off from one origin, and small clips take longer at long round trips than with 0.4.0 ([measurements](reproductions.md)) |
| API | A client that trickles a body holds its memory. |
| Tests | Only a tester's script covers the coordinator's detection of a lost phone connection. No test covers the timer that retries a failed compaction |
| Busy hosts | On busy cores, a tester saw a refusal after 3.04 s, and orders up to 1.2 s after an opt-out. None was traced |
| Takeovers | A slow replica no longer blocks phones' reports of a planner, which weakens the guard against repeated takeovers. That was not run at full scale |
| Placement | Lying senders raised a new clip's cost to 2.8 copies once, token renewals to 3.5, and a radio outage of 9 s to 3.4. It can idle for 20 s between broadcasts |
| Editor | A paused origin delays the check for truncated copies by 10 s, and a saturated cap may fail it. A batch that ends in `PATCH /v1/forecast` may get "missing part". |
| Commands | `--lifetime 10y` is rejected. `phase live` directly after the first publications can leave a busy match without an allocation. With one replica, consecutive changes left phones `Unavailable` for over 15 s |
| Latest fixes | A standby's dead connections may let one request displace a healthy planner. One fill's failover may block changes in `live` |
| Damage | With lying senders, two or three damaged sectors in one log restarted the segment in 5 of 18 runs, and four of those requests took 19.3 s. Prefetches may compete with a request on a slow link |
| Fills | Requests directly after the first publications left caches empty for 48 s twice. An allocation that commits just after `phase live` may carry its downloads into the next limit. A lone phone's fill by radio pauses for 10 s at a time |
| Kickoff | The reset of all fills may cause a burst of TLS handshakes |
| Radios | An address that completes TLS but rejects the hello may win every race against the restored radio's address |
| Media | An `-ss … -c copy` cut of an MPEG-TS file with open groups of pictures did not play in Chromium. One short MPEG program stream with a zeroed middle passed; at an equal size, such a file, or a RealMedia or NUT file, gets only a warning. Only ffmpeg's files have been tried, and no playlist in Safari, AVPlayer or ExoPlayer |
| Restores | Two histories can add different origins at one index: a restore [now lists](bugs/conflict-restore-omits-replacement.md) the one that it discards. After a lost publication is repeated, all four phones of a test store it; the empty reports of an earlier run did not recur. The other leads concerned merges, which are gone |
| Moves | With three origins, a probe may erase a failover's record. A dead radio could not be moved in `live`. |
| Partitions | With `replicas_per_phone = 2`, a takeover 9 s after a long partition made 30 requests late once. A partial partition at a round trip of 400 ms made one late in two runs. All were on busy cores |
| Admission | A mover with eight requests finished after up to 19.9 s. Movers may lack a reserve for a clip that is popular in one cell only; a wider reserve was dropped because seed 4391 then served 33% instead of 37%. Four slow phones of 36 once seemed to halve the admissions. Two seeds serve 17 and 22% fewer requests, probably because of the reserves for whole phones. `merge_demands` keeps reused phone slots, so it may combine different phones. Relays may evict pieces that delayed orders need |
| Cancellations | `PUT /v1/rehearsal` and an origin's publication ignore `Xorcast-Cancel` |
| Open files | With more phones than the file limit allows, up to 9 of 62 first reads got 503, also before [the slack in files](open-files.md) |
| Displaced phones | From reading: a phone that a replica displaces can [miss catalog events for 90 s](bugs/displaced-phone-misses-takedown.md). No run with real replicas has shown it |
| Origins' stored phase | From reading: after a restart, one stale replica's answer can replace a stored `live` with an earlier phase |

## Not reproduced

| Suspicion | Attempt |
| --- | --- |
| A replica and an origin that fail together make requests late | None in 72 simulated seeds, nor in a tester's partition of both on real processes |
| Requests are late when most senders lie | None in 8 simulated seeds with 60% lying; not tried without an origin |
| An origin without a replacement keeps a moved replica's address, and requests are late | It keeps the address. With a further replica crash the lease lapsed for 3.7 s, and none was late |
| A takedown deletes the copies that a suspended request without a record needs | Three phones were suspended for 75 s, and all other phones had deleted the clip. Each got the right bytes from the origin, 1.2 to 5.4 s after resuming |
| An origin without a free file descriptor rejects a fetch for good | It answers `Unavailable`, which the phone retries: `failed_read_is_unavailable_and_leaves_the_grant_usable` |
| A suspended phone process exits | None in 80 suspensions |
| A repeated `POST /v1/tokens` gives a token that escapes revocation | Disproved by `attempts_of_one_token_request_are_listed_once_and_revoked_together` |
| A failed compaction loses pieces | Disproved by `failed_compaction_keeps_every_piece_and_its_retry_releases_the_space` |

## Intended

| Behavior | Reason |
| --- | --- |
| One phone's simultaneous requests for one clip are booked separately | A cancellation can cross the next request, which then needs the whole clip |
