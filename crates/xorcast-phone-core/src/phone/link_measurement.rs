//! Applies the measurements of the phone's link to its timeouts, and reports them and its channel to the planner.

use std::time::Duration;

use xorcast_proto::{ChannelId, Timestamp};

use super::Phone;
use crate::Output;

/// A round trip that exceeds the venue's by more can be an error that gets requests refused.
const MAX_USUAL_EXTRA_DELAY: Duration = Duration::from_millis(200);

impl Phone {
    /// Sets the Wi-Fi channel, or `None` if the phone is on none or cannot tell.
    pub fn set_channel(&mut self, now: Timestamp, channel: Option<ChannelId>, outputs: &mut Vec<Output>) {
        self.reported_channel = channel;
        let channel = channel.filter(|_| self.venue_has_channels);
        if channel != self.get_channel() {
            self.fetcher.set_channel(now, channel, outputs);
            self.send_status_to_planner(outputs);
        }
    }

    /// Returns the channel that the servers are told of. A venue without `channel_mbit_s` has none.
    pub fn get_channel(&self) -> Option<ChannelId> {
        self.fetcher.get_channel()
    }

    /// Sets whether the venue's configuration has `channel_mbit_s`. The initial value is `false`.
    pub fn enable_channels(&mut self, now: Timestamp, is_enabled: bool, outputs: &mut Vec<Output>) {
        self.venue_has_channels = is_enabled;
        self.set_channel(now, self.reported_channel, outputs);
    }

    /// Takes `byte_count` bytes from an origin that have arrived over `duration`, during which a response was incomplete.
    /// Call it before [`Self::handle_origin_response`], so that the planner has the rate before the fetch's result.
    pub fn record_transfer(&mut self, now: Timestamp, byte_count: u64, duration: Duration, outputs: &mut Vec<Output>) {
        self.fetcher.record_transfer(now, byte_count, duration, outputs);
        let piece_bytes = self.config.to_nominal_bytes(self.config.geometry.piece_bytes());
        if self.link_meter.record_transfer(now, byte_count, duration, piece_bytes) {
            self.fetcher.measured_bytes_per_second = self.link_meter.get_bytes_per_second();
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

    /// Like [`Self::record_round_trip`]. Returns whether an echo must confirm `sample`, which includes any wait in the
    /// replica's listen backlog. That is so if it is the first one, or has raised the estimate.
    pub fn record_handshake(&mut self, now: Timestamp, sample: Duration, outputs: &mut Vec<Output>) -> bool {
        let previous = self.link_meter.get_round_trip();
        self.record_round_trip(now, sample, outputs);
        self.link_meter.get_round_trip() > previous
    }

    pub(crate) fn has_long_round_trip(&self) -> bool {
        self.link.extra_delay > MAX_USUAL_EXTRA_DELAY
    }

    /// Takes the time of an echo. It can have waited behind other messages, so it only lowers the round trip. That
    /// corrects a sample which a slow server has raised, also while every request is refused for it.
    pub fn record_echo(&mut self, now: Timestamp, sample: Duration, outputs: &mut Vec<Output>) {
        if self.link_meter.get_round_trip().is_some_and(|round_trip| sample < round_trip) {
            self.record_round_trip(now, sample, outputs);
        }
    }

    /// Returns the whole pieces that the link carries in `duration`, if it has been measured.
    pub(super) fn count_link_pieces(&self, duration: Duration) -> Option<u32> {
        let piece_bytes = self.config.to_nominal_bytes(self.config.geometry.piece_bytes());
        Some((self.link_meter.get_bytes_per_second()? as f64 * duration.as_secs_f64() / piece_bytes as f64) as u32)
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
