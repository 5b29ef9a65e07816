//! What a replica knows of its link to another.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use xorcast_control::Heartbeat;
use xorcast_proto::Timestamp;

/// The heartbeat connections to and from one peer.
#[derive(Default)]
pub struct PeerLink {
    /// The newest heartbeat for the peer.
    pub heartbeat: watch::Sender<Option<Heartbeat>>,
    pub activity: Mutex<LinkActivity>,
}

#[derive(Clone, Copy, Default)]
pub struct LinkActivity {
    /// The last message on the peer's connection.
    pub received_at: Timestamp,
    /// The last receipt on this replica's connection.
    pub confirmed_at: Timestamp,
    /// The peer's working links according to that receipt; 0 if the peer is not ready.
    pub peer_link_count: usize,
    /// The time from the sending of a heartbeat to that receipt.
    pub round_trip_time: Duration,
    /// The peer's round trip to a majority according to that receipt.
    pub peer_majority_round_trip_time: Option<Duration>,
}
