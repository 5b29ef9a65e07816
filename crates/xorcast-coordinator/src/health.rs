//! Whether this replica can serve, as its monitoring tasks have found.

use std::sync::atomic::{AtomicBool, Ordering};

use tokio::sync::watch;
use xorcast_net::get_timestamp;
use xorcast_proto::{CellId, ReplicaIndex, Timestamp};
use xorcast_rollout::ClockState;

/// What the `replica` thread publishes.
#[derive(Clone, Default, PartialEq)]
pub struct ReplicaView {
    /// The replica has caught up with the replicated state, is not shutting down, and has no wrong clock.
    pub is_ready: bool,
    /// The planners have recently been slow, so bulk work waits.
    pub is_overloaded: bool,
    pub reachable_peers: Vec<ReplicaIndex>,
    pub planned_cells: Vec<CellId>,
}

#[derive(Default)]
pub struct Health {
    pub view: watch::Sender<ReplicaView>,
    pub clock_state: watch::Sender<ClockState>,
    pub is_shutting_down: watch::Sender<bool>,
    /// See [`crate::log_lag`].
    is_lagging: AtomicBool,
    /// See [`crate::commit_stall`].
    is_commit_stalled: AtomicBool,
    replica_count: usize,
}

impl Health {
    pub fn new(replica_count: usize) -> Self {
        Self { replica_count, ..Self::default() }
    }

    pub async fn wait_until_ready(&self) {
        drop(self.view.subscribe().wait_for(|view| view.is_ready).await);
    }

    /// Returns whether this replica and its reachable peers are a majority.
    pub fn has_majority(&self) -> bool {
        self.view.borrow().reachable_peers.len() >= self.replica_count / 2
    }

    /// Returns whether the replica may plan cells and answer requests.
    pub fn is_available(&self) -> bool {
        !*self.is_shutting_down.borrow() && !self.clock_state.borrow().is_wrong() && !self.is_lagging()
    }

    /// Returns a time that has passed by every clock that can be right.
    pub fn get_min_time(&self) -> Timestamp {
        get_timestamp() - self.clock_state.borrow().get_possible_lead()
    }

    pub fn is_lagging(&self) -> bool {
        self.is_lagging.load(Ordering::Relaxed)
    }

    pub fn set_lagging(&self, is_lagging: bool) {
        if self.is_lagging.swap(is_lagging, Ordering::Relaxed) != is_lagging {
            tracing::warn!(is_lagging, "the replica's lag behind the log has changed");
        }
    }

    pub fn is_commit_stalled(&self) -> bool {
        self.is_commit_stalled.load(Ordering::Relaxed)
    }

    pub fn set_commit_stalled(&self, is_stalled: bool) {
        self.is_commit_stalled.store(is_stalled, Ordering::Relaxed);
    }
}
