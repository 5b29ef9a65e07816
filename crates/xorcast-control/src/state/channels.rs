//! The Wi-Fi channels: the claims of the open requests, and the rates that the origins have measured.

use xorcast_admission::{ChannelClaim, ChannelLoad, ChannelReport, CommittedChannels};
use xorcast_api::ChannelStatus;
use xorcast_proto::{ChannelId, RequestId, Timestamp, VenueParameters, to_bytes_per_second};

use super::VenueState;

impl VenueState {
    pub(crate) fn get_channel_ledger(&self) -> CommittedChannels<'_> {
        let origins = self.origin_health.iter().filter(|origin| origin.is_alive);
        CommittedChannels {
            ledger: &self.channel_ledger,
            measured_rates: origins.map(|origin| &origin.channel_rates).collect(),
        }
    }

    /// Returns the channel of each seat that has one.
    pub fn get_seat_channels(&self) -> &std::collections::BTreeMap<String, ChannelId> {
        &self.seat_channels
    }

    /// Lists the channels in the order of their IDs.
    pub fn list_channels(&self, now: Timestamp, parameters: &VenueParameters) -> Vec<ChannelStatus> {
        let to_mbit_s = |bytes_per_second: u64| bytes_per_second as f64 / to_bytes_per_second(1.0);
        let describe_load = |load: ChannelLoad| ChannelStatus {
            channel: load.channel,
            configured_mbit_s: parameters.channel_mbit_s,
            measured_mbit_s: self.get_measured_rate(load.channel).map(to_mbit_s),
            booked_mbit_s: to_mbit_s(load.bytes_per_second),
            open_request_count: load.request_count,
            refused_count: load.refused_count,
        };
        self.channel_ledger.list_loads(now).map(describe_load).collect()
    }

    pub(super) fn get_measured_rate(&self, channel: ChannelId) -> Option<u64> {
        self.get_channel_ledger().get_measured_rate(channel)
    }

    pub(super) fn record_claims<'a>(&mut self, claims: impl IntoIterator<Item = (&'a RequestId, &'a ChannelClaim)>) {
        for (&request, claim) in claims {
            if self.is_request_resumable(request) {
                self.channel_ledger.record_claim(request, claim);
            }
        }
    }

    pub(super) fn record_channel_report(&mut self, report: &ChannelReport) {
        self.record_claims(report.claims.iter().map(|(request, claim)| (request, claim)));
        report.refused_counts.iter().for_each(|(&channel, &count)| self.channel_ledger.add_refusals(channel, count));
    }
}
