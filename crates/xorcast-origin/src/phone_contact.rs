//! Which origins the phones reach, as far as their connections to this one show it.

use std::sync::Mutex;

use xorcast_net::get_timestamp;
use xorcast_proto::timing::ORIGIN_TIMEOUT;
use xorcast_proto::{ChannelId, PhoneId, Timestamp, list_origins};
use xorcast_rollout::NodeReport;

use crate::lock_mutex;

pub struct PhoneContact {
    origin_index: usize,
    /// By origin index: [`NodeReport::reached_at`] for this origin, and [`NodeReport::failover_times`] for the others.
    times: Mutex<Vec<Option<Timestamp>>>,
}

impl PhoneContact {
    pub fn new(origin_index: usize, origin_count: usize) -> Self {
        Self { origin_index, times: Mutex::new(vec![None; origin_count]) }
    }

    pub fn record_request(&self) {
        lock_mutex(&self.times)[self.origin_index] = Some(get_timestamp());
    }

    /// A phone connects to another origin than its first only after that has failed it.
    pub fn record_connection(&self, phone: PhoneId, channel: Option<ChannelId>) {
        let mut times = lock_mutex(&self.times);
        let first_origin = list_origins(phone, channel, times.len())[0];
        times[first_origin] = Some(get_timestamp() - 2 * ORIGIN_TIMEOUT);
        times[self.origin_index] = Some(get_timestamp());
    }

    pub fn add_to_report(&self, report: &mut NodeReport) {
        report.failover_times.clone_from(&lock_mutex(&self.times));
        report.reached_at = report.failover_times[self.origin_index].take();
    }
}
