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

Not tried: `UpgradeRequired`, because all executables had one version number; five replicas; the 180 days' expiry; the bindings.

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
| 12 | An upgrade between two other development builds | Old and new replicas exchanged no heartbeats, whose required fields had changed. `status --wait` refused to continue, as it should | Open, and harmless before a release. As in finding 3, `scripts/check-upgrade` cannot see it, because both of its executables come from one source. It should start from the last release |

## Left as it is

- With one replica of the new release among those of 0.4.0, `status` shows both sides' views, and so advises replacing every server. The changelog's steps avoid that state.
- A match's figures name a taken-down clip by its ID, because a takedown removes the title.
- A 403 does not name the scope that the call needs. The dashboard's sign-in does.
- A damaged request body is called `body.bin` in its error.
- `status --wait` names the server that is not ready, but not its cause.
