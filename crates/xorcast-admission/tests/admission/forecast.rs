use proptest::prelude::*;
use xorcast_admission::{ArrivalForecast, ArrivalHistory};
use xorcast_proto::{CellId, Timestamp, VenueParameters};

use crate::fixtures::{FIRST_SECOND, assert_within, build_forecast, build_history, build_parameters};

#[test]
fn no_arrivals_give_no_forecast() {
    assert_eq!(build_forecast(&[]), ArrivalForecast::default());
    assert_eq!(build_forecast(&[0; 30]), ArrivalForecast::default());
    let forecast = ArrivalForecast::new(&ArrivalHistory::default(), &build_parameters(), CellId(0), 0, Timestamp(0));
    assert_eq!(forecast.count_requests(10.0), 0.0);
}

#[test]
fn constant_rate_continues_until_the_configured_end() {
    let forecast = build_forecast(&[5; 30]);
    assert_within(forecast.rate, 5.0, 1e-9);
    assert_within(forecast.duration_s, 90.0 - 30.0, 1e-9);
    assert_within(forecast.count_requests(10.0), 50.0, 1e-6);
    assert_within(forecast.count_requests(1000.0), 300.0, 1e-6);
    assert_eq!(forecast.count_requests(-1.0), 0.0);
}

#[test]
fn burst_beyond_the_configured_end_lasts_as_much_longer_again() {
    assert_within(build_forecast(&[5; 110]).duration_s, 110.0 - 90.0, 1e-9);
}

#[test]
fn burst_ends_when_no_phone_is_idle() {
    let count_requests = |forecast_request_share, phone_count, open_count| {
        let parameters = VenueParameters { forecast_request_share, ..build_parameters() };
        build_forecast(&[5; 30]).limit_to_idle_phones(&parameters, phone_count, open_count).count_requests(1000.0)
    };
    assert_within(count_requests(0.375, 1000, 100), 300.0, 1e-6);
    assert_within(count_requests(0.375, 30, 20), 10.0, 1e-6);
    assert_within(count_requests(2.0, 30, 20), 40.0, 1e-6);
    assert_eq!(count_requests(1.0, 30, 31), 0.0);
}

#[test]
fn background_requests_do_not_start_the_burst() {
    let forecast = build_forecast(&[[1; 60].as_slice(), &[50; 10]].concat());
    assert_within(forecast.rate, 50.0, 1e-9);
    assert_within(forecast.duration_s, 90.0 - 10.0, 1e-9);
}

#[test]
fn partial_first_second_does_not_affect_the_rate() {
    assert_within(build_forecast(&[20, 50, 50, 50]).rate, 50.0, 1e-9);
}

#[test]
fn linear_decline_ends_where_the_rate_reaches_zero() {
    // The rate is 1,000 - 20 t, and the forecast is made one second after t = 29.
    let forecast = build_forecast(&(0..30).map(|second| 1000 - 20 * second).collect::<Vec<_>>());
    assert_within(forecast.rate, 400.0, 5.0);
    assert_within(forecast.duration_s, 20.0, 0.5);
    assert_within(forecast.count_requests(90.0), forecast.rate * forecast.duration_s / 2.0, 1e-6);
}

#[test]
fn rise_is_not_extrapolated_beyond_the_present() {
    let forecast = build_forecast(&(0..30).map(|second| 400 + 20 * second).collect::<Vec<_>>());
    assert_within(forecast.rate, 1000.0, 5.0);
    assert_within(forecast.count_requests(10.0), 10.0 * forecast.rate, 1e-6);
}

#[test]
fn cell_share_combines_its_requests_with_its_share_of_phones() {
    // Cell 0 made all 60 requests. The prior adds 10 requests to each of the 4 cells.
    let (history, now) = build_history(&[6; 10]);
    let get_rate = |cell| ArrivalForecast::new(&history, &build_parameters(), CellId(cell), 100, now).rate;
    assert_within(get_rate(0), 6.0 * 0.7, 1e-9);
    assert_within(get_rate(1), 6.0 * 0.1, 1e-9);
}

#[test]
fn arrivals_older_than_the_history_are_ignored() {
    let (history, _) = build_history(&[6; 10]);
    let now = Timestamp((FIRST_SECOND + 300) * 1_000_000);
    let forecast = ArrivalForecast::new(&history, &VenueParameters::reference(1), CellId(0), 100, now);
    assert_eq!(forecast, ArrivalForecast::default());
}

proptest! {
    #[test]
    fn request_count_is_finite_and_grows_with_the_horizon(
        request_counts in prop::collection::vec(prop_oneof![Just(0_usize), 0..40_usize], 0..300),
        horizon_s in 0.0..200.0,
        extra_s in 0.0..200.0,
    ) {
        let forecast = build_forecast(&request_counts);
        let (shorter, longer) = (forecast.count_requests(horizon_s), forecast.count_requests(horizon_s + extra_s));
        prop_assert!(shorter >= 0.0 && shorter <= longer + 1e-9 && longer.is_finite(), "{forecast:?}");
        prop_assert!(shorter <= forecast.rate * horizon_s + 1e-9, "{forecast:?}");
    }

    #[test]
    fn idle_time_before_a_burst_has_no_effect(
        request_counts in prop::collection::vec(0..40_usize, 1..100),
        idle_s in 1..100_usize,
    ) {
        prop_assert_eq!(build_forecast(&[&vec![0; idle_s], &request_counts[..]].concat()), build_forecast(&request_counts));
    }
}
