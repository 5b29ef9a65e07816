//! One replica's part in Raft, from its recovery to its failure.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{Config, Instant, SnapshotPolicy};
use parking_lot::Mutex;
use tokio::sync::Notify;
use xorcast_api::OriginMemory;
use xorcast_proto::ReplicaIndex;

use super::appender::Appender;
use super::election::{CAMPAIGN_JITTER, HEARTBEAT_INTERVAL, LEADER_LEASE, are_heartbeats_enabled};
use super::network::RaftNetwork;
use super::proposer::ProposalQueue;
use super::restore_marker::RestoreMarkerFile;
use super::storage::{ClusterIdentity, LogStore, PendingBackup, Raft, StateMachine, list_abandoned_states};
use super::types::{Application, LogId};
use crate::peers::Peers;

const LEADER_TRANSFER_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
pub struct RaftStatus {
    pub leader: Option<ReplicaIndex>,
    pub term: u64,
    pub applied_log_index: u64,
}

pub struct RaftNode<A: Application> {
    pub(super) network: RaftNetwork,
    pub(super) directory: PathBuf,
    pub(super) log_store: LogStore,
    pub(super) appender: Appender,
    /// Set once the floors of [`super::recovery`] are known.
    pub(super) raft: OnceLock<Raft<A>>,
    /// Present until this replica's log has reached it.
    pub(super) log_floor: Mutex<Option<LogId>>,
    /// Those that did not answer the latest poll of [`super::recovery`].
    pub(super) absent_replicas: Mutex<BTreeSet<ReplicaIndex>>,
    /// Another replica is recovering, or follows another history.
    pub(super) is_poll_due: AtomicBool,
    pub(super) pending_backup: PendingBackup,
    /// Notified when the replica must restart within its process.
    pub restart_signal: Notify,
    /// The subdirectories with abandoned state at the start.
    abandoned_paths: Vec<PathBuf>,
    /// The history of the data directory at the start.
    initial_history_id: u64,
    pub restore_marker: RestoreMarkerFile,
    /// The revision of the configuration with which the replica started.
    pub(super) config_revision: u64,
}

impl<A: Application> RaftNode<A> {
    pub fn open(directory: &Path, identity: ClusterIdentity, peers: Peers, config_revision: u64) -> io::Result<Self> {
        let pending_backup = PendingBackup::open(directory)?;
        let log_store = LogStore::open(directory, identity)?;
        Ok(Self {
            network: RaftNetwork { peers, log_store: log_store.clone() },
            directory: directory.to_owned(),
            appender: Appender::new(log_store.clone()),
            initial_history_id: log_store.get_lineage().history.id,
            log_store,
            raft: OnceLock::new(),
            log_floor: Mutex::default(),
            absent_replicas: Mutex::default(),
            is_poll_due: AtomicBool::default(),
            pending_backup,
            restart_signal: Notify::new(),
            abandoned_paths: list_abandoned_states(directory),
            restore_marker: RestoreMarkerFile::open(directory)?,
            config_revision,
        })
    }

    /// Takes part in the cluster until storage fails. `origin_memories` is awaited only if a new history needs them.
    pub async fn run(
        &self,
        application: Arc<A>,
        proposals: ProposalQueue<A>,
        origin_memories: impl Future<Output = Vec<OriginMemory>>,
    ) -> io::Result<Infallible> {
        let mut machine = StateMachine::open(&self.directory, application).await?;
        if !self.enter_history(&mut machine, origin_memories).await? {
            return self.request_restart().await;
        }
        let (response_slot, snapshot_due) = (machine.response_slot.clone(), machine.snapshot_due.clone());
        let node_id = self.get_own_index() as u64;
        let raft = Raft::new(node_id, build_config(), self.network.clone(), self.log_store.clone(), machine);
        let raft = raft.await.map_err(io::Error::other)?;
        let raft = self.raft.get_or_init(|| raft);

        let trigger_snapshots = async {
            loop {
                snapshot_due.notified().await;
                _ = raft.trigger().snapshot().await;
            }
        };
        tokio::select! {
            error = wait_for_failure(raft) => Err(error),
            result = async { self.monitor_history(raft).await?; self.request_restart().await } => result,
            () = proposals.commit_batches(&self.network, &self.appender, raft, response_slot) => Err(io::Error::other("the proposer has stopped")),
            result = trigger_snapshots => result,
            error = self.purge_large_entries(raft) => Err(error),
        }
    }

    pub fn get_write_duration(&self) -> Duration {
        self.log_store.get_write_duration()
    }

    pub fn get_history_id(&self) -> u64 {
        self.log_store.get_lineage().history.id
    }

    /// See [`super::lineage::History::replacement_id`].
    pub fn get_replacement_id(&self) -> u64 {
        self.log_store.get_lineage().history.replacement_id
    }

    /// Returns whether the replica has entered another history since its start.
    pub fn has_changed_history(&self) -> bool {
        self.get_history_id() != self.initial_history_id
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

    /// Returns whether the log has an entry that is not applied, this replica leads without a majority's answers, or
    /// it hears no leader.
    pub fn is_awaiting_quorum(&self) -> bool {
        self.raft.get().is_some_and(|raft| {
            let contact_time = raft.server_metrics().borrow_watched().last_leader_contact;
            let has_contact = contact_time.is_some_and(|time| time.into_inner().elapsed() < LEADER_LEASE);
            let receiver = raft.metrics();
            let metrics = receiver.borrow_watched();
            let is_answered = metrics.last_quorum_acked.is_some_and(|time| time.into_inner().elapsed() < LEADER_LEASE);
            metrics.last_log_index > metrics.last_applied.map(|log_id| log_id.index)
                || (!metrics.state.is_leader() && !has_contact)
                || (metrics.state.is_leader() && !is_answered && self.network.peers.count_replicas() > 1)
        })
    }

    /// Lists the replicas without whose answer [`super::recovery`] cannot continue.
    pub fn list_awaited_replicas(&self) -> BTreeSet<ReplicaIndex> {
        if self.log_store.is_current() { BTreeSet::new() } else { self.absent_replicas.lock().clone() }
    }

    /// Lists the subdirectories with the state of a history that the cluster has left.
    pub fn list_abandoned_paths(&self) -> impl Iterator<Item = &PathBuf> {
        self.abandoned_paths.iter().filter(|path| path.exists())
    }

    /// If this replica leads, asks `successor` to take over and waits briefly for a new leader.
    pub async fn transfer_leadership(&self, successor: ReplicaIndex) {
        let Some(raft) = self.raft.get().filter(|raft| raft.is_leader()) else { return };
        tracing::info!(%successor, "transferring the leadership");
        _ = raft.trigger().transfer_leader(successor.0.into()).await;
        let (waiter, node_id) = (raft.wait(Some(LEADER_TRANSFER_TIMEOUT)), self.get_own_index() as u64);
        _ = waiter.metrics(|metrics| metrics.current_leader.is_some_and(|id| id != node_id), "new leader").await;
    }

    /// Applies [`are_heartbeats_enabled`].
    pub fn update_heartbeats(&self, has_majority_links: bool) {
        let Some(raft) = self.raft.get() else { return };
        let acknowledgment_age =
            raft.metrics().borrow_watched().last_quorum_acked.map(|time| time.into_inner().elapsed());
        raft.runtime_config()
            .heartbeat(are_heartbeats_enabled(acknowledgment_age.unwrap_or(LEADER_LEASE), has_majority_links));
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

    async fn request_restart(&self) -> io::Result<Infallible> {
        self.restart_signal.notify_one();
        std::future::pending().await
    }

    pub(super) fn get_own_index(&self) -> usize {
        self.network.peers.own_index.0.into()
    }
}

async fn wait_for_failure<A: Application>(raft: &Raft<A>) -> io::Error {
    _ = raft.wait(None).metrics(|metrics| metrics.running_state.is_err(), "failure").await;
    let running_state = raft.metrics().borrow_watched().running_state.clone();
    running_state.map_or_else(io::Error::other, |()| io::Error::other("Raft has stopped"))
}

/// `election_timeout_max` is also the leader's lease.
fn build_config() -> Arc<Config> {
    let config = Config {
        heartbeat_interval: HEARTBEAT_INTERVAL.as_millis() as u64,
        election_timeout_min: (LEADER_LEASE - CAMPAIGN_JITTER).as_millis() as u64,
        election_timeout_max: LEADER_LEASE.as_millis() as u64,
        enable_pre_vote: Some(true),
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
