//! The state of the venue's Wi-Fi channels.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use xorcast_proto::ChannelId;

/// One channel on which a phone has needed the origins in the current match. All replicas have the same figures.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct ChannelStatus {
    pub channel: ChannelId,
    pub configured_mbit_s: f64,
    /// The goodput that other traffic leaves, while an origin measures less than the configured one.
    pub measured_mbit_s: Option<f64>,
    /// The lowest constant rate that meets the deadlines of the accepted requests.
    pub booked_mbit_s: f64,
    pub open_request_count: usize,
    /// The requests of the current match that got no rendition because the channel was full.
    pub refused_count: u64,
}
