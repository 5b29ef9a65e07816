//! A crowd whose planner lacks CPU time (journal/overload.md).

use xorcast_sim::{SimulationOptions, simulate_without_files};
use xorcast_workload::*;

/// Returns the served and the played share. The cell needs about 0.1 cores for its full shares.
fn simulate_crowd(planner_cores: f64) -> (f64, f64) {
    let options = GeneratorOptions {
        seed: 7101,
        cell_count: 1,
        first_half_s: 30.0,
        low_rendition_ratio: 0.125,
        suspended_share: 0.65,
        min_suspension_share: 1.0,
        ..GeneratorOptions::from_preset(Preset::Crowd)
    };
    let workload = generate_workload(&options).unwrap().apply_scale(200).unwrap();
    let options = SimulationOptions { planner_cores: Some(planner_cores), ..SimulationOptions::default() };
    let report = simulate_without_files(&workload, &options).unwrap();
    assert!(report.has_passed() && report.figures.startup_p99_s < 10.0, "{report}");
    (report.figures.served_share, report.figures.played_share)
}

#[test]
fn nearly_everybody_plays_with_three_quarters_of_the_cpu_time() {
    let shares @ (served_share, played_share) = simulate_crowd(0.075);
    assert!(served_share > 0.4 && played_share > 0.95, "{shares:?}");
}

#[test]
fn most_play_with_half_of_the_cpu_time() {
    let shares @ (served_share, played_share) = simulate_crowd(0.05);
    assert!(served_share > 0.2 && played_share > 0.75, "{shares:?}");
}
