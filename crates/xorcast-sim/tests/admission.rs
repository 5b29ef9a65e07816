//! Admission during mass moves, radio outages and crowds, and with slow decoders.

mod support;

use rayon::prelude::*;
use xorcast_proto::Scheme;
use xorcast_workload::*;

use self::support::{SEED_COUNT, assert_promises_and_share, compute_mean};

/// Returns 4 cells with `faults`, each with half of the demo preset's phones, clips and bus rate.
fn build_options(faults: &[&str]) -> GeneratorOptions {
    let faults = faults.iter().map(|fault| fault.parse().unwrap()).collect();
    let demo = GeneratorOptions::from_preset(Preset::Demo);
    GeneratorOptions { faults, cell_count: 4, cell_size: 100, clip_count: 60, bus_mbit_s: 192.0, ..demo }
}

fn assert_promises(workload: Workload, min_served_share: f64, case: impl std::fmt::Debug) -> Vec<Report> {
    assert_promises_and_share(
        &workload.apply_scale(DEFAULT_SCALE).unwrap(),
        Scheme::Coded,
        SEED_COUNT,
        min_served_share,
        case,
    )
}

#[test]
fn mass_move_makes_no_request_late_at_any_start_time() {
    let cases = [0, 6, 12, 24].map(|start_s| [1, 3].map(|cell_count| (format!("mass-move@{start_s}"), cell_count)));
    cases.as_flattened().par_iter().for_each(|case @ (fault, mass_move_cell_count)| {
        let options = GeneratorOptions { mass_move_cell_count: *mass_move_cell_count, ..build_options(&[fault]) };
        let workload = generate_workload(&options).unwrap();
        let move_count = workload.events.iter().filter(|event| matches!(event.kind, EventKind::Move { .. })).count();
        assert!(move_count > 150, "{case:?}: {move_count} moves");
        assert_promises(workload, 0.7, case);
    });
}

#[test]
fn phones_that_decode_at_100_mb_s_are_never_late_under_overload() {
    [0.2, 1.0].into_par_iter().for_each(|slow_decoder_share| {
        let options = GeneratorOptions {
            slow_decoder_share,
            slow_decode_mb_s: 100.0,
            demand: 2.0,
            max_clip_mb: 300.0,
            ..build_options(&["leader-crash@12+8"])
        };
        let reports = assert_promises(generate_workload(&options).unwrap(), 0.3, slow_decoder_share);
        assert!(reports.iter().all(|report| report.figures.refused_count > 0));
    });
}

#[test]
fn playback_starts_within_two_seconds_during_a_cell_outage() {
    ["cell-outage@2", "cell-outage@12", "cell-outage@22"].into_par_iter().for_each(|fault| {
        let reports = assert_promises(generate_workload(&build_options(&[fault])).unwrap(), 0.8, fault);
        let startup_p99_s = compute_mean(&reports, |report| report.figures.startup_p99_s);
        let first_p99_s = reports[0].figures.startup_p99_s;
        assert!(first_p99_s < 2.0 && startup_p99_s < 2.0, "{fault}: first {first_p99_s} s, mean {startup_p99_s} s");
    });
}

/// journal/bugs/last-pieces-wait-for-a-dead-bus.md
#[test]
fn last_pieces_of_a_due_segment_do_not_wait_for_a_dead_bus() {
    let reports = assert_promises(generate_workload(&build_options(&["cell-outage@22"])).unwrap(), 0.8, "outage");
    let startup_times_s = Vec::from_iter(reports.iter().map(|report| report.figures.startup_p99_s));
    assert!(startup_times_s.iter().all(|&time_s| time_s < 1.0), "{startup_times_s:?}");
}

/// 160 of a cell's 200 phones request one clip of 250 MB within `spread_s`. The origin can send 2.5 copies in a deadline.
fn build_crowd_workload(storage_bytes: u64, spread_s: f64) -> Workload {
    let mut workload = generate_workload(&GeneratorOptions::from_preset(Preset::Demo)).unwrap();
    (workload.scenario.bus_mbit_s, workload.scenario.origin_mbit_s) = (200.0, 250.0);
    workload.clips = vec![Clip { size_bytes: 250_000_000, duration_s: 100.0, ..workload.clips[0].clone() }];
    workload.phones.iter_mut().for_each(|phone| phone.storage_bytes = storage_bytes);
    let build_request =
        |phone| Event { time_s: spread_s * phone as f64 / 160.0, kind: EventKind::Request { phone, clip: 0 } };
    workload.events = (0..160).map(build_request).collect();
    workload
}

fn assert_crowds_are_served(quotas_bytes: &[u64]) {
    let cases = quotas_bytes.par_iter().flat_map(|&storage_bytes| [(storage_bytes, 0.5), (storage_bytes, 2.0)]);
    cases.for_each(|case| _ = assert_promises(build_crowd_workload(case.0, case.1), 0.9, case));
}

/// The sharers' quotas add up to about 0.3, 0.6 and 0.9 copies of the clip.
#[test]
fn crowd_for_a_partly_cached_clip_is_served_with_a_small_origin() {
    assert_crowds_are_served(&[500_000, 1_000_000, 1_600_000]);
}

#[test]
fn crowd_for_a_barely_cached_clip_is_served_with_a_small_origin() {
    assert_crowds_are_served(&[2_000_000, 2_100_000, 2_200_000]);
}
