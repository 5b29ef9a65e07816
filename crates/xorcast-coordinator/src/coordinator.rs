//! Starts and stops a replica.

use std::convert::Infallible;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, JoinSet};
use xorcast_api::ArchiveTransport;
use xorcast_cluster::CoordinatorSecrets;
use xorcast_config::{Address, ClusterConfig, ConfigError, PhoneListener, ServerRole};
use xorcast_control::{CellStatistics, ControlConfig};
use xorcast_net::{Acceptor, AddressExt, ConfigFile, HttpsListener, ReplicaAcceptor, get_timestamp, step_clock};
use xorcast_origin_core::ShareVoter;
use xorcast_proto::{CellId, ReplicaIndex};
use xorcast_raft::{ClusterIdentity, Proposer, RaftNode, has_replica_state};

use crate::api::serve_api;
use crate::cell_driver::drive_cell;
use crate::command_level::CheckedProposer;
use crate::configs::Configs;
use crate::context::{CellHandle, Context};
use crate::health::Health;
use crate::input_lag::measure_input_lag;
use crate::leadership::find_successor;
use crate::mailbox::Mailbox;
use crate::order_log::OrderLog;
use crate::peer_server::serve_peers;
use crate::peers::Peers;
use crate::phone_server::serve_phones;
use crate::replica_driver::drive_replica;
use crate::supervision::{Stop, supervise_replica};
use crate::threads::RuntimeThread;

/// A clean shutdown waits at most this long for other replicas to take over the cells.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_QUEUED_HEARTBEATS: usize = 64;
/// One thread serves the connections of this many planner threads' cells (journal/message-cost.md).
const PLANNERS_PER_PHONE_THREAD: usize = 8;

#[derive(Clone)]
pub struct CoordinatorOptions {
    /// The replica listens on the addresses of its own entry, and connects to those of the others.
    /// A later revision, in `data_directory` or in the cluster, replaces it.
    pub config: ClusterConfig,
    pub secrets: CoordinatorSecrets,
    pub replica: ReplicaIndex,
    pub data_directory: PathBuf,
    /// Appends every order to this CSV file, which lets a test verify the consent promise.
    /// Off by default, because it grows by about 1 MB/s at the peak (journal/coordinator-scale.md).
    pub order_log_path: Option<PathBuf>,
}

#[derive(Debug, thiserror::Error)]
pub enum CoordinatorError {
    #[error("replica {replica} does not exist; the configuration has {replica_count} replicas, numbered from 0")]
    UnknownReplica { replica: ReplicaIndex, replica_count: usize },
    #[error(
        "{} has no state, but the cluster is at revision {revision} and has no other replica. Copy the data directory \
         from the previous host, or run `xorcast restore`. To begin an empty cluster, set `revision = 0`",
        directory.display()
    )]
    MissingState { directory: PathBuf, revision: u64 },
    #[error("cannot open the order log {}: {cause}", path.display())]
    OrderLog { path: PathBuf, cause: io::Error },
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// A running replica. It has its own threads. Dropping it stops them without a handover, and waits for them.
pub struct Coordinator {
    tasks: JoinSet<io::Result<Infallible>>,
    supervisor: JoinHandle<Result<Stop, ConfigError>>,
    _runtimes: [RuntimeThread; 6],
    context: Arc<Context>,
    options: CoordinatorOptions,
}

impl Coordinator {
    /// Opens the data directory and the listening sockets. The replica then joins the cluster in the background.
    pub fn start(options: CoordinatorOptions) -> Result<Self, CoordinatorError> {
        let CoordinatorOptions { config: file_config, secrets, replica, data_directory, order_log_path } =
            options.clone();
        let config = file_config.load_latest(&data_directory);
        file_config.check_server_addresses(&config, ServerRole::Coordinator, replica.0.into())?;
        secrets.check_keys(&config).map_err(ConfigError::from)?;
        let replica_count = config.coordinators.len();
        let addresses = config.coordinators.get(usize::from(replica.0));
        let addresses = addresses.ok_or(CoordinatorError::UnknownReplica { replica, replica_count })?;
        if replica_count == 1 && config.revision > 0 && !has_replica_state(&data_directory) {
            return Err(CoordinatorError::MissingState { directory: data_directory, revision: config.revision });
        }

        warn_about_file_limit(&config, replica);
        let worker_count = std::thread::available_parallelism()?.get().min(config.venue.cell_count as usize);
        let planner_runtime = RuntimeThread::spawn("planner", worker_count)?;
        let phone_runtime = RuntimeThread::spawn_batching("phone", worker_count.div_ceil(PLANNERS_PER_PHONE_THREAD))?;
        let handshake_runtime = RuntimeThread::spawn("handshake", worker_count.div_ceil(2))?;
        let api_runtime = RuntimeThread::spawn("api", 1)?;
        let raft_runtime = RuntimeThread::spawn_urgent("raft")?;
        let replica_runtime = RuntimeThread::spawn_urgent("replica")?;

        let phone_listener = open_listener(&phone_runtime, &addresses.phone_address)?;
        let peer_listener = open_listener(&replica_runtime, &addresses.peer_address)?;
        let api_listener = HttpsListener::new(open_listener(&api_runtime, &addresses.api_address)?, &secrets.tls)?;
        let phone_acceptor = Acceptor::for_listener(&config, &secrets.tls, PhoneListener::Replica(replica.0.into()))?;
        let phone_acceptor = phone_acceptor.with_min_release(config.min_phone_version);
        let peer_acceptor = ReplicaAcceptor::new(&config, &secrets.tls)?;

        let venue = Arc::default();
        let control_config = ControlConfig {
            parameters: config.venue.clone(),
            replica,
            replica_count: replica_count as u8,
            signing_key: secrets.signing_key.clone(),
            verifying_key: config.trust.coordinator_key,
            retired_keys: config.trust.retired_coordinator_keys.clone(),
            report_key: secrets.get_report_key().clone(),
        };
        let configs = Configs::new(config.clone(), control_config, Arc::clone(&venue));
        let peers = Peers::new(configs.latest.subscribe(), &secrets.tls, replica)?;
        let open_order_log =
            |path: PathBuf| OrderLog::open(&path).map_err(|cause| CoordinatorError::OrderLog { path, cause });
        let (proposer, proposals) = Proposer::new();
        let (replica_mailbox, replica_inputs) = Mailbox::new();
        let create_cell = |cell| {
            let (mailbox, inputs) = Mailbox::new();
            (
                CellHandle { mailbox, statistics: Mutex::new(CellStatistics { cell, ..Default::default() }) },
                (cell, inputs),
            )
        };
        let (cells, cell_inputs): (_, Vec<_>) = (0..config.venue.cell_count).map(CellId).map(create_cell).unzip();
        let context = Arc::new(Context {
            venue: Arc::clone(&venue),
            raft: RaftNode::open(
                &data_directory,
                ClusterIdentity::new(&config),
                file_config.revision,
                replica,
                Arc::new(peers.clone()),
                Arc::new(ArchiveTransport::to_origins(configs.latest.subscribe(), &secrets.token_key)?),
            )?,
            proposer: CheckedProposer { proposer, venue },
            phones: Default::default(),
            verified_tokens: Default::default(),
            input_lag: Default::default(),
            running_period: Default::default(),
            cells,
            replica_mailbox,
            health: Health::new(replica_count),
            links: peers.list_replicas().map(|_| Default::default()).collect(),
            share_voter: Mutex::new(ShareVoter::new(get_timestamp())),
            order_log: order_log_path.map(open_order_log).transpose()?,
            metrics: Default::default(),
            monitor: Default::default(),
            surveys: Default::default(),
            origin_tokens: Default::default(),
            late_archives: Default::default(),
            revocation_log: Default::default(),
            started_at: get_timestamp(),
            peers,
            configs,
            secrets,
        });

        let mut tasks = JoinSet::new();
        let supervisor = api_runtime.handle.spawn(supervise_replica(context.clone(), data_directory));
        let (heartbeat_sender, heartbeats) = mpsc::channel(MAX_QUEUED_HEARTBEATS);
        let raft_context = context.clone();
        tasks.spawn_on(
            async move { raft_context.raft.run(raft_context.venue.clone(), proposals).await },
            &raft_runtime.handle,
        );
        let peer_server =
            serve_peers(context.clone(), peer_listener, peer_acceptor, raft_runtime.handle.clone(), heartbeat_sender);
        tasks.spawn_on(peer_server.map(Ok), &replica_runtime.handle);
        tasks.spawn_on(drive_replica(context.clone(), replica_inputs, heartbeats), &replica_runtime.handle);
        let phone_server =
            serve_phones(context.clone(), phone_listener, phone_acceptor, handshake_runtime.handle.clone());
        tasks.spawn_on(phone_server.map(Ok), &phone_runtime.handle);
        tasks.spawn_on(serve_api(context.clone(), api_listener), &api_runtime.handle);
        let lag_monitor =
            context.bind_task(async |context| measure_input_lag(&context.health, &context.input_lag).await);
        planner_runtime.handle.spawn(lag_monitor);
        for (cell, inputs) in cell_inputs {
            tasks.spawn_on(drive_cell(context.clone(), cell, inputs), &planner_runtime.handle);
        }
        Ok(Self {
            tasks,
            supervisor,
            options,
            _runtimes: [handshake_runtime, phone_runtime, planner_runtime, api_runtime, raft_runtime, replica_runtime],
            context,
        })
    }

    /// Waits until the replica has caught up with the cluster and serves phones.
    pub async fn wait_until_ready(&self) {
        self.context.health.wait_until_ready().await;
    }

    /// Runs until the replica fails or moves, or until `shutdown` completes and other replicas have taken over its work.
    /// It restarts within the process after a change of the configuration or a correction of the clock.
    pub async fn run_until(mut self, shutdown: impl Future<Output = ()>) -> Result<(), CoordinatorError> {
        let mut shutdown = std::pin::pin!(shutdown);
        loop {
            let stop = tokio::select! {
                Some(result) = self.tasks.join_next() => {
                    let Err(error) = result.map_err(io::Error::from).flatten();
                    return Err(error.into());
                }
                result = &mut self.supervisor => result.map_err(io::Error::from)??,
                () = &mut shutdown => Stop::Exit,
            };
            if !matches!(stop, Stop::Recover) {
                self.hand_over().await;
            }
            let clock_step_s = match stop {
                Stop::Restart { clock_step_s } => clock_step_s,
                Stop::Recover => 0.0,
                Stop::Exit => return Ok(()),
            };
            let options =
                CoordinatorOptions { config: (*self.context.configs.get_latest()).clone(), ..self.options.clone() };
            drop(self);
            step_clock(clock_step_s);
            self = Self::start(options)?;
        }
    }

    async fn hand_over(&self) {
        tracing::info!("shutting down: handing the cells and the leadership over");
        self.context.health.is_shutting_down.send_replace(true);
        let mut views = self.context.health.view.subscribe();
        let handover = views.wait_for(|view| view.planned_cells.is_empty() || view.reachable_peers.is_empty());
        if tokio::time::timeout(HANDOVER_TIMEOUT, handover).await.is_err() {
            tracing::warn!("no replica took over the cells within {HANDOVER_TIMEOUT:?}");
        }
        if let Some(successor) =
            find_successor(&self.context.peers, &self.context.links, self.context.peers.count_replicas() / 2)
        {
            self.context.raft.transfer_leadership(successor).await;
        }
    }
}

fn warn_about_file_limit(config: &ClusterConfig, replica: ReplicaIndex) {
    let file_limit = xorcast_net::raise_file_limit();
    let is_connected = |&cell: &u32| config.list_phone_replicas(CellId(cell)).any(|other| other == replica);
    let phone_count =
        (0..config.venue.cell_count).filter(is_connected).count() as u64 * u64::from(config.venue.phones_per_cell);
    if file_limit <= phone_count {
        tracing::warn!(file_limit, phone_count, "the limit on open files is too low for one connection to each phone");
    }
}

fn open_listener(runtime: &RuntimeThread, address: &Address) -> io::Result<TcpListener> {
    let _guard = runtime.handle.enter();
    address.listen()
}
