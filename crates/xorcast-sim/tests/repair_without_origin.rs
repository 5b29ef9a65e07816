//! Malicious senders in a venue whose origin cannot supply symbol hashes.

mod support;

use rayon::prelude::*;
use xorcast_proto::Scheme;
use xorcast_workload::*;

use self::support::{SEED_COUNT, assert_promises_and_share};

#[test]
fn every_accepted_request_completes_on_time() {
    // Scale 5 has several stripes.
    let cases = [
        (0.0, 0.02, DEFAULT_SCALE, 31),
        (0.0, 0.1, DEFAULT_SCALE, 32),
        (1.0, 0.02, DEFAULT_SCALE, 33),
        (0.0, 0.02, 5, 34),
    ];
    cases.into_par_iter().for_each(|(origin_mbit_s, malicious_share, scale, seed)| {
        let options = GeneratorOptions {
            demand: 2.0,
            malicious_share,
            ..GeneratorOptions::from_seeded_preset(Preset::Demo, seed)
        };
        let mut workload = generate_workload(&options).unwrap();
        workload.scenario.origin_mbit_s = origin_mbit_s;
        assert_promises_and_share(&workload.apply_scale(scale).unwrap(), Scheme::Coded, SEED_COUNT, 0.7, seed);
    });
}
