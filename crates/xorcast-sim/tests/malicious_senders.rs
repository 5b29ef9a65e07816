//! Malicious senders in a venue whose origin is too small to replace their symbols just before the deadline.

mod support;

use rayon::prelude::*;
use xorcast_proto::Scheme;
use xorcast_workload::*;

use self::support::{SEED_COUNT, assert_promises_and_share};

#[test]
fn malicious_senders_among_few_sharers_or_among_relays_make_no_request_late() {
    let demo = GeneratorOptions { demand: 2.0, ..GeneratorOptions::from_preset(Preset::Demo) };
    let faults = ["mass-opt-out@5", "origin-crash@25"].map(|fault| fault.parse().unwrap()).to_vec();
    let few_sharers = GeneratorOptions { malicious_share: 0.02, corrupt_share: 0.05, faults, ..demo.clone() };
    let relays = GeneratorOptions { malicious_share: 0.1, unplaced_share: 0.2, republish_count: 4, ..demo };
    let cases = [(&few_sharers, 9), (&few_sharers, 13), (&relays, 21), (&relays, 22)];
    cases.into_par_iter().for_each(|(options, seed)| {
        let workload = generate_workload(&GeneratorOptions { seed, ..options.clone() }).unwrap();
        let workload = workload.apply_scale(DEFAULT_SCALE).unwrap();
        assert_promises_and_share(&workload, Scheme::Coded, SEED_COUNT, 0.6, seed);
    });
}
