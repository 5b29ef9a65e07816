//! Measurements that the drivers record as they run. `api::exposition` adds those of the state machines.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::Histogram;

const DURATION_BUCKETS_S: [f64; 16] =
    [0.0001, 0.00025, 0.0005, 0.001, 0.002, 0.003, 0.005, 0.0075, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5];

pub struct Metrics {
    pub commit_seconds: Histogram,
    pub round_planning_seconds: Histogram,
    pub round_delay_seconds: Histogram,
    pub transmission_count: Counter,
    pub order_count: Counter,
    pub failed_handshake_count: Counter,
}

impl Default for Metrics {
    fn default() -> Self {
        Self {
            commit_seconds: Histogram::new(DURATION_BUCKETS_S),
            round_planning_seconds: Histogram::new(DURATION_BUCKETS_S),
            round_delay_seconds: Histogram::new(DURATION_BUCKETS_S),
            transmission_count: Counter::default(),
            order_count: Counter::default(),
            failed_handshake_count: Counter::default(),
        }
    }
}
