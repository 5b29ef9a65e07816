use proptest::prelude::*;
use xorcast_admission::{ArrivalCounts, ArrivalForecast, Capacity, compute_price};

use crate::fixtures::{assert_within, build_counts, build_forecast};

/// With this window, the horizon is 13 s, and the later requests are those of the next 6.5 s.
const CAPACITY: Capacity = Capacity { rate: 1000.0, window_s: 20.0, occupancy: 1.0 };

/// Returns a forecast of `rate` requests per second for `duration_s`.
fn build_constant_forecast(rate: f64, duration_s: f64) -> ArrivalForecast {
    let mut forecast = ArrivalForecast::default();
    (forecast.rate, forecast.duration_s) = (rate, duration_s);
    forecast
}

/// Returns the price at which `accepted_share` of the class that starts at `cost` is accepted.
fn interpolate_price(cost: f64, accepted_share: f64) -> f64 {
    cost * (accepted_share / 12.0).exp2()
}

#[test]
fn price_is_infinite_without_scarcity() {
    let (recent, overload) = (build_counts(&[1024.0]), build_constant_forecast(100.0, 60.0));
    assert!(compute_price(&recent, &overload, CAPACITY, 1.0).is_finite());
    assert_eq!(compute_price(&recent, &overload, Capacity { occupancy: 0.28, ..CAPACITY }, 1.0), f64::INFINITY);
    assert_eq!(compute_price(&recent, &ArrivalForecast::default(), CAPACITY, 1.0), f64::INFINITY);
    assert_eq!(compute_price(&recent, &build_constant_forecast(0.1, 60.0), CAPACITY, 1.0), f64::INFINITY);
    assert_eq!(compute_price(&ArrivalCounts::default(), &overload, CAPACITY, 1.0), f64::INFINITY);
}

#[test]
fn last_requests_fill_the_backlog_to_the_final_occupancy() {
    // 10 s + (1.25 - 1) * 20 s carry 15,000 transmissions. Of 40 requests, 20 take 256 each and 20 would take 1,024.
    let price = compute_price(&build_counts(&[256.0, 1024.0]), &build_constant_forecast(4.0, 10.0), CAPACITY, 1.0);
    assert_within(price, interpolate_price(1024.0, (15_000.0 - 20.0 * 256.0) / (20.0 * 1024.0)), 1e-6);
}

#[test]
fn later_requests_that_fill_the_bus_lower_the_target_by_a_factor_of_e() {
    // The 13 requests of the horizon get 13 s + (0.58 + (1.25 - 0.58) / e - 1) * 20 s.
    let capacity = Capacity { rate: 1024.0, ..CAPACITY };
    let price = compute_price(&build_counts(&[1024.0]), &build_constant_forecast(1.0, 60.0), capacity, 1.0);
    assert_within(price, interpolate_price(1024.0, (4.6 + 13.4 / std::f64::consts::E) / 13.0), 1e-6);
}

#[test]
fn overload_lowers_the_target_only_to_the_minimum_occupancy() {
    // The 260 requests of the horizon get 1.5 * 13 s + (0.58 - 1) * 20 s.
    let price = compute_price(&build_counts(&[1024.0]), &build_constant_forecast(20.0, 60.0), CAPACITY, 1.5);
    assert_within(price, interpolate_price(1024.0, 11_100.0 / (260.0 * 1024.0)), 1e-6);
}

#[test]
fn base_work_is_reserved_before_any_original() {
    let mut recent = ArrivalCounts::default();
    recent.add_request(1024.0, 1024.0, 119.0);
    // Each of 40 requests gets 375 transmissions, of which 256 remain for its original.
    let price = compute_price(&recent, &build_constant_forecast(4.0, 10.0), CAPACITY, 1.0);
    assert_within(price, interpolate_price(1024.0, 0.25), 1e-6);
}

#[test]
fn cell_without_free_airtime_prices_at_the_cheapest_class() {
    let capacity = Capacity { occupancy: 3.0, ..CAPACITY };
    assert_within(
        compute_price(&build_counts(&[256.0, 1024.0]), &build_forecast(&[5; 30]), capacity, 1.0),
        256.0,
        1e-6,
    );
}

proptest! {
    #[test]
    fn price_falls_with_occupancy_and_rises_with_efficiency(
        costs in prop::collection::vec(1.0..1e4, 1..50),
        (rate, duration_s) in (0.0..20.0, 0.0..90.0),
        (occupancy, efficiency) in (0.0..1.5, 0.5..3.0),
        increase in 0.0..1.0,
    ) {
        let (recent, forecast) = (build_counts(&costs), build_constant_forecast(rate, duration_s));
        let get_price =
            |occupancy, efficiency| compute_price(&recent, &forecast, Capacity { occupancy, ..CAPACITY }, efficiency);
        let price = get_price(occupancy, efficiency);
        prop_assert!(price >= 16.0);
        prop_assert!(get_price(occupancy + increase, efficiency) <= price);
        prop_assert!(get_price(occupancy, efficiency + increase) >= price);
    }

    #[test]
    fn price_falls_with_the_request_rate(
        costs in prop::collection::vec(1.0..1e4, 1..50),
        (rate, duration_s) in (0.0..20.0, 0.0..90.0),
        occupancy in 0.0..1.5,
        increase in 0.0..20.0,
    ) {
        let (recent, capacity) = (build_counts(&costs), Capacity { occupancy, ..CAPACITY });
        let get_price = |rate| compute_price(&recent, &build_constant_forecast(rate, duration_s), capacity, 1.0);
        prop_assert!(get_price(rate + increase) <= get_price(rate));
    }
}
