//! One replica's part in Raft, from its recovery to its failure.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::storage::RaftLogStorage;
use openraft::{Config, EmptyNode, SnapshotPolicy};
use parking_lot::Mutex;
use xorcast_proto::ReplicaIndex;

use super::appender::Appender;
use super::proposer::ProposalQueue;
use super::recovery;
use super::restore_marker::RestoreMarkerFile;
use super::storage::{ClusterIdentity, LogStore, Raft, StateMachine};
use super::types::{Application, LogId, Vote};
use crate::peers::Peers;

/// A replica whose disk is known to be current applies the log floor for at most this long. The floor can include
/// uncommitted entries of a replica that has failed since.
const OPTIONAL_FLOOR_TIMEOUT: Duration = Duration::from_secs(2);
const LEADER_TRANSFER_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
pub struct RaftStatus {
    pub leader: Option<ReplicaIndex>,
    pub term: u64,
    pub applied_log_index: u64,
}

pub struct RaftNode<A: Application> {
    peers: Peers,
    directory: PathBuf,
    pub(super) log_store: LogStore,
    pub(super) appender: Appender,
    /// Set once the floors of [`recovery`] are known.
    pub(super) raft: OnceLock<Raft<A>>,
    /// Present until this replica's log has reached it.
    pub(super) log_floor: Mutex<Option<LogId>>,
    awaited_replicas: Mutex<BTreeSet<ReplicaIndex>>,
    pub restore_marker: RestoreMarkerFile,
}

impl<A: Application> RaftNode<A> {
    pub fn open(directory: &Path, identity: ClusterIdentity, peers: Peers) -> io::Result<Self> {
        let log_store = LogStore::open(directory, identity)?;
        Ok(Self {
            peers,
            directory: directory.to_owned(),
            appender: Appender::new(log_store.clone()),
            log_store,
            raft: OnceLock::new(),
            log_floor: Mutex::default(),
            awaited_replicas: Mutex::default(),
            restore_marker: RestoreMarkerFile::open(directory)?,
        })
    }

    /// Takes part in the cluster until storage fails.
    pub async fn run(&self, application: Arc<A>, proposals: ProposalQueue<A>) -> io::Result<Infallible> {
        let (machine, (floor, markers)) = tokio::try_join!(StateMachine::open(&self.directory, application), async {
            Ok(recovery::find_floor(&self.peers, &self.log_store, &self.awaited_replicas).await)
        })?;
        self.restore_marker.resolve_markers(markers, floor.last_log_id)?;
        // The vote is adopted as uncommitted: a committed vote for this replica would state that it leads.
        let vote_floor = floor.vote.map(|vote| Vote { committed: false, ..vote });
        if floor.last_log_id.is_none() {
            self.log_store.clone().save_vote(&Vote::new(0, self.get_node_id())).await?;
        } else if let Some(vote) = vote_floor.filter(|_| vote_floor > self.log_store.get_position().vote) {
            self.log_store.clone().save_vote(&vote).await?;
        }
        *self.log_floor.lock() = floor.last_log_id;

        let (response_slot, snapshot_due) = (machine.response_slot.clone(), machine.snapshot_due.clone());
        let raft = Raft::new(self.get_node_id(), build_config(), self.peers.clone(), self.log_store.clone(), machine);
        let raft = raft.await.map_err(io::Error::other)?;
        if floor.last_log_id.is_none() {
            tracing::info!("every replica has an empty log; initializing the cluster");
            let members: BTreeMap<_, _> =
                (0..self.peers.count_replicas() as u64).map(|id| (id, EmptyNode {})).collect();
            raft.initialize(members).await.map_err(io::Error::other)?;
        }
        let raft = self.raft.get_or_init(|| raft);

        let trigger_snapshots = async {
            loop {
                snapshot_due.notified().await;
                _ = raft.trigger().snapshot().await;
            }
        };
        tokio::select! {
            error = wait_for_failure(raft) => Err(error),
            Err(error) = self.finish_recovery(raft, floor.last_log_id) => Err(error),
            () = proposals.commit_batches(&self.peers, &self.appender, raft, response_slot) => Err(io::Error::other("the proposer has stopped")),
            result = trigger_snapshots => result,
            error = self.purge_large_entries(raft) => Err(error),
        }
    }

    pub fn get_status(&self) -> RaftStatus {
        self.raft.get().map_or_else(RaftStatus::default, |raft| {
            let receiver = raft.metrics();
            let metrics = receiver.borrow_watched();
            RaftStatus {
                leader: metrics.current_leader.map(|node_id| ReplicaIndex(node_id as u8)),
                term: metrics.current_term,
                applied_log_index: metrics.last_applied.map_or(0, |log_id| log_id.index),
            }
        })
    }

    /// Lists the replicas without whose answer [`recovery`] cannot continue.
    pub fn list_awaited_replicas(&self) -> BTreeSet<ReplicaIndex> {
        self.awaited_replicas.lock().clone()
    }

    /// If this replica leads, asks `successor` to take over and waits briefly for a new leader.
    pub async fn transfer_leadership(&self, successor: ReplicaIndex) {
        let Some(raft) = self.raft.get().filter(|raft| raft.is_leader()) else { return };
        tracing::info!(%successor, "transferring the leadership");
        _ = raft.trigger().transfer_leader(successor.0.into()).await;
        let (waiter, node_id) = (raft.wait(Some(LEADER_TRANSFER_TIMEOUT)), self.get_node_id());
        _ = waiter.metrics(|metrics| metrics.current_leader.is_some_and(|id| id != node_id), "new leader").await;
    }

    /// Raft keeps a number of entries from before each snapshot for lagging followers. This also limits their size.
    async fn purge_large_entries(&self, raft: &Raft<A>) -> io::Error {
        let (waiter, mut snapshot) = (raft.wait(None), None);
        loop {
            match waiter.metrics(|metrics| metrics.snapshot != snapshot, "new snapshot").await {
                Ok(metrics) => snapshot = metrics.snapshot,
                Err(_) => return wait_for_failure(raft).await,
            }
            if let Some(index) = snapshot.and_then(|log_id| self.log_store.find_purge_index(log_id.index)) {
                _ = raft.trigger().purge_log(index).await;
            }
        }
    }

    /// Enables campaigning once the log has reached `log_floor`.
    async fn finish_recovery(&self, raft: &Raft<A>, log_floor: Option<LogId>) -> io::Result<()> {
        let waiter = raft.wait(self.log_store.was_current.then_some(OPTIONAL_FLOOR_TIMEOUT));
        let result = waiter.metrics(|_| self.log_store.get_position().last_log_id >= log_floor, "log floor").await;
        if result.is_ok() || self.log_store.was_current {
            self.log_store.mark_current().await?;
            *self.log_floor.lock() = None;
            raft.runtime_config().elect(true);
        }
        Ok(())
    }

    fn get_node_id(&self) -> u64 {
        self.peers.own_index.0.into()
    }
}

async fn wait_for_failure<A: Application>(raft: &Raft<A>) -> io::Error {
    _ = raft.wait(None).metrics(|metrics| metrics.running_state.is_err(), "failure").await;
    let running_state = raft.metrics().borrow_watched().running_state.clone();
    running_state.map_or_else(io::Error::other, |()| io::Error::other("Raft has stopped"))
}

/// A follower campaigns after the leader's lease (`election_timeout_max`) plus a random election timeout: 650 to 850 ms.
fn build_config() -> Arc<Config> {
    let config = Config {
        heartbeat_interval: 75,
        election_timeout_min: 225,
        election_timeout_max: 425,
        enable_pre_vote: Some(true),
        // A leader that can send but not receive must let the leases of its followers expire.
        quorum_loss_probe_interval: Some(1000),
        backoff: Some("50ms 100ms ...100ms".to_owned()),
        install_snapshot_timeout: 300_000,
        snapshot_policy: SnapshotPolicy::LogsSinceLast(100_000),
        max_in_snapshot_log_to_keep: 100,
        max_payload_entries: 4096,
        // `recovery` decides when a replica campaigns, and makes a shortened log safe.
        enable_elect: false,
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        ..Config::default()
    };
    Arc::new(config.validate().expect("the Raft configuration is constant and valid"))
}
