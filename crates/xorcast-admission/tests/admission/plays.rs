//! The price of a cell with plays, and the measured watch times.

use xorcast_admission::*;

const RATE: f64 = 1000.0;

fn create_work(parts: &[(f64, f64)]) -> DueWork {
    let mut work = DueWork::default();
    parts.iter().for_each(|&(due_in_s, count)| work.add_work(due_in_s, count));
    work
}

/// One play arrives in each of the next `duration_s` seconds, with 100 to 2,000 transmissions that are due in 10 s.
fn compute_test_price(accepted: &[(f64, f64)], duration_s: f64) -> f64 {
    let (mut recent, mut forecast) = (ArrivalCounts::default(), ArrivalForecast::default());
    (1..=20).for_each(|index| recent.add_request(f64::from(index) * 100.0, f64::from(index) * 100.0, 0.0));
    (forecast.rate, forecast.duration_s) = (1.0, duration_s);
    let load = PlaybackLoad { accepted_work: create_work(accepted), rate: RATE };
    compute_playback_price(&recent, &forecast, load, &create_work(&[(10.0, 1050.0)]))
}

#[test]
fn accepted_work_that_is_due_late_lowers_the_price_while_plays_arrive() {
    let [light, heavy] = [20_000.0, 45_000.0].map(|count| compute_test_price(&[(55.0, count)], 90.0));
    assert!(heavy < light && light < 2000.0, "{heavy}, {light}");
    assert_eq!(compute_test_price(&[(55.0, 45_000.0)], 5.0), f64::INFINITY);
    assert_eq!(compute_test_price(&[], 90.0), f64::INFINITY);
}

#[test]
fn watch_times_count_open_plays_as_staying() {
    let mut times = WatchTimes::default();
    assert_eq!(times.estimate_survival(0.0, 60.0), 1.0);
    // Half of the fans leave after 5 s. The other plays are still open at 30 s.
    for index in 0..100 {
        let end_s = if index % 2 == 0 { 5 } else { 30 };
        (0..end_s).for_each(|age_s| times.record_watching(age_s.into(), 1.0));
        if index % 2 == 0 {
            times.record_departure(5.0);
        }
    }
    let survival = times.estimate_survival(0.0, 30.0);
    assert!((0.4..0.6).contains(&survival), "{survival}");
    assert_eq!([times.estimate_survival(0.0, 3.0), times.estimate_survival(8.0, 60.0)], [1.0; 2]);
}
