//! Detects that the cluster commits nothing although the replicas exchange heartbeats, for example because most disks stall.
//!
//! The result is only reported. Unlike [`crate::log_lag`], it moves no cell, because no other replica would do better.

use std::time::Duration;

use xorcast_net::{get_timestamp, sleep_until};
use xorcast_raft::RaftNode;

use crate::health::Health;
use crate::venue::SharedVenue;

pub const COMMIT_STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Durations are counted in polls, so that a suspension of the process counts as one.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub async fn monitor_commit_stall(health: &Health, raft: &RaftNode<SharedVenue>) {
    let (mut applied_log_index, mut stall_duration) = (0, Duration::ZERO);
    loop {
        // The heartbeats wake the thread at these times anyway.
        sleep_until(get_timestamp().find_next_multiple(POLL_INTERVAL)).await;
        let previous_index = std::mem::replace(&mut applied_log_index, raft.get_status().applied_log_index);
        // The other causes have their own reports.
        let is_ready = health.view.borrow().is_ready;
        let is_serving = is_ready && health.has_majority() && !health.is_lagging();
        let is_waiting = is_serving && applied_log_index == previous_index && raft.is_awaiting_quorum();
        stall_duration = if is_waiting { stall_duration + POLL_INTERVAL } else { Duration::ZERO };
        health.set_commit_stalled(stall_duration >= COMMIT_STALL_TIMEOUT);
    }
}
