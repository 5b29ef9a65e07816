//! Keeps the end of a cell's window for requests that cost little airtime.

use std::collections::VecDeque;

const HISTORY_LENGTH: usize = 128;
/// Requests up to this quantile of cost may fill the whole window.
const FREE_QUANTILE: f64 = 0.4;

/// Ranks each request's expected airtime among those of recent requests.
#[derive(Debug, Default)]
pub struct AirtimePricing {
    recent_costs: VecDeque<f64>,
}

impl AirtimePricing {
    /// Records a request of expected airtime `cost`, and returns the occupancy above which it should be refused.
    ///
    /// The costliest request is still accepted at an occupancy of `1 - reserved_share`, so no clip starves.
    pub fn get_occupancy_limit(&mut self, cost: f64, reserved_share: f64) -> f64 {
        let cheaper_count = self.recent_costs.iter().filter(|&&recent_cost| recent_cost < cost).count();
        let quantile = cheaper_count as f64 / self.recent_costs.len().max(1) as f64;
        if self.recent_costs.len() == HISTORY_LENGTH {
            self.recent_costs.pop_front();
        }
        self.recent_costs.push_back(cost);
        1.0 - reserved_share * ((quantile - FREE_QUANTILE) / (1.0 - FREE_QUANTILE)).max(0.0)
    }
}
