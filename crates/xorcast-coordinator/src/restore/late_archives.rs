//! Reads an archive that the restore could not read, before its origin sets it aside (journal/late-archives.md).
//!
//! The operator has accepted the loss of its writes. But no loss may revive a token, a key or an erased record, and an
//! outdated cluster.toml must not replace the configuration of origins that only it has failed to reach.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::watch;
use xorcast_api::ArchiveTransport;
use xorcast_archive::{ArchiveStatus, Generation, PullRequest, fetch_log};
use xorcast_config::{Address, ClusterConfig, TrustAnchors};
use xorcast_control::{Command, Response, StoredConfig, VenueState};

use super::erasure_tags::list_lost_erasures;
use super::sources::{Source, SourceKind, parse_stored_config};
use crate::context::Context;
use crate::state_checks::check_manifests;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Keeps a log entry below a few megabytes.
const MANIFESTS_PER_COMMAND: usize = 16;

/// Returns whether the replica may answer `request`, whose origin runs at `address`. Otherwise the leader starts to read
/// the archive. An answer would make the origin set it aside.
pub fn admit_pull(context: &Arc<Context>, request: &PullRequest, address: Option<Address>) -> bool {
    let generation = context.raft.get_generation();
    let origin_index = usize::from(request.origin_index);
    let archive_id = (request.status.generation.id, request.status.position);
    let mut origins = context.late_archives.origins.lock();
    let state = origins.entry(origin_index).or_default();
    // The replica can enter a generation while it holds the request.
    let is_undecided = generation.number == 0 && request.status.position.is_some();
    if !is_undecided && (!is_unread(&generation, &request.status) || state.read_archive == Some(archive_id)) {
        state.refused_at = None;
        return true;
    }
    state.refused_at = Some(Instant::now());
    let is_leader = context.raft.get_status().leader == Some(context.peers.own_index);
    if is_leader && context.health.view.borrow().is_ready && !state.is_being_read {
        state.is_being_read = true;
        tokio::spawn(context.bind_task(async move |context| {
            let result = read_archive(context, origin_index, address).await;
            if let Err(error) = &result {
                tracing::warn!(origin_index, %error, "cannot read an archive that the restore has missed");
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            let mut origins = context.late_archives.origins.lock();
            let state = origins.entry(origin_index).or_default();
            state.is_being_read = false;
            state.read_archive = result.ok().map(|()| archive_id);
        }));
    }
    false
}

/// Returns whether `archive` has entries that the restore of `generation` has neither replayed nor compared.
fn is_unread(generation: &Generation, archive: &ArchiveStatus) -> bool {
    archive.position.is_some_and(|position| {
        generation.replaces(&archive.generation)
            && !generation.has_replayed(archive.generation.id, position)
            && !generation.discarded_positions.contains(&position)
    })
}

async fn read_archive(context: &Context, origin_index: usize, address: Option<Address>) -> io::Result<()> {
    let mut config = ClusterConfig::clone(&context.configs.get_latest());
    let has_moved = address
        .as_ref()
        .is_some_and(|address| config.origins.get(origin_index).is_none_or(|origin| origin.http_address != *address));
    config.origins = Vec::from_iter(config.origins.get(origin_index).or(config.origins.first()).cloned());
    if let Some((origin, address)) = config.origins.first_mut().zip(address) {
        origin.http_address = address;
    }
    let configs = watch::channel(Arc::new(config)).1;
    let origin = ArchiveTransport::to_origins(configs, &context.secrets.token_key).map_err(io::Error::other)?;
    let archive = fetch_log(&origin, 0).await?;
    if !is_unread(&context.raft.get_generation(), &archive.status) {
        return Ok(());
    }
    let source = match Source::replay_archive(SourceKind::RunningArchive, origin_index, archive).await {
        Ok(source) => source,
        Err(error) => {
            // No attempt would succeed. The origin keeps the file, and `status` names it.
            tracing::error!(origin_index, %error, "cannot replay an archive that the restore has missed");
            return Ok(());
        }
    };
    tracing::warn!(
        origin_index,
        "keeping the tokens, erasures and retired keys of an archive that the restore has missed"
    );
    let discarded = source.log.application.read_state().clone();
    let state = context.venue.read_state().clone();
    let is_revoked = |id: &u64| discarded.get_revoked_token_ids().contains(id);
    commit_commands(context, list_lost_erasures(&context.secrets, &state, is_revoked)).await?;
    commit_commands(context, state.list_token_corrections(&discarded)).await?;
    match parse_stored_config(&source.log)? {
        Some(archived) => correct_config(context, &discarded, archived, has_moved).await,
        None => Ok(()),
    }
}

/// `has_moved` states that the origin runs at an address that the restored configuration lacks.
async fn correct_config(
    context: &Context,
    discarded: &VenueState,
    archived: ClusterConfig,
    has_moved: bool,
) -> io::Result<()> {
    let current = context.configs.get_committed().map_err(io::Error::other)?;
    let state = context.venue.read_state().clone();
    let mut next = ClusterConfig::clone(&current);
    let is_file_outdated = has_moved
        && state.get_unconfirmed_restore_time().is_some()
        && state.get_restored_config_revision().is_some_and(|revision| revision < archived.revision);
    if is_file_outdated {
        // The servers that run at their restored addresses keep those.
        let (coordinators, trust) = (current.coordinators.clone(), current.trust.clone());
        next = ClusterConfig { revision: current.revision, coordinators, trust, ..archived.clone() };
        for (index, _) in context.surveys.origins.lock().list_samples() {
            if let Some((origin, running)) = next.origins.get_mut(index).zip(current.origins.get(index)) {
                origin.clone_from(running);
            }
        }
        let validity = ClusterConfig::parse(&next.to_toml()).map_err(io::Error::other);
        if let Err(error) = validity.and_then(|next| current.validate_successor(&next).map_err(io::Error::other)) {
            tracing::error!(%error, "cannot keep revision {} of the configuration", archived.revision);
            next = ClusterConfig::clone(&current);
        }
    }
    let previous_key = current.trust.coordinator_key.get_previous_key();
    if previous_key.is_some_and(|key| archived.trust.retired_coordinator_keys.contains(&key)) {
        next.trust = retire_keys(context, discarded, &next).await?;
    }
    if next == *current {
        return Ok(());
    }
    next.revision = (current.revision.max(archived.revision) + 1).max(state.get_min_config_revision());
    let config = StoredConfig { revision: next.revision, text: next.to_toml() };
    commit_commands(context, vec![Command::SetConfig { config, needs_allocation: next.venue != current.venue }]).await
}

/// Returns the anchors of `config` after the `xorcast keys retire` that `discarded` has. The origins' previous key stays
/// while a restored manifest has no other signature, because only the operator's command can sign.
async fn retire_keys(context: &Context, discarded: &VenueState, config: &ClusterConfig) -> io::Result<TrustAnchors> {
    let retired = ClusterConfig { trust: config.trust.without_previous_keys(), ..config.clone() };
    context.secrets.check_keys(&retired).map_err(io::Error::other)?;
    let manifests = discarded.list_manifests().filter(|(_, signed)| retired.trust.origin_key.verify(signed).is_ok());
    let manifests = Vec::from_iter(manifests.map(|(content, signed)| (content, signed.clone())));
    let pages = manifests.chunks(MANIFESTS_PER_COMMAND).map(|page| Command::ReplaceSignatures(page.to_vec()));
    commit_commands(context, pages.collect()).await?;
    let state = context.venue.read_state().clone();
    Ok(match check_manifests(&state, &retired) {
        Ok(()) => retired.trust,
        Err(_) => TrustAnchors { origin_key: config.trust.origin_key, ..retired.trust },
    })
}

/// A rejection means that the state has changed meanwhile. The next attempt then computes the commands again.
async fn commit_commands(context: &Context, commands: Vec<Command>) -> io::Result<()> {
    for command in &commands {
        match context.proposer.commit_command(command).await {
            None => return Err(io::Error::other("the replicas have not committed a command")),
            Some(Response::Rejected(error)) => return Err(io::Error::other(error)),
            Some(_) => {}
        }
    }
    Ok(())
}
