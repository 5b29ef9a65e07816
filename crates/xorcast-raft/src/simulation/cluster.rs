//! The servers' processes, a client on each replica, and the record of what the clients were told.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use openraft::type_config::TypeConfigExt;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tracing::Instrument;
use xorcast_archive::{Archive, ArchivedLog};
use xorcast_proto::wire::{decode_message, encode_message};

use super::Defect;
use super::disk::{Mount, ReplicaDisk};
use crate::types::TypeConfig;
use crate::{Application, FORMAT_VERSION, Proposer, RaftNode, StateEncoder};

pub const LOSS_TEXT: &str = "a confirmed write is lost";
pub const MAX_REPLICA_COUNT: usize = 5;
/// Writes from this number on are [routine](Application::is_routine).
pub const FIRST_ROUTINE_WRITE: u64 = 1 << 32;
/// Writes from this number on also make the application [busy](Application::is_busy) until the next write.
const FIRST_BUSY_WRITE: u64 = 2 << 32;
/// Writes from this number on are [bulk commands](Application::is_bulk), which the state does not keep.
pub const FIRST_BULK_WRITE: u64 = 3 << 32;
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Server {
    Replica(usize),
    Origin(usize),
}

/// The state is the list of applied writes, each of which has its own number.
#[derive(Default)]
pub struct WriteList(pub Mutex<Vec<u64>>);

impl Application for WriteList {
    type Command = u64;
    type Response = ();

    fn is_routine(&command: &u64) -> bool {
        command >= FIRST_ROUTINE_WRITE
    }

    fn is_bulk(&command: &u64) -> bool {
        command >= FIRST_BULK_WRITE
    }

    fn is_busy(&self) -> bool {
        self.0.lock().last().is_some_and(|&command| command >= FIRST_BUSY_WRITE)
    }

    fn apply_commands(&self, commands: &[u64]) -> Vec<()> {
        self.0.lock().extend(commands.iter().filter(|command| !Self::is_bulk(command)));
        vec![(); commands.len()]
    }

    fn replay_commands(&self, format_version: u32, _: &[Bytes]) -> io::Result<()> {
        Err(io::Error::other(format!("unexpected format version {format_version}")))
    }

    fn capture_state(&self) -> StateEncoder {
        let writes = self.0.lock().clone();
        Box::new(move || (FORMAT_VERSION, encode_message(&writes)))
    }

    fn decode_state(&self, _: u32, bytes: &[u8]) -> io::Result<impl FnOnce()> {
        let writes = decode_message(bytes).map_err(io::Error::other)?;
        Ok(move || *self.0.lock() = writes)
    }
}

pub fn spawn_task(future: impl Future<Output: Send> + Send + 'static) {
    drop(TypeConfig::spawn(future));
}

/// Ends with the crash of a process.
#[derive(Clone, Default)]
pub struct Lifetime(watch::Sender<bool>);

impl Lifetime {
    pub fn is_running(&self) -> bool {
        !*self.0.borrow()
    }

    pub async fn run_future<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        let mut receiver = self.0.subscribe();
        tokio::select! {
            biased;
            _ = receiver.wait_for(|&has_ended| has_ended) => None,
            output = future => Some(output),
        }
    }

    pub(super) fn spawn_task(&self, server: Server, future: impl Future<Output: Send> + Send + 'static) {
        let lifetime = self.clone();
        spawn_task(async move { lifetime.run_future(future).await }.instrument(tracing::info_span!("", ?server)));
    }
}

#[derive(Clone)]
pub struct ReplicaProcess {
    pub node: Arc<RaftNode<WriteList>>,
    pub application: Arc<WriteList>,
    pub proposer: Arc<Proposer<WriteList>>,
    pub lifetime: Lifetime,
}

#[derive(Default)]
pub struct State {
    pub replica_disks: Vec<Mount<ReplicaDisk>>,
    pub origin_disks: Vec<Mount<ArchivedLog>>,
    pub(super) replicas: BTreeMap<usize, ReplicaProcess>,
    pub(super) archives: BTreeMap<usize, (Arc<Archive>, Lifetime)>,
    /// The replica count of each server that has not read the latest configuration yet.
    pub outdated_counts: BTreeMap<Server, usize>,
    pub cut_links: BTreeSet<(Server, Server)>,
    pub has_slow_messages: bool,
    /// Added to every message.
    pub link_delay: Duration,
    /// The number of requests that each server has sent.
    pub request_counts: BTreeMap<Server, u64>,
    /// The number of the last write that a client has sent.
    pub last_write: u64,
    /// The share of the writes that are routine and make the application busy.
    pub routine_share: f64,
    /// The longest state that a replica has confirmed.
    pub confirmed_writes: Vec<u64>,
    /// The last write that each replica has confirmed.
    pub last_confirmed: BTreeMap<usize, u64>,
    pub abandoned_log_count: u64,
    pub error: Option<String>,
}

pub struct Cluster {
    replica_count: AtomicUsize,
    pub origin_count: usize,
    pub defect: Option<Defect>,
    state: Mutex<State>,
}

impl Cluster {
    pub fn new(replica_count: usize, origin_count: usize, defect: Option<Defect>) -> Arc<Self> {
        let replica_disks = (0..MAX_REPLICA_COUNT).map(|_| Mount::new(ReplicaDisk::default())).collect();
        let origin_disks = (0..origin_count).map(|_| Mount::new(ArchivedLog::default())).collect();
        let state = Mutex::new(State { replica_disks, origin_disks, ..State::default() });
        Arc::new(Self { replica_count: replica_count.into(), origin_count, defect, state })
    }

    pub fn count_replicas(&self) -> usize {
        self.replica_count.load(Ordering::Relaxed)
    }

    /// Each present server reads the new configuration within `max_delay_ms`, and restarts if it runs.
    pub fn add_replicas(self: &Arc<Self>, replica_count: usize, max_delay_ms: u64) {
        for server in self.list_servers() {
            self.lock_state().outdated_counts.insert(server, self.count_replicas());
            let cluster = self.clone();
            spawn_task(async move {
                sleep(Duration::from_millis(fastrand::u64(..=max_delay_ms))).await;
                cluster.lock_state().outdated_counts.remove(&server);
                let is_running = match server {
                    Server::Replica(index) => cluster.get_replica(index).is_some(),
                    Server::Origin(index) => cluster.get_archive(index).is_some(),
                };
                if is_running {
                    cluster.crash_server(server);
                    cluster.start_server(server);
                }
            });
        }
        self.replica_count.store(replica_count, Ordering::Relaxed);
    }

    pub fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.try_lock().expect("the simulation has one thread, which takes one guard at a time")
    }

    pub fn list_servers(&self) -> Vec<Server> {
        (0..self.count_replicas()).map(Server::Replica).chain((0..self.origin_count).map(Server::Origin)).collect()
    }

    pub fn get_replica(&self, index: usize) -> Option<ReplicaProcess> {
        self.lock_state().replicas.get(&index).cloned()
    }

    pub fn list_replicas(&self) -> Vec<ReplicaProcess> {
        self.lock_state().replicas.values().cloned().collect()
    }

    /// Counts the replicas that have confirmed a write after `last_write`.
    pub fn count_confirming_replicas(&self, last_write: u64) -> usize {
        self.lock_state().last_confirmed.values().filter(|&&write| write > last_write).count()
    }

    pub fn get_archive(&self, index: usize) -> Option<(Arc<Archive>, Lifetime)> {
        self.lock_state().archives.get(&index).cloned()
    }

    pub fn access_replica_disk<R>(&self, index: usize, operation: impl FnOnce(&mut ReplicaDisk) -> R) -> R {
        self.lock_state().replica_disks[index].access(operation).unwrap()
    }

    pub fn access_origin_disk<R>(&self, index: usize, operation: impl FnOnce(&mut ArchivedLog) -> R) -> R {
        self.lock_state().origin_disks[index].access(operation).unwrap()
    }

    pub fn crash_server(&self, server: Server) {
        fn remount<T>(mount: &mut Mount<T>) {
            let disk = mount.0.lock().take().unwrap();
            mount.0 = Arc::new(Mutex::new(Some(disk)));
        }
        let mut state = self.lock_state();
        let lifetime = match server {
            Server::Replica(index) => {
                remount(&mut state.replica_disks[index]);
                state.replicas.remove(&index).map(|ReplicaProcess { node, lifetime, .. }| {
                    spawn_task(async move { node.raft.get()?.shutdown().await.ok() });
                    lifetime
                })
            }
            Server::Origin(index) => {
                remount(&mut state.origin_disks[index]);
                state.archives.remove(&index).map(|(_, lifetime)| lifetime)
            }
        };
        lifetime.map(|lifetime| lifetime.0.send_replace(true));
    }

    /// The server stays down until it is started.
    pub fn reboot_host(&self, server: Server) {
        self.crash_server(server);
        if let Server::Replica(index) = server {
            self.access_replica_disk(index, |disk| {
                disk.lose_unsynced_writes();
                disk.log.is_current &= self.defect == Some(Defect::TrustsRebootedDisks);
            });
        }
    }

    /// Any two confirmed states must be prefixes of one list. Several writes can await their confirmations.
    pub(super) async fn run_client(
        self: &Arc<Self>,
        index: usize,
        process: &ReplicaProcess,
        proposer: &Proposer<WriteList>,
    ) {
        loop {
            sleep(Duration::from_millis(fastrand::u64(..600))).await;
            self.lock_state().last_write += 1;
            let write = self.lock_state().last_write;
            let routine_share = self.lock_state().routine_share;
            // A share of 0 draws no random number, which would change the schedule of every seed.
            let is_routine = routine_share > 0.0 && fastrand::f64() < routine_share;
            let command = if is_routine { FIRST_BUSY_WRITE + write } else { write };
            if proposer.commit_command(&command).await.is_none() {
                continue;
            }
            let (cluster, process) = (self.clone(), process.clone());
            process.lifetime.clone().spawn_task(Server::Replica(index), async move {
                let writes = process.application.0.lock().clone();
                timeout(CONFIRMATION_TIMEOUT, process.node.wait_for_confirmation()).await.ok()?;
                let mut state = cluster.lock_state();
                state.last_confirmed.insert(index, write);
                if !writes.contains(&command)
                    || writes.iter().zip(&state.confirmed_writes).any(|(own, other)| own != other)
                {
                    state
                        .error
                        .get_or_insert(format!("{LOSS_TEXT}: replica {index} confirms write {write} without it"));
                } else if writes.len() > state.confirmed_writes.len() {
                    state.confirmed_writes = writes;
                }
                Some(())
            });
        }
    }
}
