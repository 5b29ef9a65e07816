use std::f64::consts::E;

use proptest::collection::vec;
use proptest::prelude::*;
use xorcast_admission::RateMeter;
use xorcast_proto::Timestamp;

use crate::fixtures::assert_near;

fn to_timestamp(time_ms: u64) -> Timestamp {
    Timestamp(1_800_000_000_000_000 + time_ms * 1000)
}

#[test]
fn rate_starts_at_zero_and_decays_with_the_time_constant() {
    let mut meter = RateMeter::new(2.0);
    assert_eq!(meter.get_rate(to_timestamp(1000)), 0.0);
    meter.add_amount(to_timestamp(1000), 10.0);
    let rates = [0, 1000, 3000, 5000].map(|time_ms| meter.get_rate(to_timestamp(time_ms)));
    assert_near(rates, &[5.0, 5.0, 5.0 / E, 5.0 / E / E]);
}

#[test]
fn rate_converges_to_a_constant_input() {
    let mut meter = RateMeter::new(2.0);
    (1..=3000).for_each(|step| meter.add_amount(to_timestamp(10 * step), 3.0));
    let rate = meter.get_rate(to_timestamp(30_000));
    assert!((rate - 300.0).abs() < 1.0, "{rate}");
}

proptest! {
    #[test]
    fn rate_is_the_sum_of_the_decayed_signed_amounts(mut samples in vec((0..10_000u64, -100.0..100.0), 1..30)) {
        samples.sort_by_key(|&(time_ms, _)| time_ms);
        let (mut meter, mut expected) = (RateMeter::new(4.0), 0.0);
        for (time_ms, amount) in samples {
            meter.add_amount(to_timestamp(time_ms), amount);
            expected += amount / 4.0 * (-((10_000 - time_ms) as f64) / 4000.0).exp();
        }
        assert_near([meter.get_rate(to_timestamp(10_000))], &[expected]);
    }
}
