//! Predicts one cell's requests from the venue's measured arrivals.
//!
//! The venue's rate continues its recent trend until the burst ends. Only that end comes from the configuration:
//! `forecast_burst_s` after the measured start. A burst that outlasts it is expected to last as much longer again.
//! It also ends when the cell has no phone left that could make a request.

use std::time::Duration;

use xorcast_proto::{CellId, Timestamp, VenueParameters};

use crate::arrivals::{ArrivalHistory, get_second};

/// The reports of a second have committed this long after its end.
const REPORT_DELAY: Duration = Duration::from_millis(300);
/// Time constant of the measurements behind a price: the trend of the arrivals, and a cell's efficiency.
pub const PRICE_MEMORY_S: f64 = 12.0;
/// The prior of the slope: a rate typically changes by its own value in this time.
const TYPICAL_CHANGE_S: f64 = 50.0;
/// A burst starts where the rate rises above this share of its recent value.
const BURST_THRESHOLD: f64 = 0.15;
/// The cell's share of the venue's phones weighs as much as this many of its requests.
const PRIOR_REQUEST_COUNT: f64 = 10.0;

/// Rates are the cell's, in requests per second.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ArrivalForecast {
    pub rate: f64,
    /// Change of `rate` per second.
    slope: f64,
    /// Time until the last request.
    pub duration_s: f64,
}

impl ArrivalForecast {
    pub fn new(
        history: &ArrivalHistory,
        parameters: &VenueParameters,
        cell: CellId,
        phone_count: usize,
        now: Timestamp,
    ) -> Self {
        let second = get_second(now - REPORT_DELAY).saturating_sub(1);
        let age_s = now.seconds_since(Timestamp(second * 1_000_000)) - 0.5;
        let mut counts = history.list_counts(second);
        counts.truncate(find_burst_length(&counts));
        if counts.is_empty() {
            return Self::default();
        }
        let elapsed_s = counts.len() as f64 - 1.0 + age_s;
        // The burst began within its first second.
        counts.truncate((counts.len() - 1).max(1));
        let (level, slope) = fit_trend(&counts);
        let venue_count = history.get_recent().count_requests() as f64;
        let venue_phone_count = f64::from(parameters.cell_count) * f64::from(parameters.phones_per_cell);
        let prior_share = (phone_count.max(1) as f64 / venue_phone_count).min(1.0);
        let share = (history.count_recent(cell) as f64 + PRIOR_REQUEST_COUNT)
            / (venue_count + PRIOR_REQUEST_COUNT / prior_share);
        let rate = (level + slope * age_s).max(0.0);
        let decline_s = if slope < 0.0 { rate / -slope } else { f64::INFINITY };
        Self {
            rate: share * rate,
            // A rise says nothing about its end.
            slope: share * slope.min(0.0),
            duration_s: (parameters.forecast_burst_s - elapsed_s).abs().min(decline_s),
        }
    }

    /// Ends the burst once every one of the cell's phones has an open request, or as many as the venue forecasts for it.
    pub fn limit_to_idle_phones(self, parameters: &VenueParameters, phone_count: usize, open_count: usize) -> Self {
        let max_open_count = phone_count as f64 * parameters.forecast_request_share.max(1.0);
        let remaining_s = (max_open_count - open_count as f64).max(0.0) / self.rate.max(f64::MIN_POSITIVE);
        Self { duration_s: self.duration_s.min(remaining_s), ..self }
    }

    /// Returns the expected requests within `horizon_s`.
    pub fn count_requests(&self, horizon_s: f64) -> f64 {
        let time_s = horizon_s.clamp(0.0, self.duration_s);
        time_s * (self.rate + self.slope * time_s / 2.0)
    }
}

fn list_weights() -> impl Iterator<Item = f64> + Clone {
    std::iter::successors(Some(1.0), |weight| Some(weight * (1.0 - PRICE_MEMORY_S.recip())))
}

/// Returns the seconds since the most likely start of the burst. `counts` has the latest second first.
fn find_burst_length(counts: &[f64]) -> usize {
    // The mean over requests rather than over seconds, which the idle time before a young burst does not lower.
    let sum_powers = |power| counts.iter().zip(list_weights()).map(|(count, weight)| count.powi(power) * weight).sum();
    let [sum, square_sum]: [f64; 2] = [1, 2].map(sum_powers);
    let threshold = BURST_THRESHOLD * square_sum / sum.max(f64::MIN_POSITIVE);
    let (mut excess, mut best) = (0.0, (0.0, 0));
    for (length, count) in (1..).zip(counts) {
        excess += count - threshold;
        best = if excess > best.0 { (excess, length) } else { best };
    }
    best.1
}

/// Returns the rate in the latest second and its slope, by weighted least squares. A slope shrinks towards 0 as far
/// as the Poisson noise of `counts` explains it.
fn fit_trend(counts: &[f64]) -> (f64, f64) {
    let points = (0..).map(|age| -f64::from(age)).zip(counts.iter().copied()).zip(list_weights());
    let sum = |term: &dyn Fn(f64, f64, f64) -> f64| -> f64 {
        points.clone().map(|((time_s, count), weight)| weight * term(time_s, count, weight)).sum()
    };
    let total_weight = sum(&|_, _, _| 1.0);
    let (mean_time_s, mean_count) =
        (sum(&|time_s, _, _| time_s) / total_weight, sum(&|_, count, _| count) / total_weight);
    let spread = sum(&|time_s, _, _| (time_s - mean_time_s).powi(2));
    if spread == 0.0 {
        return (mean_count, 0.0);
    }
    let slope = sum(&|time_s, count, _| (time_s - mean_time_s) * count) / spread;
    let variance = mean_count * sum(&|time_s, _, weight| weight * (time_s - mean_time_s).powi(2)) / spread.powi(2);
    let slope = slope / (1.0 + variance / (mean_count / TYPICAL_CHANGE_S).powi(2).max(f64::MIN_POSITIVE));
    (mean_count - slope * mean_time_s, slope)
}
