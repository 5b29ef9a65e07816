//! Samples the servers' reports over HTTPS.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use reqwest::Client;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;
use xorcast_config::{Address, ClusterConfig, ConfigError, ServerId, ServerRole};
use xorcast_net::{build_https_client, get_timestamp, is_other_authority, measure_system_clock_offset};
use xorcast_proto::{PROTOCOL_VERSION, Timestamp};
use xorcast_rollout::{ClusterSurvey, NodeReport, NodeSample, ROLLOUT_POLL_INTERVAL, SampleError, Survey};

/// The path of a [`NodeReport`]. It needs no token, because a report holds nothing secret.
pub const NODE_REPORT_PATH: &str = "/v1/node";

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// A [`ClusterSampler`] counts a slower server as down.
const ON_DEMAND_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns a report with this process's clocks.
pub fn create_node_report(
    config_revision: u64,
    latest_config: &Arc<ClusterConfig>,
    started_at: Timestamp,
) -> NodeReport {
    thread_local! {
        /// Every server asks every other once a second, and most of a report's cost is the text of its configuration.
        static TEMPLATE: RefCell<Option<(Arc<ClusterConfig>, NodeReport)>> = const { RefCell::new(None) };
    }
    let create_template =
        || (latest_config.clone(), NodeReport::new(config_revision, latest_config, started_at, started_at));
    let template = TEMPLATE.with_borrow_mut(|template| {
        template.take_if(|(config, _)| !Arc::ptr_eq(config, latest_config));
        template.get_or_insert_with(create_template).1.clone()
    });
    let (timestamp, system_clock_offset_s) = (get_timestamp(), measure_system_clock_offset());
    NodeReport { config_revision, started_at, timestamp, system_clock_offset_s, ..template }
}

/// Reuses the parsed configuration of `previous` if its text is unchanged.
async fn fetch_sample(
    client: &Client,
    address: &Address,
    previous: Option<NodeSample>,
) -> Result<NodeSample, SampleError> {
    let sent_at = get_timestamp();
    let request = client.get(address.format_url(NODE_REPORT_PATH)).timeout(REQUEST_TIMEOUT);
    let response = request
        .send()
        .await
        .map_err(|error| if is_other_authority(&error) { SampleError::Untrusted } else { SampleError::Unreachable })?;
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
    Ok(NodeSample {
        clock_offset_s: report.timestamp.seconds_since(sent_at) - clock_error_s,
        clock_error_s,
        config,
        report,
    })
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
                    let sample = fetch_sample(&client, &address, previous).await;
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
                let sample = tokio::time::timeout(ON_DEMAND_TIMEOUT, fetch_sample(client, address, None)).await;
                sample.unwrap_or(Err(SampleError::Unreachable))
            }))
        });
        let (replicas, origins) = tokio::join!(replicas, origins);
        ClusterSurvey { replicas: Survey(replicas), origins: Survey(origins) }
    }
}

/// Waits until `server` can restart with `target`. A radio does so at once.
pub async fn wait_for_restart_turn(server: ServerId, target: &ClusterConfig) -> Result<(), ConfigError> {
    if server.role == ServerRole::Radio {
        return Ok(());
    }
    let (sampler, mut last_dependency) = (ClusterSampler::new(target)?, None);
    loop {
        let survey = sampler.fetch_survey().await;
        let Some(dependency) = survey.find_restart_dependency(server, target) else {
            return Ok(());
        };
        if last_dependency.replace(dependency) != Some(dependency) {
            tracing::info!(revision = target.revision, "the restart is waiting for {dependency}");
        }
        tokio::time::sleep(ROLLOUT_POLL_INTERVAL).await;
    }
}

/// Returns the first later revision that a replica reports with other addresses of the replicas.
pub async fn wait_for_replica_move(config: &ClusterConfig) -> Arc<ClusterConfig> {
    if let Ok(mut surveyor) = Surveyor::spawn(config, ServerRole::Coordinator) {
        while surveyor.surveys.changed().await.is_ok() {
            let next = surveyor.surveys.borrow().find_later_config(config);
            if let Some(next) = next.filter(|next| next.coordinators != config.coordinators) {
                return next;
            }
        }
    }
    std::future::pending().await
}
