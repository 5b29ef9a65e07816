//! The failure detector. It is independent of the log, so a takeover does not wait for an election.
//!
//! A peer is *reachable* while it acknowledges recent heartbeats, which requires both directions of the link.
//! A replica is *eligible* to plan while it is available and reaches a majority. Peers relay eligibility by one hop,
//! so two replicas that have lost only the link between them do not compete for a cell.
//!
//! A failure silences one peer for good. If several peers are late at once, or a silent one returns quickly, the cause
//! is congestion, which takeovers would worsen, so a longer timeout applies. For the same reason, phones' reports do not
//! replace a planner whose replica says that it is overloaded. A planner that hangs stops saying so.
//! A replica that its machine starves of CPU gives up its cells instead, as long as all others are eligible.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use xorcast_proto::timing::{REPLICA_HEARTBEAT_INTERVAL, REPLICA_TIMEOUT};
use xorcast_proto::{CellId, ReplicaIndex, Timestamp};

use super::commit_monitor::CommitMonitor;
use super::lost_connections::LostConnections;
use super::planner_tables::{PlannerTable, TableCopy};
use crate::interface::CommitStatus;
use crate::{CellInput, ControlConfig, Heartbeat, Output, OwnershipView, PlannerSummary, list_successors};

/// A replica that has just become eligible claims no cell until the others have had this long to report theirs.
const SETTLING_DELAY: Duration = REPLICA_HEARTBEAT_INTERVAL.saturating_mul(3);

/// A replica gives up its cells when only its peers have reached the leader for this long: it can admit no request.
const LEADER_LINK_TIMEOUT: Duration = Duration::from_millis(500);

/// A peer whose newest acknowledgment is this old is late.
const LATE_AGE: Duration = Duration::from_millis(230);
/// A heartbeat is missing between two that were sent this far apart: two intervals, less the jitter of a timer.
const MIN_HEARTBEAT_GAP: Duration = Duration::from_millis(90);
/// Replaces [`REPLICA_TIMEOUT`] during congestion.
const CONGESTED_TIMEOUT: Duration = Duration::from_millis(1500);
/// Congestion is assumed for this long after a delayed heartbeat.
const CONGESTION_MEMORY: Duration = Duration::from_secs(4);
/// A replica says that it is overloaded for this long after the last sign.
const OVERLOAD_MEMORY: Duration = Duration::from_secs(2);
/// A peer that has been overloaded this recently has no room for further cells, even if shedding has relieved it.
const PEER_OVERLOAD_MEMORY: Duration = Duration::from_secs(10);
/// A starved replica plans no cell for this long. Without cells, it cannot measure whether the shortage has ended.
const STARVATION_MEMORY: Duration = Duration::from_secs(60);

pub(super) struct FailureDetector {
    config: Arc<ControlConfig>,
    started_at: Timestamp,
    pub(super) is_available: bool,
    pub(super) is_leader: bool,
    pub(super) planners: PlannerTable,
    peer_planners: BTreeMap<ReplicaIndex, TableCopy>,
    pub(super) reporting_origins: Vec<u8>,
    pub(super) lost_connections: LostConnections,
    pub(super) commits: CommitMonitor,
    pub(super) next_heartbeat_at: Timestamp,
    /// The newest heartbeat of each peer.
    heartbeats: BTreeMap<ReplicaIndex, Heartbeat>,
    eligible_since: Option<Timestamp>,
    leader_lost_since: Option<Timestamp>,
    /// For each peer whose heartbeats have been delayed.
    congested_until: BTreeMap<ReplicaIndex, Timestamp>,
    pub(super) overloaded_until: Timestamp,
    peers_overloaded_until: Timestamp,
    starved_until: Timestamp,
    /// Acknowledgments from before this time expired while a majority's did not. A longer timeout does not renew them.
    expired_before: Timestamp,
    /// What each cell's controller was last told.
    views: Vec<OwnershipView>,
}

impl FailureDetector {
    pub(super) fn new(config: Arc<ControlConfig>, now: Timestamp) -> Self {
        Self {
            started_at: now,
            is_available: true,
            is_leader: false,
            planners: PlannerTable::new(now),
            peer_planners: BTreeMap::new(),
            reporting_origins: Vec::new(),
            lost_connections: LostConnections::default(),
            commits: CommitMonitor::default(),
            next_heartbeat_at: now,
            heartbeats: BTreeMap::new(),
            eligible_since: None,
            leader_lost_since: None,
            congested_until: BTreeMap::new(),
            overloaded_until: now,
            peers_overloaded_until: now,
            starved_until: now,
            expired_before: Timestamp::default(),
            views: vec![OwnershipView::default(); config.parameters.cell_count as usize],
            config,
        }
    }

    pub(super) fn record_overload(&mut self, now: Timestamp) {
        self.overloaded_until = now + OVERLOAD_MEMORY;
    }

    /// A takeover helps only open requests, and only if no other replica is overloaded too.
    pub(super) fn record_starvation(&mut self, now: Timestamp) {
        if self.planners.get_summaries().values().any(|planner| planner.has_open_requests)
            && now >= self.peers_overloaded_until
        {
            self.starved_until = now + STARVATION_MEMORY;
        }
    }

    pub(super) fn is_reachable(&self, now: Timestamp, replica: ReplicaIndex) -> bool {
        replica == self.config.replica || self.list_reachable_peers(now).any(|peer| peer.sender == replica)
    }

    pub(super) fn has_majority(&self, now: Timestamp) -> bool {
        2 * (self.list_reachable_peers(now).count() + 1) > self.config.replica_count.into()
    }

    pub(super) fn is_commit_probe_due(&self, now: Timestamp) -> bool {
        self.commits.is_probe_due(now, &self.list_commit_statuses(now)) && self.has_majority(now)
    }

    fn list_commit_statuses(&self, now: Timestamp) -> Vec<CommitStatus> {
        self.list_reachable_peers(now).map(|peer| peer.commit_status).collect()
    }

    pub(super) fn is_origin_reporting_to_peer(&self, now: Timestamp, origin_index: u8) -> bool {
        self.list_reachable_peers(now).any(|peer| peer.reporting_origins.contains(&origin_index))
    }

    pub(super) fn handle_heartbeat(&mut self, now: Timestamp, heartbeat: Heartbeat, outputs: &mut Vec<Output>) {
        let sender = heartbeat.sender;
        let is_reordered =
            self.list_reachable_peers(now).any(|peer| peer.sender == sender && peer.sent_at > heartbeat.sent_at);
        if sender != self.config.replica && sender.0 < self.config.replica_count && !is_reordered {
            // The peer would seem to plan no cell. It sends all of its planners once it has heard of this restart.
            if !self.peer_planners.entry(sender).or_default().try_apply_changes(&heartbeat.planner_changes) {
                return;
            }
            if self.heartbeats.get(&sender).is_some_and(|previous| previous.started_at != heartbeat.started_at) {
                let cells = self.planners.get_summaries().keys();
                outputs.extend(cells.map(|&cell| Output::Cell { cell, input: CellInput::PeerRestarted(sender) }));
            }
            if self.heartbeats.get(&sender).is_some_and(|last| heartbeat.sent_at - last.sent_at >= MIN_HEARTBEAT_GAP) {
                self.commits.record_heartbeat_loss();
            }
            if heartbeat.is_overloaded {
                self.peers_overloaded_until = now + PEER_OVERLOAD_MEMORY;
            }
            let acknowledged = heartbeat.acknowledged;
            let previous = self.heartbeats.insert(sender, heartbeat).and_then(|previous| previous.acknowledged);
            let is_older = |time: Option<Timestamp>, age| {
                time.is_some_and(|time| (age..CONGESTED_TIMEOUT).contains(&(now - time)))
            };
            if acknowledged > previous && (is_older(previous, REPLICA_TIMEOUT) || is_older(acknowledged, LATE_AGE)) {
                self.congested_until.insert(sender, now + CONGESTION_MEMORY);
            }
            self.update_views(now, outputs);
        }
    }

    pub(super) fn send_heartbeats(&mut self, now: Timestamp, outputs: &mut Vec<Output>) {
        self.next_heartbeat_at = now.find_next_multiple(REPLICA_HEARTBEAT_INTERVAL);
        self.update_views(now, outputs);
        let sender = self.config.replica;
        let eligible_peers = self.list_reachable_peers(now).filter(|peer| is_eligible(peer)).map(|peer| peer.sender);
        let eligible_replicas: Vec<_> = eligible_peers.chain(self.eligible_since.map(|_| sender)).collect();
        let acknowledged = self.list_reachable_peers(now).filter_map(|peer| peer.acknowledged).min();
        let lost_connections = self.lost_connections.update_batch(now, acknowledged);
        for replica in (0..self.config.replica_count).map(ReplicaIndex).filter(|&replica| replica != sender) {
            let acknowledged_planners = self.heartbeats.get(&replica).map(|peer| peer.acknowledged_planners);
            let heartbeat = Heartbeat {
                sender,
                started_at: self.started_at,
                sent_at: now,
                acknowledged: self.heartbeats.get(&replica).map(|peer| peer.sent_at),
                eligible_replicas: eligible_replicas.clone(),
                is_leader: self.is_leader,
                is_overloaded: now < self.overloaded_until,
                reaches_leader: self.reaches_leader(now),
                reporting_origins: self.reporting_origins.clone(),
                planner_changes: self.planners.list_changes(acknowledged_planners.unwrap_or_default()),
                acknowledged_planners: self.peer_planners.get(&replica).map(|copy| copy.revision).unwrap_or_default(),
                lost_connections: lost_connections.clone(),
                commit_status: self.commits.get_status(now),
            };
            outputs.push(Output::Heartbeat { replica, heartbeat });
        }
    }

    fn list_reachable_peers(&self, now: Timestamp) -> impl Iterator<Item = &Heartbeat> {
        let expiry_limit = self.get_expiry_limit(now);
        let is_recent = move |sent_at: Timestamp| sent_at > expiry_limit;
        self.heartbeats.values().filter(move |peer| peer.acknowledged.is_some_and(is_recent))
    }

    fn get_expiry_limit(&self, now: Timestamp) -> Timestamp {
        self.expired_before.max(now - if self.is_congested(now) { CONGESTED_TIMEOUT } else { REPLICA_TIMEOUT })
    }

    fn list_delayed_peers(&self, now: Timestamp) -> impl Iterator<Item = ReplicaIndex> {
        self.congested_until.iter().filter(move |&(_, &until)| now < until).map(|(&peer, _)| peer)
    }

    fn is_congested(&self, now: Timestamp) -> bool {
        let ages = self.heartbeats.values().filter_map(|peer| Some(now - peer.acknowledged?));
        let late_count = ages.clone().filter(|age| (LATE_AGE..CONGESTED_TIMEOUT).contains(age)).count();
        // A replica that reaches nobody has no majority, so only its phones' reports can make it claim a cell.
        self.list_delayed_peers(now).next().is_some()
            || (late_count >= 2 && ages.min().is_some_and(|age| age < REPLICA_TIMEOUT))
    }

    fn reaches_leader(&self, now: Timestamp) -> bool {
        self.is_leader || self.list_reachable_peers(now).any(|peer| peer.is_leader)
    }

    fn is_peer_eligible(&self, now: Timestamp, replica: ReplicaIndex) -> bool {
        match self.list_reachable_peers(now).find(|peer| peer.sender == replica) {
            Some(peer) => is_eligible(peer),
            // A replica that has just restarted says so before the others can relay it.
            None if self
                .heartbeats
                .get(&replica)
                .is_some_and(|peer| !is_eligible(peer) && now - peer.sent_at < REPLICA_TIMEOUT) =>
            {
                false
            }
            None => self.list_reachable_peers(now).any(|peer| peer.eligible_replicas.contains(&replica)),
        }
    }

    fn update_views(&mut self, now: Timestamp, outputs: &mut Vec<Output>) {
        let ControlConfig { replica: own_index, replica_count, .. } = *self.config;

        let has_majority = self.has_majority(now);
        if has_majority {
            self.expired_before = self.get_expiry_limit(now);
        }
        let has_lost_leader =
            !self.reaches_leader(now) && self.list_reachable_peers(now).any(|peer| peer.reaches_leader);
        self.leader_lost_since = has_lost_leader.then(|| self.leader_lost_since.unwrap_or(now));
        // A cell's phones may connect to only two replicas, so a starved one returns when any other fails.
        let eligible_peer_count = self.list_reachable_peers(now).filter(|peer| is_eligible(peer)).count();
        if eligible_peer_count < usize::from(replica_count - 1).max(2) {
            self.starved_until = self.starved_until.min(now);
        }
        self.commits.compare_with_peers(now, &self.list_commit_statuses(now), replica_count);
        let is_available = self.is_available
            && !self.commits.is_cut_off
            && now >= self.starved_until
            && self.leader_lost_since.is_none_or(|since| now - since < LEADER_LINK_TIMEOUT);
        self.eligible_since = (is_available && has_majority).then(|| self.eligible_since.unwrap_or(now));
        let is_settled = self.eligible_since.is_some_and(|since| now - since >= SETTLING_DELAY);
        let is_replica_eligible =
            Vec::from_iter((0..replica_count).map(|index| self.is_peer_eligible(now, ReplicaIndex(index))));
        let delayed_peers = Vec::from_iter(self.list_delayed_peers(now));
        // For each cell, its peer planner and whether any of them is overloaded.
        let mut peer_planners = vec![(None::<PlannerSummary>, false); self.views.len()];
        let get_rank = |planner: PlannerSummary| (planner.phone_count > 0, planner.epoch);
        for peer in self.list_reachable_peers(now) {
            for (cell, &planner) in &self.peer_planners[&peer.sender].summaries {
                if let Some((best, is_overloaded)) = peer_planners.get_mut(cell.0 as usize) {
                    *best = best.filter(|&best| get_rank(best) > get_rank(planner)).or(Some(planner));
                    *is_overloaded |= peer.is_overloaded;
                }
            }
        }
        for (index, (peer_planner, is_overloaded)) in peer_planners.into_iter().enumerate() {
            let cell = CellId(index as u32);
            let mut predecessors = list_successors(cell, replica_count).take_while(|&replica| replica != own_index);
            let view = OwnershipView {
                is_preferred: is_settled && !predecessors.any(|replica| is_replica_eligible[usize::from(replica.0)]),
                is_available,
                // Until a delayed heartbeat arrives, several late peers can also all have failed.
                is_congested: delayed_peers
                    .iter()
                    .any(|&peer| peer_planner.is_none_or(|planner| planner.epoch.replica == peer)),
                is_overloaded,
                is_standby_overloaded: now < self.overloaded_until,
                peer_planner,
            };
            if std::mem::replace(&mut self.views[index], view) != view {
                outputs.push(Output::Cell { cell, input: CellInput::Ownership(view) });
            }
        }
    }
}

fn is_eligible(peer: &Heartbeat) -> bool {
    peer.eligible_replicas.contains(&peer.sender)
}

#[cfg(test)]
mod tests {
    use xorcast_coding::SigningKey;
    use xorcast_proto::VenueParameters;

    use super::*;

    fn create_detector(index: u8, replica_count: u8) -> FailureDetector {
        let key = SigningKey::from_secret_bytes([7; 32]);
        let config = ControlConfig {
            parameters: VenueParameters::reference(50),
            replica: ReplicaIndex(index),
            replica_count,
            verifying_key: key.verifying_key(),
            retired_keys: Vec::new(),
            signing_key: key.clone(),
            report_key: key,
        };
        FailureDetector::new(Arc::new(config), Timestamp(0))
    }

    /// Runs for 2 s from `start_s`. Heartbeats to replicas beyond `detectors` are lost.
    fn exchange_heartbeats(detectors: &mut [FailureDetector], start_s: u64) {
        for tick in 0..40 {
            let now = Timestamp(0) + Duration::from_millis(1000 * start_s + 50 * tick);
            let mut outputs = Vec::new();
            detectors.iter_mut().for_each(|detector| detector.send_heartbeats(now, &mut outputs));
            for output in outputs {
                if let Output::Heartbeat { replica, heartbeat } = output
                    && let Some(detector) = detectors.get_mut(usize::from(replica.0))
                {
                    detector.handle_heartbeat(now, heartbeat, &mut Vec::new());
                }
            }
        }
    }

    #[test]
    fn starved_replica_keeps_its_cells_while_a_peer_has_recently_been_overloaded() {
        let to_timestamp = |time_s| Timestamp(0) + Duration::from_secs(time_s);
        let mut detectors: Vec<_> = (0..3).map(|index| create_detector(index, 3)).collect();
        let summary = PlannerSummary {
            epoch: xorcast_proto::Epoch { counter: 1, replica: ReplicaIndex(0) },
            phone_count: 1,
            sharer_count: 1,
            has_open_requests: true,
            is_answered: true,
            is_leaving: false,
            is_isolated: false,
        };
        detectors[0].planners.set_summary(CellId(0), Some(summary));
        detectors[1].record_overload(to_timestamp(10));
        for start_s in (10..24).step_by(2) {
            exchange_heartbeats(&mut detectors, start_s);
            let now = to_timestamp(start_s + 2);
            detectors[0].record_starvation(now);
            assert_eq!(detectors[0].starved_until > now, start_s >= 20, "{start_s} s");
        }
    }

    #[test]
    fn starved_replica_is_available_as_soon_as_any_other_fails() {
        for replica_count in [1, 3, 5] {
            let mut detectors: Vec<_> = (0..replica_count).map(|index| create_detector(index, replica_count)).collect();
            exchange_heartbeats(&mut detectors, 10);
            detectors[0].starved_until = Timestamp(0) + STARVATION_MEMORY;
            exchange_heartbeats(&mut detectors, 12);
            assert_eq!(detectors[0].views[0].is_available, replica_count == 1);
            detectors.truncate(usize::from(replica_count - 1).max(1));
            exchange_heartbeats(&mut detectors, 14);
            assert!(detectors[0].views[0].is_available, "{replica_count} replicas");
        }
    }
}
