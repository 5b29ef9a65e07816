//! What a replica knows of its link to another.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use xorcast_api::Problem;
use xorcast_control::Heartbeat;
use xorcast_proto::timing::REPLICA_TIMEOUT;
use xorcast_proto::{ReplicaIndex, Timestamp};

/// An admission takes up to seven round trips between replicas, and is refused after 2.4 s.
const MAX_ROUND_TRIP_TIME: Duration = Duration::from_millis(100);
/// A link is slow once every round trip of this period has exceeded [`MAX_ROUND_TRIP_TIME`].
const SLOW_LINK_PERIOD: Duration = Duration::from_secs(5);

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
    /// The first of the consecutive receipts whose round trips have exceeded [`MAX_ROUND_TRIP_TIME`].
    slow_since: Option<Timestamp>,
}

impl LinkActivity {
    pub fn record_round_trip(&mut self, now: Timestamp, heartbeat_sent_at: Timestamp) {
        let slow_since = self.slow_since.filter(|_| now - self.confirmed_at < SLOW_LINK_PERIOD).unwrap_or(now);
        (self.confirmed_at, self.round_trip_time) = (now, now - heartbeat_sent_at);
        self.slow_since = (self.round_trip_time > MAX_ROUND_TRIP_TIME).then_some(slow_since);
    }

    /// Both ends of a link give the same remedy, so that `status` lists it once.
    pub fn find_delay_problem(&self, now: Timestamp, ends: [ReplicaIndex; 2]) -> Option<Problem> {
        self.slow_since.filter(|&since| {
            self.confirmed_at - since >= SLOW_LINK_PERIOD && now - self.confirmed_at < REPLICA_TIMEOUT
        })?;
        let (first, second, time_ms) = (ends[0].min(ends[1]), ends[0].max(ends[1]), self.round_trip_time.as_millis());
        Some(Problem {
            summary: format!(
                "The round trip between replicas {first} and {second} is {time_ms} ms, which delays admissions"
            ),
            remedy: format!(
                "Check the CPU load and the network of replicas {first} and {second}; they need a round trip below {MAX_ROUND_TRIP_TIME:?}"
            ),
        })
    }
}
