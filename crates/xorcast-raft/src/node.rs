//! One replica's part in Raft, from its recovery to its failure.

use std::convert::Infallible;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::{Config, Instant, SnapshotPolicy};
use parking_lot::Mutex;
use tokio::sync::{Notify, SetOnce, watch};
use xorcast_archive::{Generation, Transport};
use xorcast_proto::ReplicaIndex;

use crate::appender::Appender;
use crate::commit_delay::CommitDelay;
use crate::compaction::CompactionSchedule;
use crate::election::{CAMPAIGN_JITTER, HEARTBEAT_INTERVAL, LEADER_LEASE, are_heartbeats_enabled};
use crate::metrics::wait_for_metrics;
use crate::network::{PeerTransport, RaftNetwork};
use crate::obstacle::Obstacle;
use crate::proposer::ProposalQueue;
use crate::shared_snapshot::SharedSnapshot;
use crate::storage::{
    ClusterIdentity, Directory, FileStore, LogStore, MAX_SNAPSHOT_INTERVAL_ENTRIES, Raft, RestoreFiles, StateMachine,
    check_interrupted_restore, list_abandoned_states,
};
use crate::term_history::TermHistory;
use crate::types::{Application, LogId, Vote};

/// A follower or an archive that is seconds behind needs no snapshot.
const RETAINED_ENTRY_COUNT: u64 = if cfg!(test) { 10 } else { 10_000 };
const LEADER_TRANSFER_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
pub struct RaftStatus {
    pub leader: Option<ReplicaIndex>,
    pub term: u64,
    pub applied_log_index: u64,
}

pub struct RaftNode<A: Application> {
    pub(crate) network: RaftNetwork,
    pub(crate) origins: Arc<dyn Transport>,
    pub(crate) files: Arc<dyn FileStore>,
    pub(crate) log_store: LogStore,
    pub(crate) appender: Appender,
    commit_delay: Mutex<CommitDelay>,
    pub(crate) restore_files: RestoreFiles,
    /// That of the state machine.
    pub(crate) history: Arc<Mutex<TermHistory>>,
    /// The application has the state that it had before the restart.
    pub(crate) is_loaded: watch::Sender<bool>,
    /// The number of voters of the state that has been applied before Raft starts.
    pub(crate) loaded_voter_count: AtomicUsize,
    /// Set once the floors of [`crate::recovery_plan`] are known.
    pub(crate) raft: SetOnce<Raft<A>>,
    raft_started_at: SetOnce<tokio::time::Instant>,
    /// Present until this replica's log has reached it.
    pub(crate) log_floor: Mutex<Option<LogId>>,
    /// The leader that is known to have this replica's committed entries.
    pub(crate) verified_vote: Mutex<Option<Vote>>,
    pub(crate) obstacles: Mutex<Vec<Obstacle>>,
    /// Another replica is in a later timeline, or in another generation.
    pub(crate) is_poll_due: AtomicBool,
    /// See [`StateMachine::urgent_index`].
    pub(crate) urgent_index: watch::Sender<u64>,
    /// Changes with the last entry that this replica has committed as the leader. Raft's metrics change with every
    /// message on every replica, which would wake each archive's pull.
    pub(crate) commit_point: watch::Sender<Option<LogId>>,
    pub(crate) compactions: Arc<Mutex<CompactionSchedule>>,
    pub(crate) shared_snapshot: Arc<SharedSnapshot>,
    /// Notified when the replica must restart within its process.
    pub restart_signal: Notify,
    /// The subdirectories with abandoned state at the start.
    abandoned_paths: Vec<PathBuf>,
    /// The revision of the configuration with which the replica started.
    pub(crate) config_revision: u64,
}

impl<A: Application> RaftNode<A> {
    pub fn open(
        directory: &Path,
        identity: ClusterIdentity,
        config_revision: u64,
        own_index: ReplicaIndex,
        replicas: Arc<dyn PeerTransport>,
        origins: Arc<dyn Transport>,
    ) -> io::Result<Self> {
        check_interrupted_restore(directory)?;
        let (log_store, files) = (LogStore::open(directory, identity)?, Arc::new(Directory(directory.to_owned())));
        let node = Self::new(log_store, files, own_index, replicas, origins)?;
        Ok(Self { abandoned_paths: list_abandoned_states(directory), config_revision, ..node })
    }

    pub(crate) fn new(
        log_store: LogStore,
        files: Arc<dyn FileStore>,
        own_index: ReplicaIndex,
        transport: Arc<dyn PeerTransport>,
        origins: Arc<dyn Transport>,
    ) -> io::Result<Self> {
        Ok(Self {
            network: RaftNetwork {
                own_index,
                transport,
                log_store: log_store.clone(),
                confirmation: Default::default(),
            },
            origins,
            appender: Appender::new(log_store.clone()),
            commit_delay: Mutex::default(),
            log_store,
            restore_files: RestoreFiles::open(files.clone())?,
            files,
            history: Arc::default(),
            is_loaded: watch::Sender::default(),
            loaded_voter_count: AtomicUsize::default(),
            raft: SetOnce::new(),
            raft_started_at: SetOnce::new(),
            log_floor: Mutex::default(),
            verified_vote: Mutex::default(),
            obstacles: Mutex::default(),
            is_poll_due: AtomicBool::default(),
            urgent_index: watch::Sender::default(),
            commit_point: watch::Sender::default(),
            compactions: Arc::default(),
            shared_snapshot: Arc::default(),
            restart_signal: Notify::new(),
            abandoned_paths: Vec::new(),
            config_revision: 0,
        })
    }

    /// Takes part in the cluster until storage fails.
    pub async fn run(&self, application: Arc<A>, proposals: ProposalQueue<A>) -> io::Result<Infallible> {
        let mut machine = self.load_state(application).await?;
        if !self.recover_log(&mut machine).await? {
            return self.request_restart().await;
        }
        let (response_slot, snapshot_due) = (machine.response_slot.clone(), machine.snapshot_due.clone());
        (machine.urgent_index, machine.compactions) = (self.urgent_index.clone(), self.compactions.clone());
        let node_id = self.get_own_index() as u64;
        let raft = Raft::new(node_id, build_config(), self.network.clone(), self.log_store.clone(), machine);
        _ = self.raft.set(raft.await.map_err(io::Error::other)?);
        _ = self.raft_started_at.set(tokio::time::Instant::now());
        let raft = self.wait_for_raft().await;

        let trigger_snapshots = async {
            loop {
                snapshot_due.notified().await;
                _ = raft.trigger().snapshot().await;
            }
        };
        tokio::select! {
            error = wait_for_failure(raft) => Err(error),
            result = async { self.monitor_recovery(raft).await?; self.request_restart().await } => result,
            () = proposals.commit_batches(&self.network, &self.appender, raft, response_slot, &self.commit_delay) => Err(io::Error::other("the proposer has stopped")),
            never = self.announce_confirmations(raft) => match never {},
            result = trigger_snapshots => result,
            error = self.purge_large_entries(raft) => Err(error),
        }
    }

    /// Removes the entries that the current snapshot covers, and begins a new snapshot, which the archives get too.
    pub async fn compact_log(&self) {
        let raft = self.wait_for_raft().await;
        let Ok(metrics) = raft.wait(None).metrics(|_| true, "any state").await else { return };
        if let Some(log_id) = metrics.snapshot {
            _ = raft.trigger().purge_log(log_id.index).await;
        }
        _ = raft.trigger().snapshot().await;
        self.compactions.lock().min_snapshot_index = metrics.last_applied.map(|log_id| log_id.index);
    }

    /// Returns the duration of the log's write in progress, or zero.
    pub fn get_write_duration(&self) -> Duration {
        self.log_store.get_write_duration()
    }

    /// Returns the duration of the log's last synced write, or of the one in progress if that is longer.
    pub fn get_sync_duration(&self) -> Duration {
        self.log_store.get_sync_duration()
    }

    /// Returns the duration of this replica's last commit, while its commits are too slow for admissions.
    pub fn find_slow_commit_duration(&self) -> Option<Duration> {
        self.commit_delay.lock().find_slow_duration()
    }

    /// Waits until the application has the state that it had before the restart.
    pub async fn wait_until_loaded(&self) {
        _ = self.is_loaded.subscribe().wait_for(|&is_loaded| is_loaded).await;
    }

    /// Like the timelines, it is constant from the first commit until the replica restarts.
    pub fn get_generation(&self) -> Generation {
        self.log_store.get_lineage().generation.unwrap_or_default()
    }

    /// Returns an ID that grows with each start without an active majority.
    pub fn get_timeline(&self) -> u64 {
        self.log_store.get_lineage().timeline.id
    }

    /// Returns the last timeline of this generation that can lack unconfirmed writes of its predecessor, or zero.
    pub fn get_lossy_timeline(&self) -> u64 {
        self.log_store.get_lineage().timeline.lossy_id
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
                || (metrics.state.is_leader() && !is_answered && self.network.count_replicas() > 1)
        })
    }

    /// Returns the time since this replica has finished its recovery and started Raft, or zero.
    pub fn get_running_duration(&self) -> Duration {
        self.raft_started_at.get().map(tokio::time::Instant::elapsed).unwrap_or_default()
    }

    /// Lists what keeps the replica from running Raft.
    pub fn list_obstacles(&self) -> Vec<Obstacle> {
        self.obstacles.lock().clone()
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
        let mut snapshot = None;
        loop {
            match wait_for_metrics(raft, |metrics| metrics.snapshot != snapshot).await {
                Some(()) => snapshot = raft.metrics().borrow_watched().snapshot,
                None => return wait_for_failure(raft).await,
            }
            if let Some(index) = snapshot.and_then(|log_id| self.log_store.find_purge_index(log_id.index)) {
                _ = raft.trigger().purge_log(index).await;
            }
        }
    }

    /// Applies the snapshot and the entries that are known to be committed, which needs no other replica.
    async fn load_state(&self, application: Arc<A>) -> io::Result<StateMachine<A>> {
        let mut machine = StateMachine::open(application, self.files.clone(), self.history.clone()).await?;
        machine.load_log(&self.log_store).await?;
        self.loaded_voter_count.store(machine.count_voters(), Ordering::Relaxed);
        self.is_loaded.send_replace(true);
        Ok(machine)
    }

    pub(crate) async fn wait_for_raft(&self) -> &Raft<A> {
        self.raft.wait().await
    }

    /// Returns the leader from which this replica has just heard, or its own index while a majority answers it.
    pub(crate) fn find_working_leader(&self) -> Option<usize> {
        let receiver = self.raft.get()?.metrics();
        let metrics = receiver.borrow_watched();
        let contact_time =
            if metrics.state.is_leader() { metrics.last_quorum_acked } else { metrics.last_leader_contact };
        let leader = metrics
            .current_leader
            .filter(|_| contact_time.is_some_and(|time| time.into_inner().elapsed() < LEADER_LEASE));
        leader.map(|node_id| node_id as usize)
    }

    async fn request_restart(&self) -> io::Result<Infallible> {
        self.restart_signal.notify_one();
        std::future::pending().await
    }

    pub(crate) fn get_own_index(&self) -> usize {
        self.network.own_index.0.into()
    }
}

async fn wait_for_failure<A: Application>(raft: &Raft<A>) -> io::Error {
    wait_for_metrics(raft, |metrics| metrics.running_state.is_err()).await;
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
        snapshot_policy: SnapshotPolicy::LogsSinceLast(MAX_SNAPSHOT_INTERVAL_ENTRIES),
        max_in_snapshot_log_to_keep: RETAINED_ENTRY_COUNT,
        max_payload_entries: 4096,
        // `recovery` decides when a replica campaigns, and makes a shortened log safe.
        enable_elect: false,
        enable_leader_restore: Some(false),
        allow_log_reversion: Some(true),
        ..Config::default()
    };
    Arc::new(config.validate().expect("the Raft configuration is constant and valid"))
}
