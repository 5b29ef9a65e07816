//! What each server reports about itself, and what its peers conclude from that about configurations and clocks.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use reqwest::Client;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;
use xorcast_proto::PROTOCOL_VERSION;
use xorcast_proto::Timestamp;
pub use xorcast_proto::timing::MAX_CLOCK_OFFSET_S;

use crate::{
    Address, ClusterConfig, ConfigError, ServerRole, build_https_client, get_timestamp, is_other_authority,
    measure_system_clock_offset,
};

/// The path of a [`NodeReport`]. It needs no token, because a report holds nothing secret.
pub const NODE_REPORT_PATH: &str = "/v1/node";

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// A [`ClusterSampler`] counts a slower server as down.
const ON_DEMAND_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ServerId {
    pub role: ServerRole,
    pub index: usize,
}

impl std::fmt::Display for ServerId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let role = match self.role {
            ServerRole::Coordinator => "replica",
            ServerRole::Origin => "origin",
            ServerRole::Radio => "radio",
        };
        write!(formatter, "{role} {}", self.index)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeReport {
    /// The program's version.
    pub version: String,
    pub protocol_version: u16,
    /// The highest level of replicated commands that a replica supports.
    #[serde(default)]
    pub command_level: u32,
    /// The revision of the configuration that is in effect.
    pub config_revision: u64,
    /// The server is a replica that must restart to apply `latest_config`.
    #[serde(default)]
    pub needs_restart: bool,
    /// The latest configuration that the server knows, in TOML.
    pub latest_config: String,
    pub timestamp: Timestamp,
    /// The system clock minus `timestamp`.
    pub system_clock_offset_s: f64,
    /// The server is a replica whose clock agreed with the others at the last comparison.
    pub is_clock_confirmed: bool,
    /// The number of origins whose clock agrees with a replica's.
    #[serde(default)]
    pub agreeing_origin_count: usize,
    /// The server's `/readyz` succeeds.
    pub is_ready: bool,
    /// The last start of the server, also within its process.
    pub started_at: Timestamp,
    /// The server is a replica, and the cluster accepts no request.
    pub is_admission_paused: bool,
    /// The token with which an origin authenticates.
    pub token_id: Option<u64>,
    /// The key that has signed that token.
    #[serde(default)]
    pub token_key: Option<xorcast_coding::VerifyingKey>,
    /// The indexes of the other replicas with which a replica exchanges heartbeats.
    #[serde(default)]
    pub connected_replicas: Vec<usize>,
    /// For each origin, whether its reports reach any replica. Empty unless the server is a ready replica.
    #[serde(default)]
    pub is_origin_alive: Vec<bool>,
    /// Why an origin cannot archive the log.
    #[serde(default)]
    pub archive_fault: Option<String>,
    /// The files in which an origin keeps log entries that a restore has discarded.
    #[serde(default)]
    pub abandoned_logs: Vec<String>,
    /// Zero for an origin.
    #[serde(default)]
    pub applied_log_index: u64,
    /// The duration so far of the write to a replica's log that is in progress, or zero.
    #[serde(default)]
    pub log_write_s: f64,
    /// Why an origin cannot store clips.
    #[serde(default)]
    pub disk_fault: Option<String>,
    /// When a phone last reached an origin's `fetch_address`.
    #[serde(default)]
    pub reached_at: Option<Timestamp>,
    /// By origin index, a time after which a phone has tried that origin, and has then connected to this one.
    #[serde(default)]
    pub failover_times: Vec<Option<Timestamp>>,
}

impl NodeReport {
    pub fn new(config_revision: u64, latest_config: &ClusterConfig, started_at: Timestamp) -> Self {
        Self {
            version: env!("CARGO_PKG_VERSION").to_owned(),
            protocol_version: PROTOCOL_VERSION,
            command_level: 0,
            config_revision,
            needs_restart: false,
            latest_config: latest_config.to_toml(),
            timestamp: get_timestamp(),
            system_clock_offset_s: measure_system_clock_offset(),
            is_clock_confirmed: false,
            agreeing_origin_count: 0,
            is_ready: false,
            started_at,
            is_admission_paused: false,
            token_id: None,
            token_key: None,
            connected_replicas: Vec::new(),
            is_origin_alive: Vec::new(),
            archive_fault: None,
            abandoned_logs: Vec::new(),
            applied_log_index: 0,
            log_write_s: 0.0,
            disk_fault: None,
            reached_at: None,
            failover_times: Vec::new(),
        }
    }
}

#[derive(Clone, Debug)]
pub struct NodeSample {
    pub report: NodeReport,
    pub config: Arc<ClusterConfig>,
    /// The server's timestamp minus this process's.
    pub clock_offset_s: f64,
    /// Upper bound on the error of `clock_offset_s`: half the round trip.
    pub clock_error_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SampleError {
    Unreachable,
    /// The server answers with something other than this release's report.
    Incompatible,
    /// The server's certificate is from an authority that has been retired, or is of another cluster.
    Untrusted,
}

impl NodeSample {
    pub async fn fetch(client: &Client, address: &Address) -> Result<Self, SampleError> {
        Self::fetch_next(client, address, None).await
    }

    /// Reuses the parsed configuration of `previous` if its text is unchanged.
    async fn fetch_next(client: &Client, address: &Address, previous: Option<Self>) -> Result<Self, SampleError> {
        let sent_at = get_timestamp();
        let request = client.get(address.format_url(NODE_REPORT_PATH)).timeout(REQUEST_TIMEOUT);
        let response = request.send().await.map_err(|error| {
            if is_other_authority(&error) { SampleError::Untrusted } else { SampleError::Unreachable }
        })?;
        let clock_error_s = get_timestamp().seconds_since(sent_at) / 2.0;
        let body = response.bytes().await.map_err(|_| SampleError::Unreachable)?;
        let report: NodeReport = serde_json::from_slice(&body).map_err(|_| SampleError::Incompatible)?;
        if report.protocol_version != PROTOCOL_VERSION {
            return Err(SampleError::Incompatible);
        }
        let config = match previous.filter(|previous| previous.report.latest_config == report.latest_config) {
            Some(previous) => previous.config,
            None => {
                Arc::new(ClusterConfig::parse_known_keys(&report.latest_config).map_err(|_| SampleError::Incompatible)?)
            }
        };
        Ok(Self {
            clock_offset_s: report.timestamp.seconds_since(sent_at) - clock_error_s,
            clock_error_s,
            config,
            report,
        })
    }

    /// Returns whether the server's clock is certainly not `offset_s` ahead of this process's, within the limit.
    pub fn excludes_clock_offset(&self, offset_s: f64) -> bool {
        (self.clock_offset_s - offset_s).abs() > MAX_CLOCK_OFFSET_S + self.clock_error_s
    }

    fn has_other_clock(&self, other: &Self) -> bool {
        (other.clock_offset_s - self.clock_offset_s).abs()
            > MAX_CLOCK_OFFSET_S + other.clock_error_s + self.clock_error_s
    }
}

/// The latest sample of each server of one role.
#[derive(Clone, Debug, Default)]
pub struct Survey(pub Vec<Result<NodeSample, SampleError>>);

impl Survey {
    pub fn list_samples(&self) -> impl Iterator<Item = (usize, &NodeSample)> + Clone {
        self.0.iter().enumerate().filter_map(|(index, sample)| Some((index, sample.as_ref().ok()?)))
    }

    pub fn has_ready_server(&self) -> bool {
        self.list_samples().any(|(_, sample)| sample.report.is_ready)
    }

    pub fn find_later_config(&self, config: &ClusterConfig) -> Option<Arc<ClusterConfig>> {
        let configs = self.list_samples().map(|(_, sample)| &sample.config);
        configs.filter(|other| config.is_superseded_by(other)).max_by_key(|other| other.revision).cloned()
    }

    /// Describes each server that has other settings under the revision of `config`. `role` is that of the survey.
    pub fn list_disagreements(&self, config: &ClusterConfig, role: ServerRole) -> Vec<String> {
        let samples = self.list_samples().filter(|(_, sample)| sample.config.revision == config.revision);
        samples
            .filter_map(|(index, sample)| {
                config.describe_differences(&sample.config, &ServerId { role, index }.to_string())
            })
            .collect()
    }

    /// Fails if a majority of the replicas disagree with `config`.
    pub fn check_agreement(&self, config: &ClusterConfig) -> Result<(), ConfigError> {
        let mut disagreements = self.list_disagreements(config, ServerRole::Coordinator);
        match disagreements.len() > self.0.len() / 2 {
            true => Err(ConfigError::Disagreement(disagreements.swap_remove(0))),
            false => Ok(()),
        }
    }

    /// Returns a key that is lower for a clock with better evidence.
    fn rank_clock(&self, sample: &NodeSample) -> (usize, bool, Reverse<usize>) {
        let different_count = self.list_samples().filter(|(_, other)| sample.has_other_clock(other)).count();
        (different_count, !sample.report.is_clock_confirmed, Reverse(sample.report.agreeing_origin_count))
    }

    /// Returns the replica whose clock counts as right: the one that agrees with the most others. A tie goes to a
    /// confirmed clock, then to the one that agrees with the most origins, and then to the lowest index.
    /// Requires the samples of a majority.
    pub fn find_reference_clock(&self) -> Option<(usize, &NodeSample)> {
        let reference = self.list_samples().min_by_key(|&(index, sample)| (self.rank_clock(sample), index));
        reference.filter(|_| self.list_samples().count() > self.0.len() / 2)
    }

    /// Lists the different clocks that only their index ranks below `reference`, until that is confirmed or an origin
    /// agrees with it.
    pub fn list_tied_clocks(&self, reference: &NodeSample) -> impl Iterator<Item = &NodeSample> {
        let lacks_evidence = !reference.report.is_clock_confirmed && reference.report.agreeing_origin_count == 0;
        self.list_samples().map(|(_, sample)| sample).filter(move |sample| {
            lacks_evidence && reference.has_other_clock(sample) && self.rank_clock(sample) == self.rank_clock(reference)
        })
    }

    /// Returns the survey with the servers' system clocks instead of their timestamps.
    pub fn to_system_clocks(&self) -> Self {
        let mut survey = self.clone();
        survey.0.iter_mut().flatten().for_each(|sample| sample.clock_offset_s += sample.report.system_clock_offset_s);
        survey
    }
}

/// Samples every server of a role, each at its own pace, until it is dropped.
pub struct Surveyor {
    pub surveys: watch::Receiver<Survey>,
    _tasks: JoinSet<()>,
}

impl Surveyor {
    pub fn spawn(config: &ClusterConfig, role: ServerRole) -> Result<Self, ConfigError> {
        let (client, addresses) = (build_https_client(config, role, None)?, config.list_http_addresses(role));
        let (sender, surveys) = watch::channel(Survey(vec![Err(SampleError::Unreachable); addresses.len()]));
        let sample_server = |(index, address): (usize, &Address)| {
            let (client, address, sender) = (client.clone(), address.clone(), sender.clone());
            async move {
                loop {
                    let previous = sender.borrow().0[index].clone().ok();
                    let sample = NodeSample::fetch_next(&client, &address, previous).await;
                    let interval =
                        if matches!(sample, Err(SampleError::Unreachable)) { RETRY_INTERVAL } else { SAMPLE_INTERVAL };
                    sender.send_modify(|survey| survey.0[index] = sample);
                    sleep(interval).await;
                }
            }
        };
        Ok(Self { surveys, _tasks: addresses.into_iter().enumerate().map(sample_server).collect() })
    }
}

/// The latest samples of all replicas and origins.
#[derive(Clone, Debug, Default)]
pub struct ClusterSurvey {
    pub replicas: Survey,
    pub origins: Survey,
}

impl ClusterSurvey {
    /// Lists the servers in the order in which they restart: the origins, which provide capacity, and then the
    /// replicas, which spend it. The report is `None` if the server is down.
    pub fn list_servers(&self) -> impl Iterator<Item = (ServerId, Option<&NodeReport>)> + Clone {
        [(ServerRole::Origin, &self.origins), (ServerRole::Coordinator, &self.replicas)].into_iter().flat_map(
            |(role, survey)| {
                let reports = survey.0.iter().map(|sample| sample.as_ref().ok().map(|sample| &sample.report));
                reports.enumerate().map(move |(index, report)| (ServerId { role, index }, report))
            },
        )
    }

    pub fn list_running_servers(&self) -> impl Iterator<Item = (ServerId, &NodeReport)> + Clone {
        self.list_servers().filter_map(|(server, report)| Some((server, report?)))
    }

    pub fn get_report(&self, server: ServerId) -> Option<&NodeReport> {
        self.list_running_servers().find(|&(other, _)| other == server).map(|(_, report)| report)
    }
}

/// Samples all replicas and origins on demand, for a decision that must not rest on old samples.
pub struct ClusterSampler {
    targets: [(Client, Vec<Address>); 2],
}

impl ClusterSampler {
    pub fn new(config: &ClusterConfig) -> Result<Self, ConfigError> {
        let create_target = |role| -> Result<_, ConfigError> {
            let addresses = config.list_http_addresses(role).into_iter().cloned().collect();
            Ok((build_https_client(config, role, None)?, addresses))
        };
        Ok(Self { targets: [create_target(ServerRole::Coordinator)?, create_target(ServerRole::Origin)?] })
    }

    pub async fn fetch_survey(&self) -> ClusterSurvey {
        let [replicas, origins] = self.targets.each_ref().map(|(client, addresses)| {
            join_all(addresses.iter().map(move |address| async move {
                let sample = tokio::time::timeout(ON_DEMAND_TIMEOUT, NodeSample::fetch(client, address)).await;
                sample.unwrap_or(Err(SampleError::Unreachable))
            }))
        });
        let (replicas, origins) = tokio::join!(replicas, origins);
        ClusterSurvey { replicas: Survey(replicas), origins: Survey(origins) }
    }
}

#[cfg(test)]
mod tests {
    use xorcast_proto::VenueParameters;

    use super::*;
    use crate::{ClusterSetup, Topology};

    /// Each replica has a clock offset, and whether its clock is confirmed.
    fn find_reference(clocks: [Option<(f64, bool)>; 3]) -> Option<usize> {
        let topology = Topology::allocate_loopback(3, 1, 40).unwrap();
        let config = Arc::new(ClusterSetup::generate(VenueParameters::reference(50), topology).unwrap().config);
        let create_sample = |(clock_offset_s, is_clock_confirmed)| {
            let report = NodeReport { is_clock_confirmed, ..NodeReport::new(0, &config, Timestamp(0)) };
            NodeSample { report, config: config.clone(), clock_offset_s, clock_error_s: 0.01 }
        };
        Survey(clocks.map(|clock| clock.map(create_sample).ok_or(SampleError::Unreachable)).into())
            .find_reference_clock()
            .map(|(index, _)| index)
    }

    #[test]
    fn reference_clock_is_that_of_the_majority_and_survives_a_failure() {
        assert_eq!(find_reference([Some((-10.0, true)), Some((0.0, false)), Some((0.05, false))]), Some(1));
        assert_eq!(find_reference([Some((-10.0, false)), Some((0.0, true)), None]), Some(1));
        assert_eq!(find_reference([Some((-10.0, false)), Some((0.0, false)), None]), Some(0));
        assert_eq!(find_reference([Some((-10.0, true)), None, None]), None);
    }
}
