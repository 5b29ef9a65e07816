//! Restores the replicated state by replaying one log: the longest archive, or a backup (journal/restore-by-replay.md).
//!
//! Nothing of another log is merged into it. Only the latest configuration and all revocations are kept regardless,
//! because the servers run the former, and no write reverses the latter.

mod sources;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};

use xorcast_archive::ArchiveStatus;
use xorcast_cluster::CoordinatorSecrets;
use xorcast_config::ClusterConfig;
use xorcast_control::{Command, StoredConfig, VenueState};
use xorcast_net::get_timestamp;
use xorcast_raft::{Application, ClusterIdentity, ReplayedLog, is_directory_unused, select_longest_archive};

use self::sources::{ReplayedArchive, Sources, parse_stored_config, read_sources};
use crate::state_checks::check_manifests;
use crate::venue::SharedVenue;

pub struct RestoreOptions {
    /// The operator's file. Its edits take effect unless a log or a server has a later revision.
    pub config: ClusterConfig,
    pub secrets: CoordinatorSecrets,
    /// Is restored instead of the longest archive.
    pub backup: Option<Vec<u8>>,
    /// By origin index, the files that are read instead of asking those origins.
    pub archive_paths: BTreeMap<usize, PathBuf>,
    /// Resolves a conflict: only an archive that includes this origin's is restored.
    pub preferred_origin: Option<usize>,
}

/// What a restore would do. Nothing has been written yet.
pub struct RestorePlan {
    /// One line for each archive, and one for the selected log.
    pub summary: Vec<String>,
    /// The writes that the restore discards, and the archives that can have others.
    pub losses: Vec<String>,
    /// The configuration that every replica must have.
    pub config: ClusterConfig,
    is_cluster_running: bool,
    log: ReplayedLog<SharedVenue>,
    statuses: Vec<ArchiveStatus>,
}

impl RestorePlan {
    pub async fn create(mut options: RestoreOptions) -> io::Result<Self> {
        let mut backup = None;
        let mut known_configs = Vec::new();
        if let Some(bytes) = options.backup.take() {
            let log = backup.insert(ReplayedLog::from_backup(bytes.into(), SharedVenue::default()).await?);
            known_configs.extend(parse_stored_config(log)?);
        }
        let Sources { mut config, known_configs, archives, bypassed_archives, is_cluster_running } =
            read_sources(&options, known_configs).await?;
        options.secrets.check_keys(&config).map_err(io::Error::other)?;
        if let Some(backup) = &backup {
            check_state(&backup.application.read_state(), &config).map_err(io::Error::other)?;
        }

        if let Some(index) = options.preferred_origin.filter(|&index| index >= archives.len()) {
            return Err(io::Error::other(format!(
                "the preferred origin is {index}; expected 0 to {}",
                archives.len() - 1
            )));
        }

        let (mut summary, mut losses, mut readable) = (Vec::new(), Vec::new(), Vec::new());
        for (index, archive) in archives.into_iter().enumerate() {
            match archive {
                Ok(archive) => {
                    let (generation, log_index) = (&archive.status.generation, archive.log.get_position().index);
                    summary
                        .push(format!("The archive of origin {index} has {generation} up to log index {log_index}."));
                    readable.push((index, archive));
                }
                Err(error) if options.preferred_origin == Some(index) => {
                    return Err(io::Error::other(format!("cannot read the archive of origin {index}: {error}")));
                }
                Err(error) => losses
                    .push(format!("any write that only origin {index} has archived; cannot read its archive: {error}")),
            }
        }
        let mut statuses = Vec::from_iter(readable.iter().map(|(_, archive)| archive.status.clone()));
        let mut revoked_token_ids = BTreeSet::new();
        for (_, archive) in &readable {
            revoked_token_ids.extend(archive.log.application.read_state().get_revoked_token_ids());
        }
        let (source, log) = select_log(backup, &mut readable, &options).ok_or_else(|| {
            io::Error::other(format!(
                "no archive is readable, so name a backup. Without one, you lose {}",
                losses.join(", and ")
            ))
        })?;
        {
            let state = log.application.read_state();
            check_state(&state, &config).map_err(io::Error::other)?;
            let (clip_count, phone_count) = (state.count_clips(), state.count_enrolled_phones());
            summary.push(format!(
                "Restoring {source}: {clip_count} clips, {phone_count} enrolled phones, phase {}.",
                state.get_phase().as_str()
            ));
        }
        // A write that several archives have is attributed to a named one.
        readable.sort_by_key(|(index, _)| !options.archive_paths.contains_key(index));
        let mut listed_writes = BTreeSet::new();
        for (index, archive) in &readable {
            if is_discarded(&log, archive, options.archive_paths.contains_key(index)) {
                let (state, later) = (log.application.read_state(), archive.log.application.read_state());
                revoked_token_ids.extend(state.list_lost_tokens(&later).map(|token| token.token_id));
                let writes =
                    state.describe_lost_writes(&later).into_iter().filter(|write| listed_writes.insert(write.clone()));
                losses.extend(writes.map(|write| format!("{write} (origin {index})")));
            }
        }
        for (index, status) in bypassed_archives {
            if !log.includes_archive(&status) {
                losses.push(format!("any later write in {}, which origin {index} archives now", status.generation));
            }
            statuses.push(status);
        }
        if check_edits(&config, &known_configs)? || !losses.is_empty() {
            // Phones and absent servers can run a revision that the restore loses, and follow only a later one.
            config.revision = (config.revision + 1).max(get_timestamp().0 / 1_000_000);
        }
        let mut commands = vec![Command::AddRevocations(revoked_token_ids.into_iter().collect())];
        if config.revision > log.application.read_state().get_config().revision {
            let config = StoredConfig { revision: config.revision, text: config.to_toml() };
            commands.push(Command::SetConfig { config, needs_allocation: true });
        }
        // This also converts the state of an earlier format.
        log.application.apply_commands(&commands);
        for (_, archive) in &readable {
            log.application.update_state(|state| state.skip_identifiers_of(&archive.log.application.read_state()));
        }
        Ok(Self { summary, losses, config, is_cluster_running, log, statuses })
    }

    /// Fails if [`Self::write_directory`] would.
    pub fn check_target(&self, data_directory: &Path) -> io::Result<()> {
        if !is_directory_unused(data_directory) {
            return Err(io::Error::other(format!("the data directory {} is not empty", data_directory.display())));
        } else if self.is_cluster_running {
            return Err(io::Error::other("a replica is running, and can take further writes; stop all replicas first"));
        }
        Ok(())
    }

    /// Creates the data directory from which the cluster starts a new generation.
    pub fn write_directory(self, data_directory: &Path) -> io::Result<()> {
        self.check_target(data_directory)?;
        self.log.write_directory(data_directory, ClusterIdentity::new(&self.config), &self.statuses, get_timestamp())
    }
}

/// Returns the log to restore with its name, and removes it from `archives`.
/// A backup that lacks only entries without an effect gives way to the archive, so that no origin keeps a discarded log.
fn select_log(
    backup: Option<ReplayedLog<SharedVenue>>,
    archives: &mut Vec<(usize, ReplayedArchive)>,
    options: &RestoreOptions,
) -> Option<(String, ReplayedLog<SharedVenue>)> {
    let preferred = archives.iter().find(|(index, _)| options.preferred_origin == Some(*index));
    let (positions, statuses): (Vec<_>, Vec<_>) = (archives.iter().enumerate())
        .filter(|(_, (_, archive))| {
            preferred.is_none_or(|(_, preferred)| archive.log.includes_archive(&preferred.status))
        })
        .map(|(position, (_, archive))| (position, archive.status.clone()))
        .unzip();
    let longest = select_longest_archive(&statuses).map(|longest| positions[longest]).filter(|&longest| {
        let (index, archive) = &archives[longest];
        backup.as_ref().is_none_or(|backup| {
            is_discarded(backup, archive, options.archive_paths.contains_key(index))
                && backup
                    .application
                    .read_state()
                    .describe_lost_writes(&archive.log.application.read_state())
                    .is_empty()
        })
    });
    match longest.map(|longest| archives.remove(longest)) {
        Some((index, archive)) => Some((format!("the archive of origin {index}"), archive.log)),
        None => Some(("the backup".to_owned(), backup?)),
    }
}

/// Returns whether `archive` has entries that `log` lacks. Those that an earlier restore has discarded count only if the
/// operator has named the archive.
fn is_discarded(log: &ReplayedLog<SharedVenue>, archive: &ReplayedArchive, is_named: bool) -> bool {
    let ArchiveStatus { generation: other, .. } = &archive.status;
    let is_abandoned = log.get_generation().is_some_and(|generation| {
        generation.replaces(other) && !generation.has_replayed(other.id, archive.log.get_position())
    });
    !log.includes_archive(&archive.status) || (is_named && is_abandoned)
}

/// Returns whether `config` differs from what the cluster had under its revision. Fails if no change may do that.
fn check_edits(config: &ClusterConfig, known_configs: &[ClusterConfig]) -> io::Result<bool> {
    let Some(known) = known_configs.iter().find(|known| known.revision == config.revision && *known != config) else {
        return Ok(false);
    };
    known.validate_successor(config).map_err(io::Error::other)?;
    match known.trust == config.trust {
        true => Ok(true),
        false => {
            Err(io::Error::other("the file's [trust] table differs from the cluster's; only `xorcast keys` changes it"))
        }
    }
}

fn check_state(state: &VenueState, config: &ClusterConfig) -> Result<(), String> {
    if state.get_config().revision > 0 {
        let stored = ClusterConfig::parse(&state.get_config().text).map_err(|error| error.to_string())?;
        if stored.get_cluster_id() != config.get_cluster_id() {
            return Err("the state belongs to a cluster with another `trust.coordinator_key`".to_owned());
        }
    }
    let cell_count = config.venue.cell_count;
    match state.get_seats().values().max().filter(|cell| cell.0 >= cell_count) {
        Some(cell) => Err(format!("the state has seats in cell {cell}, but `venue.cell_count` is {cell_count}")),
        None => check_manifests(state, config),
    }
}
