//! Restores the replicated state by replaying one log: the longest of the origins and replicas, or a backup (journal/restore-by-replay.md).
//!
//! Nothing of another log is merged into it. Only the latest configuration, the revocations and the erasures are kept
//! regardless, because the servers run the first, and no write reverses the others.

mod erasure_tags;
mod late_archives;
mod selection;
mod sources;

use std::io;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use xorcast_archive::ArchiveStatus;
use xorcast_cluster::CoordinatorSecrets;
use xorcast_config::ClusterConfig;
use xorcast_control::{Command, StoredConfig, VenueState};
use xorcast_net::get_timestamp;
use xorcast_proto::Timestamp;
use xorcast_raft::{Application, ClusterIdentity, ReplayedLog, check_backup_identity, is_directory_unused};

pub(crate) use self::erasure_tags::{build_tag_command, list_lost_erasures};
pub(crate) use self::late_archives::admit_pull;
use self::selection::{is_discarded, list_losses, select_source};
use self::sources::{Logs, Sources, parse_stored_config, read_sources};
use crate::state_checks::check_manifests;
use crate::venue::SharedVenue;

pub struct RestoreOptions {
    /// The operator's file. Its edits take effect unless a log or a server has a later revision.
    pub config: ClusterConfig,
    pub secrets: CoordinatorSecrets,
    /// Is restored instead of the longest archive.
    pub backup: Option<Vec<u8>>,
    /// The files that are read besides the running origins, each with the index of its origin.
    pub archive_paths: Vec<(usize, PathBuf)>,
    /// The data directories of stopped replicas, which can have writes that no archive has.
    pub replica_directories: Vec<PathBuf>,
    /// Resolves a conflict: only an archive that includes this origin's is restored.
    pub preferred_origin: Option<usize>,
}

/// Until when the logs that a restore reads have every confirmed write. Without an origin, all replicas confirm one, and
/// no archive shows whether they have.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Completeness {
    /// The restore has read a replica's directory, or it lists the replicas' writes as lost.
    Known,
    /// An origin last heard from the replicas at `time`, and cannot know whether they have run on. With
    /// `has_unarchived_writes`, the logs also lack earlier writes, and no origin can tell whether those were confirmed.
    Until { time: Timestamp, has_unarchived_writes: bool },
    /// No running origin has heard from them, or can tell when it has.
    Unknown,
}

/// What a restore would do. Nothing has been written yet.
pub struct RestorePlan {
    /// One line for each archive, and one for the selected log.
    pub summary: Vec<String>,
    /// The writes that the restore discards, and the archives that can have others.
    pub losses: Vec<String>,
    pub completeness: Completeness,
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
        let backup_bytes = options.backup.take().map(Bytes::from);
        if let Some(bytes) = backup_bytes.clone() {
            let log = backup.insert(ReplayedLog::from_backup(bytes, SharedVenue::default()).await?);
            known_configs.extend(parse_stored_config(log)?);
        }
        let Sources {
            mut config,
            known_configs,
            logs,
            settled_write_revision,
            majority_heard_at,
            heard_write_revision,
            is_cluster_running,
        } = read_sources(&options, known_configs).await?;
        options.secrets.check_keys(&config).map_err(io::Error::other)?;
        if let Some((backup, bytes)) = backup.as_ref().zip(backup_bytes) {
            check_state(&backup.application.read_state(), &config).map_err(io::Error::other)?;
            check_backup_identity(bytes, ClusterIdentity::new(&config))?;
        }
        options.preferred_origin.map_or(Ok(()), |index| check_preferred_origin(index, &config, &logs))?;

        let Logs { mut sources, unread_archives } = logs;
        let mut summary = Vec::from_iter(sources.iter().map(|source| {
            let log_index = source.log.get_position().index;
            format!("The {} has {} up to log index {log_index}.", source.format_name(), source.status.generation)
        }));
        let mut losses = Vec::from_iter(unread_archives.iter().map(|(index, error)| {
            format!("any write that only origin {index} has archived; cannot read its archive: {error}")
        }));
        let statuses = Vec::from_iter(sources.iter().map(|source| source.status.clone()));
        let selected_index = select_source(backup.as_ref(), &sources, options.preferred_origin);
        let Some(selected_log) = selected_index.map(|index| &sources[index].log).or(backup.as_ref()) else {
            let losses = losses.join(", and ");
            return Err(io::Error::other(format!(
                "no archive is readable, so name a backup. Without one, you lose {losses}"
            )));
        };
        losses.extend(list_losses(selected_log, &config, &sources)?);
        let read_logs = sources.iter().map(|source| &source.log).chain(&backup);
        let read_write_revision = read_logs.map(|log| log.application.read_state().get_write_revision()).max();
        let mut completeness = Completeness::Known;
        if read_write_revision < Some(settled_write_revision) {
            losses.push(
                "the latest writes, of which a running server knows, but which none has archived; stop the replicas, and \
                 name a data directory with --replica"
                    .to_owned(),
            );
        } else if options.preferred_origin.is_some() && options.replica_directories.is_empty() {
            losses.push("any write that only the replicas have; name their data directories with --replica".to_owned());
        } else if options.replica_directories.is_empty() {
            let has_unarchived_writes = read_write_revision < Some(heard_write_revision);
            completeness = majority_heard_at
                .map_or(Completeness::Unknown, |time| Completeness::Until { time, has_unarchived_writes });
        }
        let (name, log) = match selected_index.map(|index| sources.remove(index)) {
            Some(source) => (source.format_name(), source.log),
            None => ("backup".to_owned(), backup.take().expect("the backup has been selected")),
        };
        {
            let state = log.application.read_state();
            check_state(&state, &config).map_err(io::Error::other)?;
            let (clip_count, phone_count) = (state.count_clips(), state.count_enrolled_phones());
            summary.push(format!(
                "Restoring the {name}: {clip_count} clips, {phone_count} enrolled phones, phase {}.",
                state.get_phase().as_str()
            ));
        }

        // This converts the state of an earlier format.
        log.application.apply_commands(&[]);
        let read_revision = config.revision;
        if can_have_edits(&config, &known_configs)? || !losses.is_empty() {
            // Phones and absent servers can run a revision that the restore loses, and follow only a later one.
            config.revision = (config.revision + 1).max(get_timestamp().0 / 1_000_000);
        }
        log.application.update_state(|state| {
            state.clear_returned_phones();
            state.assign_record_ids(get_timestamp());
            let others = sources.iter().map(|source| (&source.log, is_discarded(&log, source)));
            for (other, is_listed) in others.chain(backup.iter().map(|backup| (backup, false))) {
                keep_final_writes(state, &other.application.read_state(), is_listed, &options.secrets);
                state.skip_identifiers_of(&other.application.read_state());
            }
            if config.revision > state.get_config().revision {
                let config = StoredConfig { revision: config.revision, text: config.to_toml() };
                state.apply(&Command::SetConfig { config, needs_allocation: true });
            }
            state.set_restored_config_revision(read_revision);
        });
        Ok(Self { summary, losses, completeness, config, is_cluster_running, log, statuses })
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

fn check_preferred_origin(index: usize, config: &ClusterConfig, logs: &Logs) -> io::Result<()> {
    if logs.sources.iter().any(|source| source.origin_index == Some(index)) {
        return Ok(());
    }
    Err(io::Error::other(match logs.unread_archives.iter().find(|&&(other_index, _)| other_index == index) {
        Some((_, error)) => format!("cannot read the archive of origin {index}: {error}"),
        None => format!("the preferred origin is {index}; expected 0 to {}", config.origins.len() - 1),
    }))
}

/// Repeats the erasures and the revocations of `other` in `state`, and records its staff tokens.
/// If the losses of `other` are listed, it also revokes those tokens, as the list says.
fn keep_final_writes(state: &mut VenueState, other: &VenueState, is_listed: bool, secrets: &CoordinatorSecrets) {
    let mut commands = list_lost_erasures(secrets, state, |id| other.get_revoked_token_ids().contains(id));
    commands.extend(state.list_token_corrections(other));
    if is_listed {
        commands.push(Command::AddRevocations(state.list_lost_tokens(other).map(|token| token.token_id).collect()));
    }
    for command in &commands {
        state.apply(command);
    }
}

/// Returns whether `config` can differ from what the cluster had under its revision. Fails if no change may do that.
/// No log has revision 0, so only a running server can show that a file of that revision is unedited.
fn can_have_edits(config: &ClusterConfig, known_configs: &[ClusterConfig]) -> io::Result<bool> {
    let mut configs_of_revision = known_configs.iter().filter(|known| known.revision == config.revision).peekable();
    if configs_of_revision.peek().is_none() {
        return Ok(true);
    }
    let Some(known) = configs_of_revision.find(|known| *known != config) else { return Ok(false) };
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
