//! The cluster under test, installed as the manual describes, and the record of a run.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Context, Result, ensure};

use crate::network::{Host, Network, get_address};
use crate::node::{Node, create_command};
use crate::options::Options;
use crate::record::{Failure, Fault, FaultKind, Interval, NEVER, Record, Target, get_time};

pub const ORIGIN_COUNT: usize = 2;
/// Each cell has its own radio server.
pub const CELL_COUNT: usize = 2;
const TYPICAL_CLIP_BYTES: u64 = 600_000;
const QUOTA_BYTES: i64 = 4_000_000;
/// The seed scales these rates by 0.2 to 0.8, from an overloaded venue to one that serves every request.
const BUS_MBIT_S_PER_PHONE: f64 = 0.2;
const ORIGIN_MBIT_S_PER_PHONE: f64 = 0.25;
const PHONES_PER_CHANNEL: usize = 8;
const CHANNEL_MBIT_S: f64 = 1.5;
/// The rest of a channel carries headers and control messages.
const CHANNEL_GOODPUT_SHARE: f64 = 0.9;
/// Short enough for outages to exceed it.
const MAX_OFFLINE_AGE_S: u32 = 16;
pub const ORDER_LOG: &str = "orders.csv";
pub const EGRESS_LOG: &str = "egress.csv";
pub const FRAME_LOG: &str = "frames.csv";
pub const COMMAND_LOG: &str = "commands.csv";

pub struct Venue {
    pub options: Options,
    pub network: Arc<Network>,
    /// The host of the operators and editors.
    pub staff_host: Host,
    pub staff_directory: PathBuf,
    pub servers: Vec<Node>,
    pub phones: Vec<Node>,
    record: Mutex<Record>,
}

pub struct CommandOutput {
    pub is_success: bool,
    pub stdout: String,
    pub stderr: String,
}

impl Venue {
    /// Creates the hosts and their directories.
    pub fn create(options: Options, directory: &Path) -> Result<Self> {
        let servers = (0..options.replica_count).map(Target::Replica).chain((0..ORIGIN_COUNT).map(Target::Origin));
        let targets: Vec<_> = servers
            .chain((0..CELL_COUNT).filter(|_| options.has_radio).map(Target::Radio))
            .chain((0..options.phone_count).map(Target::Phone))
            .collect();
        let network = Network::new(targets.len() + 1);
        let staff_host = network.start_host(targets.len(), false)?;
        let executable = options.previous_executable.as_ref().unwrap_or(&options.executable);
        let mut nodes = Vec::new();
        for (index, target) in targets.into_iter().enumerate() {
            let host = network.start_host(index, matches!(target, Target::Radio(_)))?;
            let (role, number) = get_role(target);
            nodes.push(Node::create(target, host, directory.join(format!("{role}-{number}")), executable.clone())?);
        }
        let (phones, servers) = nodes.into_iter().partition(|node| matches!(node.target, Target::Phone(_)));
        let staff_directory = directory.join("staff");
        std::fs::create_dir_all(&staff_directory)?;
        Ok(Self { options, network, staff_host, staff_directory, servers, phones, record: Mutex::default() })
    }

    /// Writes the configuration, and starts the servers.
    pub async fn install_servers(&self) -> Result<()> {
        let list_hosts = |role: &str| {
            let nodes = self.servers.iter().filter(|node| get_role(node.target).0 == role);
            nodes.map(|node| get_address(node.host.index).to_string()).collect::<Vec<_>>().join(",")
        };
        let phone_count = self.phones.len();
        self.run_required_command(&format!(
            "init --coordinators {} --origins {} {} --cells {CELL_COUNT} --phones-per-cell {} \
             --typical-clip-bytes {}",
            list_hosts("coordinator"),
            list_hosts("origin"),
            if self.options.has_radio { format!("--radios {}", list_hosts("radio")) } else { "--bus-mbit-s 0".into() },
            phone_count / CELL_COUNT,
            self.get_typical_clip_bytes(),
        ))
        .await?;
        let (mut random, factor) = (self.create_random("rates", 0), f64::from(self.options.size_factor));
        let [bus_mbit_s, origin_mbit_s] = [BUS_MBIT_S_PER_PHONE, ORIGIN_MBIT_S_PER_PHONE]
            .map(|rate| (rate * factor * phone_count as f64 * 0.2 * 4f64.powf(random.f64()) * 8.0).round() / 8.0);
        let bus_mbit_s = if self.options.has_radio { bus_mbit_s } else { 0.0 };
        let mut config = self.read_config()?;
        if self.options.previous_executable.is_none() {
            config.insert("max_offline_age_s".into(), MAX_OFFLINE_AGE_S.into());
        }
        let settings = config["venue"].as_table_mut().context("cluster.toml has no table `venue`")?;
        settings.insert("bus_mbit_s".into(), bus_mbit_s.into());
        settings.insert("origin_mbit_s".into(), origin_mbit_s.into());
        settings.insert("typical_quota_bytes".into(), (QUOTA_BYTES * i64::from(self.options.size_factor)).into());
        settings.insert("forecast_refusal_share".into(), 0.6.into());
        settings.insert("forecast_request_share".into(), 5.0.into());
        if self.options.has_channels {
            settings.insert("channel_mbit_s".into(), (CHANNEL_MBIT_S * factor).into());
            self.lock_record().channel_mbit_s = CHANNEL_MBIT_S * factor;
            self.network.start_channels(self.count_channels(), CHANNEL_MBIT_S * factor / CHANNEL_GOODPUT_SHARE);
        }
        std::fs::write(self.staff_directory.join("cluster.toml"), config.to_string())?;
        let max_offline_age_s = self.options.previous_executable.is_none().then_some(MAX_OFFLINE_AGE_S.into());
        *self.lock_record() = Record { bus_mbit_s, origin_mbit_s, max_offline_age_s, ..Record::default() };
        for node in self.servers.iter().chain(&self.phones) {
            std::fs::copy(self.staff_directory.join("cluster.toml"), node.directory.join("cluster.toml"))?;
        }
        for node in &self.servers {
            let secrets = format!("secrets/{}.toml", get_role(node.target).0);
            std::fs::copy(self.staff_directory.join(&secrets), node.directory.join(&secrets))?;
            self.start_server(node).await?;
        }
        self.wait_for_redundancy().await
    }

    pub fn get_typical_clip_bytes(&self) -> u64 {
        TYPICAL_CLIP_BYTES * u64::from(self.options.size_factor)
    }

    pub fn count_channels(&self) -> usize {
        self.phones.len().div_ceil(PHONES_PER_CHANNEL)
    }

    pub fn read_config(&self) -> Result<toml::Table> {
        Ok(std::fs::read_to_string(self.staff_directory.join("cluster.toml"))?.parse()?)
    }

    pub fn get_server(&self, target: Target) -> &Node {
        self.servers.iter().find(|node| node.target == target).expect("the venue has that server")
    }

    pub async fn start_server(&self, node: &Node) -> Result<()> {
        let (role, index) = get_role(node.target);
        let logs = match node.target {
            Target::Replica(_) => format!("--order-log {ORDER_LOG}"),
            Target::Origin(_) => format!("--egress-log {EGRESS_LOG}"),
            _ => format!("--frame-log {FRAME_LOG} --command-log {COMMAND_LOG}"),
        };
        let arguments: Vec<_> = format!("{role} --index {index} {logs}").split(' ').map(String::from).collect();
        node.start_process(&arguments).await.map(drop)
    }

    /// Waits until any one server can stop.
    pub async fn wait_for_redundancy(&self) -> Result<()> {
        self.run_required_command("status --wait").await.map(drop)
    }

    /// Runs `xorcast` on the staff's host. `arguments` are separated by spaces.
    pub async fn run_command(&self, arguments: &str) -> Result<CommandOutput> {
        // The staff's machines are upgraded last.
        let executable = self.servers[self.options.replica_count - 1].executable.lock().unwrap().clone();
        let output = create_command(&executable, &self.staff_directory).args(arguments.split_whitespace()).output();
        let output = output.await.with_context(|| format!("cannot run {}", executable.display()))?;
        let decode = |bytes| String::from_utf8_lossy(bytes).trim().to_owned();
        Ok(CommandOutput {
            is_success: output.status.success(),
            stdout: decode(&output.stdout),
            stderr: decode(&output.stderr),
        })
    }

    /// Returns the command's standard output, or an error if it fails.
    pub async fn run_required_command(&self, arguments: &str) -> Result<String> {
        let output = self.run_command(arguments).await?;
        ensure!(output.is_success, "`xorcast {arguments}` failed: {} {}", output.stdout, output.stderr);
        Ok(output.stdout)
    }

    pub fn lock_record(&self) -> MutexGuard<'_, Record> {
        self.record.lock().unwrap()
    }

    pub fn is_loading(&self) -> bool {
        get_time() < self.lock_record().load.end_s
    }

    /// Returns the fault's index in the record.
    pub fn begin_fault(&self, target: Target, kind: FaultKind, description: String) -> usize {
        let faults = &mut self.lock_record().faults;
        faults.push(Fault { target, kind, interval: Interval::new(get_time(), NEVER), description });
        faults.len() - 1
    }

    pub fn end_fault(&self, index: usize) {
        self.lock_record().faults[index].interval.end_s = get_time();
    }

    /// Records the failure of a step that the manual says succeeds.
    pub fn check_step<T>(&self, result: Result<T>) -> Option<T> {
        let build_failure = |error| Failure { time_s: get_time(), description: format!("{error:#}") };
        result.map_err(|error| self.lock_record().failed_steps.push(build_failure(error))).ok()
    }

    pub fn record_exits(&self) {
        for description in self.servers.iter().chain(&self.phones).filter_map(Node::take_exit) {
            self.lock_record().exits.push(Failure { time_s: get_time(), description });
        }
    }

    /// Returns the generator of one actor. Its choices depend only on the seed, `actor` and `index`.
    pub fn create_random(&self, actor: &str, index: u64) -> fastrand::Rng {
        let hash = blake3::hash(format!("{} {actor} {index}", self.options.seed).as_bytes());
        fastrand::Rng::with_seed(u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes")))
    }
}

/// Returns the node's subcommand and its index.
fn get_role(target: Target) -> (&'static str, u64) {
    match target {
        Target::Replica(index) => ("coordinator", index as u64),
        Target::Origin(index) => ("origin", index as u64),
        Target::Radio(index) => ("radio", index as u64),
        Target::Phone(id) => ("phone", id),
        Target::Cluster => unreachable!("the cluster is no node"),
    }
}

/// Draws from the uniform distribution.
pub fn draw_between(random: &mut fastrand::Rng, min: f64, max: f64) -> f64 {
    min + (max - min) * random.f64()
}
