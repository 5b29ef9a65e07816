//! The server processes of a cluster on this host, and the faults that can be injected into them.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rustix::process::Signal;
use xorcast_cluster::{ClusterSetup, Topology};
use xorcast_config::{CONFIG_FILE, ServerRole};
use xorcast_net::{AddressExt, ConfigFile, Scope, build_https_client};
use xorcast_proto::{CellId, PhoneId, ReplicaIndex};
use xorcast_radio::RadioControlClient;
use xorcast_workload::PartitionDirection;

use crate::node::read_log_tail;
use crate::partition::ProxyNetwork;
use crate::process::{Process, Supervisor};
use crate::{
    ClusterOptions, NodeId, Operator, PhoneLauncher, PhoneOptions, PhoneProcess, ProcessKind, Usage, wait_until,
};

const STARTUP_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Default)]
struct Node {
    /// `None` while the node is crashed or stopped.
    process: Option<Process>,
    is_paused: bool,
}

/// The processes are killed, and their files removed, when the cluster and all of its phones have been dropped.
pub struct LocalCluster {
    pub setup: Arc<ClusterSetup>,
    pub operator: Operator,
    pub phone_launcher: Arc<PhoneLauncher>,
    options: ClusterOptions,
    log_directory: PathBuf,
    nodes: BTreeMap<NodeId, Node>,
    network: Option<ProxyNetwork>,
    pub(crate) supervisor: Arc<Supervisor>,
    /// See [`ClusterOptions::tolerates_exits`].
    pub(crate) tolerated_exits: Vec<anyhow::Error>,
}

impl LocalCluster {
    /// Starts a new cluster on free loopback ports, and waits until it is ready. The match is in the placement phase.
    pub async fn start(options: ClusterOptions) -> Result<Self> {
        let mut topology =
            Topology::allocate_loopback(options.coordinator_count, options.origin_count, options.venue.cell_count)?;
        topology.radios.retain(|_| options.venue.bus_mbit_s > 0.0);
        let mut setup = ClusterSetup::generate(options.venue.clone(), topology)?;
        setup.config.replicas_per_phone = options.replicas_per_phone;
        let directory = tempfile::Builder::new().prefix("xorcast-").tempdir_in(&options.work_directory)?.keep();
        Self::start_nodes(options, setup, directory, None).await
    }

    /// Starts the nodes of `setup` whose addresses name `host`, or all of them. Takes ownership of `directory`,
    /// and reuses any data in it.
    pub(crate) async fn start_nodes(
        options: ClusterOptions,
        mut setup: ClusterSetup,
        directory: PathBuf,
        host: Option<&str>,
    ) -> Result<Self> {
        xorcast_net::raise_file_limit();
        let supervisor = Supervisor::start(directory.clone())?;
        setup.config.emulate_control_rtt = true;
        if !directory.join(CONFIG_FILE).exists() {
            setup.write_directory(&directory)?;
        }
        let mut network = options.enable_partitions.then(ProxyNetwork::default);
        let mut write_config = |source: Option<usize>, path: &Path| -> Result<()> {
            let proxied_config = network.as_mut().map(|network| network.add_proxies(&setup.config, source));
            Ok(proxied_config.transpose()?.as_ref().unwrap_or(&setup.config).save(path)?)
        };
        let mut nodes = BTreeMap::new();
        for (id, address) in NodeId::list_nodes(&setup.config) {
            if host.is_none_or(|host| host == address.host) {
                let replica = matches!(id, NodeId::Coordinator(_)).then(|| id.get_index());
                write_config(replica, &id.get_file_path(&directory, "toml"))?;
                nodes.insert(id, Node::default());
            }
        }
        let config_path = directory.join("phone.toml");
        write_config(None, &config_path)?;

        let log_directory = options.log_directory.clone().unwrap_or(directory);
        let setup = Arc::new(setup);
        let phone_launcher = Arc::new(PhoneLauncher {
            executable: options.executable.clone(),
            config_path,
            log_path: log_directory.join("phones.log"),
            log_filter: options.log_filter.clone(),
            fill_origin: host
                .and(nodes.keys().find(|id| id.get_kind() == ProcessKind::Origin))
                .map(|id| id.get_index()),
            setup: setup.clone(),
            supervisor: supervisor.clone(),
        });
        let operator = Operator::new(&setup)?;
        let mut cluster = Self {
            setup,
            operator,
            phone_launcher,
            options,
            log_directory,
            nodes,
            network,
            supervisor,
            tolerated_exits: Vec::new(),
        };
        for kind in ProcessKind::ALL {
            cluster.recover_nodes(kind, false).await?;
        }
        cluster.wait_until_ready().await?;
        Ok(cluster)
    }

    /// Waits until every server of the cluster is ready.
    pub async fn wait_until_ready(&mut self) -> Result<()> {
        self.wait_for_nodes(&ProcessKind::ALL).await
    }

    /// Unlike the origins, the replicas become ready even if the catalog names clips that were never uploaded.
    pub async fn wait_for_replicas(&mut self) -> Result<()> {
        self.wait_for_nodes(&[ProcessKind::Coordinator]).await
    }

    async fn wait_for_nodes(&mut self, kinds: &[ProcessKind]) -> Result<()> {
        let (setup, api) = (self.setup.clone(), self.operator.api.clone());
        let origin_client = build_https_client(&setup.config, ServerRole::Origin, None)?;
        self.supervise_nodes(async {
            for (id, address) in NodeId::list_nodes(&setup.config).filter(|(id, _)| kinds.contains(&id.get_kind())) {
                wait_until(&format!("{id} at {address}"), STARTUP_TIMEOUT, || async {
                    match id {
                        NodeId::Coordinator(index) => {
                            Ok(api.get_replica_status(ReplicaIndex(index as u8)).await?.is_ready)
                        }
                        NodeId::Origin(_) => {
                            let request = origin_client.get(address.format_url("/readyz")).timeout(STARTUP_TIMEOUT);
                            Ok(request.send().await?.status().is_success())
                        }
                        NodeId::Radio(_) => Ok(address.connect().await.map(|_| true)?),
                    }
                })
                .await?;
            }
            Ok(())
        })
        .await
    }

    /// Returns the result of `future`, or an error if a server exits first.
    pub async fn supervise_nodes<T>(&mut self, future: impl Future<Output = Result<T>>) -> Result<T> {
        let mut future = std::pin::pin!(future);
        loop {
            let error = tokio::select! {
                biased;
                error = self.wait_for_exit() => error,
                result = &mut future => return result,
            };
            if !self.options.tolerates_exits {
                return Err(error);
            }
            tracing::warn!("{error:#}");
            self.tolerated_exits.push(error);
        }
    }

    /// Waits until a server exits by itself, and returns an error with the end of its log. Cancel safe.
    pub(crate) async fn wait_for_exit(&mut self) -> anyhow::Error {
        let mut exits = FuturesUnordered::new();
        for (&id, node) in &mut self.nodes {
            exits.extend(node.process.as_mut().map(|process| async move { (id, process.child.wait().await) }));
        }
        let Some((id, status)) = exits.into_future().await.0 else { return std::future::pending().await };
        self.nodes.insert(id, Node::default());
        let log_tail = read_log_tail(&id.get_file_path(&self.log_directory, "log"));
        status.map_or_else(Into::into, |status| anyhow!("{id} exited unexpectedly ({status}):\n{log_tail}"))
    }

    /// Returns the directory with the configuration, the secrets and all data directories.
    pub fn get_directory(&self) -> &Path {
        self.supervisor.get_directory()
    }

    /// Returns the `--config` of operator commands.
    pub fn get_config_path(&self) -> PathBuf {
        self.get_directory().join(CONFIG_FILE)
    }

    pub fn get_data_directory(&self, id: NodeId) -> PathBuf {
        id.get_data_directory(self.get_directory())
    }

    /// Returns this host's nodes of `kind`, running or not.
    pub fn list_nodes(&self, kind: ProcessKind) -> Vec<NodeId> {
        self.nodes.keys().copied().filter(|id| id.get_kind() == kind).collect()
    }

    /// Returns whether the node is on this host, and crashed or paused.
    pub fn is_down(&self, id: NodeId) -> bool {
        self.nodes.get(&id).is_some_and(|node| node.process.is_none() || node.is_paused)
    }

    /// Returns `None` unless the node runs on this host.
    pub fn get_process_id(&self, id: NodeId) -> Option<u32> {
        self.nodes.get(&id)?.process.as_ref()?.child.id()
    }

    pub fn measure_usage(&self) -> BTreeMap<ProcessKind, Usage> {
        self.supervisor.measure_usage()
    }

    /// Connects to this host's radios.
    pub async fn connect_radios(&self) -> Result<RadioControlClient> {
        let mut config = self.setup.config.clone();
        let radios = self.list_nodes(ProcessKind::Radio);
        config.radios = radios.iter().map(|id| config.radios[id.get_index()].clone()).collect();
        Ok(RadioControlClient::connect(&config, &self.setup.issue_token(Scope::Operator)).await?)
    }

    /// Starts a phone, or restarts it on its earlier data. Its radio is in its ticket's cell unless it has been moved.
    pub async fn start_phone(&self, options: PhoneOptions) -> Result<PhoneProcess> {
        self.phone_launcher.start_phone(options).await
    }

    /// Returns the options of a phone in cell 0 that runs in this process, as in an app.
    pub fn build_app_options(&self, id: PhoneId, quota_bytes: u64) -> xorcast_phone::PhoneOptions {
        let (token, directory) = (self.setup.issue_token(Scope::Phone(id)), self.phone_launcher.get_data_directory(id));
        xorcast_phone::PhoneOptions::new(self.setup.config.clone(), token, directory, CellId(0), quota_bytes)
    }

    /// Sends SIGKILL and waits for the exit. Like every fault, it has no effect on a node of another host.
    pub async fn kill_node(&mut self, id: NodeId) {
        self.end_process(id, Signal::KILL).await;
    }

    /// Sends SIGTERM and waits for the exit.
    pub async fn stop_node(&mut self, id: NodeId) {
        self.end_process(id, Signal::TERM).await;
    }

    /// Stops all nodes at once.
    pub async fn stop_nodes(&mut self) {
        let processes = self.nodes.values_mut().filter_map(|node| std::mem::take(node).process);
        futures_util::future::join_all(processes.map(|process| process.terminate(Signal::TERM))).await;
    }

    async fn end_process(&mut self, id: NodeId, signal: Signal) {
        if let Some(process) = self.nodes.get_mut(&id).and_then(|node| std::mem::take(node).process) {
            process.terminate(signal).await;
        }
    }

    /// Sends SIGSTOP.
    pub fn pause_node(&mut self, id: NodeId) {
        if let Some(Node { process: Some(process), is_paused }) = self.nodes.get_mut(&id) {
            process.send_signal(Signal::STOP);
            *is_paused = true;
        }
    }

    /// Resumes the node if it is paused, and starts it if it is not running. Does not wait until it is ready.
    pub async fn recover_node(&mut self, id: NodeId) -> Result<()> {
        let Some(node) = self.nodes.get_mut(&id) else { return Ok(()) };
        node.is_paused = false;
        if let Some(process) = &node.process {
            process.send_signal(Signal::CONT);
        } else {
            let log_path = id.get_file_path(&self.log_directory, "log");
            let command = id.build_command(&self.options, self.supervisor.get_directory(), &log_path)?;
            node.process = Some(self.supervisor.spawn_process(id.get_kind(), command).await?);
        }
        Ok(())
    }

    /// Recovers every node of `kind`. With `is_wiped`, those that are not running start with an empty disk.
    pub async fn recover_nodes(&mut self, kind: ProcessKind, is_wiped: bool) -> Result<()> {
        for id in self.list_nodes(kind) {
            let directory = self.get_data_directory(id);
            if is_wiped && self.nodes[&id].process.is_none() && directory.exists() {
                tokio::fs::remove_dir_all(directory).await.with_context(|| format!("cannot wipe {id}"))?;
            }
            self.recover_node(id).await?;
        }
        Ok(())
    }

    /// Blocks a replica's traffic with other replicas, phones and origins. The operator still reaches it.
    pub fn partition_replica(&self, replica: usize, direction: PartitionDirection) -> Result<()> {
        self.network.as_ref().context("`enable_partitions` is not set")?.partition_replica(replica, direction);
        Ok(())
    }

    /// Limits each connection toward a replica, except the operator's, until [`Self::heal_partitions`].
    pub fn limit_inbound_rate(&self, replica: usize, bytes_per_second: u32) -> Result<()> {
        self.network.as_ref().context("`enable_partitions` is not set")?.limit_inbound_rate(replica, bytes_per_second);
        Ok(())
    }

    /// Delays the links between the replicas until [`Self::heal_partitions`].
    pub fn delay_replica_links(&self, one_way_delay: Duration) -> Result<()> {
        self.network.as_ref().context("`enable_partitions` is not set")?.delay_replica_links(one_way_delay);
        Ok(())
    }

    /// Delays the links between `replica` and the other replicas until [`Self::heal_partitions`].
    pub fn delay_links_of_replica(&self, replica: usize, one_way_delay: Duration) -> Result<()> {
        self.network.as_ref().context("`enable_partitions` is not set")?.delay_links_of_replica(replica, one_way_delay);
        Ok(())
    }

    pub fn heal_partitions(&self) {
        self.network.iter().for_each(ProxyNetwork::heal_partitions);
    }
}
