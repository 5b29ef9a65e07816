//! Detects that this replica no longer writes or applies the log as the others do, for example because its disk stalls.
//!
//! Such a replica still exchanges heartbeats, but its proposals get their responses too late to admit a request. The
//! comparison is with a majority of others, so a stall that all replicas share makes none of them unavailable.

use std::time::Duration;

use xorcast_net::{get_timestamp, sleep_until};
use xorcast_raft::RaftNode;

use crate::health::Health;
use crate::peers::Peers;
use crate::surveys::Surveys;
use crate::venue::SharedVenue;

/// Durations are counted in polls, so that a suspension of the process counts as one.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A replica lags if it needs more polls than this to reach the majority's index.
const MAX_CATCH_UP_POLL_COUNT: usize = 20;
/// A lag ends after this many polls without a sign of it, so that the cells do not return between two slow writes.
const RECOVERY_POLL_COUNT: usize = 30;
/// A replica lags while a write has taken longer than this.
const MAX_WRITE_DURATION: Duration = Duration::from_millis(1500);
/// Another replica's disk works if its write is shorter. During a shared stall, even a sample that is 1 s old exceeds it.
const MAX_PEER_WRITE_S: f64 = 0.3;

pub async fn monitor_log_lag(health: &Health, surveys: &Surveys, peers: &Peers, raft: &RaftNode<SharedVenue>) {
    let (mut target_index, mut catch_up_poll_count, mut remaining_poll_count) = (0, 0, 0);
    loop {
        // The heartbeats wake the thread at these times anyway.
        sleep_until(get_timestamp().find_next_multiple(POLL_INTERVAL)).await;
        // Without a majority, the cause is the network, and the replica plans only for phones that reach no other.
        let Some(majority_index) = find_majority_index(surveys, peers).filter(|_| health.has_majority()) else {
            (target_index, remaining_poll_count) = (0, 0);
            health.set_lagging(false);
            continue;
        };
        if raft.get_status().applied_log_index >= target_index.min(majority_index) {
            (target_index, catch_up_poll_count) = (majority_index, 0);
        }
        catch_up_poll_count += 1;
        let has_lag = catch_up_poll_count > MAX_CATCH_UP_POLL_COUNT || raft.get_write_duration() > MAX_WRITE_DURATION;
        remaining_poll_count = if has_lag { RECOVERY_POLL_COUNT } else { remaining_poll_count.saturating_sub(1) };
        health.set_lagging(remaining_poll_count > 0);
    }
}

/// Returns the highest log index that a majority has applied, among the other replicas that are ready and can write.
fn find_majority_index(surveys: &Surveys, peers: &Peers) -> Option<u64> {
    let survey = surveys.replicas.borrow();
    let others = survey.list_samples().filter(|&(index, _)| index != usize::from(peers.own_index.0));
    let reports = others.map(|(_, sample)| &sample.report);
    let reports = reports.filter(|report| report.is_ready && report.log_write_s < MAX_PEER_WRITE_S);
    let mut indexes = Vec::from_iter(reports.map(|report| report.applied_log_index));
    indexes.sort_unstable();
    indexes.into_iter().nth_back(peers.count_replicas() / 2)
}
