//! Applies the measurements of the phone's link to its timeouts, and reports them to the planner.

use std::time::Duration;

use xorcast_proto::Timestamp;

use super::Phone;
use crate::Output;

impl Phone {
    /// Takes `byte_count` bytes from an origin that have arrived over `duration`, during which a response was incomplete.
    /// Call it before [`Self::handle_origin_response`], so that the planner has the rate before the fetch's result.
    pub fn record_transfer(&mut self, now: Timestamp, byte_count: u64, duration: Duration, outputs: &mut Vec<Output>) {
        let piece_bytes = self.config.to_nominal_bytes(self.config.geometry.piece_bytes());
        if self.link_meter.record_transfer(now, byte_count, duration, piece_bytes) {
            self.send_status_to_planner(outputs);
        }
    }

    /// Takes the time of one exchange with a server. A driver passes a third of each replica's handshake.
    pub fn record_round_trip(&mut self, now: Timestamp, sample: Duration, outputs: &mut Vec<Output>) {
        if self.link_meter.record_round_trip(now, sample) {
            self.fetcher.measured_round_trip = self.link_meter.get_round_trip();
            self.link.extra_delay = sample.saturating_sub(self.config.control_rtt);
            self.send_status_to_planner(outputs);
        }
    }

    pub(super) fn remove_expired_rate(&mut self, now: Timestamp, outputs: &mut Vec<Output>) {
        if self.link_meter.remove_expired_rate(now) {
            self.send_status_to_planner(outputs);
        }
    }

    /// Any other replica gets the status when it becomes the planner.
    fn send_status_to_planner(&self, outputs: &mut Vec<Output>) {
        self.link.get_planner().inspect(|&planner| self.send_status(planner, outputs));
    }
}
