//! The promises in a small overloaded venue, under each fault and traffic mix.

mod support;

use rayon::prelude::*;
use xorcast_proto::Scheme;
use xorcast_sim::{SimulationOptions, simulate, simulate_without_files, test_fault_schedule};
use xorcast_workload::*;

use self::support::{SEED_COUNT, assert_promises_and_share, compute_mean};

/// The stored stress workloads that serve less than 40%, because their demand is far beyond their venue's capacity.
const OVERLOADED_STRESS_NAMES: [&str; 6] = [
    "mover-between-ledgers",
    "radio-stall-3",
    "result-after-partition-702414",
    "stuck-preemptible-grant",
    "two-stalls-801223",
    "two-stalls-801496",
];

/// Three cells of 150 phones, one for each replica, with more demand than the bus can carry.
fn reduce_preset(preset: Preset) -> GeneratorOptions {
    let options = GeneratorOptions::from_preset(preset);
    GeneratorOptions {
        cell_count: 3,
        cell_size: 150,
        clip_count: 60,
        min_clip_mb: options.min_clip_mb / 15.0,
        max_clip_mb: options.max_clip_mb / 15.0,
        storage_mb: 60.0,
        bus_mbit_s: 35.0,
        burst_s: 30.0,
        first_half_s: 600.0,
        ..options
    }
}

fn build_workload(options: &GeneratorOptions) -> Workload {
    generate_workload(options).unwrap().apply_scale(DEFAULT_SCALE).unwrap()
}

/// Each fault lasts from 12 s to 20 s.
fn build_faulty_workload(kinds: &[FaultKind]) -> Workload {
    let faults = kinds.iter().map(|&kind| Fault { kind, start_s: Some(12.0), duration_s: 8.0 }).collect();
    build_workload(&GeneratorOptions { faults, ..reduce_preset(Preset::Reference) })
}

/// Refusing every request would keep the promises too. The floor that excludes this is far below every seed's share.
fn assert_promises(workload: &Workload, scheme: Scheme, case: impl std::fmt::Debug) -> Vec<Report> {
    assert_promises_and_share(workload, scheme, 1, if scheme == Scheme::Coded { 0.4 } else { 0.01 }, case)
}

#[test]
fn result_files_do_not_depend_on_the_thread_count() {
    let faults = [FaultKind::LeaderPartition, FaultKind::SenderCrash, FaultKind::OriginCrash].map(Fault::from).into();
    let workload = build_workload(&GeneratorOptions { faults, cell_count: 10, ..reduce_preset(Preset::Churn) });
    let read_results = |thread_count| {
        let directory = tempfile::tempdir().unwrap();
        let options = SimulationOptions { is_tracing_frames: true, ..Default::default() };
        let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
        pool.install(|| simulate(&workload, &options, directory.path())).unwrap();
        ["report.json", "requests.csv", "frames.csv", "orders.csv", "origin.csv"]
            .map(|name| std::fs::read(directory.path().join(name)).unwrap())
    };
    assert!(read_results(1) == read_results(4));
}

#[test]
fn traffic_counters_add_up_to_the_frame_trace() {
    let workload = build_workload(&reduce_preset(Preset::Churn));
    let [counted, traced] = [false, true].map(|is_tracing_frames| {
        let directory = tempfile::tempdir().unwrap();
        simulate(&workload, &SimulationOptions { is_tracing_frames, ..Default::default() }, directory.path()).unwrap();
        let mut totals = std::collections::BTreeMap::<_, [u64; 3]>::new();
        let mut add_row = |row: TrafficRecord| {
            let total = totals.entry((row.cell, row.sender, (row.last_frame_s / 5.0).floor() as i64)).or_default();
            *total =
                [total[0] + row.sent_bytes, total[1] + row.xor_received_bytes, total[2] + row.plain_received_bytes];
        };
        visit_records(directory.path(), |frame: FrameRecord| add_row((&frame).into())).unwrap();
        visit_records(directory.path(), add_row).unwrap();
        totals
    });
    assert!(!counted.is_empty() && counted == traced);
}

#[test]
fn every_scheme_keeps_the_promises() {
    Scheme::ALL.into_par_iter().for_each(|scheme| drop(assert_promises(&build_faulty_workload(&[]), scheme, scheme)));
}

#[test]
fn every_traffic_mix_keeps_the_promises() {
    [Preset::Uneven, Preset::Churn, Preset::Mixed, Preset::Malicious].into_par_iter().for_each(|preset| {
        assert_promises(&build_workload(&reduce_preset(preset)), Scheme::Coded, preset);
    });
}

#[test]
fn faults_inside_the_envelope_make_no_request_late() {
    let mut cases: Vec<_> = FaultKind::SERVER_FAULTS.iter().map(|&kind| vec![kind]).collect();
    cases.extend(FaultKind::PEER_FAULTS.iter().map(|&kind| vec![kind, FaultKind::LeaderCrash]));
    cases.push(vec![FaultKind::BusiestCellOutage, FaultKind::LeaderCrash]);
    cases.push(vec![FaultKind::RollingRestart]);
    cases.par_iter().for_each(|kinds| drop(assert_promises(&build_faulty_workload(kinds), Scheme::Coded, kinds)));
}

#[test]
fn service_recovers_after_faults_beyond_the_envelope() {
    FaultKind::EXCESSIVE_FAULTS.par_iter().for_each(|&kind| {
        let (mut workload, directory) = (build_faulty_workload(&[kind]), tempfile::tempdir().unwrap());
        let later_requests = (0..5).map(|index| EventKind::Request { phone: index, clip: index });
        workload.events.extend(later_requests.map(|kind| Event { time_s: 60.0, kind }));
        let report = simulate(&workload, &SimulationOptions::default(), directory.path()).unwrap();
        for promise in Promise::ALL.into_iter().filter(|&promise| promise != Promise::Deadline) {
            assert_eq!(report.count_violations(promise), 0, "{kind:?}:\n{report}");
        }
        for record in read_records::<RequestRecord>(directory.path()).unwrap().iter().rev().take(5) {
            assert!(record.outcome == Outcome::Completed && record.finished_at_s < Some(80.0), "{kind:?}: {record:?}");
        }
    });
}

#[test]
fn tolerating_every_sharers_loss_makes_no_request_late() {
    for kind in [FaultKind::TotalCrash, FaultKind::TotalOptOut] {
        let mut workload = build_faulty_workload(&[kind]);
        workload.scenario.tolerated_sharer_loss = 1.0;
        let report = simulate_without_files(&workload, &SimulationOptions::default()).unwrap();
        assert!(report.has_passed() && report.figures.source_bytes.plain > 0, "{kind:?}:\n{report}");
    }
}

#[test]
fn overload_is_refused_quickly_and_serves_no_fewer_requests() {
    let [normal, overloaded] = [Preset::Reference, Preset::Overload]
        .map(|preset| simulate_without_files(&build_workload(&reduce_preset(preset)), &Default::default()).unwrap());
    assert!(overloaded.has_passed() && overloaded.figures.slowest_refusal_s < 1.0, "{overloaded}");
    assert!(overloaded.figures.served_count >= normal.figures.served_count, "{normal}\n{overloaded}");
}

#[test]
fn unplaced_clip_is_fetched_about_once_per_cell() {
    let workload = build_workload(&reduce_preset(Preset::Unplaced));
    let clip = workload.clips.iter().find(|clip| clip.published_at_s.is_some()).unwrap();
    for report in assert_promises(&workload, Scheme::Coded, Preset::Unplaced) {
        let copy_count = report.statistics["origin_bytes_by_clip"][&clip.id].as_f64().unwrap() / clip.size_bytes as f64;
        assert!(copy_count <= 1.5 * f64::from(workload.scenario.cell_count), "{copy_count} copies");
    }
}

#[test]
fn demo_preset_is_mostly_served_by_xor() {
    let workload = build_workload(&GeneratorOptions::from_preset(Preset::Demo));
    let reports = assert_promises_and_share(&workload, Scheme::Coded, SEED_COUNT, 0.4, Preset::Demo);
    let coded_share = compute_mean(&reports, |report| report.figures.coded_share);
    let first_share = reports[0].figures.coded_share;
    assert!(first_share > 0.5 && coded_share > 0.5, "first {first_share}, mean {coded_share}");
}

#[test]
fn fixed_random_fault_schedules_pass() {
    // Each seed above 8 has failed before, 363 with the workload of the next test.
    let inside = (1..=8).chain([18, 41, 91, 96, 129, 183, 241, 363]).map(|seed| (seed, true));
    inside.chain((1..=4).map(|seed| (seed, false))).par_bridge().for_each(|(seed, is_inside_envelope)| {
        let options = GeneratorOptions::draw_fault_schedule(seed, is_inside_envelope);
        if let Some(report) = test_fault_schedule(&options, is_inside_envelope).unwrap() {
            panic!("seed {seed}, is_inside_envelope {is_inside_envelope}:\n{report}");
        }
    });
}

/// An unplaced clip, sender crashes and two leader faults. It is stored because the generator now draws other
/// sender crashes for this seed.
#[test]
fn original_workload_of_seed_363_passes() {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/workloads/original-seed-363");
    assert_promises(&Workload::load(directory.as_ref(), &[], DEFAULT_SCALE).unwrap(), Scheme::Coded, directory);
}

/// Each of these has had late requests. They are far beyond their venue's capacity, so most requests are refused.
#[test]
fn stored_overloaded_workloads_pass() {
    let cases = [
        ("crowd-with-large-caches", 0.4),
        ("damaged-own-cache", 0.8),
        ("full-relay-buffers", 0.8),
        ("lossy-receiver-of-large-clip", 0.5),
        ("move-to-empty-cell", 0.25),
        ("move-to-full-cell", 0.15),
        ("partial-pieces", 0.005),
        ("relayed-clip-fills-bus", 0.35),
        ("unequal-caches", 0.1),
        ("malicious-senders-of-cached-clip", 0.4),
        ("late-requester-of-relayed-clip", 0.9),
        ("crowd-on-lossy-bus", 0.3),
        ("repeated-handovers", 0.45),
        ("clip-exceeds-relay-buffers", 0.35),
        ("outage-of-fast-bus", 0.1),
    ];
    assert_stored_workloads(&cases);
}

/// Each of these has clips that are published during the burst, and has late requests at commit 1d83bda.
#[test]
fn stored_seeds_of_the_stress_families_pass() {
    assert_stored_workloads(&[
        ("crowds-seed-368", 0.55),
        ("mixed-seed-1152", 0.8),
        ("mixed-seed-1740", 0.15),
        ("unplaced-seed-20886", 0.25),
    ]);
}

/// Each is a generated workload that has had late requests. journal/schedule.md has the causes.
#[test]
fn stored_stress_failures_pass() {
    let entries = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/workloads/stress")).unwrap();
    let directories: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    assert!(!directories.is_empty());
    directories.par_iter().filter(|directory| !directory.ends_with(TWO_STALLS_NAME)).for_each(|directory| {
        let workload = Workload::load(directory, &[], DEFAULT_SCALE).unwrap();
        let is_overloaded = OVERLOADED_STRESS_NAMES.iter().any(|name| directory.ends_with(name));
        assert_promises_and_share(&workload, Scheme::Coded, 1, if is_overloaded { 0.25 } else { 0.4 }, directory);
    });
}

/// journal/bugs/unmeasured-links-block-origin.md
#[test]
fn grants_during_a_radio_stall_do_not_block_a_small_origin() {
    let name = "stress/origin-restores-reserve-1000834";
    assert_promises_and_share(&load_workload(name), Scheme::Coded, 8, 0.4, name);
}

/// The served share of this stress workload varies by 2 points with the seed, around a mean of 42%.
const TWO_STALLS_NAME: &str = "two-stalls-801287";

#[test]
fn workload_with_two_stalls_passes_and_serves_two_fifths_on_average() {
    let simulate_seed = |offset: u64| {
        let mut workload = load_workload(&format!("stress/{TWO_STALLS_NAME}"));
        workload.scenario.seed += offset;
        assert_promises_and_share(&workload, Scheme::Coded, 1, if offset == 0 { 0.39 } else { 0.0 }, offset)
    };
    let reports: Vec<_> = (0..16).into_par_iter().flat_map(simulate_seed).collect();
    let served_share = compute_mean(&reports, |report| report.figures.served_share);
    assert!(served_share > 0.4, "served {served_share}; expected more than 0.4");
}

#[test]
fn workload_with_two_stalls_serves_two_fifths_with_its_own_seed() {
    assert_target_share([load_workload(&format!("stress/{TWO_STALLS_NAME}"))], 0.4);
}

#[test]
#[should_panic(expected = "known bug: overloaded workloads miss their target shares")]
fn overloaded_stress_workloads_serve_two_fifths() {
    assert_target_share(OVERLOADED_STRESS_NAMES.map(|name| load_workload(&format!("stress/{name}"))), 0.4);
}

/// Radios with a long turnaround stall in turn, and then one fails. The origin has a sixth of the buses' rate, so the
/// outage reserve refuses most requests.
#[test]
fn slow_or_stalled_radio_does_not_release_the_outage_reserve() {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/workloads/false-outage-801213");
    let workload = Workload::load(directory.as_ref(), &[], DEFAULT_SCALE).unwrap();
    assert_promises_and_share(&workload, Scheme::Coded, 1, 0.2, directory);
}

#[test]
#[should_panic(expected = "known bug: overloaded workloads miss their target shares")]
fn venue_with_a_small_outage_reserve_serves_a_quarter() {
    assert_target_share([load_workload("false-outage-801213")], 0.25);
}

fn load_workload(name: &str) -> Workload {
    let directory = format!("{}/tests/workloads/{name}", env!("CARGO_MANIFEST_DIR"));
    Workload::load(directory.as_ref(), &[], DEFAULT_SCALE).unwrap()
}

fn assert_target_share<const N: usize>(workloads: [Workload; N], target_share: f64) {
    let measure_share = |workload| simulate_without_files(workload, &Default::default()).unwrap().figures.served_share;
    let shares: Vec<_> = workloads.par_iter().map(measure_share).collect();
    assert!(
        shares.iter().all(|&share| share > target_share),
        "known bug: overloaded workloads miss their target shares: {shares:?}; expected more than {target_share}"
    );
}

/// The reserve would hide a delay that has made a request of `workload` late before.
fn remove_stall_reserve(mut workload: Workload) -> Workload {
    workload.scenario.tolerated_stall_s = 0.0;
    workload
}

fn assert_stored_workloads(cases: &[(&str, f64)]) {
    cases.par_iter().for_each(|&(name, min_served_share)| {
        let workload = load_workload(name);
        assert_promises_and_share(&workload, Scheme::Coded, 1, min_served_share, (name, "with the stall reserve"));
        let reports = assert_promises_and_share(&remove_stall_reserve(workload), Scheme::Coded, SEED_COUNT, 0.0, name);
        let served_share = compute_mean(&reports, |report| report.figures.served_share);
        assert!(
            served_share > min_served_share,
            "{name}: served {served_share}; expected more than {min_served_share}"
        );
    });
}

fn build_saturated_origin_workload(seed: u64) -> Workload {
    build_workload(&GeneratorOptions {
        republish_count: 8,
        unplaced_share: 0.3,
        max_clip_mb: 60.0,
        malicious_share: 0.02,
        stalled_requester_share: 0.0,
        stalled_radio_share: 0.0,
        ..GeneratorOptions::from_seeded_preset(Preset::Random, seed).remove_links().remove_plays()
    })
}

#[test]
fn unplaced_clips_that_saturate_the_origin_make_no_request_late() {
    let cases = [(4130, 0.4), (4179, 0.4), (4296, 0.4), (4391, 0.25)];
    cases.into_par_iter().for_each(|(seed, min_share)| {
        let workload = build_saturated_origin_workload(seed);
        assert_promises_and_share(&workload, Scheme::Coded, 1, min_share, (seed, "with the stall reserve"));
        assert_promises_and_share(&remove_stall_reserve(workload), Scheme::Coded, 1, min_share, seed);
    });
}

/// Its origin cannot carry more of the unplaced clips. The share has a standard deviation of 2 points, and any change of
/// timing draws it anew, so the mean needs 36 seeds to be two standard errors above its floor.
#[test]
fn saturated_origin_serves_over_a_third_without_the_stall_reserve() {
    let workload = remove_stall_reserve(build_saturated_origin_workload(4391));
    let reports = assert_promises_and_share(&workload, Scheme::Coded, 36, 0.25, 4391);
    let served_share = compute_mean(&reports, |report| report.figures.served_share);
    assert!(served_share > 0.35, "served {served_share}; expected more than 0.35");
}

#[test]
#[should_panic(expected = "known bug: overloaded workloads miss their target shares")]
fn stall_reserve_costs_a_saturated_origin_no_requests() {
    assert_target_share([build_saturated_origin_workload(4391)], 0.37);
}

#[test]
#[should_panic(expected = "known bug: overloaded workloads miss their target shares")]
fn saturated_origin_meets_its_first_floor_without_the_stall_reserve() {
    let workload = remove_stall_reserve(build_saturated_origin_workload(4391));
    let reports = assert_promises_and_share(&workload, Scheme::Coded, 12, 0.25, 4391);
    let served_share = compute_mean(&reports, |report| report.figures.served_share);
    assert!(served_share > 0.37, "known bug: overloaded workloads miss their target shares: {served_share}");
}

#[test]
fn republishing_during_the_burst_makes_no_request_late() {
    (1..=4).into_par_iter().for_each(|seed| {
        let demo = GeneratorOptions::from_preset(Preset::Demo);
        let options = GeneratorOptions { seed, demand: 3.0, republish_count: 6, ..demo };
        assert_promises(&build_workload(&options), Scheme::Coded, seed);
    });
}

/// The origin needs 0.1 s for one piece, which is longer than the gaps between its keepalives.
#[test]
fn keepalives_do_not_starve_the_pieces_of_a_slow_origin() {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/workloads/slow-origin");
    assert_promises(&Workload::load(directory.as_ref(), &[], 4000).unwrap(), Scheme::Coded, directory);
}

#[test]
fn planner_that_receives_nothing_does_not_close_the_origin_pool() {
    // With this small an origin, the reserve for one seemingly empty cell would refuse most requests.
    let workloads = [vec![], vec!["leader-partition-inbound@2+28".parse().unwrap()]].map(|faults| {
        let mut workload = build_workload(&GeneratorOptions { faults, ..reduce_preset(Preset::Reference) });
        workload.scenario.origin_mbit_s /= 4.0;
        workload
    });
    let [expected, actual] = workloads.map(|workload| {
        compute_mean(&assert_promises_and_share(&workload, Scheme::Coded, SEED_COUNT, 0.4, "partition"), |report| {
            report.figures.served_share
        })
    });
    assert!(actual > expected - 0.03, "served {actual} instead of {expected}");
}

#[test]
fn scale_above_its_limit_is_refused() {
    let error = generate_workload(&reduce_preset(Preset::Reference)).unwrap().apply_scale(5001).unwrap_err();
    assert!(error.to_string().contains("5000"), "{error}");
}
