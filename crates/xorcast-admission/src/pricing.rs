//! Keeps the end of a cell's window for requests that cost little airtime, as long as such requests are to come.

use std::collections::VecDeque;
use std::time::Duration;

use xorcast_proto::Timestamp;

use crate::RateMeter;

const HISTORY_LENGTH: usize = 128;
/// Requests up to this quantile of cost may fill the whole window.
const FREE_QUANTILE: f64 = 0.4;
/// Time constant of the rate of refused work.
const REFUSAL_MEMORY_S: f64 = 20.0;

/// Ranks each request's expected airtime among those of recent requests.
#[derive(Debug)]
pub struct AirtimePricing {
    recent_costs: VecDeque<f64>,
    /// In windows.
    refused_work: RateMeter,
    burst_ends_at: Timestamp,
}

impl Default for AirtimePricing {
    fn default() -> Self {
        Self {
            recent_costs: VecDeque::new(),
            refused_work: RateMeter::new(REFUSAL_MEMORY_S),
            burst_ends_at: Timestamp(0),
        }
    }
}

pub fn knob(name: &'static str, default: f64) -> f64 {
    thread_local!(static CACHE: std::cell::RefCell<Vec<(&'static str, f64)>> = Default::default());
    CACHE.with_borrow_mut(|c| {
        if let Some(e) = c.iter().find(|e| e.0 == name) {
            return e.1;
        }
        let v = std::env::var(name).map_or(default, |v| v.parse().unwrap());
        c.push((name, v));
        v
    })
}

impl AirtimePricing {
    /// Call for a request that finds the cell idle.
    pub fn start_burst(&mut self, now: Timestamp, forecast_duration: Duration) {
        self.burst_ends_at = now + forecast_duration;
    }

    /// Records that a request for `window_share` of the bus's window has been refused for its price.
    pub fn record_refusal(&mut self, now: Timestamp, window_share: f64) {
        self.refused_work.add_amount(now, window_share);
    }

    /// Records a request of expected airtime `cost`, and returns the occupancy above which it should be refused.
    ///
    /// The costliest request is still accepted at an occupancy of `1 - reserved_share`, so no clip starves. What is
    /// still reserved when the burst ends is wasted, so the reserve is at most the work that would be refused until
    /// then. It returns if the burst outlasts its forecast.
    pub fn get_occupancy_limit(&mut self, now: Timestamp, cost: f64, reserved_share: f64) -> f64 {
        let cheaper_count = self.recent_costs.iter().filter(|&&recent_cost| recent_cost < cost).count();
        let quantile = cheaper_count as f64 / self.recent_costs.len().max(1) as f64;
        if self.recent_costs.len() == HISTORY_LENGTH {
            self.recent_costs.pop_front();
        }
        self.recent_costs.push_back(cost);
        let time_left_s = self.burst_ends_at.seconds_since(now).abs();
        let fillable_share = (self.refused_work.get_rate(now) * knob("FILL", 0.5))
            .max(reserved_share / knob("RAMP", 25.0))
            * time_left_s;
        let free = knob("FREEQ", FREE_QUANTILE);
        1.0 - reserved_share.min(fillable_share) * ((quantile - free) / (1.0 - free)).max(0.0).powf(knob("QEXP", 1.0))
    }
}
