//! A crowd whose planner lacks CPU time (journal/overload.md).

mod lateness;

use lateness::check_lateness;
use xorcast_sim::{SimulationOptions, simulate_without_files};
use xorcast_workload::*;

/// The cell needs about 0.1 cores for its full shares.
fn simulate_crowd(planner_cores: f64, suspended_share: f64) -> Report {
    let options = GeneratorOptions {
        seed: 7101,
        cell_count: 1,
        first_half_s: 30.0,
        low_rendition_ratio: 0.125,
        suspended_share,
        min_suspension_share: 1.0,
        ..GeneratorOptions::from_preset(Preset::Crowd)
    };
    let workload = generate_workload(&options).unwrap().apply_scale(200).unwrap();
    let options = SimulationOptions { planner_cores: Some(planner_cores), ..SimulationOptions::default() };
    simulate_without_files(&workload, &options).unwrap()
}

/// Returns the served and the played share, after asserting every promise.
fn measure_shares(planner_cores: f64) -> (f64, f64) {
    let report = simulate_crowd(planner_cores, 0.65);
    assert!(report.has_passed() && report.figures.startup_p99_s < 10.0, "{report}");
    (report.figures.served_share, report.figures.played_share)
}

#[test]
fn nearly_everybody_plays_with_three_quarters_of_the_cpu_time() {
    let shares @ (served_share, played_share) = measure_shares(0.075);
    assert!(served_share > 0.4 && played_share > 0.95, "{shares:?}");
}

#[test]
fn most_play_with_half_of_the_cpu_time() {
    let shares @ (served_share, played_share) = measure_shares(0.05);
    assert!(served_share > 0.2 && played_share > 0.75, "{shares:?}");
}

/// journal/bugs/full-venue-misses-deadlines.md
#[test]
#[should_panic(expected = "known bug: late with a fifth of the CPU time")]
fn accepted_requests_are_on_time_with_a_fifth_of_the_cpu_time() {
    let report = simulate_crowd(0.02, 0.0);
    assert!(!check_lateness(&report), "known bug: late with a fifth of the CPU time:\n{report}");
}
