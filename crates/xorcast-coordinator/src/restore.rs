//! Restores the replicated state from a backup.
//!
//! The backup lacks the revocations, takedowns and identifiers that came after it. So each replica commits
//! [`Command::Restore`] before it serves, and the cluster then serves nobody until an operator confirms.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use xorcast_api::Phase;
use xorcast_control::{Command, VenueState};
use xorcast_net::{ClusterConfig, ClusterSampler, get_timestamp};
use xorcast_proto::{ReplicaIndex, Timestamp};

use crate::context::Context;
use crate::origin_memory::merge_all_origin_memories;
use crate::raft::{self, ClusterIdentity};
use crate::venue::SharedVenue;

const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// At the start of a history, a replica waits this long for the origins to show lost writes before it serves.
const ORIGIN_CHECK_TIMEOUT: Duration = Duration::from_secs(2);

/// Creates a replica's data directory from `backup`. `data_directory` must be empty or absent.
/// A running server with a later revision of `config` supplies that.
pub async fn restore_backup(backup: Vec<u8>, config: &ClusterConfig, data_directory: &Path) -> io::Result<()> {
    let mut latest_config = None;
    let check_state = async |venue: &SharedVenue| {
        let stored = ClusterConfig::parse(&venue.read_state().get_config().text).ok();
        // A later revision can be from after the restore of an earlier backup, and lack changes of this one.
        let add_lost_changes = |later: &ClusterConfig| {
            let stored = stored.as_ref().filter(|stored| stored.is_superseded_by(later))?;
            later.merge_changes(stored, get_timestamp().0 / 1_000_000).map(Arc::new)
        };
        latest_config = add_lost_changes(config);
        check_backup(&venue.read_state(), latest_config.as_deref().unwrap_or(config)).map_err(io::Error::other)?;
        let survey = ClusterSampler::new(config).map_err(io::Error::other)?.fetch_survey().await;
        let later_configs = [survey.replicas, survey.origins].map(|servers| servers.find_later_config(config));
        if let Some(later) = later_configs.into_iter().flatten().max_by_key(|config| config.revision) {
            latest_config = add_lost_changes(&later).or(Some(later));
        }
        let Some(latest) = &latest_config else { return Ok(()) };
        check_backup(&venue.read_state(), latest).map_err(|cause| {
            io::Error::other(format!(
                "running servers have revision {} of the configuration, and {cause}",
                latest.revision
            ))
        })
    };
    let identity = ClusterIdentity::new(config);
    raft::restore_backup(backup.into(), data_directory, identity, SharedVenue::default(), check_state).await?;
    latest_config.map_or(Ok(()), |latest| latest.save_latest(data_directory)).map_err(io::Error::other)
}

fn check_backup(state: &VenueState, config: &ClusterConfig) -> Result<(), String> {
    if state.get_config().revision > 0 {
        let stored = ClusterConfig::parse(&state.get_config().text).map_err(|error| error.to_string())?;
        if stored.get_cluster_id() != config.get_cluster_id() {
            return Err("the backup belongs to a cluster with another `trust.coordinator_key`".to_owned());
        } else if config.is_superseded_by(&stored) {
            return check_manifests(state, &stored);
        }
    }
    let cell_count = config.venue.cell_count;
    match state.get_seats().values().max().filter(|cell| cell.0 >= cell_count) {
        Some(cell) => Err(format!("the backup has seats in cell {cell}, but `venue.cell_count` is {cell_count}")),
        None => check_manifests(state, config),
    }
}

/// Checks that phones with `config` can decode the clips of `state`.
pub fn check_geometry(state: &VenueState, config: &ClusterConfig) -> Result<(), String> {
    let expected = config.venue.geometry;
    match state.list_manifests().map(|(_, signed)| signed.payload.geometry).find(|&actual| actual != expected) {
        Some(actual) => Err(format!("the stored clips have {actual:?}, but `venue.geometry` is {expected:?}")),
        None => Ok(()),
    }
}

/// Checks that phones with `config` accept the manifests of `state`.
pub fn check_manifests(state: &VenueState, config: &ClusterConfig) -> Result<(), String> {
    if state.list_manifests().any(|(_, signed)| config.trust.origin_key.verify(signed).is_err()) {
        return Err("the stored clips are signed with another key than `trust.origin_key`".to_owned());
    }
    check_geometry(state, config)
}

/// Records a restore and a new history in the state, before the replica serves. The replica must have caught up.
pub async fn finish_restore(context: &Context) -> io::Result<()> {
    if let Some(restored_at) = context.raft.restore_marker.get_restore_time() {
        let is_recorded = |state: &VenueState| state.has_recorded_restore(restored_at);
        commit_time(context, is_recorded, |now| Command::Restore { restored_at, now }).await;
        tracing::warn!("the state has been restored from a backup");
        context.raft.restore_marker.set_marker(None)?;
    }
    wait_for_origin_check(context).await;
    let history_id = context.raft.get_history_id();
    let is_recorded = |state: &VenueState| state.get_history_id() == history_id;
    commit_time(context, is_recorded, |now| Command::BeginHistory { history_id, now }).await;
    if context.raft.has_changed_history() {
        // An origin that does not answer in time is read when it polls.
        _ = tokio::time::timeout(ORIGIN_CHECK_TIMEOUT, merge_all_origin_memories(context)).await;
    }
    Ok(())
}

/// After a majority of the directories has been replaced, waits until some replica has read an origin, unless an operator
/// must confirm anyway. The [`Command::BeginHistory`] that follows records the check.
async fn wait_for_origin_check(context: &Context) {
    let mut successors = context.peers.list_others().cycle();
    while needs_origin_check(context) {
        if check_clock(context, &mut successors).await && merge_all_origin_memories(context).await {
            break;
        }
        if !context.is_awaiting_origin.swap(true, Ordering::Relaxed) {
            tracing::warn!("waiting for an origin: most replicas' data directories are new, copies or rolled back");
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
    context.is_awaiting_origin.store(false, Ordering::Relaxed);
}

pub fn needs_origin_check(context: &Context) -> bool {
    let (replacement_id, state) = (context.raft.get_replacement_id(), context.venue.read_state());
    state.get_history_id() < replacement_id && state.get_unconfirmed_restore_time().is_none()
}

/// Commits a command with the present time until `is_recorded`. A replica with a wrong clock leaves that to the others.
async fn commit_time(
    context: &Context,
    is_recorded: impl Fn(&VenueState) -> bool,
    create_command: impl Fn(Timestamp) -> Command,
) {
    let mut successors = context.peers.list_others().cycle();
    while !is_recorded(&context.venue.read_state()) {
        if !check_clock(context, &mut successors).await
            || context.proposer.commit_command(&create_command(get_timestamp())).await.is_none()
        {
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}

/// Returns whether the replica may commit its time. Otherwise it hands the leadership to the next of `successors`.
async fn check_clock(context: &Context, successors: &mut impl Iterator<Item = ReplicaIndex>) -> bool {
    let is_clock_wrong = context.clock_state.borrow().is_wrong();
    // As the leader, it could discard the others' commands as expired, and no replica sends heartbeats yet.
    if is_clock_wrong && let Some(successor) = successors.next() {
        context.raft.transfer_leadership(successor).await;
    }
    !is_clock_wrong
}

/// Which of the changes that an origin remembers a merge applies.
#[derive(Clone, Copy)]
pub enum MergeScope {
    All,
    /// See [`ClusterConfig::select_safe_changes`].
    Safe {
        movable_origin: Option<usize>,
        /// See [`ClusterConfig::can_use_radios_of`].
        includes_radios: bool,
    },
}

/// Returns whether a merge may stop a server or take capacity.
pub fn allows_unsafe_merge(state: &VenueState) -> bool {
    state.get_unconfirmed_restore_time().is_some()
        || (state.get_phase() != Phase::Live && state.count_open_requests() == 0)
}

/// Returns the successor of `current` with the changes that only an origin's `remembered` configuration has, if any.
pub fn merge_lost_config(
    context: &Context,
    current: &ClusterConfig,
    remembered: &ClusterConfig,
    scope: MergeScope,
) -> Option<ClusterConfig> {
    let min_revision = context.venue.read_state().get_min_config_revision();
    let revision = min_revision.max(current.revision.max(remembered.revision) + 1);
    let mut merged = current.merge_changes(remembered, min_revision)?;
    if let MergeScope::Safe { movable_origin, includes_radios } = scope {
        let base = if includes_radios { &current.with_radios_of(&merged) } else { current };
        let safe = base.select_safe_changes(&merged, movable_origin);
        // An origin with a later revision takes the cluster's settings only from a successor of that.
        if safe == *current && remembered.revision <= current.revision {
            return None;
        } else if safe != merged {
            merged = safe.with_revision(revision);
        }
    }
    if is_config_usable(context, current, &merged) {
        return Some(merged);
    }
    let mut next = ClusterConfig { trust: current.trust.clone(), ..merged.with_revision(current.revision) };
    let retired = ClusterConfig { trust: current.trust.with_partial_retirement(), ..next.clone() };
    if merged.trust.has_retired_key_of(&current.trust)
        && retired.trust.is_retirement_partial()
        && is_config_usable(context, current, &retired)
    {
        next = retired;
    } else if remembered.revision > current.revision && !current.trust.is_retirement_partial() {
        // `xorcast status` reports the origin's revision, which a successor would replace.
        return None;
    }
    (next != *current).then(|| next.with_revision(revision))
}

/// A configuration that has retired the key of the restored manifests would make every clip unplayable.
/// One that does not trust the replica's keys would stop it.
fn is_config_usable(context: &Context, current: &ClusterConfig, next: &ClusterConfig) -> bool {
    next.trust == current.trust || {
        let state = context.venue.read_state().clone();
        context.secrets.check_keys(next).is_ok() && check_manifests(&state, next).is_ok()
    }
}
