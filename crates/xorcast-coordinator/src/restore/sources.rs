//! Finds the latest configuration, and reads and replays the archive of each of its origins.

use std::io;
use std::sync::Arc;

use futures_util::future::join_all;
use tokio::sync::watch;
use xorcast_api::ArchiveTransport;
use xorcast_archive::{ArchiveStatus, Transport, fetch_log, fetch_status, read_log_file};
use xorcast_cluster::ClusterSampler;
use xorcast_config::ClusterConfig;
use xorcast_raft::ReplayedLog;

use super::RestoreOptions;
use crate::venue::SharedVenue;

pub struct ReplayedArchive {
    pub status: ArchiveStatus,
    pub log: ReplayedLog<SharedVenue>,
}

pub struct Sources {
    /// The operator's configuration, unless a log or a running server has a later revision.
    pub config: ClusterConfig,
    /// What the logs and the running servers have, of any revision.
    pub known_configs: Vec<ClusterConfig>,
    /// Indexed by origin. An empty archive is an error too.
    pub archives: Vec<io::Result<ReplayedArchive>>,
    /// The archives of the running origins for which `archive_paths` has a file, which can be an abandoned log.
    pub bypassed_archives: Vec<(usize, ArchiveStatus)>,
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
        let archives = read_archives(options, &origins).await?;
        for archive in archives.iter().flatten() {
            known_configs.extend(parse_stored_config(&archive.log)?);
        }
        if !adopt_later_config(&mut config, &known_configs) {
            let is_cluster_running = survey.replicas.has_ready_server();
            let mut bypassed_archives = Vec::new();
            for (index, _) in
                survey.origins.list_samples().filter(|(index, _)| options.archive_paths.contains_key(index))
            {
                bypassed_archives.push((index, fetch_status(&origins, index).await?));
            }
            return Ok(Sources { config, known_configs, archives, bypassed_archives, is_cluster_running });
        }
    }
}

fn adopt_later_config(config: &mut ClusterConfig, known_configs: &[ClusterConfig]) -> bool {
    let later = known_configs.iter().filter(|known| config.is_superseded_by(known)).max_by_key(|known| known.revision);
    later.map(|later| config.clone_from(later)).is_some()
}

/// Fails if one of `options.archive_paths` cannot be read, because that is a mistake and no lost origin.
async fn read_archives(
    options: &RestoreOptions,
    origins: &ArchiveTransport,
) -> io::Result<Vec<io::Result<ReplayedArchive>>> {
    let read_archive = async |index| {
        let log = match options.archive_paths.get(&index) {
            Some(path) => Ok(read_log_file(path)?),
            None => fetch_log(origins, index).await,
        };
        let replay = async {
            let log = log?;
            log.status.position.ok_or_else(|| io::Error::other("it is empty"))?;
            let replayed = ReplayedLog::from_archive(&log, SharedVenue::default()).await?;
            Ok(ReplayedArchive { status: log.status, log: replayed })
        };
        io::Result::Ok(replay.await)
    };
    let origin_count = options.archive_paths.keys().map(|index| index + 1).fold(origins.count_servers(), usize::max);
    join_all((0..origin_count).map(read_archive)).await.into_iter().collect()
}
