//! The price of airtime: the highest cost, in transmissions, that one more original is worth.
//!
//! A cell serves the most requests if it accepts exactly those below one cost, and is as full as it can safely be.
//! The price is the cost limit at which the forecast requests take the backlog to that target. The target leaves a
//! reserve for chance and for the early segments of later requests, so it rises as their rate falls.
//! journal/price.md gives what each constant gains.

use crate::{ArrivalCounts, ArrivalForecast};

/// The backlog should reach its target within this share of the window.
const HORIZON_SHARE: f64 = 0.65;
/// The target when no more requests come. It exceeds 1, because the backlog leaves out most XORs.
const FINAL_OCCUPANCY: f64 = 1.25;
/// The lowest target. Requests meet few XOR partners below it, and below three quarters of it airtime is free.
const MIN_OCCUPANCY: f64 = 0.58;

/// What a cell can deliver.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    /// Transmissions that reach a receiver per second.
    pub rate: f64,
    /// The longest backlog that the bus may have.
    pub window_s: f64,
    /// The bus's backlog as a share of `window_s`.
    pub occupancy: f64,
}

impl Capacity {
    /// Retries can wait, and take every capacity that they are offered. They leave the reserve to first attempts.
    pub fn has_room_for_retry(self) -> bool {
        self.occupancy <= MIN_OCCUPANCY
    }
}

/// Returns infinity if the cell has room for every forecast request. Those are expected to resemble the `recent` ones.
/// `efficiency` is the measured multiple of the capacity's rate by which the backlog falls.
pub fn compute_price(recent: &ArrivalCounts, forecast: &ArrivalForecast, capacity: Capacity, efficiency: f64) -> f64 {
    let Capacity { rate, window_s, occupancy } = capacity;
    let horizon_s = (HORIZON_SHARE * window_s).min(forecast.duration_s);
    let request_count = forecast.count_requests(horizon_s);
    if request_count <= 0.0 || occupancy < 0.75 * MIN_OCCUPANCY {
        return f64::INFINITY;
    }
    let later_s = HORIZON_SHARE * window_s / 2.0;
    let later_count = forecast.count_requests(horizon_s + later_s) - request_count;
    let later_load = later_count * recent.get_mean_work() / (later_s * rate);
    let target = MIN_OCCUPANCY + (FINAL_OCCUPANCY - MIN_OCCUPANCY) * (-later_load).exp();
    let free_s = horizon_s * efficiency + (target - occupancy) * window_s;
    recent.find_cost_limit(rate * free_s / request_count)
}
