//! `xorcast status`

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use serde::Serialize;
use tokio::task::JoinSet;
use xorcast_api::{ApiClient, ApiError, ErrorBody, Problem, Status};
use xorcast_cluster::ClusterSampler;
use xorcast_config::{ClusterConfig, ServerId, ServerRole};
use xorcast_net::{Token, build_https_client};
use xorcast_proto::{ReleaseVersion, ReplicaIndex};
use xorcast_rollout::{Dependency, ROLLOUT_POLL_INTERVAL};

use crate::api_command::{ApiArguments, block_on, format_table};
use crate::wait_arguments::create_wait_reporter;

/// A new connection takes three round trips.
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const ELECTION_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// A restarted replica has its phones back at this percentage of the highest count, which changes between two queries.
const MIN_PHONE_PERCENT: usize = 90;

#[derive(clap::Args)]
pub struct Arguments {
    /// First wait until every server is ready and has its phones, so that another can stop. Fail after this time.
    #[arg(long, value_name = "DURATION", num_args = 0..=1, default_missing_value = "2m")]
    wait: Option<humantime::Duration>,
    #[command(flatten)]
    api: ApiArguments,
}

#[derive(Serialize)]
#[serde(untagged)]
pub enum ReplicaReport {
    Status(Box<Status>),
    Failure { replica: ReplicaIndex, is_ready: bool, error: String },
}

pub fn run(Arguments { wait, api }: Arguments) -> anyhow::Result<()> {
    let (mut config, token) = api.load_credentials()?;
    let wait_result = match wait {
        Some(timeout) => block_on(wait_for_redundancy(&mut config, &token, *timeout))?,
        None => Ok(()),
    };
    let mut reports = block_on(fetch_settled_reports(&config, &token))??;
    // A survey waits for each silent server, so only an outdated file causes one.
    if reports.iter().filter_map(get_status).any(|status| status.server_version.config_revision > config.revision) {
        reports = block_on(fetch_settled_reports(&api.load_latest_credentials()?.0, &token))??;
    }
    let replica_count = reports.len();
    let serving: Vec<_> = reports.iter().filter_map(get_serving_status).collect();
    api.print_result(&reports, |reports| {
        let newest = serving.iter().copied().max_by_key(|status| status.applied_log_index);
        let header = ["REPLICA", "CELLS", "CONNECTED PHONES", "LOG INDEX", "STATE"];
        let (problems, summary) = (format_problems(newest, reports), newest.map(format_summary).unwrap_or_default());
        let replicas = format_table(header, reports.iter().map(format_row));
        format!(
            "{problems}{summary}{replicas}\n\n{}{}",
            format_versions(newest, reports),
            format_phone_versions(reports)
        )
    })?;
    wait_result?;
    anyhow::ensure!(
        serving.len() > replica_count / 2,
        "{} of {replica_count} replicas are ready, which is no majority",
        serving.len()
    );
    anyhow::ensure!(has_leader(&reports), "the replicas have had no leader for {ELECTION_TIMEOUT:?}");
    let can_commit = serving.iter().any(|status| status.leader == Some(status.replica) && !status.is_commit_stalled);
    anyhow::ensure!(can_commit, "the leader cannot commit to the log");
    Ok(())
}

/// Replaces `config` with any later one, which can have further servers.
async fn wait_for_redundancy(config: &mut ClusterConfig, token: &Token, timeout: Duration) -> anyhow::Result<()> {
    let (mut sampler, mut client) = (ClusterSampler::new(config)?, ApiClient::for_cluster(config, token)?);
    let (deadline, report_wait) = (Instant::now() + timeout, create_wait_reporter());
    // The highest index when all servers became ready and linked.
    let mut required_log_index = None;
    loop {
        let survey = sampler.fetch_survey().await;
        if let Some(later_config) = survey.replicas.find_later_config(config) {
            config.clone_from(&later_config);
            (sampler, client) = (ClusterSampler::new(config)?, ApiClient::for_cluster(config, token)?);
            continue;
        }
        let missing_server = survey.find_missing_redundancy();
        let log_index = required_log_index.unwrap_or_else(|| survey.get_highest_log_index());
        required_log_index = missing_server.is_none().then_some(log_index);
        let dependency = match missing_server.or_else(|| survey.find_missing_log(log_index)) {
            Some(dependency @ Dependency::Readiness(server)) => {
                let cause = fetch_unready_cause(config, server).await;
                Some(format!("{dependency}{}", cause.map(|cause| format!(" ({cause})")).unwrap_or_default()))
            }
            Some(dependency) => Some(dependency.to_string()),
            None => find_missing_service(&fetch_reports(client.clone(), config.coordinators.len()).await?, config),
        };
        let Some(dependency) = dependency else { return Ok(()) };
        anyhow::ensure!(Instant::now() < deadline, "still waiting for {dependency} after {timeout:?}");
        report_wait(&format!("waiting for {dependency}"));
        tokio::time::sleep(ROLLOUT_POLL_INTERVAL).await;
    }
}

/// Returns why a server that a survey has found not to be ready is not, unless it no longer answers.
async fn fetch_unready_cause(config: &ClusterConfig, ServerId { role, index }: ServerId) -> Option<String> {
    let url = config.list_http_addresses(role)[index].format_url("/readyz");
    let response = build_https_client(config, role, None).ok()?.get(url).timeout(STATUS_TIMEOUT).send().await.ok()?;
    match response.status().is_success() {
        true => (role == ServerRole::Origin).then(|| "no replica has its report yet".to_owned()),
        false => response.json().await.ok().map(|body: ErrorBody| body.error),
    }
}

/// Returns what the ready replicas still wait for. Their phone counts differ anyway, unless phones connect to all.
fn find_missing_service(reports: &[ReplicaReport], config: &ClusterConfig) -> Option<String> {
    let statuses = reports.iter().filter_map(get_status);
    let max_count = statuses.clone().map(|status| status.connected_phone_count).max().unwrap_or_default();
    let lacks_phones = |status: &&Status| 100 * status.connected_phone_count < MIN_PHONE_PERCENT * max_count;
    let replica = statuses.filter(|_| config.count_phone_replicas() == config.coordinators.len()).find(lacks_phones);
    let dependency = replica.map(|status| format!("phones to reconnect to replica {}", status.replica));
    dependency.or_else(|| {
        let Some(leader) = find_leader(reports) else { return Some("a leader".to_owned()) };
        // After a power failure, an archive replaces an absent replica only if it has the log.
        let origin_index = leader.archive_lags.iter().position(Option::is_none)?;
        Some(format!("origin {origin_index} to archive the log"))
    })
}

fn has_leader(reports: &[ReplicaReport]) -> bool {
    find_leader(reports).is_some()
}

fn find_leader(reports: &[ReplicaReport]) -> Option<&Status> {
    reports.iter().filter_map(get_serving_status).find(|status| status.leader == Some(status.replica))
}

/// Repeats the query for up to [`ELECTION_TIMEOUT`] while a majority serves without a serving leader.
async fn fetch_settled_reports(config: &ClusterConfig, token: &Token) -> anyhow::Result<Vec<ReplicaReport>> {
    let client = ApiClient::for_cluster(config, token)?;
    let replica_count = config.coordinators.len();
    let deadline = Instant::now() + ELECTION_TIMEOUT;
    loop {
        let reports = fetch_reports(client.clone(), replica_count).await?;
        let has_majority = reports.iter().filter_map(get_serving_status).count() > replica_count / 2;
        if !has_majority || has_leader(&reports) || Instant::now() >= deadline {
            return Ok(reports);
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

pub async fn fetch_reports(client: ApiClient, replica_count: usize) -> Result<Vec<ReplicaReport>, ApiError> {
    let fetch_status = |replica| {
        let client = client.clone();
        async move { (replica, client.get_replica_status_within(replica, STATUS_TIMEOUT).await) }
    };
    let mut results = JoinSet::from_iter((0..replica_count as u8).map(ReplicaIndex).map(fetch_status)).join_all().await;
    results.sort_by_key(|(replica, _)| *replica);
    // One replica alone can reject the token, with a wrong clock or with earlier keys.
    let has_status = results.iter().any(|(_, result)| result.is_ok());
    let create_report = |(replica, result)| match result {
        Ok(status) => Ok(ReplicaReport::Status(Box::new(status))),
        Err(ApiError::Unavailable { causes }) => {
            Ok(ReplicaReport::Failure { replica, is_ready: false, error: causes.concat() })
        }
        Err(error) if has_status => Ok(ReplicaReport::Failure { replica, is_ready: false, error: error.to_string() }),
        Err(error) => Err(error),
    };
    results.into_iter().map(create_report).collect()
}

pub fn get_serving_status(report: &ReplicaReport) -> Option<&Status> {
    get_status(report).filter(|status| status.is_serving())
}

fn list_network_problems(reports: &[ReplicaReport]) -> Vec<Problem> {
    let statuses = Vec::from_iter(reports.iter().filter_map(get_status));
    let unreachable = xorcast_api::list_unreachable_replicas(&statuses).into_iter();
    unreachable.map(Problem::for_unreachable_replica).chain(xorcast_api::list_link_problems(&statuses)).collect()
}

pub fn get_status(report: &ReplicaReport) -> Option<&Status> {
    if let ReplicaReport::Status(status) = report { Some(status) } else { None }
}

/// Shows the replicas that nobody reaches, and the problems that each replica knows, those of `newest` first.
fn format_problems(newest: Option<&Status>, reports: &[ReplicaReport]) -> String {
    let problems = xorcast_api::merge_problems(newest.into_iter().chain(reports.iter().filter_map(get_status)));
    let format_problem = |Problem { summary, remedy }: &Problem| format!("Problem: {summary}.\nRemedy:  {remedy}.\n\n");
    list_network_problems(reports).iter().chain(problems).map(format_problem).collect()
}

fn format_versions(newest: Option<&Status>, reports: &[ReplicaReport]) -> String {
    let replicas = reports.iter().map(|report| Some(&get_status(report)?.server_version)).enumerate();
    let origins = newest.iter().flat_map(|status| &status.origin_versions).map(Option::as_ref).enumerate();
    let servers = replicas.map(|server| ("replica", server)).chain(origins.map(|server| ("origin", server)));
    let rows = servers.map(|(role, (index, server))| match server {
        Some(server) => [format!("{role} {index}"), server.version.clone(), server.config_revision.to_string()],
        None => [format!("{role} {index}"), "-".into(), "-".into()],
    });
    format_table(["SERVER", "VERSION", "CONFIGURATION"], rows)
}

/// A phone connects to several replicas, so their counts cannot be summed.
fn format_phone_versions(reports: &[ReplicaReport]) -> String {
    let counts = reports.iter().map(|report| Some(&get_status(report)?.phone_counts_by_version));
    let versions = BTreeSet::from_iter(counts.clone().flatten().flat_map(BTreeMap::keys));
    let format_row = |version: &&ReleaseVersion| {
        let format_count = |own: &BTreeMap<_, usize>| own.get(*version).unwrap_or(&0).to_string();
        [version.to_string(), Vec::from_iter(counts.clone().map(|own| own.map_or("-".into(), format_count))).join(" ")]
    };
    match versions.is_empty() {
        true => String::new(),
        false => {
            format!("\n\n{}", format_table(["LIBRARY", "PHONES AT EACH REPLICA"], versions.iter().map(format_row)))
        }
    }
}

fn format_summary(status: &Status) -> String {
    let Status { clip_count, enrolled_phone_count, open_request_count, .. } = status;
    let (phase, peering) = (status.phase.as_str(), if status.is_peering_enabled { "on" } else { "off" });
    let (origin_count, alive_count) =
        (status.origins.len(), status.origins.iter().filter(|origin| origin.is_alive).count());
    let abandoned_count = status.abandoned_request_count;
    let format_waits = |[median_s, tail_s]: [f64; 2]| format!(", after waiting {median_s} s (p50), {tail_s} s (p99)");
    let abandoned_waits = status.abandoned_waits_s.map(format_waits).unwrap_or_default();
    let format_lag = |(index, lag): (usize, &Option<u64>)| match lag {
        Some(lag) => format!("{lag} log entries at origin {index}"),
        None => format!("unknown at origin {index}"),
    };
    let lags = Vec::from_iter(status.archive_lags.iter().enumerate().map(format_lag)).join(", ");
    format!(
        "Phase:            {phase}\n\
         Peering:          {peering}\n\
         Origins:          {alive_count} of {origin_count} running\n\
         Archive lag:      {lags}\n\
         Clips:            {clip_count}\n\
         Enrolled phones:  {enrolled_phone_count}\n\
         Open requests:    {open_request_count}\n\
         Abandoned:        {abandoned_count}{abandoned_waits}\n\n"
    )
}

fn format_row(report: &ReplicaReport) -> [String; 5] {
    let status = match report {
        ReplicaReport::Status(status) => status,
        ReplicaReport::Failure { replica, error, .. } => {
            return [replica.to_string(), "-".into(), "-".into(), "-".into(), format!("unreachable: {error}")];
        }
    };
    let state = match get_serving_status(report) {
        Some(_) if status.leader == Some(status.replica) => "leader",
        Some(_) => "follower",
        None if status.is_clock_wrong => "has a wrong clock",
        None if status.is_ready => "reaches no majority",
        None => "waiting for the other replicas",
    };
    [
        status.replica.to_string(),
        status.planned_cells.len().to_string(),
        status.connected_phone_count.to_string(),
        status.applied_log_index.to_string(),
        state.to_owned(),
    ]
}
