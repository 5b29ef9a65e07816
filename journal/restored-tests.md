# Restored tests

A model's audit of 0.3.0 listed tests that had become weaker. These are the outcomes, which an independent model reviewer has checked by reading.

| Test | Weakened by | Outcome |
| --- | --- | --- |
| The four tests with `build_unfinished_workload` in radio_placement.rs | f69ae85 | Restored. One failed, and [the product is fixed](bugs/warm-up-of-light-venue.md) |
| The seek and layout tests in video_playback | f69ae85 | Restored `forecast_burst_s` of 1. The value of 90 had exposed [a bug](bugs/forecast-exceeds-phones.md), which is fixed |
| `partly_filled_phones_store_the_clips_with_the_largest_fractions_first` | f69ae85 | Partly restored. The old test fails, with 0.015 against 0.04: more clips are coded, so the first half of the entries has little room for the tail. The old bounds now apply 50 entries after the coded clips, where that half used to end. In the first half itself, each clip only has to appear |
| `stored_stress_failures_pass` | c4a5886 | Restored the floor of 0.4 for 29 of 35 workloads. The other six keep 0.25, and are [expected to fail](bugs/overloaded-workload-shares.md) 0.4 |
| `slow_or_stalled_radio_does_not_release_the_outage_reserve` | 871f159 | Keeps 0.2, and is [expected to fail](bugs/overloaded-workload-shares.md) 0.25 |
| `assert_stored_workloads`, `unplaced_clips_that_saturate_the_origin_make_no_request_late`, admission_limits.rs | 3f0f300 | Restored: each runs with the default stall reserve, and also without one. With the reserve, seed 4391 has a floor of 0.25, and is [expected to fail](bugs/overloaded-workload-shares.md) 0.37 |
| The fixture of the phone's delivery tests | 3f0f300 | Restored: it has the default stall reserve |
| The simulator's floors, startup time during an outage, and coded share | fe5c280, 3f0f300 | Restored: they hold for the workload's own seed, and for the mean. The additional runs of `assert_stored_workloads` without the reserve keep the mean alone; there `crowd-on-lossy-bus` serves 29.8% with its own seed, against 30% |
| `growing_need_after_a_sharer_loss_obliges…` | 3f0f300 | Replaced in schedule.rs. The obligation by origin rate is gone; the new test asserts that its successor, the pace step, obliges the bus to the exposed request alone |
| The outage tests in feasibility.rs | 3f0f300 | Replaced. The reserve is now the sum of the busiest cells, so an idle cell needs none. `second_busy_cell_may_book_an_equal_part…` has the old setup and limits. `idle_cell_needs_no_outage_reserve…` shows that one cell at 300 leaves 500 instead of 200, and that a second cell then cannot overbook. The detection time is not restored, because the model no longer has that term |
| `failed_cell_counts_against_the_tolerated_outages` | a702d7d | Replaced: the planner now derives `has_failed`, and outage_detection.rs tests that from a lost and a stalled radio |
| The three tests in under_load.rs | 183a576 | Restored: players pause only after a failure |
| `own_fetch_presents_the_acceptance_with_its_new_signature` | 4f71d3e | Restored. The renewal test checks the fetch's authorization too |
| `queue_pauses_orders_until_it_drains` | df9f5da | Restored 750 to 800 ms |
| `cpu_shortage_reduces_the_search…` | 14c9302, b59f07d | Restored the effort at four times the delay, and its recovery in 60 rounds. The new test of that recovery found a rounding residue that prolonged refusals, which is fixed. "No shedding at four times the delay" is not restored: such rounds leave the bus idle, and shedding only after that made requests late. The test asserts that no request is refused outright. The end of shedding in 120 rounds is [restored](bugs/slow-end-of-shedding.md) |
| `calibration_returns_a_rate_for_the_smallest_and_the_largest_symbols` | 6258a9f | Restored in xorcast-phone, with the real CPU clock |
| `share_is_rounded_to_neither_none_nor_all` | 717547b | Restored, with [its fix](bugs/share-rounded-to-all.md) |
| `added_index_starts…changes_no_frame` | 2de669d, af89f19 | Restored: decoded frames, both seeks, and ismv with fragments of 4 s |
| `ffmpeg_starts_matroska_and_transport_streams…` | 3065dc3 | Not restored: ffmpeg itself reads 26% of the stream, so a fifth is impossible. The first segment must hold that, and at most a quarter more |
| The two 404 cases of an HLS directory | 78e2a6f | Restored |
| `workload stress` | 64acbfa, 160a7cb | Restored for the presets as they are. `OUTSIDE` remains when options override a preset |

## Test changes inside product commits

The reviewer found that none loosens a limit or changes a seed, but each should have been its own commit.

| Commit | Change, and its reason |
| --- | --- |
| 4fa3666 | Two test publishers accept a single copy, as they did before the rule of two |
| 8dd6c7e | A transport stream fixture starts with its sync byte, which is now checked |
| 6f3324d | A test deletes every stream's URL, because each now has its own pin |
| 042255c | The test of a partial commit is replaced by one of an atomic batch |
| 4a72df7 | The report carries its new age |
| 789ba08, fef9ea7, a202a10 | Their messages give the reasons |
| 5706814 | The new test of small cells became an expected failure when its fix was undone. Its replacement with an outage reserve had one seed and no floors; it has three seeds and floors again |
| 2da295b | One byte of the unreleased format's fixture follows a changed revision |
| 64d9f02, 22c355d, 056dd6b | An expected failure becomes an exact test; a test gains a case; a test expects a new field |
| 5f09e43, 3e787ef, 54c2764, 656dc84, 9760c1f | New arguments or fields, an extracted helper, and an added check |
| 76670db | The harness accepts a single copy, as the API did before |
| 0d81b82 | `init` writes `tolerated_cell_outages = 1`, so the tutorial and four tests that call it directly run with that default. None asserts a deadline |

## Later replacements

Another independent model reviewer checked these.

| Commit | Outcome |
| --- | --- |
| 4cb5342 | Rejected and undone with [its fix](bugs/unverified-cache-counts-as-intact.md): it inverted an assertion |
| 38efdd2 | Three rollback tests use disk images, because copied directories are now detected. A new test keeps their former fault |
| ba11ba2 | The lease's scripted fetches equalled those of a phone that cannot reach the holder. A simulator test and a phone test replace them |
| 72acbd1, 38153ec, a736095 | A fixture had an impossible time, an inconsistent deadline, or a record above the cap. No assertion changed |

A third one read every test change from 79d34a9 to 288df81, and found no changed seed, floor, workload or checker.

| Commit | Outcome |
| --- | --- |
| 34f523e, 5af2812, 79f911a, 8617837, 2827c1a, dba6d47 | Setup moved into shared functions, or gained a field, inside product commits. As strict as before |
| 0b48087 | The test of an undone fix became an expected failure |
| 71137db | The lease grew beyond its test's round trip. A new test exceeds it, and is expected to fail |
| 2cc47bc | An origin is also cut from its peer, which now relays revisions. Another test has the former fault, and serves a request |
| 8804232 | The offers are read one deadline after the evictions, because sharers keep them that long. Nothing asserts the whole list at the former time |

A fourth read those up to 13a833d.

| Commit | Outcome |
| --- | --- |
| 5c847ef | The test of a [reopened case](bugs/change-after-restore-drops-lost-settings.md) became an expected failure, so its later checks, of a lost move, do not run |
| e675788 | Three tests of the removed per-setting merge were rewritten inside the product commit. The check that a lost replica move is ignored was dropped, and is restored |
| 65c2a0e | A revert removed its fix's three tests, and restored the expected failure |
| ad582d2, 0399c28 | A byte comparison expects a new comment, and a fixture can inject faults. As strict as before |

A fifth read those up to c625162, and found no weaker limit, timing, workload or seed.

| Commit | Outcome |
| --- | --- |
| 073a416 | As exact, but reversed: a lost higher cap now [waits for the end of the match](deferred-merge.md) |
| 24aa2e0 | A system test replaces a unit test that needed the phone's clock. It allows one rejected attempt with the expired token |
| cd7050b | Slightly weaker, inside a product commit: a warning is checked in the library. The former check read standard output, which has no warnings |
| 4f13017, 84babb7, c56b880, eabced0, 55b1640, 87126d5 | New commands or fields, or shared setup. As strict as before |
| c212090, b656ce0 | They restore the checks that 8804232 and 5c847ef had dropped |
| a377b2e, ef8f5e4 | The reviewer's own, read by another model developer, like b656ce0. A test that failed in 2 of 9 runs waits for the previous radio's exit; [that race](leads.md) is not examined. Root needs no user namespace |

A sixth read those from 3868e40 to 2ac3a2f.

| Commit | Outcome |
| --- | --- |
| 7c4a427 | Weaker, inside a product commit: a move outside `live` lost its case with open requests. 8f3d45d restores it |
| e47f160 | Slightly weaker: the revision of a notice was no longer checked. 82ed750 restores that |
| aaab923, 6785798 and the others | As strict as before. The stored-format fixture lacks `InMatch`, `AdoptLayouts`, `RecordCaller` and `CorrectTimes` |

A seventh read those up to a074a5b, and found no weaker limit, timing, workload or seed.

| Commit | Outcome |
| --- | --- |
| e924b91 | It replaces a new test that failed, without saying so. That test was wrong: its phone never reported its planner. The replacement has four cases and a lower limit |
| f4a38f1, ea85598 | A case is an expected failure again, because its fix was undone |
| 5b8466d | Its new test was relaxed after failing: three rounds instead of four, and 99% of a formerly whole clip or 85% of the optimum. An eighth reviewer, who found no weakened test up to edcd23a, had that raised to 99.7% |

## Test changes after 0.4.0

An independent model reviewer read every change of an existing test from 7f7985b4 to 826f47dc, compared the names of all tests, and ran the weakened ones in their earlier form.

| Commit | Weakening | Outcome |
| --- | --- | --- |
| e2553f84 | An assertion that a revoked token is rejected after a restore became a wait, which the message omits | The original failed in 1 of 6 runs: the confirmation preceded the origins' revocations. Fixed by 4dad76a5, and restored |
| fb2467c5 | No test required that a connected phone stops serving after a rollback is found | It served a taken-down clip for up to 5 s, in 3 of 4 runs. Fixed by 4dad76a5, and restored |
| 3fd34b57, fb2467c5, eb7349fa | Untested: a restore keeps `keys retire`, refuses a used directory, and makes phones and origins drop lost moves and cells; recovery without any origin's disk | Restored in lost_changes.rs. All pass |
| 3fd34b57 | The seeded sequences of restores on real processes were removed. The Raft simulation has no catalog or tokens | Restored with the same seeds, without restores beside other replicas' state, which now conflict. They pass |
| b19a6bb7 | Two expected failures moved to `live`, where they pass. A change beside an unreachable origin lost its test | Both are expected to fail outside a match again. The third is restored with a lower cap, without its check of a log line |
| ed9e5e4a | The floor of `two-stalls-801287` for its own seed fell from 40% to 25% | Restored. It passes again since later changes of the product |
| 84ac8ab4 | The floor of workload 4391 without the stall reserve fell from 37% to 25%, and is 35% for a mean | **Not restored:** it serves 36.9% |
| 4ceb7ea9 | Random faults with phones, and phones of one busy or slow origin, lost their tests. Two measurements begin later | Restored, except the first measurement, because origins now wait 400 ms after a start |
| bc0ee1c2 | The takedown and the publication of every tenth clip became one revision. The origin scheme's top-up counted only its new clip | Restored for `coded`, which downloads 19% of a quota, and for the top-up. See the limit below |
| 0a6a41fa | Arbitrary bytes for four decoders became one changed byte of one message, inside a product commit | Restored as a round trip |
| a72796e8 | No fixture pins the bytes of format 5, or the effect of its commands | Restored: `version5.bin` pins commands, snapshots and effects, and `format-5.tar.gz` a whole cluster's files |

Some of those restorations, and one later change, were still weaker:

| Commit | Weakening | Outcome |
| --- | --- | --- |
| 7ac789b4 | The fills' share of the time was checked only as 15 to 50%, and nothing resumed a starved fill | Restored within 0.1 s, over 200 s instead of 1,000. A starved fill times out after 30 s, and the same client then succeeds |
| f16eb08a | A phone whose only reachable origin is slow lost its test | Restored with its limits |
| cae9ce70 | The encoded size had no bound | Restored, except for the defaults of fields that the input omits, which CBOR writes out |
| 26bcad83 | The cap was only lowered, and the sequences skipped restores beside other state | Both restored. Such a restore must be refused, or wait without displacing anything |
| 84ac8ab4 | See above | **Not restored.** Within an hour, unrelated changes of the planner took that one seed above 37%, and then to 33.0%. The floor stays an expected failure |

These promises of 0.4.0 ended with their mechanisms, so their tests stay removed:

- **The download limit.** The old workloads now download 22% of a quota with whole clips for every tenth clip. For the most popular tenth in batches of 15, they download 135% with `coded`, and 409% with whole clips.
- **Knowledge of returning origins.** After `--accept-data-loss` with all origins stopped, a token that was issued after the backup outlasts its issuer's revocation. With a `cluster.toml` from before a `keys retire`, the retired keys are valid again. Both were reproduced. 0.6.0 [keeps that promise again](bugs/restore-without-origins-revives-credentials.md), and has the tests.
- **Unchanged tutorials.** Those of earlier releases now run only with the changelog's steps: `--accept-data-loss`, and a closed match for moves and keys.
- **Lost addresses.** With two of three replicas' disks and all origins lost, the recovery token can no longer take a backup. The remedy in `status`, empty origins at the same addresses, works.

The other changes are as strict as before, or remove a mechanism that is gone. Each `--allow-shorter` accompanies a deliberately shorter file.
e0d58741 raises the priorities of the fault tests after they had failed, as `xorcast run` does, and [one of two later runs still had late requests](bugs/mass-crash-delays-refusals.md).
0a6a41fa, 29fd196d, 7c796b84 and 23588699 change or remove tests inside product commits; the deleted clock tests and the snapshot's trailer in 7c796b84 lose nothing that still applies.
Conversely, b649bb63 and e0d58741 have a test's subject, and also change the product or the harness.

## Tests that can fail now and then

| Test | State |
| --- | --- |
| `playback_continues_after_a_seek_before_the_download_ends` | The refusal is [fixed](bugs/forecast-exceeds-phones.md). Its `lead_ms > 0` held in every run, once by only 126 ms |
| `every_replica_counts_a_phone_that_connects_to_only_two` | It showed [a bug](bugs/acknowledgement-for-previous-run.md), which is fixed |
| `origin_to_which_only_a_fill_has_failed_over_does_not_move` | It hung in 4 of 13 runs, when the fill began before the origin knew the phase. It now waits for that (783120b) |
| `low_rendition_keeps_its_segments_if_its_stored_copy_is_purged_during_the_upload` | It failed in 9 of 50 runs with stalled syncs, when the replaced rendition was still allocated. It now waits for the allocation (2f48b16) |
| Every test of `operations` with a background download | The teardown failed once, when a job ended before its signal. It now ignores that (535e7d7) |
| `idle_fetch_connections_yield_to_an_accepted_request` | One of its 600 handshakes was closed once, at a load average of 380 on 32 cores. That fits the eviction of a client that is silent for 0.1 to 2 s, but was not traced. The test is unchanged |
| datagrams.rs | The server chooses its port, and the test has a timeout |
| layouts.rs | Two runs failed at a load average of 140 to 180 on 20 cores: ffmpeg stalled in the first 3 s of a clip, and a load clip was refused. Neither was traced. They fit a starved decoder and load shedding. Six other runs passed |
| under_load.rs | Six runs passed at that load, the longest request in 15.5 s |
| `faults::compact`, run_command.rs, and the floors that are nearly missed | Not examined |

## The full fault tests

Six of `faults::full` at once exceed a file limit of 20,000 in the test's process, because each partition test proxies every phone's connections. Five tests then
could not start their phones. Four beside them recorded requests as unfinished that had been accepted during that shortage, when the harness opens its connection
to the gateway; their error messages were not kept. Run them in separate processes. Each needs 10 GB of disk.
