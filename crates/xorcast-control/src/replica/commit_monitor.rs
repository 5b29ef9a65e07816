//! Detects that this replica cannot commit although a majority can, for example because only its datagrams arrive.
//!
//! A replica with an unanswered admission is *stalled*. It and its peers then propose *probes*, which change no state.
//! A leader without CPU time or without a quorum delays every replica's probes, and packet loss also drops heartbeats,
//! so neither of them makes a replica give up its cells.

use std::time::Duration;

use xorcast_proto::Timestamp;
use xorcast_proto::timing::COMMIT_TIMEOUT;

use crate::interface::CommitStatus;

/// A probe counts as committed only if its response precedes the next one.
const PROBE_INTERVAL: Duration = Duration::from_millis(300);

xorcast_proto::impl_value_enum!(CommitStatus, Unknown);

#[derive(Default)]
pub(super) struct CommitMonitor {
    pub(super) is_stalled: bool,
    /// A majority has committed for [`COMMIT_TIMEOUT`] during the stall, and has not stalled since.
    pub(super) is_cut_off: bool,
    /// The start of the stall's part in which a majority has committed, and no heartbeat was lost.
    majority_commits_since: Option<Timestamp>,
    probe_serial: Option<u64>,
    next_probe_at: Timestamp,
    committing_until: Timestamp,
}

impl CommitMonitor {
    pub(super) fn get_status(&self, now: Timestamp) -> CommitStatus {
        match self.is_stalled {
            true => CommitStatus::Stalled,
            false if now < self.committing_until => CommitStatus::Committing,
            false => CommitStatus::Unknown,
        }
    }

    pub(super) fn is_probe_due(&self, now: Timestamp, peers: &[CommitStatus]) -> bool {
        now >= self.next_probe_at && (self.is_stalled || peers.contains(&CommitStatus::Stalled))
    }

    pub(super) fn record_probe(&mut self, now: Timestamp, serial: u64) {
        (self.probe_serial, self.next_probe_at) = (Some(serial), now + PROBE_INTERVAL);
    }

    /// Any response ends a stall, even a late one.
    pub(super) fn record_commit(&mut self, now: Timestamp, serial: u64) {
        (self.is_stalled, self.is_cut_off, self.majority_commits_since) = (false, false, None);
        if self.probe_serial == Some(serial) {
            self.committing_until = now + 2 * PROBE_INTERVAL;
        }
    }

    /// Also interrupts [`CommitStatus::Committing`], because a stalled peer cannot see the loss of its own heartbeats.
    pub(super) fn record_heartbeat_loss(&mut self) {
        (self.majority_commits_since, self.committing_until) = (None, Timestamp(0));
    }

    /// `peers` has the status of each reachable peer.
    pub(super) fn compare_with_peers(&mut self, now: Timestamp, peers: &[CommitStatus], replica_count: u8) {
        let count_peers = |expected| peers.iter().filter(|&&status| status == expected).count();
        let is_majority = |count| 2 * count > usize::from(replica_count);
        let is_behind = self.is_stalled && is_majority(count_peers(CommitStatus::Committing));
        self.majority_commits_since = is_behind.then(|| self.majority_commits_since.unwrap_or(now));
        self.is_cut_off &= is_majority(peers.len() - count_peers(CommitStatus::Stalled));
        self.is_cut_off |= self.majority_commits_since.is_some_and(|since| now - since >= COMMIT_TIMEOUT);
    }
}
