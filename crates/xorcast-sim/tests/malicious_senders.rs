//! Malicious senders in a venue whose origin is too small to replace their symbols just before the deadline.

use rayon::prelude::*;
use xorcast_sim::{SimulationOptions, simulate_without_files};
use xorcast_workload::*;

#[test]
fn liars_among_few_sharers_or_among_relays_make_no_request_late() {
    let demo = GeneratorOptions { demand: 2.0, ..GeneratorOptions::from_preset(Preset::Demo) };
    let faults = ["mass-opt-out@5", "origin-crash@25"].map(|fault| fault.parse().unwrap()).to_vec();
    let few_sharers = GeneratorOptions { malicious_share: 0.02, corrupt_share: 0.05, faults, ..demo.clone() };
    let relays = GeneratorOptions { malicious_share: 0.1, unplaced_share: 0.2, republish_count: 4, ..demo };
    let cases = [(&few_sharers, 9), (&few_sharers, 13), (&relays, 21), (&relays, 22)];
    cases.into_par_iter().for_each(|(options, seed)| {
        let workload = generate_workload(&GeneratorOptions { seed, ..options.clone() }).unwrap();
        let workload = workload.apply_scale(DEFAULT_SCALE).unwrap();
        let report = simulate_without_files(&workload, &SimulationOptions::default()).unwrap();
        assert!(report.has_passed() && report.figures.served_share > 0.6, "seed {seed}:\n{report}");
    });
}
