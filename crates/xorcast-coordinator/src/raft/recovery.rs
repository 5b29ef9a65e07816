//! Makes it safe for a replica to start from an empty disk or from an earlier copy of its disk.
//!
//! Such a replica has forgotten votes that it granted and entries that it acknowledged. Each of them came from another
//! replica, which had it first. So before it answers any Raft request, the replica asks **every** other replica for its
//! vote and its last log ID, and takes the maximum of each as a floor:
//!
//! - It adopts the vote floor. Votes are totally ordered, so it rejects every leader that it had promised to reject.
//! - It refuses candidates whose log is below the log floor, which includes every candidate that its lost log would
//!   have refused. It does not campaign until its own log has reached the floor.
//!
//! An entry is therefore lost only if every replica that stored it loses it. A new cluster is initialized only if every
//! replica reports an empty log, so a wiped replica cannot start a second one. Only the answers of one history count
//! ([`super::lineage`]), which [`super::recovery_plan`] selects.
//!
//! A replica with local evidence that its disk is current (`storage::continuity`) uses the answers that it gets, but
//! does not wait for absent replicas. journal/replica-recovery.md compares this with rejoining under a new node ID.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use openraft::storage::RaftLogStorage;
use openraft::{EntryPayload, Membership};
use tokio::time::sleep;
use xorcast_api::OriginMemory;
use xorcast_net::get_timestamp;

use super::election::run_election_timer;
use super::lineage::{DEFAULT_HISTORY_ID, History, Incarnations};
use super::network::Request;
use super::node::RaftNode;
use super::recovery_plan::{
    HistorySource, RecoveryPlan, ReplicaPosition, find_floor, find_overridden_restore, is_majority_replaced,
    raise_history_id, select_history_id, select_plan,
};
use super::restore_marker::RestoreMarker;
use super::storage::{Raft, StateMachine, has_snapshot, remove_empty_log, set_state_aside};
use super::types::{Application, Entry, LogId, Vote};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);
/// A replica whose disk is known to be current applies the log floor for at most this long. The floor can include
/// uncommitted entries of a replica that has failed since.
const OPTIONAL_FLOOR_TIMEOUT: Duration = Duration::from_secs(2);
/// A replica that runs Raft polls the others at most this often.
const MONITOR_INTERVAL: Duration = Duration::from_millis(200);

/// The answers of one poll, with this replica's own position.
struct Poll {
    /// In the order of the replicas' indexes.
    positions: Vec<ReplicaPosition>,
    /// `None` unless every replica has answered.
    plan: Option<RecoveryPlan>,
}

impl Poll {
    /// Returns whether the plan begins a history that may not continue the previous one.
    fn can_abandon_history(&self) -> bool {
        match self.plan {
            Some(RecoveryPlan::Create { creator, source: HistorySource::Log(_) }) => {
                is_majority_replaced(&self.positions, &self.positions[creator].lineage.history)
            }
            Some(RecoveryPlan::Create { .. }) => true,
            Some(RecoveryPlan::Join(_)) | None => false,
        }
    }
}

/// An empty cluster would displace the real directories, for example those of volumes that are not mounted yet.
fn check_first_start(positions: &[ReplicaPosition], memories: &[OriginMemory]) -> io::Result<()> {
    let evidence = if let Some(index) = positions.iter().position(|position| position.config_revision > 0) {
        format!("the configuration of replica {index} is at revision {}", positions[index].config_revision)
    } else if let Some(memory) = memories.iter().find(|memory| !memory.catalog.current_files.is_empty()) {
        format!("origin {} remembers a catalog of this cluster", memory.origin_index)
    } else {
        return Ok(());
    };
    Err(io::Error::other(format!(
        "no replica has state, but {evidence}. Restart the replicas on their data directories, or run `xorcast restore` \
         for this one. To begin an empty cluster, set `revision = 0` for every replica, and start the replicas while no origin runs"
    )))
}

impl<A: Application> RaftNode<A> {
    /// Enters the cluster's history, and adopts the floors. Returns `false` if the replica must restart first.
    pub(super) async fn enter_history(
        &self,
        machine: &mut StateMachine<A>,
        origin_memories: impl Future<Output = Vec<OriginMemory>>,
    ) -> io::Result<bool> {
        let (mut poll, mut memories) = (self.wait_for_plan().await?, Vec::new());
        if poll.can_abandon_history() {
            memories = origin_memories.await;
            poll = self.wait_for_plan().await?;
        }
        let can_abandon_history = poll.can_abandon_history();
        let Poll { positions, plan } = poll;
        if let Some(RecoveryPlan::Create { source: HistorySource::Empty, .. }) = plan {
            check_first_start(&positions, &memories).inspect_err(|_| {
                // `xorcast restore` requires an empty directory. The plan can have ignored a log, which must stay.
                if self.log_store.get_position().last_log_id.is_none() {
                    _ = remove_empty_log(&self.directory);
                }
            })?;
        }
        let own_position = self.get_position();
        let remembered_id = memories.iter().map(|memory| memory.catalog.history_id).max().unwrap_or_default();
        let new_id = raise_history_id(select_history_id(&positions), remembered_id);
        let history = match &plan {
            None => own_position.lineage.history.clone(),
            Some(RecoveryPlan::Join(history)) => history.clone(),
            Some(RecoveryPlan::Create { source: HistorySource::Log(log_id), .. }) => {
                let log_ids = Vec::from_iter(positions.iter().filter_map(|position| position.log.last_log_id));
                let mut history = own_position.lineage.history.create_successor(new_id, *log_id, &log_ids);
                if own_position.lineage.history.id == DEFAULT_HISTORY_ID {
                    history.upgrade_ids = positions.iter().filter_map(|position| position.lineage.upgrade_id).collect();
                }
                if can_abandon_history {
                    history.replacement_id = new_id;
                }
                history
            }
            Some(RecoveryPlan::Create { .. }) => History::new(new_id),
        };
        if !own_position.belongs_to(&history) {
            if own_position.log.last_log_id.is_some() || has_snapshot(&self.directory)? {
                let path = set_state_aside(&self.directory, own_position.lineage.history.id)?;
                tracing::warn!(
                    path = %path.display(),
                    "the data directory belongs to another history than the cluster's; its state has been set aside"
                );
                return Ok(false);
            }
            self.restore_marker.set_marker(None)?;
        }

        let floor = find_floor(&positions, &history);
        let source = if let Some(RecoveryPlan::Create { source, .. }) = plan { Some(source) } else { None };
        // The vote is adopted as uncommitted: a committed vote for this replica would state that it leads.
        let vote_floor = floor.vote.map(|vote| Vote { committed: false, ..vote });
        let vote = source.as_ref().map(|_| Vote::new(new_id, self.get_own_index() as u64)).or(vote_floor);
        if let Some(vote) = vote.filter(|_| vote > own_position.log.vote) {
            self.log_store.clone().save_vote(&vote).await?;
        }
        let restored_at = source.as_ref().and_then(|_| find_overridden_restore(&positions, &history));
        let members = positions.iter().filter(|position| position.belongs_to(&history));
        let markers = members.filter_map(|position| position.marker);
        let markers = markers.chain(restored_at.map(|restored_at| RestoreMarker { restored_at, backup_log_id: None }));
        self.restore_marker.resolve_markers(markers.collect(), floor.last_log_id)?;
        self.log_store.update_lineage(|lineage| lineage.history = history).await?;
        if let Some(source) = source {
            self.create_history(machine, new_id, source).await?;
        }
        if self.pending_backup.remove_file()? && self.restore_marker.get_marker().is_none() {
            tracing::warn!("other replicas have newer state than the restored backup, which therefore has no effect");
        }
        *self.log_floor.lock() = floor.last_log_id;
        Ok(true)
    }

    /// Enables campaigning once the log has reached the floor. Returns when the replica must restart and recover again.
    pub(super) async fn monitor_history(&self, raft: &Raft<A>) -> io::Result<()> {
        tokio::select! {
            Err(error) = self.finish_recovery(raft) => Err(error),
            result = self.wait_until_displaced() => result,
        }
    }

    pub(super) fn get_position(&self) -> ReplicaPosition {
        ReplicaPosition {
            is_active: (self.raft.get().is_some() || self.log_store.is_current()) && !self.is_superseded(),
            log: self.log_store.get_position(),
            lineage: self.log_store.get_lineage(),
            backup: self.pending_backup.get_summary(),
            marker: self.restore_marker.get_marker(),
            config_revision: self.config_revision,
            time: get_timestamp(),
        }
    }

    /// Returns whether this replica has used another data directory since it last used this one.
    pub(super) fn is_superseded(&self) -> bool {
        let incarnations = self.log_store.get_lineage().incarnations;
        incarnations.is_superseded(self.get_own_index(), incarnations.own)
    }

    pub(super) async fn record_incarnations(&self, incarnations: &Incarnations) -> io::Result<()> {
        self.log_store.update_lineage(|lineage| lineage.incarnations.merge_known(incarnations)).await
    }

    /// Returns a poll on which this replica can act. Its plan is `None` only if the disk is current.
    async fn wait_for_plan(&self) -> io::Result<Poll> {
        let (mut needs_incarnation, mut warned_at) = (!self.log_store.is_current(), Instant::now());
        loop {
            if std::mem::take(&mut needs_incarnation) || self.is_superseded() {
                self.log_store.clear_current().await?;
                let (index, now) = (self.get_own_index(), get_timestamp());
                self.log_store.update_lineage(|lineage| lineage.incarnations.advance_own(index, now.0)).await?;
            }
            let poll = self.poll_replicas().await?;
            let is_usable = match poll.plan {
                None => self.log_store.is_current(),
                Some(RecoveryPlan::Join(_)) => true,
                Some(RecoveryPlan::Create { creator, .. }) => creator == self.get_own_index(),
            };
            if is_usable && !self.is_superseded() {
                return Ok(poll);
            }
            if warned_at.elapsed() >= WARNING_INTERVAL {
                warned_at = Instant::now();
                for replica in self.list_awaited_replicas() {
                    tracing::warn!(
                        "waiting for replica {replica}: after a reboot, or with a new or restored data directory, \
                         a replica needs an answer from every other replica before it votes"
                    );
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn poll_replicas(&self) -> io::Result<Poll> {
        // An own position from after the answers could show commits of replicas that had answered as inactive.
        let (own_position, peers) = (self.get_position(), &self.network.peers);
        let is_recovering = self.raft.get().is_none();
        let fetch_position = async |replica| match replica == peers.own_index {
            true => Some(own_position.clone()),
            false => {
                let result =
                    self.network.create_client(replica).send_request(Request::GetPosition { is_recovering }).await;
                result.inspect_err(|error| tracing::debug!(%replica, %error, "cannot read the position")).ok()
            }
        };
        let answers = join_all(peers.list_replicas().map(fetch_position)).await;
        let absent_replicas = peers.list_replicas().zip(&answers).filter(|(_, answer)| answer.is_none());
        let absent_replicas: BTreeSet<_> = absent_replicas.map(|(replica, _)| replica).collect();
        let positions: Vec<_> = answers.into_iter().flatten().collect();
        for position in &positions {
            self.record_incarnations(&position.lineage.incarnations).await?;
        }
        let plan = absent_replicas.is_empty().then(|| select_plan(&positions));
        *self.absent_replicas.lock() = absent_replicas;
        Ok(Poll { positions, plan })
    }

    async fn create_history(&self, machine: &mut StateMachine<A>, term: u64, source: HistorySource) -> io::Result<()> {
        match source {
            HistorySource::Log(_) => tracing::info!(term, "no majority has current disks; continuing the newest log"),
            HistorySource::Backup => self.install_backup(machine, term).await?,
            HistorySource::Empty => {
                tracing::info!(term, "every replica has an empty log; initializing the cluster");
                // `Raft::initialize` appends the same entry, but requires term 0.
                let voter_ids = (0..self.network.peers.count_replicas() as u64).collect();
                let payload = EntryPayload::Membership(Membership::new_with_defaults(vec![voter_ids], []));
                let log_id = LogId::new(Vote::new(0, self.get_own_index() as u64).leader_id, 0);
                self.log_store.commit_entry(Entry { log_id, payload }).await?;
            }
        }
        self.log_store.mark_current().await
    }

    async fn finish_recovery(&self, raft: &Raft<A>) -> io::Result<()> {
        let deadline = self.log_store.is_current().then(|| Instant::now() + OPTIONAL_FLOOR_TIMEOUT);
        let has_reached_floor = || self.log_store.get_position().last_log_id >= *self.log_floor.lock();
        while !has_reached_floor() && deadline.is_none_or(|deadline| Instant::now() < deadline) {
            sleep(POLL_INTERVAL).await;
        }
        self.log_store.mark_current().await?;
        *self.log_floor.lock() = None;
        match run_election_timer(raft).await {}
    }

    /// Also lowers the log floor to that of later complete polls: its holder can have been replaced since.
    async fn wait_until_displaced(&self) -> io::Result<()> {
        while !self.is_superseded() {
            sleep(MONITOR_INTERVAL).await;
            if !self.is_poll_due.swap(false, Ordering::Relaxed) && self.log_floor.lock().is_none() {
                continue;
            }
            let Poll { positions, plan } = self.poll_replicas().await?;
            match plan {
                Some(RecoveryPlan::Join(history)) if history.id == self.log_store.get_lineage().history.id => {
                    let mut log_floor = self.log_floor.lock();
                    *log_floor = find_floor(&positions, &history).last_log_id.min(*log_floor);
                }
                Some(RecoveryPlan::Create { creator, .. }) if creator != self.get_own_index() => {}
                Some(_) => {
                    tracing::info!("restarting, because the cluster begins a new history");
                    return Ok(());
                }
                None => {}
            }
        }
        tracing::warn!("restarting, because this replica has used another data directory since it last used this one");
        Ok(())
    }
}
