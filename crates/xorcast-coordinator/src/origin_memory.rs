//! Reads what an origin remembers of a state that the replicas have lost, and commits it.

use std::io;
use std::time::Duration;

use futures_util::future::{join, join_all, select_all};
use serde::de::DeserializeOwned;
use xorcast_api::{ORIGIN_MEMORY_PATH, OriginMemory, REVOKED_TOKENS_PATH};
use xorcast_control::{Command, Response, StoredConfig};
use xorcast_net::{Address, Claims, ClusterConfig, Scope, ServerRole, Token, build_https_client, get_timestamp};
use xorcast_proto::timing::COMMIT_TIMEOUT;

use crate::api::radios::has_radio_on_new_host;
use crate::context::Context;
use crate::deferred_merge::merge_deferred_settings;
use crate::restore::{MergeScope, allows_unsafe_merge, merge_lost_config};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The memory of a full catalog has a few megabytes.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(25);
const TOKEN_LIFETIME: Duration = Duration::from_secs(60);

/// Merges the memory of each origin that the last restore still lacks, and returns the indexes of those that failed.
pub async fn merge_origin_memories(context: &Context) -> Vec<u8> {
    let origin_indexes = list_unmerged_origins(context);
    join_all(origin_indexes.iter().map(|&origin_index| merge_origin_memory(context, origin_index))).await;
    list_unmerged_origins(context)
}

/// Merges the memory of each origin that answers, if the state lacks it. Returns whether any has succeeded.
pub async fn merge_all_origin_memories(context: &Context) -> bool {
    let origin_indexes = 0..context.get_latest_config().origins.len() as u8;
    join_all(origin_indexes.map(|origin_index| merge_origin_memory(context, origin_index)))
        .await
        .iter()
        .any(Result::is_ok)
}

/// Merges the memories of the origins that have just returned, and any deferred settings that are due, so that a change
/// of the configuration builds on them.
pub async fn merge_returned_origins(context: &Context) {
    let origin_health = context.venue.read_state().get_origin_health().to_vec();
    let is_alive = |&index: &u8| origin_health.get(usize::from(index)).is_some_and(|origin| origin.is_alive);
    let origin_indexes = list_unmerged_origins(context).into_iter().filter(is_alive);
    let merges = join_all(origin_indexes.map(|origin_index| merge_origin_memory(context, origin_index)));
    // An origin that this replica cannot read must not block the command that moves it.
    _ = tokio::time::timeout(CONNECT_TIMEOUT, join(merges, merge_deferred_settings(context))).await;
}

pub fn list_unmerged_origins(context: &Context) -> Vec<u8> {
    let (origin_count, state) = (context.get_latest_config().origins.len() as u8, context.venue.read_state());
    (0..origin_count).filter(|&origin_index| state.get_unmerged_restore_time(origin_index).is_some()).collect()
}

pub async fn merge_origin_memory(context: &Context, origin_index: u8) -> io::Result<()> {
    commit_memory(context, fetch_origin_memory(context, origin_index).await?).await
}

/// Returns the memories of the origins that answer.
pub async fn fetch_origin_memories(context: &Context) -> Vec<OriginMemory> {
    let origin_indexes = 0..context.get_latest_config().origins.len() as u8;
    join_all(origin_indexes.map(|index| fetch_origin_memory(context, index))).await.into_iter().flatten().collect()
}

/// Tries the configured address, and then the one that the origin has reported.
pub async fn fetch_origin_memory(context: &Context, origin_index: u8) -> io::Result<OriginMemory> {
    let config = context.get_latest_config();
    let configured_address = config.origins.get(usize::from(origin_index)).map(|origin| &origin.http_address);
    let reported_address = context.reported_origin_addresses.lock().get(&origin_index).cloned();
    let other_address = reported_address.as_ref().filter(|&address| Some(address) != configured_address);
    let mut result = Err(io::Error::other(format!("the configuration has no origin {origin_index}")));
    for address in configured_address.into_iter().chain(other_address) {
        match fetch_memory(context, &config, address).await {
            Ok(memory) if memory.origin_index == origin_index => return Ok(memory),
            Ok(memory) => result = Err(io::Error::other(format!("{address} is origin {}", memory.origin_index))),
            Err(error) => result = Err(error),
        }
    }
    result.inspect_err(|error| tracing::debug!(origin_index, %error, "cannot read an origin's memory"))
}

/// Returns once any origin lists `token_id` as revoked.
pub async fn wait_for_origin_revocation(context: &Context, token_id: u64) {
    let config = context.get_latest_config();
    let Ok(client) = create_origin_client(context, &config) else { return };
    let client = &client;
    let poll_origin = |url: String| async move {
        let is_listed = |ids: Vec<u64>| ids.contains(&token_id);
        while !fetch_json(client, &url).await.is_ok_and(is_listed) {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    };
    let urls = config.origins.iter().map(|origin| origin.http_address.format_url(REVOKED_TOKENS_PATH));
    let polls = Vec::from_iter(urls.map(poll_origin).map(Box::pin));
    select_all(polls).await;
}

fn create_origin_client(context: &Context, config: &ClusterConfig) -> io::Result<reqwest::Client> {
    let token = Token::issue(Claims::new(Scope::Viewer, TOKEN_LIFETIME), &context.secrets.token_key);
    build_https_client(config, ServerRole::Origin, Some(&token)).map_err(io::Error::other)
}

async fn fetch_memory(context: &Context, config: &ClusterConfig, address: &Address) -> io::Result<OriginMemory> {
    fetch_json(&create_origin_client(context, config)?, &address.format_url(ORIGIN_MEMORY_PATH)).await
}

async fn fetch_json<T: DeserializeOwned>(client: &reqwest::Client, url: &str) -> io::Result<T> {
    let request = client.get(url).timeout(TRANSFER_TIMEOUT);
    let response = tokio::time::timeout(CONNECT_TIMEOUT, request.send()).await?;
    response
        .and_then(reqwest::Response::error_for_status)
        .map_err(io::Error::other)?
        .json()
        .await
        .map_err(io::Error::other)
}

pub fn parse_configs(memory: &OriginMemory) -> io::Result<Vec<ClusterConfig>> {
    let texts = [&memory.config].into_iter().chain(&memory.superseded_config);
    texts.map(|text| ClusterConfig::parse(text).map_err(io::Error::other)).collect()
}

async fn commit_memory(context: &Context, memory: OriginMemory) -> io::Result<()> {
    if !context.venue.read_state().needs_origin_memory(memory.origin_index, memory.catalog.revision) {
        return Ok(());
    }
    context.raft.skip_remembered_terms(memory.catalog.history_id).await?;
    for config in parse_configs(&memory)? {
        commit_lost_changes(context, memory.origin_index.into(), &config).await?;
    }
    let OriginMemory { origin_index, revoked_token_ids, catalog, layouts, .. } = memory;
    if !layouts.is_empty() {
        commit_command(context, &Command::AdoptLayouts(layouts)).await?;
    }
    // This precedes the origin's own revocations, which can have kept some of its tokens.
    if context.venue.read_state().get_unmerged_restore_time(origin_index).is_some() {
        commit_command(context, &Command::MergeTokens(catalog.staff_tokens.clone())).await?;
    }
    let command = Command::MergeOriginMemory { now: get_timestamp(), origin_index, revoked_token_ids, catalog };
    commit_command(context, &command).await?;
    tracing::info!(origin_index, "merged an origin's revocations and catalog into the restored state");
    Ok(())
}

/// Commits the changes of an origin's configuration that the cluster's lacks. Unless the cluster is idle, it leaves those
/// that can wait to [`merge_deferred_settings`].
pub async fn commit_lost_changes(context: &Context, origin_index: usize, remembered: &ClusterConfig) -> io::Result<()> {
    loop {
        let (base_revision, is_idle, is_confirmed) = {
            let state = context.venue.read_state();
            (state.get_config().revision, allows_unsafe_merge(&state), state.get_unconfirmed_restore_time().is_none())
        };
        let current = context.get_committed_config().map_err(io::Error::other)?;
        // The origin's own move stops nothing, unless another process answers at its configured address.
        let is_answering = context.origin_survey.lock().list_samples().any(|(index, _)| index == origin_index);
        // A radio that runs the lost revision would exit on a successor with its earlier address.
        let includes_radios = !is_idle && current.can_use_radios_of(remembered).await
            // A radio's port can admit only phones, so a failed connection does not show which list is in use.
            && (!remembered.has_unreachable_radio().await || has_radio_on_new_host(context, &current, remembered).await);
        let movable_origin = (!is_answering).then_some(origin_index);
        // Deferring a rate takes a new revision, which would supersede a radio's move that only another origin remembers.
        let keeps_revision = !is_idle
            && list_unmerged_origins(context).into_iter().any(|index| usize::from(index) != origin_index)
            && current.is_safe_successor(remembered, movable_origin)
            && current.has_unreachable_radio().await;
        let scope = if keeps_revision { MergeScope::All } else { MergeScope::Safe { movable_origin, includes_radios } };
        let safe = merge_lost_config(context, &current, remembered, scope);
        let next =
            if is_idle { merge_lost_config(context, &current, remembered, MergeScope::All) } else { safe.clone() };
        let needs_idle_cluster = is_confirmed && next != safe;
        let Some(next) = next else { return Ok(()) };
        let config = StoredConfig { revision: next.revision, text: next.to_toml() };
        let mut command = Command::MergeConfig { base_revision, config };
        if needs_idle_cluster {
            command = Command::WhileIdle { command: Box::new(command), pauses_admission: true };
        }
        if commit_command(context, &command).await? == Response::Done {
            let changes = current.list_changes(&next).join(", ");
            tracing::warn!(revision = next.revision, changes, "committed the configuration that an origin remembers");
            return Ok(());
        }
    }
}

async fn commit_command(context: &Context, command: &Command) -> io::Result<Response> {
    let response = tokio::time::timeout(COMMIT_TIMEOUT, context.proposer.commit_command(command)).await?;
    response.ok_or_else(|| io::Error::other("the command has expired before its commit"))
}
