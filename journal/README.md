# Journal

Each file of `bugs/` has one bug's finder, cause, fix and test; the other files record design decisions. This page lists every bug found
since 0.3.0 by its state. An open bug has a test that is expected to fail, unless its file says otherwise. [leads.md](leads.md) lists the suspicions that nobody has examined.
The testers' scripts that these files mention are not in the repository.

## Open

- [A displaced phone reports a takedown up to 90 s late](bugs/displaced-phone-misses-takedown.md)
- [A real crowd of 100,000 has late requests, and gets far fewer originals than in the simulator](bugs/full-venue-misses-deadlines.md)
- [A few starved cells cost the other cells their originals](bugs/starved-cell-fills-ledger.md)
- [A long play on a slow link is late after its cell's fault](bugs/late-long-plays.md)
- [An idle cell accepts requests during its outage, which their links cannot carry](bugs/idle-cell-misses-its-outage.md)
- [A request on a slow link is late although its radio is intact](bugs/slow-link-with-intact-radio.md)
- [Requests are late on a channel that other traffic or unknown phones use](bugs/late-on-slowed-or-unknown-channel.md)
- [Without a radio, requests on Wi-Fi channels can be late at a saturated origin](bugs/late-requests-on-channels-at-saturated-origin.md)
- [Without a radio, many clips start late while the origin or a channel is nearly full](bugs/wifi-startup-under-load.md)
- [A replica at its file limit can starve distant phones](bugs/displacement-starves-distant-phones.md)
- [A real cell with a feed gave half as many originals as the simulator](bugs/real-feed-refuses-originals.md)
- [On a medium whose senders take turns, a crowd for one uncached clip is served less](bugs/planner-assumes-fifo-medium.md)
- [The playlist of an MPEG-TS clip from an earlier release is partly an estimate during the download](bugs/earlier-transport-stream-estimate.md)
- [Requests that are accepted during the fill in `placement` can be late](bugs/fills-delay-accepted-requests.md)
- [A seek in an MPEG-TS clip with open groups of pictures hangs](bugs/open-gop-seek-hangs.md)
- [A phone's own fill makes its accepted request late](bugs/own-fill-delays-request.md)
- [Slow and damaged storage can still be accepted as a cache hit](bugs/slow-cache-check-without-readmission.md)
- [A few fast measurements let a burst overbook the bus](bugs/first-measurements-overbook-bus.md)
- [On unequal links, a cell's fault can make requests late](bugs/slow-links-with-cell-fault.md)
- [With a small quota, a season ends with fewer rebuildable clips than a fresh venue has](bugs/small-quota-season-loses-coverage.md)
- [Phones that resume reading together get their buffered data above the cap](bugs/stalled-readers-exceed-cap.md)
- [Requests are late when stalls coincide with a sharer loss at its limit](bugs/stalls-with-tolerated-sharer-loss.md)
- [A phone without a radio is accepted before its link is measured](bugs/unmeasured-link-without-radio.md)
- [A cache that is not verified within 2.8 s counts as intact](bugs/unverified-cache-counts-as-intact.md)
- [A stall of a full Wi-Fi channel makes requests late](bugs/channel-stall-makes-requests-late.md)
- [Figures and messages of the pages mislead](bugs/figures-and-messages-mislead.md)
- [After the loss of all of a cell's sharers, requests on slow links are late](bugs/loss-of-all-sharers.md)
- [Retries delay accepted requests, and slow commits refuse low renditions](bugs/overload-delays-accepted-requests.md)
- [Other phones' posters take a Wi-Fi channel from accepted requests](bugs/posters-bypass-channel.md)
- [A phone with spare quota does not complete a spread clip](bugs/spare-quota-leaves-clip-incomplete.md)
- [A phone's prefetches and seeks make its accepted request late](bugs/unbooked-prefetches-and-seeks.md)
- [A radio that stops answering counts as working](bugs/stopped-radio-counts-as-working.md)

## Limits

The manual states these, and their tests keep their assertions.

- [Accepted requests are late when all replicas suddenly starve](bugs/all-replicas-starved.md)
- [Two full fault tests with mass crashes fail on four cores](bugs/mass-crash-delays-refusals.md)
- [A phone whose opt-out is still in the network gets orders](bugs/order-after-opt-out.md)
- [Eight overloaded workloads serve less than their tests' first floors](bugs/overloaded-workload-shares.md)
- [After a reboot of all replicas on earlier disk images, the old state is served while the origins are down](bugs/rollback-without-origins.md)
- [From a round trip of 400 ms between all replicas, requests are refused](bugs/slower-replica-links-refuse-requests.md)
- [Without an outage reserve, requests are late when a small cell loses nearly all of its sharers](bugs/small-cell-sharer-loss.md)
- [The origin sends the pieces of a tail clip that an unfinished cache lacks](bugs/warm-up-of-tail-clips.md)

## Fixed

- [An upload failed while all origins restarted together](bugs/upload-meets-common-restart.md)
- [A token that expired during a key rotation made the phone reconnect without end](bugs/expiry-in-rotation-reconnects-forever.md)
- [An origin that restarted without replicas forgot a kickoff that it knew](bugs/restarted-origin-forgets-kickoff.md)
- [A restore lost a confirmed write from before the time that it named](bugs/restore-dates-lost-write-too-late.md)
- [Workload 409087 serves less than its floor since clips have up to eight segments](bugs/turnaround-cell-misses-floor.md)
- [A delayed request for a rehearsal ended a later rehearsal](bugs/delayed-rehearsal-ends-later-one.md)
- [After its token's expiry, a play ended at a jump, and a pinned URL missed a takedown](bugs/expired-token-ends-resumption.md)
- [A cancellation answered "has changed nothing" for a revocation that had taken effect](bugs/cancellation-denies-applied-revocation.md)
- [Faults of offline downloads and of URLs around a takedown](bugs/plays-around-a-takedown.md)
- [A restore lost writes that all replicas had confirmed](bugs/restore-loses-confirmed-placement.md)
- [A quiet cell ignored the ninth resumption of a request](bugs/abandoned-request-loses-allowances.md)
- [After a bus outage, a player waited three seconds for a segment's last pieces](bugs/last-pieces-wait-for-a-dead-bus.md)
- [An overloaded standby took cells from healthy planners](bugs/overloaded-standby-takes-cells.md)
- [A reopened request regained the radio after `peering off`](bugs/reopened-request-regains-radio.md)
- [Silent requests made the other phones report too seldom](bugs/silent-requests-suspend-planner.md)
- [In a file with tabs, 1.500 beside 900 became 1.5](bugs/tab-separated-period-misread.md)
- [Grants to unmeasured links block a small origin after a radio stall](bugs/unmeasured-links-block-origin.md)
- [A restore revived an erased phone whose connection the log had not recorded](bugs/restore-revives-record-without-id.md)
- [A client sometimes got a broken pipe instead of the dashboard's 413](bugs/dashboard-closes-refused-body.md)
- [A simulated phone that crashes during a pause runs no timer after its restart](bugs/simulated-phone-loses-timers.md)
- [A repeated erasure reported no record after it had erased one](bugs/repeated-erasure-reports-no-record.md)
- [Five regressions of the fixes for writes and publications](bugs/regressions-of-publishing-fixes.md)
- [The check of pinned URLs stopped players](bugs/pin-check-stops-players.md)
- [Zeros within one video sample, or early in a program stream, passed the checks](bugs/zeros-within-a-sample.md)
- [A wipe left the phone's token in a temporary file](bugs/wipe-leaves-token-file.md)
- [A clip that became whole never played offline](bugs/whole-clip-lacks-pieces.md)
- [A waiting `phase placement` ended a match that had been reopened](bugs/waiting-placement-overrides-live.md)
- [`status --wait` succeeded while an archive was empty](bugs/wait-ignores-empty-archive.md)
- [`status --wait` declared a stop safe that caused an outage](bugs/wait-declares-unsafe-stop.md)
- [`clip publish URL` published responses that were not the file](bugs/url-response-is-not-the-file.md)
- [Undoing a restore hid tokens, revived an erased phone, and needed a file from every origin](bugs/undone-restore-ignores-running-origins.md)
- [Released and pinned URLs served withdrawn clips](bugs/unchecked-version-urls.md)
- [After an origin's return, two origins served one Wi-Fi channel](bugs/two-origins-serve-one-channel.md)
- [Two clients that trickled their bodies kept out all large writes](bugs/trickling-body-holds-memory.md)
- [Two transcodings blocked every further publication at an origin](bugs/transcodings-block-publications.md)
- [An accepted request stalled when its token expired](bugs/token-expiry-stalls-request.md)
- [A change committed after its command had reported that nothing had changed](bugs/timed-out-change-commits-later.md)
- [One replica's wrong clock ended embargoes and expired clips](bugs/tied-clock-ends-embargo.md)
- [After a takedown, a jump or a pause ended an accepted play](bugs/takedown-ends-accepted-play.md)
- [Converted SubRip files lost text and cues](bugs/subrip-conversion-loses-text.md)
- [With slow syncs, no leader was ever elected](bugs/slow-sync-prevents-election.md)
- [A slow origin disk blocked the recovery from a power failure](bugs/slow-origin-disk-blocks-recovery.md)
- [One slow handshake made a phone's requests be refused for ever](bugs/slow-handshake-refuses-forever.md)
- [`clip segment` skipped HLS videos, and changed a low rendition's type](bugs/segmentation-misreads-stored-copy.md)
- [A second upgrade from 0.4.0 stopped the cluster, and the remedy lost writes](bugs/second-upgrade-conflicts.md)
- [A second planner's partition was not taken over for 17 s](bugs/second-planner-cut-is-late.md)
- [A burst of revocations could stop an origin's reads](bugs/revocations-stop-origin-reads.md)
- [The list of revocations was always sent whole, and a long one was never returned](bugs/revocation-list-is-sent-whole.md)
- [A resumed upload published the file's tail as the clip](bugs/resumed-upload-publishes-tail.md)
- [A request that resumed after `peering off` got the radio again](bugs/resumed-request-regains-airtime.md)
- [Origins did not follow an address that was edited for a restore](bugs/restored-move-is-not-followed.md)
- [A restore without the origins revived retired keys, and hid tokens from a revocation](bugs/restore-without-origins-revives-credentials.md)
- [A restore accepted another cluster's backup, and refused a new file system](bugs/restore-accepts-foreign-backup.md)
- [A backlog of placement reports ended all commits](bugs/report-backlog-never-drains.md)
- [A replacement, `clip segment` or an origin's restart ended an offline play](bugs/replacement-ends-offline-play.md)
- [A restore missed a fan's second erasure, and a returning origin erased a fan's new record](bugs/repeated-erasure-misses-or-hits-returned-fan.md)
- [A repeated erasure erased the fan's later record](bugs/repeated-erasure-erases-again.md)
- [A read waited for ever after a refused jump](bugs/read-hangs-after-refused-booking.md)
- [A repeated publication in one request undid a takedown](bugs/publication-ignores-idempotency-key.md)
- [A publication in one request got 409 although nothing had overtaken it](bugs/publication-gets-false-conflict.md)
- [Behind a load balancer, phones kept their connections to dead replicas](bugs/proxy-hides-dead-replica.md)
- [Posters have no limit until the link is measured](bugs/posters-on-unmeasured-link.md)
- [`phase placement` ended a paused play](bugs/placement-ends-paused-play.md)
- [A publication from a pipe or a URL undid a takedown during the command](bugs/piped-publication-undoes-takedown.md)
- [Phones never returned to a restarted origin](bugs/phones-never-return-to-origin.md)
- [Phones crashed when the radio was disabled, and missed an added radio or added channels](bugs/phone-misses-configuration.md)
- [`peering off` returned while a play still used the radio](bugs/peering-off-ignores-open-play.md)
- [An offline play's URL hung beside a paused play of its version](bugs/paused-play-blocks-offline-play.md)
- [A restore with an outdated `cluster.toml` stopped the moved origins, and revived a revoked token](bugs/outdated-file-replaces-moved-origins.md)
- [Origins served taken-down and embargoed clips](bugs/origin-serves-withdrawn-clips.md)
- [`config advertise --public` removed `direct`](bugs/omitted-venue-list-drops-direct.md)
- [Every offline play repeated a hung CDN's timeout](bugs/offline-play-repeats-cdn-timeout.md)
- [Watched clips left no space for an offline play or a fill](bugs/offline-play-keeps-watched-clips.md)
- [An offline play's decision took 9 s on a dead network](bugs/offline-play-decision-is-late.md)
- [An open play, or one reachable replica, kept expired clips on a phone](bugs/offline-expiry-conditions.md)
- [A phone that has moved still reports its previous cell's radio](bugs/mover-claims-previous-radio.md)
- [A replica without its snapshot served a partial state](bugs/missing-snapshot-empties-state.md)
- [One clip's metadata made every listing fail](bugs/metadata-breaks-catalog-listing.md)
- [A low rendition showed another video than its original](bugs/low-rendition-of-overwritten-file.md)
- [Listed URLs followed the content ID, not the version](bugs/listed-url-names-content.md)
- [A server at its file limit closed a client whose hello was 100 ms late](bugs/late-hello-is-evicted.md)
- [A large upload on a slow link could never finish](bugs/large-upload-times-out.md)
- [A killed app's play blocked `phase placement` for minutes](bugs/killed-play-blocks-operator.md)
- [Two quick jumps froze Chromium for 90 s](bugs/jump-back-freezes-player.md)
- [An interrupted publication left its copy of the clip](bugs/interrupted-publication-leaves-copy.md)
- [An interrupted creation left a database that never opened](bugs/interrupted-creation-ruins-database.md)
- [A generated poster overwrote an editor's later poster](bugs/generated-poster-overwrites-later-poster.md)
- [A generated poster showed a scene that a recut had removed](bugs/generated-poster-outlasts-recut.md)
- [Generated files had other tracks and colors than their video](bugs/generated-files-have-other-tracks-and-colors.md)
- [Other phones' free fills took a whole Wi-Fi channel from an accepted request](bugs/free-fills-take-channel.md)
- [A batch that ended in a forecast always got `missing_part`](bugs/forecast-batch-misses-part.md)
- [A replica below its log floor restarted during every slow election](bugs/floor-timeout-ends-slow-election.md)
- [ffmpeg could stop its origin, and some of its failures were silent](bugs/ffmpeg-without-memory-limit.md)
- [A clip whose expiry was extended was not stored again](bugs/extended-expiry-not-refilled.md)
- [An expired clip was admitted when the majority returned](bugs/expired-clip-served-after-outage.md)
- [A batch above the subtitle limit ended all replicas, again at each start](bugs/excess-subtitles-exhaust-memory.md)
- [An origin's errors were not JSON, and a refused body broke its connection](bugs/errors-differ-from-manual.md)
- [An erased phone's ID stayed in the replicated state](bugs/erased-phone-stays-in-reservations.md)
- [An erased phone enrolled again with another token, or by a late enrolment](bugs/erased-phone-enrols-again.md)
- [One empty disk stopped a cluster that had grown from one host](bugs/empty-first-host-stops-grown-cluster.md)
- [Origins deleted nothing while the catalog was empty](bugs/empty-catalog-keeps-removed-clips.md)
- [After all state was discarded, the origins ignored every change of the configuration](bugs/discarded-state-keeps-origin-config.md)
- [An origin kept writing to its deleted archive](bugs/deleted-archive-is-not-recreated.md)
- [A delayed write of the dashboard overrode later ones](bugs/delayed-dashboard-write.md)
- [A panic of an image decoder would abort the replicas in turn](bugs/decoder-panic-aborts-replicas.md)
- [One damaged page of a crashed archive dropped its last confirmed write](bugs/damaged-last-commit-is-restored.md)
- [A restore replayed a damaged archive](bugs/damaged-archive-is-restored.md)
- [Phones missed a takedown while their planner was cut off from them](bugs/cut-planner-hides-takedown.md)
- [A phone ID transmitted under another fan's consent](bugs/consent-passes-to-other-fan.md)
- [After a conflict, a restore did not list a replacement that it discarded](bugs/conflict-restore-omits-replacement.md)
- [A time or a cell under another column name was ignored](bugs/column-under-another-name.md)
- [A `Close` that a partition lost was never repeated](bugs/close-lost-in-partition.md)
- [Times, languages and numbers were stored as other values](bugs/clip-details-misread.md)
- [Timeouts made phones leave a healthy CDN](bugs/cdn-timeouts.md)
- [Downloads through a CDN continued after kickoff](bugs/cdn-download-outlasts-kickoff.md)
- [A very slow link was filled with duplicates, and its request was late](bugs/very-slow-link-receives-duplicates.md)
- [At a saturated origin, the pieces of replaced relays were fetched and never broadcast](bugs/replaced-relays-overload-origin.md)
- [A play needs the rest of its clip after 18.2 s, and can do worse than a request](bugs/plays-need-last-segment-early.md)
- [Two plays of an unplaced clip are late behind a small origin](bugs/late-plays-of-unplaced-clip.md)
- [A delayed publication in one request undid a later takedown](bugs/one-request-publication-undoes-takedown.md)
- [A publication in one request did not say that it was unconfirmed](bugs/one-request-publication-hides-confirmation.md)
- [Relays with slow transmitters make requests late](bugs/relay-with-slow-radio.md)
- [The planner kept ordering a clip's only holder, whose frames reached nobody](bugs/unheard-sender-keeps-orders.md)
- [A play's refused resumption ended the response of an accepted request](bugs/refused-play-ends-shared-response.md)
- [A wipe of the wrong directory deleted the user's files](bugs/wipe-deletes-other-directory.md)
- [Overdue requests of slow phones make every cell refuse](bugs/overdue-request-blocks-admission.md)
- [The origin sent wrong symbols to placement's relays, and its pacer panicked](bugs/relay-fetch-bypasses-read-ahead.md)
- [A phone crashed while it started a name lookup](bugs/detached-thread-crash.md)
- [Poster reads make an accepted request late](bugs/posters-delay-accepted-request.md)
- [The last pieces of a request waited on a slow link](bugs/last-pieces-wait-on-slow-link.md)
- [Replicas that have all lost their disks serve an empty cluster until an origin answers](bugs/empty-replicas-serve-before-origins.md)
- [A fan who waited 15 s and left appeared nowhere](bugs/abandoned-requests-appear-nowhere.md)
- [`status` reported a wait for a commit, and exited with 0](bugs/follower-reports-commit-stall.md)
- [A fast link was never measured on real sockets](bugs/fast-link-never-measured.md)
- [An acknowledgement for the app's previous run discards request reports](bugs/acknowledgement-for-previous-run.md)
- [Overlapping `add-cell` commands from two directories both succeeded, and added one cell](bugs/add-cell-from-two-directories.md)
- [After a restore, phones evicted the clips that the backup had not allocated](bugs/adopted-layouts-have-no-pieces.md)
- [The HTTP API confirmed a publication with one copy](bugs/api-publication-with-one-copy.md)
- [Audio in a video's container replaced a video](bugs/audio-file-replaces-video.md)
- [A replica that returned after minutes was ready without its phones](bugs/backoff-outlasts-outage.md)
- [A backup could stop every replica, and an interrupted restore left a half-written directory](bugs/backup-stops-replicas.md)
- [The last part of a batch committed earlier parts whose files no origin had](bugs/batch-commits-lost-file.md)
- [A batch was repeated only if its last part failed](bugs/batch-retry-of-middle-part.md)
- [A radio outage of 0.3 s sent a cell's top-up to the origin](bugs/brief-radio-outage-uses-origin.md)
- [An accepted request failed on the cache of another cluster](bugs/cache-of-another-cluster.md)
- [A deposed leader kept sending its snapshot](bugs/cancelled-snapshot-continues.md)
- [Requests were accepted under a cap that cannot send a piece](bugs/cap-below-one-piece.md)
- [Posters failed while one replica was paused](bugs/catalog-read-failover.md)
- [A change after a restore without origins drops the lost settings that they remember](bugs/change-after-restore-drops-lost-settings.md)
- [A change of the configuration overwrote the edits of an outdated file](bugs/change-overwrites-outdated-edits.md)
- [`check` passed a second above the origins' cap](bugs/check-misses-second-over-cap.md)
- [Departing phones kept a cell on its standby without a limit](bugs/churn-keeps-cell-on-standby.md)
- [A backward step of the servers' clocks made the open requests late](bugs/clock-step-delays-requests.md)
- [After a restart with a clock that was corrected by hours, running phones were refused](bugs/clock-step-outdates-epochs.md)
- [After the servers' clocks were corrected backwards, every cell booked the whole origin](bugs/clock-step-overbooks-origin.md)
- [A replica that won a tie of clocks told phones that their tokens had expired](bugs/clock-tie-expires-tokens.md)
- [One replica's wrong clock can stop both origins](bugs/clock-tie-stops-origins.md)
- [A request that ended at a takeover stayed open](bugs/close-ignored-after-takeover.md)
- [A suspended request whose connection closes can lose its capacity](bugs/closed-connection-ends-reservation.md)
- [`phase closed` made phones evict pieces while accepted requests were open](bugs/closed-match-evicts.md)
- [`phase closed` between two matches ended a match](bugs/closed-phase-ends-match.md)
- [A commit counter with a future modification time hid another user's start](bugs/commit-counter-future-time.md)
- [A complete WebM or MKV recut from a pipe cannot replace a longer version](bugs/complete-piped-webm-refused.md)
- [A complete MPEG-TS file cannot replace a longer version](bugs/complete-transport-stream-refused.md)
- [Two concurrent `add-cell` commands added one cell, and one failed without a cause](bugs/concurrent-add-cell.md)
- [After a restore without origins, a change of the configuration erases a lost `keys retire`](bugs/config-change-erases-retirement.md)
- [`config set` overwrote an uncommitted edit, and a timeout of `phase placement` misreported the phase](bugs/config-set-overwrites-edit.md)
- [An origin or a radio whose disk was briefly full never stored a change of the configuration](bugs/config-write-not-repeated.md)
- [The remedy of a conflict discarded the writes that it promised to keep](bugs/conflict-remedy-discards-writes.md)
- [The console's last event could deny that the phone shared](bugs/consent-event-order.md)
- [The console's completed clips exhausted the disk reserve](bugs/console-clips-exhaust-disk-reserve.md)
- [The console dropped errors of invalid commands although its parent read](bugs/console-drops-errors.md)
- [An MP4 file with cover art started only when its download ended](bugs/cover-art-start.md)
- [A cluster.toml with CRLF line endings counts as having another authority](bugs/crlf-configuration-refused.md)
- [A changing crowd reduces the redundancy of a cell](bugs/crowd-turnover-unbalances-placement.md)
- [A CSV row changed another clip than that of its exact ID](bugs/csv-exact-id.md)
- [Commands disagreed about the IDs of one CSV file](bugs/csv-id-spellings.md)
- [With mixed decimal marks, a weight of 4,000 became 4](bugs/csv-mixed-decimal-marks.md)
- [A CSV file with `7,39%` and `12.5` was rejected](bugs/csv-percent-counts-as-digit.md)
- [In `clip publish --csv`, a row with a stored clip's exact ID changed another clip](bugs/csv-row-changes-published-file.md)
- [A space before a quote misread a CSV row](bugs/csv-space-before-quote.md)
- [A piped MKV file that is cut during a long caption is accepted as a low rendition](bugs/cut-captioned-low-rendition.md)
- [A WebM or MKV file without a duration that is cut between clusters replaces a complete version](bugs/cut-matroska-without-duration.md)
- [A cut MKV or MPEG-TS file passed as one with a long last frame](bugs/cut-media-counts-as-long-frame.md)
- [A transport stream that was cut between packets replaced the complete version](bugs/cut-transport-stream-replaces.md)
- [A truncated WebM or MKV file without a segment size replaced the complete version](bugs/cut-webm-replaces.md)
- [On a full disk, one damaged sector failed an accepted request](bugs/damage-on-full-disk-fails-request.md)
- [One damaged sector in an open download made its request late](bugs/damaged-download-is-late.md)
- [Truncated files of an HLS video replaced a good one](bugs/damaged-hls-files.md)
- [A running phone never downloaded damaged pieces again](bugs/damaged-pieces-not-repaired.md)
- [A filling phone did not replace a damaged poster](bugs/damaged-poster-not-stored-again.md)
- [A running `xorcast dashboard` followed no move or key rotation](bugs/dashboard-command-follows-no-change.md)
- [The dashboard stayed on a replica without a majority](bugs/dashboard-on-isolated-replica.md)
- [A phone's default quota ignored later configurations](bugs/default-quota-not-followed.md)
- [An interrupted `config set` overrode the command that undid it](bugs/delayed-config-overrides-undo.md)
- [A delayed enrolment restored an old quota, and the phone evicted pieces](bugs/delayed-enrolment.md)
- [A report that arrived after `phase placement` counted in the next match](bugs/delayed-report-in-next-match.md)
- [A `DELETE` did not release a stream whose response was open](bugs/delete-misses-open-stream.md)
- [`DELETE` of a request's URL released the pin of the listed URL](bugs/delete-releases-listed-pin.md)
- [One `DELETE` released the pins of other streams](bugs/delete-releases-other-streams.md)
- [The DELETE of one console URL unpinned another request's URL](bugs/delete-unpins-other-request.md)
- [Requests failed after a deletion of the data directory](bugs/deleted-data-directory.md)
- [A directory lost videos of rare formats, and published source code](bugs/directory-filter-mistakes.md)
- [Dropped frames between two MPEG-TS segments froze the video](bugs/dropped-frames-at-joint.md)
- [After a takeover, phones that return early end the reservation of other suspended phones](bugs/early-return-releases-suspended-requests.md)
- [Editors' downloads of different clips moved the cap lease](bugs/editor-downloads-move-lease.md)
- [Replicas that all started on empty directories displaced the real ones](bugs/empty-cluster-displaces-state.md)
- [An empty cluster beside used origins fixed its layouts before any phone had enrolled](bugs/empty-cluster-freezes-layouts.md)
- [Replicas whose files were at revision 0 began an empty cluster beside running origins](bugs/empty-cluster-ignores-origins.md)
- [A phone that enrols before any origin has returned loses its layouts](bugs/enrolment-before-origin-reverts-layouts.md)
- [A sharer's evicted clips exceeded the storage limit](bugs/evicted-clips-exceed-limits.md)
- [An evicted copy could supply less than admission had counted on](bugs/evicted-copy-supplies-less.md)
- [Admission counts on pieces that phones are about to evict](bugs/eviction-after-admission.md)
- [After a takeover, an excluded sender stalled a new clip's placement](bugs/excluded-sender-stalls-placement.md)
- [A truncated copy passed its check if the origins were unreachable](bugs/failed-download-skips-truncation-check.md)
- [An opt-out whose write had failed was not written again](bugs/failed-opt-out-write-not-retried.md)
- [A failed `clip publish` changed the weights of other clips](bugs/failed-publication-changes-weights.md)
- [A phone whose disk was briefly full lost its renewed token](bugs/failed-write-not-repeated.md)
- [A request that failed before its acceptance counted as late](bugs/failure-before-acceptance-counts-as-late.md)
- [A phone with a fast clock discarded its renewed token](bugs/fast-clock-discards-renewal.md)
- [One replica with a fast clock stopped a restored cluster, and froze the placement after the next restore](bugs/fast-replica-stops-restore.md)
- [A file that changed during `publish` was committed corrupt](bugs/file-changed-after-check.md)
- [Phones that could not reach the lease holder stored no new clip in a match](bugs/fill-does-not-move-lease.md)
- [An origin refused the fill of a phone that had lost pieces](bugs/fill-grant-for-stale-record.md)
- [A fill moves the lease without recording a failover](bugs/fill-hides-origin-failover.md)
- [A sharer could start one order after its data directory was deleted](bugs/first-order-after-directory-deletion.md)
- [A follower that lost only TCP stayed ready for 14 s](bugs/follower-without-tcp-is-ready.md)
- [A small cell refused requests for arrivals that could not come](bugs/forecast-exceeds-phones.md)
- [The API committed a foreign certificate authority](bugs/foreign-authority-committed.md)
- [A former planner sent a cell's fills to the origin](bugs/former-planner-orders-origin-fill.md)
- [A former planner postponed a request by 80 s](bugs/former-planner-postpones.md)
- [After a partition of the planner, requests that have ended count as open](bugs/former-planner-reopens-requests.md)
- [A forward step of the servers' clocks made the open requests late](bugs/forward-clock-step-delays-requests.md)
- [A sharer transmitted for up to 10 s after its data directory was deleted](bugs/frames-after-directory-deletion.md)
- [Fills that began in `placement` stay outside the cap after `phase live`](bugs/free-fills-outlast-kickoff.md)
- [On a full disk, a lower quota freed no space](bugs/full-disk-blocks-eviction.md)
- [Requests were late without a fault when no relay buffer was free](bugs/full-relay-buffers.md)
- [Nearly full sharers delete requested copies together](bugs/full-sharers-delete-requested-copies.md)
- [A directory from a time of fast clocks displaced a later restore](bugs/future-history-displaces-restore.md)
- [A directory from a time of fast clocks can displace a restore at which no origin ran](bugs/future-history-without-origins.md)
- [After a brief clock fault, one old directory replaced two current ones](bugs/future-term-history.md)
- [The gateway served another clip for a taken-down ID](bugs/gateway-stem-serves-other-clip.md)
- [The pacing of grants withheld a request's last piece](bugs/grant-pacing-delays-last-piece.md)
- [`HEAD /clips/{id}/index.m3u8` downloaded and pinned the clip](bugs/head-below-clip-id-downloads.md)
- [`HEAD` for a segment downloaded the whole HLS clip](bugs/head-downloads-hls-clip.md)
- [After a partition, a standby lacked exactly the sharers' connections](bugs/healed-standby-without-sharers.md)
- [A backup or directory from before a restore erased writes, or made a replica diverge](bugs/histories-mix.md)
- [A served read of `/clips/{id}/index.m3u8` counted two refusals](bugs/hls-path-counts-refusals.md)
- [An HLS video with still pictures could not replace a version](bugs/hls-stills-taken-for-truncation.md)
- [An idle cell got no new clip while its phones could not reach its planner](bugs/idle-cell-keeps-unreachable-planner.md)
- [An idle phone called a listing synchronized that could be a minute old](bugs/idle-phone-without-radio-misses-catalog.md)
- [After an outage of 16 s, idle phones stayed disconnected for up to a minute](bugs/idle-phones-stay-disconnected.md)
- [Idle sockets without a token locked out operators and phones](bugs/idle-sockets-block-accept.md)
- [An added index broke uncompressed audio, and dropped sample groups](bugs/index-changes-playback.md)
- [A cache stayed above its quota after an interrupted eviction](bugs/interrupted-eviction.md)
- [An origin that reached no replica accepted revoked tokens](bugs/isolated-origin-accepts-revoked-token.md)
- [An isolated replica reported that the cluster had lost a change](bugs/isolated-replica-misreports-configuration.md)
- [Joined MPEG-TS recordings refused their low rendition](bugs/joined-recordings-refuse-low-rendition.md)
- [A browser could not play two concatenated MPEG-TS recordings](bugs/joined-transport-stream.md)
- [A frame could leave a phone after its opt-out had completed](bugs/kernel-frame-after-opt-out.md)
- [Apps that are killed in the background and restarted make an idle venue refuse for 30 s](bugs/killed-background-app-keeps-reservation.md)
- [A lagging replica undid a retirement on the phone](bugs/lagging-replica-undoes-retirement.md)
- [A publication above 64 MiB of manifests and posters was not atomic](bugs/large-batch-not-atomic.md)
- [Requests were late when a cell's last sharer left](bugs/last-relay-leaves.md)
- [After a restore, a token that a late origin remembered survived the revocation of its issuer](bugs/late-origin-token-escapes-revocation.md)
- [A takeover over 10 s after a suspended request's deadline reserved nothing for it](bugs/late-takeover-ends-reservation.md)
- [A later backup, restored after a confirmed earlier one, revived a replaced file without naming it](bugs/later-backup-hides-replacement.md)
- [A leader without a quorum blocked the election for 15 s](bugs/leader-without-quorum-blocks-election.md)
- [The cap lease flapped between two healthy origins](bugs/lease-flaps.md)
- [Sharers with slow reads kept their leases, and made healthy phones' requests late](bugs/lease-renewal-overtakes-orders.md)
- [A directory that a restore under 0.3.0 had abandoned diverged when it returned after the upgrade](bugs/legacy-directory-diverges.md)
- [The playlist parser lost audio and keys, and changed unchanged videos](bugs/lenient-playlist-parser.md)
- [One open request for a popular clip blocked every top-up](bugs/light-traffic-blocks-top-up.md)
- [Storage that the download limit left empty stayed empty](bugs/limited-allocation-not-continued.md)
- [A cut link between the origins stalled every change, also outside a match](bugs/link-cut-stalls-rollout.md)
- [The current listed URL answered 404 after `clip segment`](bugs/listed-url-404-after-segment.md)
- [An origin that returned during a match lowered the cap, or stopped a server](bugs/live-merge-breaks-deadlines.md)
- [An origin whose addition a restore has lost is ignored if it returns during a match](bugs/live-merge-ignores-added-origin.md)
- [An outdated origin that returns during a match revives a replaced cap](bugs/live-merge-revives-replaced-cap.md)
- [An origin that returns during a match stops a radio whose move a restore has lost](bugs/live-merge-stops-moved-radio.md)
- [No leader was elected after the replacement of the replica with the longest log](bugs/log-floor-outlives-replica.md)
- [A complete piped MKV file whose caption outlasts the video could not replace its source](bugs/long-caption-looks-truncated.md)
- [A cell that lost every frame fetched a new clip again and again](bugs/lossy-cell-refetches-new-clip.md)
- [After a restore without origins, a lost token that revokes another escapes the revocation of its issuer](bugs/lost-caller-escapes-revocation.md)
- [Origins that remembered a lost `add-cell` followed no later configuration](bugs/lost-cell-blocks-rollouts.md)
- [A clip whose only origin is down cannot be replaced by a smaller piped file](bugs/lost-clip-not-replaceable.md)
- [A phone that knew of a lost origin missed the next rotation](bugs/lost-origin-locks-out-phone.md)
- [With no origin running, accepted requests hung for one lost symbol](bugs/lost-symbol-waits-for-origin.md)
- [`clip segment` left low renditions unsegmented](bugs/low-rendition-not-segmented.md)
- [After an upgrade, an unchanged low rendition with a start offset was refused](bugs/low-rendition-start-offset.md)
- [The planner kept ordering a lying sender that all requesters had reported](bugs/lying-sole-holder.md)
- [A publication was confirmed although no origin had its file](bugs/manifest-without-file.md)
- [A sharer that evicts over 64 files within one deadline deletes some early](bugs/many-evictions-delete-early.md)
- [A merge during a match stops a radio that only phones can reach](bugs/merge-stops-radio-behind-firewall.md)
- [A part with a misspelled `batch_id` was committed at once](bugs/misspelled-batch-id.md)
- [A cell moved back to a replica that a few phones could not reach](bugs/move-back-strands-phones.md)
- [Shortly after a partition, a move stops the only replica that phones reach](bugs/move-counts-dead-connections.md)
- [A move stops the only replica of half of a cell](bugs/move-ignores-half-of-a-cell.md)
- [A move stops the only replica of suspended phones](bugs/move-ignores-paused-phones.md)
- [A move stopped the last origin, which one replica could not reach](bugs/move-of-unreached-server.md)
- [A move stopped the only replica that phones reached](bugs/move-stops-only-reachable-replica.md)
- [A move stopped the only origin that phones reached](bugs/move-stops-reached-origin.md)
- [A move relies on an origin that phones have not tried](bugs/move-trusts-untried-origin.md)
- [A move ended the majority while one link between replicas was down](bugs/move-with-missing-link.md)
- [Movers were late if only their old cell had completed copies](bugs/mover-leaves-completed-copies.md)
- [A requester of a new clip that changed its cell waited for a saturated origin](bugs/mover-waits-for-saturated-origin.md)
- [Movers of a crowd were late in cells that had not fetched their clip](bugs/movers-of-a-crowd.md)
- [An MP4 file that was cut at its first fragment replaced a complete one](bugs/mp4-cut-at-first-fragment.md)
- [An MP4 file that was cut between fragments replaced a complete one](bugs/mp4-cut-between-fragments.md)
- [Multicast frames left a phone after its opt-out](bugs/multicast-after-opt-out.md)
- [Multicast frames outlived a suspension](bugs/multicast-frames-outlive-suspension.md)
- [An idle phone and a running fill followed a network change late](bugs/network-change-while-idle.md)
- [After a restore, no highlight started with 5% of the demand](bugs/new-clip-share-after-restore.md)
- [A slow publication of a clip that is not in the catalog undoes a takedown](bugs/new-publication-undoes-takedown.md)
- [With `replicas_per_phone`, a phone that missed the moves of its replicas never connected](bugs/offline-phone-ignores-other-replicas.md)
- [Phones that returned from a network outage took the origin from a healthy cell](bugs/offline-phones-take-origin.md)
- [A directory that was moved back, or rolled back in place, voted at once](bugs/old-directory-votes.md)
- [An origin that had missed the upgrade counted as alive](bugs/old-origin-counts-as-alive.md)
- [One phone without the standby origin blocks the move of a crashed replica](bugs/one-phone-blocks-replica-move.md)
- [Moving the only replica started an empty cluster](bugs/only-replica-move.md)
- [An opt-out waited for the console's output, or for another thread's write](bugs/opt-out-waits-for-output-or-disk.md)
- [Origins never left a partitioned replica to read the catalog](bugs/origin-catalog-failover.md)
- [Origins served earlier editor tokens while a restore was unconfirmed](bugs/origin-editor-before-confirmation.md)
- [An editor's download was outside the cap](bugs/origin-editor-download-cap.md)
- [An origin at its file limit recorded intact clips as damaged](bugs/origin-file-limit-damage.md)
- [An origin ran out of file descriptors, and accepted requests were late](bugs/origin-file-limit.md)
- [A healthy origin stood by while requests hung](bugs/origin-lease-ignores-phones.md)
- [A request whose version no origin held never ended](bugs/origin-lost-version.md)
- [An origin whose disk was briefly full never stored a revocation or a takedown](bugs/origin-memory-write-not-repeated.md)
- [With the origin down, fans and operators were told that the cell was overloaded](bugs/origin-outage-reported-as-overload.md)
- [An origin's open files grew with the different clips in its queue](bugs/origin-queued-clip-files.md)
- [An origin that had repaired its deleted store could not restart](bugs/origin-repaired-store.md)
- [An origin kept sending to a revoked phone](bugs/origin-revoked-transfer.md)
- [Requests for unknown hashes closed open clips](bugs/origin-slot-eviction.md)
- [Origins deleted a published clip against a stale catalog](bugs/origin-stale-collection.md)
- [The origins' token expired unannounced, and accepted requests hung](bugs/origin-token-expiry.md)
- [Admission counted on files that an origin had not verified](bugs/origin-undetected-damage.md)
- [Replicas that waited for an origin could not move one whose host was lost](bugs/origin-wait-blocks-move.md)
- [Another cell takes the origin capacity of suspended requests](bugs/other-cell-takes-suspended-capacity.md)
- [A phone that missed the start of the match stayed disconnected for up to a minute](bugs/outage-before-match-delays-catalog.md)
- [An editor whose cluster.toml predated the second origin committed a single copy](bugs/outdated-config-commits-one-copy.md)
- [An outdated origin that returns during a match stops a radio that has moved since](bugs/outdated-origin-stops-moved-radio.md)
- [An assignment for a quota that had been raised since evicted pieces](bugs/outdated-quota-evicts.md)
- [The overflow of a saturated bus can starve an uncached clip](bugs/overflow-starves-uncached-clip.md)
- [A batch beyond the catalog's limits was told to send its parts again](bugs/oversized-batch-error.md)
- [Packet loss on the phones' network blocks a higher cap](bugs/packet-loss-blocks-cap-raise.md)
- [An origin that was cut from the replicas kept the lease with its old cap and keys](bugs/partitioned-origin-keeps-old-cap.md)
- [After `peering off`, a takeover made most accepted requests late](bugs/peering-off-takeover.md)
- [After 8.5 minutes of stalled writes, the console ignored an opt-out](bugs/periodic-saves-exhaust-pool.md)
- [A phone kept a renewal whose key had been discarded](bugs/phone-keeps-discarded-renewal.md)
- [The reserves for one lossy receiver and one mover covered one request](bugs/phone-with-several-requests.md)
- [Phones keep a radio's address that a restore has lost](bugs/phones-keep-lost-radio-address.md)
- [Phones keep a revision that a restore has lost](bugs/phones-keep-lost-revision.md)
- [Pins of different kinds counted one clip several times](bugs/pin-kinds-count-twice.md)
- [A pin outlasted a takedown that a publication followed](bugs/pin-outlasts-takedown.md)
- [Honest requests exhausted the planner's limits](bugs/planner-limits-exhausted.md)
- [A request's last piece waited in a playback fetch at a saturated origin](bugs/playback-fetch-delays-rescue.md)
- [A playlist without its extension was published alone, and its takedown removed other videos](bugs/playlist-without-extension.md)
- [One small poster displaced most of a small cache](bugs/poster-displaces-small-cache.md)
- [Posters exceeded the quota](bugs/posters-exceed-quota.md)
- [The probe of the origins asks only the phones of one replica](bugs/probe-asks-one-replica.md)
- [The probe of other phones erases the failover that protects an origin](bugs/probe-erases-failover.md)
- [A shared cache could serve fills without a token](bugs/public-fill-responses.md)
- [A `publish` undid an overlapping `clip segment` or `clip update --low-rendition`](bugs/publication-reverts-low-rendition.md)
- [A publication was confirmed with one copy](bugs/publication-with-one-copy.md)
- [`clip publish --csv` set the weight of another stored clip](bugs/publish-csv-weights-other-clip.md)
- [The radio's fallback turns a restart of the radio into a 10 s outage](bugs/radio-fallback-delays-reconnection.md)
- [Placement over the radio took the disk space that is reserved for requests](bugs/radio-fill-takes-reserved-space.md)
- [The bus radio stayed dead after a network change](bugs/radio-ignores-network-change.md)
- [The radio followed no change after all replicas had moved](bugs/radio-ignores-replica-moves.md)
- [A tolerated radio stall, or one phone, excluded a healthy holder for 20 s](bugs/radio-stall-excludes-holder.md)
- [After a restore, a 1% larger quota lifts the limit on downloads](bugs/raised-quota-lifts-download-limit.md)
- [Raising `typical_quota_bytes` evicted placed pieces](bugs/raised-typical-quota-evicts-pieces.md)
- [`readiness` counted the phones of earlier matches](bugs/readiness-counts-departed-phones.md)
- [`readiness` briefly counted no phone after `phase placement`](bugs/readiness-counts-no-phone-after-match.md)
- [After an upgrade before the first match, `readiness` counts revoked phones](bugs/readiness-counts-phone-revoked-after-upgrade.md)
- [`readiness` reported 89% of requests where the cell served 52%](bugs/readiness-ignores-bus-loss.md)
- [With `replicas_per_phone`, `readiness` omits phones for about a second](bugs/readiness-lags-with-replicas-per-phone.md)
- [`readiness` said 100% beside unused quota or unplaced clips, and used the expected supply](bugs/readiness-overstates-placement.md)
- [Concurrent `readiness` queries wait in turn for a blocked replica](bugs/readiness-queues-behind-blocked-replica.md)
- [A refused `config add-cell` made a later one do nothing](bugs/refused-add-cell-stays-pending.md)
- [After a partition of a planner, an idle cell refuses repeated requests, and they stay open](bugs/refused-request-stays-open.md)
- [A request that its second admission refused counted as open for 30 to 45 s](bugs/refused-second-admission-stays-open.md)
- [`restore` refused the directory of a replica that had advised it](bugs/refused-start-blocks-restore.md)
- [A revoked phone answered `HEAD` with a retry time](bugs/rejected-phone-head.md)
- [A takedown of an unknown clip gave unrelated publications a 503](bugs/rejected-write-conflicts.md)
- [Relays that reach no origin make requests late](bugs/relay-without-origin.md)
- [After the removal of their commit counters, abandoned directories displaced a restore](bugs/removed-counter-revives-directory.md)
- [A phone that restarted during a second key rotation used a retired token](bugs/renewed-token-ignored.md)
- [The URL of a completed request served an older, damaged copy](bugs/repaired-clip-serves-damaged-copy.md)
- [After a repair, an MPEG-TS playlist was computed from unwritten bytes](bugs/repaired-playlist-has-holes.md)
- [An open stream lost its repaired copy, and was cut short after a takedown](bugs/repaired-stream-ends-at-takedown.md)
- [`publish` of a directory reverted a replacement that was made during its upload](bugs/repeated-check-reverts-replacement.md)
- [An interrupted `keys rotate --discard-new-keys` could not be repeated](bugs/repeated-discarding-rotation.md)
- [A repeated request issues a second phone token](bugs/repeated-phone-token-request.md)
- [A successor refuses repeated requests that the former planner has booked without sharers](bugs/repeated-requests-refused.md)
- [A second restore named the wrong takedowns](bugs/repeated-restore-hides-takedowns.md)
- [Repeating an abandoned `keys rotate` discarded deferred settings](bugs/repeated-rotation-drops-lost-settings.md)
- [An interrupted and repeated `keys rotate` deleted the keys that it committed](bugs/repeated-rotation-loses-keys.md)
- [A repeated token request gets a later expiry](bugs/repeated-token-request-extends-expiry.md)
- [`status` still named a lost low rendition after its repetition](bugs/repeated-update-stays-lost.md)
- [Replicas on earlier copies of their directories served the old state while the origins were down](bugs/replaced-directories-serve.md)
- [Replacing an MPEG program stream first downloads the whole current version](bugs/replacement-waits-for-download.md)
- [Replacing a clip with a piped file waits for minutes in a busy match](bugs/replacement-waits-in-busy-match.md)
- [A replay served damaged bytes as a success](bugs/replay-serves-damaged-clip.md)
- [Replays of one clip evicted the pin of another](bugs/replays-evict-other-pins.md)
- [A follower that lost only TCP to the leader kept its cells, which refused for 15 s](bugs/replica-without-commits-keeps-cells.md)
- [Running phones ignored a changed `replicas_per_phone`](bugs/replicas-per-phone-not-followed.md)
- [Publishing a lost clip again repaired nothing](bugs/republication-repairs-nothing.md)
- [A repeated publication stored a low rendition without its duration and segments](bugs/republish-strips-low-segments.md)
- [A phone that restarted during a match evicted pieces for posters](bugs/restart-evicts-pieces-for-posters.md)
- [A replica that restarted without a majority accepted revoked tokens](bugs/restart-forgets-committed-entries.md)
- [A restarted planner can release suspended phones' capacity in favour of phones that have left](bugs/restart-releases-suspended-requests.md)
- [After a takeover, the earlier requests of restarted apps made an idle venue refuse for 30 s](bugs/restarted-apps-book-dead-requests.md)
- [A restarted planner never retook its cell from a replica without phones](bugs/restarted-planner-never-retakes-cell.md)
- [After a restore, clips keep the layouts of a lost catalog](bugs/restore-adopts-layouts-of-lost-catalog.md)
- [After a move, a restore revived revoked tokens, or formed no cluster](bugs/restore-after-move.md)
- [A later restore applies a setting that a merge had omitted](bugs/restore-applies-omitted-setting.md)
- [After a restore as root, a plain restart needed every replica](bugs/restore-as-root.md)
- [After a restore of a backup without phones, a takedown changed the layouts of stored clips](bugs/restore-changes-layouts.md)
- [After a restore, phones that had enrolled since the backup deleted their caches](bugs/restore-discards-caches.md)
- [A restore revived takedowns unnoticed, and origins then deleted the later clips](bugs/restore-drops-later-clips.md)
- [A restore during a partly installed rotation forms no cluster](bugs/restore-during-rotation.md)
- [After a restore, phones delete the pieces that they have stored since the backup](bugs/restore-evicts-refilled-pieces.md)
- [After a restore, caches stayed 62% empty although no phone had enrolled](bugs/restore-limits-first-fill.md)
- [A restore did not name a publication that was confirmed just before the loss](bugs/restore-misses-last-publication.md)
- [A restore revived a revocation or a takedown that was confirmed just before the loss](bugs/restore-misses-last-writes.md)
- [A second restore reused content IDs and version numbers, and froze the phones' catalogs](bugs/restore-reuses-identifiers.md)
- [The restore of a backup without phones emptied the phones' caches](bugs/restore-reverts-layouts.md)
- [A backup from before `keys retire` made the retired tokens valid again](bugs/restore-revives-retired-keys.md)
- [After a restore, phones evicted the pieces of a raised quota](bugs/restore-shrinks-phone-quota.md)
- [A restore on a host with a fast clock could not be confirmed, and the next needed no confirmation](bugs/restore-trusts-host-clock.md)
- [`status` does not name the posters, titles and other writes that a restore undoes](bugs/restore-undoes-unnamed-writes.md)
- [A restore that adds a lost cell reverts the later configuration of stopped origins](bugs/restored-cell-reverts-configuration.md)
- [A resumed app waited 13 s for connections that a firewall had dropped](bugs/resumed-app-waits-for-dead-connections.md)
- [Commands did not wait for a resumed request](bugs/resumed-request-not-awaited.md)
- [Requests that return from a suspension use the reserve for a cell outage](bugs/resumed-requests-spend-outage-reserve.md)
- [A sharer that returned from a suspension transmitted after `peering off`](bugs/resumed-sharer-transmits-after-peering-off.md)
- [`keys retire` invalidated the token of running origins](bugs/retire-invalidates-origin-token.md)
- [`keys retire` invalidated the token of an origin that had not reached the replica](bugs/retire-misses-silent-origin.md)
- [A retired key still got acceptances renewed](bugs/retired-key-renews.md)
- [Repeating a lost `keys retire` discarded deferred settings](bugs/retirement-discards-deferred-settings.md)
- [`keys retire` missed a radio that only phones can reach](bugs/retirement-misses-unreachable-radio.md)
- [A request failed with an invalid manifest signature during `keys retire`](bugs/retirement-overtakes-acceptance.md)
- [A report that TCP retransmits after `phase placement` counts in the next match](bugs/retransmitted-report-in-next-match.md)
- [Each retry of a slow write added another copy of it to the log](bugs/retry-copies-write.md)
- [A final refusal had a retry time](bugs/retry-time-of-final-refusal.md)
- [After `revision = 0`, a restore of a current backup reverted later settings](bugs/revision-reset-reverts-settings.md)
- [`token revoke` confirmed a mistyped ID](bugs/revocation-confirms-unknown-id.md)
- [After a restore, a revocation spared the staff tokens that had been issued since the backup](bugs/revocation-misses-later-tokens.md)
- [Revoking an issuer left its phone tokens valid, and the radio accepted revoked tokens](bugs/revocation-misses-phones-and-radio.md)
- [Revoking a superseded token hides its phone from `readiness`](bugs/revoked-old-token-hides-phone.md)
- [A revoked phone's requests hung while a replica was paused](bugs/revoked-request-hangs.md)
- [A revoked token still wrote, if it had sent its headers first](bugs/revoked-token-writes.md)
- [After a rollback that lost only placement records, running phones never reported again](bugs/rollback-forgets-phones.md)
- [A rollback revived a token that an origin listed as revoked](bugs/rollback-revives-revocation.md)
- [After a rollback of all replicas, the unconfirmed cluster gave phones the old catalog](bugs/rollback-serves-phones.md)
- [A rollout after a replica's crash loop made requests late](bugs/rollout-after-crash-loop-is-late.md)
- [In `placement`, a rollout without a replacement waited for an idle cluster, and refused nothing](bugs/rollout-without-replacement-never-idle.md)
- [After a restore as root, a directory that was moved back counted as current](bugs/root-restore-resets-counter.md)
- [A rotation renews the tokens of a revoked issuer](bugs/rotation-renews-leaked-tokens.md)
- [`keys rotate` reused the keys of a failed attempt of any age](bugs/rotation-reuses-abandoned-keys.md)
- [A held-up rollout called a running server "down"](bugs/running-server-called-down.md)
- [A second suspension was postponed by the first one's duration again](bugs/second-postponement.md)
- [A restore dropped a cell of its backup, after the restore of an earlier one](bugs/second-restore-drops-cell.md)
- [A restore dropped an origin of its backup, after the restore of an earlier one](bugs/second-restore-drops-origin.md)
- [A second restore did not name the changes of an origin that was down during the first](bugs/second-restore-misses-origin.md)
- [A second `stop()` returned before the data directory was released](bugs/second-stop-returns-early.md)
- [A second torn write of the index lost the whole cache](bugs/second-torn-index-loses-cache.md)
- [After an upgrade had been undone with its backup, the next one stopped the venue and named the opposite changes](bugs/second-upgrade-shows-false-loss.md)
- [Without a reboot, the upgrade after an undone one still stopped the venue](bugs/second-upgrade-stops-venue.md)
- [A wrong or malformed secrets file put a private key into the log](bugs/secret-in-error-message.md)
- [`check` reported `invalid_seek` for two seeks before an acceptance](bugs/seek-before-acceptance.md)
- [`clip segment` made an old clip count as the newest](bugs/segment-raises-publication-index.md)
- [`clip segment` undid another editor's low rendition](bugs/segment-reverts-low-rendition.md)
- [The merge of single settings reverted confirmed ones, and broke the way back to 0.3.0](bugs/setting-merge-reverts-settings.md)
- [A share was shown as 100.0% although requests had failed](bugs/share-rounded-to-all.md)
- [On a shared multicast medium, frames left seconds after an opt-out](bugs/shared-medium-frames-after-opt-out.md)
- [A sharer that was suspended for under 5 s could transmit after `peering off`](bugs/short-suspension-outlasts-peering.md)
- [Configuration and sidecar files were published, and a transport stream was not](bugs/sidecar-files.md)
- [An origin that reached no replica kept admission paused](bugs/silent-origin-holds-rollout.md)
- [Suspended requests lost their capacity after 6 s, and took it from others on their return](bugs/silent-requests-lose-capacity.md)
- [Admission attributed a silent phone's requests to the next phone in its slot](bugs/silent-requests-share-phone-slots.md)
- [An error text without a line break replaced an AVI clip](bugs/single-line-replaces-unread-video.md)
- [A restarted replica did not retake a lightly loaded cell](bugs/single-requests-cause-no-retake.md)
- [Cache hits on slow disks took unreserved capacity, so other phones were late](bugs/slow-cache-hits-take-unbooked-capacity.md)
- [A slow phone receives up to two copies of its clip, and is late](bugs/slow-downlink-gets-duplicates.md)
- [A replica sheds originals for 10 s after a CPU shortage](bugs/slow-end-of-shedding.md)
- [The planner granted a slow phone the same pieces again](bugs/slow-link-repeated-grants.md)
- [An origin with slow links to the other servers kept the cap lease from a healthy one](bugs/slow-origin-keeps-lease.md)
- [A request never completed on a slow or distant link to the origins](bugs/slow-origin-link.md)
- [Two origins with slow links traded the cap lease](bugs/slow-origins-trade-lease.md)
- [Slow reads counted as a stall, so coded delivery stopped and requests were late](bugs/slow-reads-stop-coded-delivery.md)
- [A replica behind a link below 2 MB/s never caught up](bugs/slow-replica-link.md)
- [At a round trip of 300 ms between all replicas, half of the requests were refused](bugs/slow-replica-links-refuse-requests.md)
- [A replica's slow link blocked every takeover that phones asked for](bugs/slow-standby-blocks-takeover.md)
- [A venue of under 20 cells tolerated the loss of no cell's radio or sharers](bugs/small-venue-outage-default.md)
- [A received snapshot replaced the stored one before it was validated](bugs/snapshot-stored-before-validation.md)
- [A new read got a replaced or taken-down version](bugs/stale-gateway-reads.md)
- [`/clips/{id}` served another clip while the listing lagged](bugs/stale-listing-serves-other-clip.md)
- [A discarded restore hid a lost takedown that one origin had missed](bugs/stale-record-hides-takedown.md)
- [A restarted phone took its assignment and its catalog from a stale replica](bugs/stale-replica-rolls-back-phone.md)
- [A new planner gave away the capacity of a stalled phone's request](bugs/stall-at-takeover.md)
- [A cache hit was late after a tolerated stall](bugs/stalled-cache-hit.md)
- [With one stalled disk, a change of the configuration refused all requests indefinitely](bugs/stalled-disk-pauses-admission.md)
- [A stalled origin disk hung `clip publish`](bugs/stalled-origin-disk.md)
- [A replica with a stalled disk kept its cells and refused their requests](bugs/stalled-replica-disk.md)
- [Consecutive stalls of requesters made a saturated bus late](bugs/stalled-requester-waits-for-origin.md)
- [Stalled storage blocked a phone, so frames followed an opt-out and decisions were late](bugs/stalled-storage-blocks-phone.md)
- [A replica that was cut from the phones only takes over a cell without its sharers](bugs/standby-cut-from-phones.md)
- [After its partition had ended, a replica took a cell whose sharers it could not reach](bugs/standby-without-phones.md)
- [A replica that its machine starved of CPU kept its cells, and their requests were late](bugs/starved-replica-keeps-cells.md)
- [`status` showed a healthy cluster that could not commit](bugs/status-healthy-without-commits.md)
- [MPEG-TS files with one picture, or with VC-2 video, could not replace a video](bugs/still-transport-stream-refused.md)
- [A fill that a match had stopped did not continue at `phase placement`](bugs/stopped-fill-not-resumed.md)
- [One suspended phone makes a replica's move refuse all requests](bugs/suspended-phone-pauses-admission.md)
- [Suspended apps block the move of a replica](bugs/suspended-phones-block-move.md)
- [A brief suspension postponed a request by up to 80 s](bugs/suspended-request-postponed.md)
- [A clip's startup p99 was 0.04 s although a fan had waited 0.8 s](bugs/tail-startup-of-few-requests.md)
- [Takedowns make a phone with a large quota evict other clips](bugs/takedown-evicts-other-clips.md)
- [Phones keep a taken-down clip while fans request other clips](bugs/takedown-not-purged-under-load.md)
- [After a takedown or replacement, phones deleted a new clip while its requests were open](bugs/takedown-purges-requested-copies.md)
- [`GET /v1/takedowns` omitted the takedowns of 0.3.0](bugs/takedowns-omit-earlier-releases.md)
- [A taken-down ID that ends with an extension names another clip](bugs/taken-down-id-with-extension.md)
- [After a takeover, the requests of killed apps make an idle venue refuse for 30 s](bugs/takeover-books-dead-requests.md)
- [A takeover ends the reservation for suspended requests](bugs/takeover-forgets-suspended-requests.md)
- [A new planner fetched a new clip from the origin again](bugs/takeover-refetches-top-up.md)
- [A takeover released the capacity of suspended phones that had once reconnected](bugs/takeover-releases-reconnected-phones.md)
- [Phones that receive nothing could keep a new clip from the whole cell](bugs/test-piece-blocks-placement.md)
- [An HTML page replaced an AVI clip](bugs/text-replaces-unread-video.md)
- [Running phones ignored a changed `tolerated_stall_s`](bugs/tolerated-stall-not-followed.md)
- [A top-up deletes a clip that was published earlier in the same match](bugs/top-up-evicts-earlier-top-up.md)
- [A match's top-ups allocate more than the quota](bugs/top-ups-overcommit-quota.md)
- [An MPEG-TS clip's duration lacked its longer audio and its long frames](bugs/transport-stream-duration.md)
- [A seek in an MPEG-TS clip could hang or miss its position while the playlist was an estimate](bugs/transport-stream-estimated-playlist.md)
- [The fan page skipped frames of joined MPEG-TS recordings whose timestamps step forward](bugs/transport-stream-forward-step.md)
- [`xorcast.m3u8` returned video bytes, or an unplayable playlist](bugs/transport-stream-playlist.md)
- [A seek in an MPEG-TS clip hung, or played from up to 22 s later](bugs/transport-stream-seek.md)
- [A truncated AVI file replaced a complete one](bugs/truncated-avi-replaces.md)
- [Truncated CMAF, MP3, AC-3 and AAC segments replaced a complete HLS video](bugs/truncated-cmaf-and-audio-segments.md)
- [A truncated FLV, WMV, Ogg, MXF or MPEG program stream replaced a complete one](bugs/truncated-opaque-video-replaces.md)
- [An invalid write was committed and exhausted the replicas' memory, and an accepted duration aborted phones](bugs/unbounded-write.md)
- [Undoing a mistaken `typical_quota_bytes` leaves clips unrebuildable for several matches](bugs/undone-quota-change-keeps-placement.md)
- [An unknown ID with a dot changed another clip](bugs/unknown-id-changes-other-clip.md)
- [No phone stores a clip that is published just before a match](bugs/unplaced-clip-at-kickoff.md)
- [A revocation or a retirement took an unreachable origin for a stopped one](bugs/unreachable-server-counts-as-stopped.md)
- [After a failover between origins, the cap cannot be raised during a match](bugs/unreached-origin-blocks-cap-raise.md)
- [A read error in a symbol log failed the request](bugs/unreadable-symbol-log-fails-request.md)
- [A request that no planner could renew stayed open for ever](bugs/unrenewable-request-hangs.md)
- [In `placement`, a change that needs an idle cluster refused no request, and timed out](bugs/unsafe-change-starves.md)
- [A clip that an idle bus cannot stream was always refused](bugs/unstreamable-clip-always-refused.md)
- [A crash lost the upload count](bugs/upload-count-lost.md)
- [An upload replaced a clip that was taken down and published again meanwhile](bugs/upload-overrides-republication.md)
- [A used origin reverted the edited settings of an empty cluster](bugs/used-origin-reverts-edits.md)
- [Requests were late on a bus with a configured loss of 80%](bugs/very-lossy-bus.md)
- [Plain viewing evicted the copies on which admission had counted](bugs/viewing-evicts-requested-copies.md)
- [Apps that wake periodically block the move of a replica](bugs/waking-phones-block-move.md)
- [A warm-up in a lightly loaded venue cost the origin 15.5 copies](bugs/warm-up-of-light-venue.md)
- [The origin sent every piece of a spread clip that an unfinished cache lacked](bugs/warm-up-of-spread-clips.md)
- [Watched clips exhausted the disk reserve, and later requests failed](bugs/watched-clips-exhaust-disk-reserve.md)
- [Write errors and a crash renewed the upload budget](bugs/write-errors-renew-upload-budget.md)
- [A new write hid the loss of a takedown or a revocation](bugs/write-masks-lost-writes.md)
- [The response to a publication described a later state](bugs/write-response-from-later-state.md)
- [`clip replace`, or a retried write, undid a confirmed takedown](bugs/write-undoes-takedown.md)
- [Origin health is stale with one replica down and one wrong clock](bugs/wrong-clock-keeps-stale-origin-health.md)
- [An unfinished copy of an MP4 file replaced the complete version](bugs/zero-filled-mp4-replaces.md)
- [An unfinished copy of a ProRes or MJPEG file replaced the complete version](bugs/zero-filled-prores-replaces.md)
- [An MP4, MPEG-TS or AVI file with a zeroed middle replaced the complete version](bugs/zeroed-middle-replaces.md)
