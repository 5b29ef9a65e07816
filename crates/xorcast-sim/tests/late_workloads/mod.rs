//! Expected failures that each name one workload.

use xorcast_sim::simulate_without_files;
use xorcast_workload::Workload;

use crate::lateness::check_lateness;

/// Some workloads are late with only a third of their scenario seeds, and any change of the product draws those again.
const SCENARIO_SEED_COUNT: usize = 16;

/// Defines one expected failure for each workload, so that none hides the state of another.
macro_rules! define_late_workloads {
    ($message:literal, $($name:ident: $workload:expr,)*) => {$(
        #[test]
        #[should_panic(expected = $message)]
        fn $name() {
            late_workloads::assert_no_lateness(&$workload, $message);
        }
    )*};
}
pub(crate) use define_late_workloads;

/// Panics with `message` at the first scenario seed, from that of `workload` on, that has a late request or play.
pub fn assert_no_lateness(workload: &Workload, message: &str) {
    for seed in (workload.scenario.seed..).take(SCENARIO_SEED_COUNT) {
        let mut workload = workload.clone();
        workload.scenario.seed = seed;
        let report = simulate_without_files(&workload, &Default::default()).unwrap();
        assert!(!check_lateness(&report), "{message}; scenario seed {seed}:\n{report}");
    }
}
