//! Finds the latest configuration, and reads and replays every log that is within reach.

use std::io;
use std::path::Path;
use std::sync::Arc;

use futures_util::future::join_all;
use tokio::sync::watch;
use xorcast_api::ArchiveTransport;
use xorcast_archive::{ArchiveStatus, ArchivedLog, Transport, fetch_log, list_abandoned_logs, read_log_file};
use xorcast_cluster::ClusterSampler;
use xorcast_config::ClusterConfig;
use xorcast_proto::Timestamp;
use xorcast_raft::{ClusterIdentity, ReplayedLog};
use xorcast_rollout::Survey;

use super::RestoreOptions;
use crate::venue::SharedVenue;

#[derive(Clone, Copy, PartialEq)]
pub enum SourceKind {
    /// A file of `--archive` in which an origin keeps the entries that a restore has discarded.
    DiscardedLog,
    /// Any other file of `--archive`.
    NamedArchive,
    /// The archive of a running origin.
    RunningArchive,
    /// A directory of `--replica`.
    Replica,
}

pub struct Source {
    pub kind: SourceKind,
    /// `None` for a replica.
    pub origin_index: Option<usize>,
    /// Such as "origin 1".
    pub server_name: String,
    pub status: ArchiveStatus,
    pub log: ReplayedLog<SharedVenue>,
}

impl Source {
    pub async fn replay_archive(kind: SourceKind, origin_index: usize, archive: ArchivedLog) -> io::Result<Self> {
        archive.status.position.ok_or_else(|| io::Error::other("it is empty"))?;
        let log = ReplayedLog::from_archive(&archive, SharedVenue::default()).await?;
        let server_name = format!("origin {origin_index}");
        Ok(Self { kind, origin_index: Some(origin_index), server_name, status: archive.status, log })
    }

    async fn replay_replica(directory: &Path, config: &ClusterConfig) -> io::Result<Self> {
        let server_name = format!("the replica in {}", directory.display());
        let log = ReplayedLog::from_replica(directory, ClusterIdentity::new(config), SharedVenue::default()).await;
        let log = log.map_err(|error| io::Error::other(format!("cannot read {server_name}: {error}")))?;
        let status = log.get_status().expect("a replica's log has a generation");
        Ok(Self { kind: SourceKind::Replica, origin_index: None, server_name, status, log })
    }

    pub fn format_name(&self) -> String {
        let noun = match self.kind {
            SourceKind::DiscardedLog => "discarded log",
            SourceKind::NamedArchive | SourceKind::RunningArchive => "archive",
            SourceKind::Replica => "log",
        };
        format!("{noun} of {}", self.server_name)
    }
}

#[derive(Default)]
pub struct Logs {
    /// The archives that the operator has named come first, and the replicas last.
    pub sources: Vec<Source>,
    /// The origins whose archives can have further writes, each with the reason for which it was not read.
    pub unread_archives: Vec<(usize, io::Error)>,
}

pub struct Sources {
    /// The operator's configuration, unless a log or a running server has a later revision.
    pub config: ClusterConfig,
    /// What the logs and the running servers have, of any revision.
    pub known_configs: Vec<ClusterConfig>,
    pub logs: Logs,
    /// The highest [`xorcast_rollout::NodeReport::settled_write_revision`] of the running servers.
    pub settled_write_revision: u64,
    /// The latest [`xorcast_rollout::NodeReport::majority_heard_at`] of the running origins.
    pub majority_heard_at: Option<Timestamp>,
    /// The highest [`xorcast_rollout::NodeReport::heard_write_revision`] of the running origins.
    pub heard_write_revision: u64,
    /// Some replica is ready, so the archives can still grow.
    pub is_cluster_running: bool,
}

/// Returns `None` at revision 0.
pub fn parse_stored_config(log: &ReplayedLog<SharedVenue>) -> io::Result<Option<ClusterConfig>> {
    let stored = log.application.read_state().get_config().clone();
    (stored.revision > 0).then(|| ClusterConfig::parse(&stored.text)).transpose().map_err(io::Error::other)
}

/// A later configuration can have other origins, addresses or keys, so each one repeats the reading.
pub async fn read_sources(options: &RestoreOptions, mut known_configs: Vec<ClusterConfig>) -> io::Result<Sources> {
    let mut config = options.config.clone();
    loop {
        let survey = ClusterSampler::new(&config).map_err(io::Error::other)?.fetch_survey().await;
        let samples = survey.replicas.list_samples().chain(survey.origins.list_samples());
        known_configs.extend(samples.map(|(_, sample)| (*sample.config).clone()));
        if adopt_later_config(&mut config, &known_configs) {
            continue;
        }
        let configs = watch::channel(Arc::new(config.clone())).1;
        let origins = ArchiveTransport::to_origins(configs, &options.secrets.token_key).map_err(io::Error::other)?;
        let mut logs = read_archives(options, &origins, &survey.origins).await?;
        for directory in &options.replica_directories {
            logs.sources.push(Source::replay_replica(directory, &config).await?);
        }
        for source in &logs.sources {
            known_configs.extend(parse_stored_config(&source.log)?);
        }
        if !adopt_later_config(&mut config, &known_configs) {
            let is_cluster_running = survey.replicas.has_ready_server();
            // The latest write of a running cluster can be on its way to the archives.
            let samples =
                survey.replicas.list_samples().filter(|_| !is_cluster_running).chain(survey.origins.list_samples());
            let revisions = samples.map(|(_, sample)| sample.report.settled_write_revision);
            let settled_write_revision = revisions.max().unwrap_or_default();
            let majority_heard_at =
                survey.origins.list_samples().filter_map(|(_, sample)| sample.report.majority_heard_at).max();
            let heard_revisions = survey.origins.list_samples().map(|(_, sample)| sample.report.heard_write_revision);
            let heard_write_revision = heard_revisions.max().unwrap_or_default();
            return Ok(Sources {
                config,
                known_configs,
                logs,
                settled_write_revision,
                majority_heard_at,
                heard_write_revision,
                is_cluster_running,
            });
        }
    }
}

fn adopt_later_config(config: &mut ClusterConfig, known_configs: &[ClusterConfig]) -> bool {
    let later = known_configs.iter().filter(|known| config.is_superseded_by(known)).max_by_key(|known| known.revision);
    later.map(|later| config.clone_from(later)).is_some()
}

/// Fails if one of `options.archive_paths` cannot be read, because that is a mistake and no lost origin.
/// A file stands in for a stopped origin. A running one is read too, because its archive can be of another history.
async fn read_archives(options: &RestoreOptions, origins: &ArchiveTransport, survey: &Survey) -> io::Result<Logs> {
    let mut logs = Logs::default();
    for (index, path) in &options.archive_paths {
        let kind = if is_discarded_log(path)? { SourceKind::DiscardedLog } else { SourceKind::NamedArchive };
        logs.add_result(*index, Source::replay_archive(kind, *index, read_log_file(path)?).await);
    }
    let is_named = |index| options.archive_paths.iter().any(|&(named_index, _)| named_index == index);
    let indexes = (0..origins.count_servers()).filter(|&index| !is_named(index) || survey.0[index].is_ok());
    for (index, result) in join_all(indexes.map(async |index| (index, fetch_log(origins, index).await))).await {
        match result {
            Ok(archive) if archive.status.position.is_none() && is_named(index) => {}
            Ok(archive) => {
                logs.add_result(index, Source::replay_archive(SourceKind::RunningArchive, index, archive).await);
            }
            Err(error) => logs.add_result(index, Err(error)),
        }
    }
    // The operator's file can have been renamed.
    for named_index in 0..logs.sources.len() {
        let named = &logs.sources[named_index];
        let is_replaced = logs.sources.iter().any(|running| {
            running.kind == SourceKind::RunningArchive
                && running.origin_index == named.origin_index
                && running.status.generation.replaces(&named.status.generation)
        });
        if is_replaced {
            logs.sources[named_index].kind = SourceKind::DiscardedLog;
        }
    }
    Ok(logs)
}

impl Logs {
    fn add_result(&mut self, origin_index: usize, result: io::Result<Source>) {
        match result {
            Ok(source) => self.sources.push(source),
            Err(error) => self.unread_archives.push((origin_index, error)),
        }
    }
}

fn is_discarded_log(path: &Path) -> io::Result<bool> {
    let path = std::path::absolute(path)?;
    Ok(path.parent().is_some_and(|directory| list_abandoned_logs(directory).contains(&path)))
}
