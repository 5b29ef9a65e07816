# A season from the manual alone

A model that had written none of xorcast played a venue's IT team, editor and app developer. It read only the README, docs/, the changelog and `--help` before it tried a step, and added the
mistakes that such users make. Three clusters of real processes ran in one network namespace, with up to 7 connected phones each, on a machine with a load average of 100 to 210. Times are single measurements.

## What worked as documented

| Task | Observation |
| --- | --- |
| Upgrade from 0.4.0 by the changelog | Clips, phase and caches remained. An old app got "the client has protocol version 4 and the server has 5" |
| Replacing each server's executable in `live`, while 4 phones fetched cached clips | 7,200 of 7,200 fetches succeeded, the slowest in 0.36 s. The load ended before the last two replicas, because of finding 3 |
| The same between two later builds, while 3 phones each fetched a clip that had just been replaced | 638 of 638 had the new bytes, the slowest in 0.40 s, although finding 12 split the replicas |
| One address | A phone in a second namespace fetched through nginx on port 443, and through tinyproxy with a password. After two wrong `config advertise`, restarted phones still connected |
| Offline plays | In `closed`, without replicas, and without any server. A known takedown and a passed expiry were refused, also by a restarted phone. An unknown takedown played, with its confirmation |
| Embargo and expiry | Both took effect within the 2 s between probes. The title was in no file of the phone before or after |
| Erasure, revocation by the issuer, the backup token | Every wrong scope was refused |
| A file, a URL, a pipe and a request body | Each got a poster and a low rendition. A 15 s 1080p master of 24 MB was on a phone 4.1 s after the upload began; the response took 14.7 s, because it waits for the low rendition |
| Dashboard and fan page in Chromium | Publishing, retitling, a takedown, phases, a match's figures, the sharing switch and both notices. HTML in a title stayed text |
| Growth to three replicas; Prometheus 2.42 | State was kept, and a misspelled host refused. `XorcastAllReplicasDown` fired, and ended with the outage |
| A venue without a radio | Five requests of 24 MB on one channel of 100 Mbit/s took 9.7 to 10.3 s, which is its rate |

Not tried: five replicas; the 180 days' expiry; the bindings.

## Findings

| | Mistake or step | Result | Now |
| --- | --- | --- | --- |
| 1 | `phone --wipe --data-directory .` in an editor's directory | **Deleted `posters/` and `catalog/`**, since the library has files of those names. A mistyped directory reported success | Nothing is deleted unless the directory has a phone's settings or cluster ID, and the command fails |
| 2 | A rehearsal with one of five clips embargoed | **Reported 60 to 83% served** in an idle venue, because it drew that clip | Embargoed clips are not drawn |
| 3 | An upgrade between two development builds, 17 minutes apart | The new origin never became ready, and logged no cause: the origins' policy had gained a required JSON field. `scripts/check-upgrade` adds only fields that the later release does not read | A test parses frozen bodies of the policy, the clip list and both reports. The runbook points to `/readyz` |
| 4 | The seat map's column `chanel` | Silently ignored | An error |
| 5 | `config add-replicas` with one host | Committed two replicas, which cannot be undone, and then either one's failure stops the cluster | An even count is refused |
| 6 | A URL that returns a web page, as a share link does | Published as a clip | An error. Errors also name the URL's port |
| 7 | `curl -d @goal.mp4` | The bytes that curl had left were published | 415, which names `-T` |
| 8 | POST instead of PUT; a replica instead of an origin; `+02:00` in the query | An empty 405; "404 Not Found"; a time with a space | Each names its remedy |
| 9 | The column `expiry_date` | A warning, and no expiry | An error, as for `valid_from`, `valid_until` and two others |
| 10 | The manual's `config nginx >> nginx.conf`, repeated after a move as it said | nginx rejected the second `stream` block | A runbook with an included file |
| 11 | Undocumented: versions and revisions jump after growth; `--subtitles` replaces all languages; `advertise` resets an omitted list; no proxy for loopback or SOCKS | Each needed a guess | Documented |
| 12 | An upgrade between two other development builds | Old and new replicas exchanged no heartbeats, whose required fields had changed. `status --wait` refused to continue, as it should | `scripts/check-upgrade --from` starts from an earlier commit or executable, and [tests decode frozen messages](rolling-upgrade.md#messages-of-an-earlier-release) |
| 13 | One replica of the new release among those of 0.4.0 | `status` showed both sides' views, and so advised replacing every server | It shows the problems of the latest protocol's replicas, whose remedy names their release. Only a unit test covers that |
| 14 | A takedown during a match | Its figures named the clip by its ID | The state keeps the title for them until the match ends |
| 15 | A token of another scope | The 403 did not name the right one, and the OpenAPI document required `operator` for a backup | It names the accepted tokens |
| 16 | A damaged request body | Its error called it `body.bin` | "the request body" |
| 17 | `status --wait` with a server that is not ready | It named no cause | It adds that of the server's `/readyz` |

## Retiring an old app

Another model, which had not written it either, followed that runbook with servers of 0.5.0, and phones of 0.5.0 and of a build numbered 0.4.9. It met no fault.

| Step | Observation |
| --- | --- |
| `status` in `live` | `0.4.9  2 2 2` and `0.5.0  1 1 1` |
| `min_phone_version` in `live`, above the servers' version, as `0.5` or as `v0.5.0` | Each was refused with its cause |
| `min_phone_version=0.5.0` | Running and new old phones answered 426 within 9 ms, with both versions. The others played |
| An old phone restarted with 0.5.0; then `0.0.0` | It played. So did the remaining old phone, without a restart |

A retired phone still plays its cached clips offline. `status` does not count the phones that it rejects.

## Late hosts

In a run on several hosts, a starved host's phones get acknowledgments after the common end. The operator's host had read the placement records by then, so `check` reported them as forgotten.

| Option | Verdict |
| --- | --- |
| Omit the acknowledgments after the common end | Used at first. `check` could not see their loss |
| Each host reads its own phones' records | The replicas' hosts would still have to know when the last has ended |
| Wait until no phone is connected | A starved or suspended phone is disconnected too |
| **A host stops its radio once it has recorded its acknowledgments, and the operator's host waits up to 180 s for every radio's port to close** | Every host with phones has a radio, and the kernel accepts connections however late the host is. A radio that crashes ends the wait early, which can report a loss wrongly, but hides none |
