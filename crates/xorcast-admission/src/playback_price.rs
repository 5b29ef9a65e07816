//! The price of airtime in a cell that mostly has plays, whose work is due over minutes (journal/streaming.md).
//!
//! At every horizon, the accepted work that players need by then and that of the forecast arrivals must fit the bus.
//! The tightest horizon gives the share of the arriving work that the cell can accept, and so the highest cost.

use crate::{ArrivalCounts, ArrivalForecast};

const HORIZONS_S: [f64; 12] = [1.0, 3.0, 6.0, 10.0, 15.0, 20.0, 30.0, 45.0, 60.0, 90.0, 135.0, 200.0];
/// The work within a shorter horizon varies too much from one arrival to the next to set a price.
const MIN_HORIZON_S: f64 = 15.0;
/// The price counts on this multiple of the measured rate, which includes work ahead that finds few partners.
const RATE_FACTOR: f64 = 1.05;
/// Each horizon leaves this much airtime to the first segments of later arrivals, which meet no partners.
const RESERVED_TIME_S: f64 = 4.0;
/// Airtime is free below this occupancy, at which the bus has not shown its gain yet.
const MIN_OCCUPANCY: f64 = 0.3;

/// For each horizon, the plain transmissions that are due by it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct DueWork([f64; HORIZONS_S.len()]);

impl DueWork {
    pub fn add_work(&mut self, due_in_s: f64, transmission_count: f64) {
        let later = self.0.iter_mut().zip(HORIZONS_S).filter(|&(_, horizon_s)| due_in_s <= horizon_s);
        later.for_each(|(count, _)| *count += transmission_count);
    }

    /// Moves each count by `weight` of its difference to `other`.
    pub fn blend_with(&mut self, other: &Self, weight: f64) {
        self.0.iter_mut().zip(other.0).for_each(|(count, other)| *count += weight * (other - *count));
    }

    /// Returns the work of the `forecast` arrivals that is due by `horizon_s`, if each has this work.
    fn sum_arrivals(&self, forecast: &ArrivalForecast, horizon_s: f64) -> f64 {
        let (mut total_count, mut previous_count, mut previous_s) = (0.0, 0.0, 0.0);
        for (count, due_in_s) in self.0.into_iter().zip(HORIZONS_S) {
            let arrival_count = forecast.count_requests(horizon_s - (previous_s + due_in_s) / 2.0);
            total_count += (count - previous_count) * arrival_count;
            (previous_count, previous_s) = (count, due_in_s);
        }
        total_count
    }
}

/// What a cell's players need.
#[derive(Clone, Copy, Debug)]
pub struct PlaybackLoad {
    pub accepted_work: DueWork,
    /// The plain transmissions that a busy bus finishes per second, with XORs and the origin's help.
    pub rate: f64,
}

/// Returns infinity if the cell has room for every forecast arrival. Those are expected to cost like the `recent` ones,
/// and to have `arrival_work` each.
pub fn compute_playback_price(
    recent: &ArrivalCounts,
    forecast: &ArrivalForecast,
    PlaybackLoad { accepted_work, rate }: PlaybackLoad,
    arrival_work: &DueWork,
) -> f64 {
    let (mut occupancy, mut accepted_share) = (0.0_f64, f64::INFINITY);
    for (count, horizon_s) in accepted_work.0.into_iter().zip(HORIZONS_S).filter(|&(_, time_s)| time_s >= MIN_HORIZON_S)
    {
        occupancy = occupancy.max(count / (rate * horizon_s));
        let free_count = (RATE_FACTOR * rate * (horizon_s - RESERVED_TIME_S) - count).max(0.0);
        let arriving_count = arrival_work.sum_arrivals(forecast, horizon_s).max(1.0);
        accepted_share = accepted_share.min(free_count / arriving_count);
    }
    if occupancy < MIN_OCCUPANCY || accepted_share >= 1.0 {
        return f64::INFINITY;
    }
    recent.find_cost_limit(accepted_share * recent.get_mean_work())
}
