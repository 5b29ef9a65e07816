//! Promises hold for each seed. A share depends on the seed, so its floor applies to the workload's own seed
//! and to the mean over several.

use rayon::prelude::*;
use xorcast_proto::Scheme;
use xorcast_sim::{SimulationOptions, simulate_without_files};
use xorcast_workload::{Report, Workload};

/// The `seed_count` for a floor that is near the expected share.
pub const SEED_COUNT: u64 = 3;

/// Simulates `workload` with `seed_count` seeds from its own, which vary the radio's losses and every node's random
/// choices. Asserts every promise in each run, and that the first and the mean served share exceed `min_served_share`.
pub fn assert_promises_and_share(
    workload: &Workload,
    scheme: Scheme,
    seed_count: u64,
    min_served_share: f64,
    case: impl std::fmt::Debug,
) -> Vec<Report> {
    let simulate_seed = |offset| {
        let mut workload = workload.clone();
        workload.scenario.seed += offset;
        simulate_without_files(&workload, &SimulationOptions { scheme, ..Default::default() }).unwrap()
    };
    let reports: Vec<_> = (0..seed_count).into_par_iter().map(simulate_seed).collect();
    for (seed, report) in (workload.scenario.seed..).zip(&reports) {
        let has_passed = report.has_passed() && report.verdicts.iter().all(|verdict| verdict.is_checked);
        assert!(has_passed, "{case:?}, scenario seed {seed}:\n{report}");
    }
    let served_share =
        compute_mean(&reports, |report| report.figures.served_share).min(reports[0].figures.served_share);
    assert!(served_share > min_served_share, "{case:?}: served {served_share}; expected more than {min_served_share}");
    reports
}

pub fn compute_mean(reports: &[Report], get_value: impl Fn(&Report) -> f64) -> f64 {
    reports.iter().map(get_value).sum::<f64>() / reports.len() as f64
}
