//! The handlers that change the cluster configuration and replace signatures.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use xorcast_api::Phase;
use xorcast_control::{Command, CommandError, StoredConfig, VenueState};
use xorcast_net::{ClusterConfig, NodeReport, ServerRole, build_client_tls};
use xorcast_proto::{ContentId, Manifest, Signed};

use super::committer::Committer;
use super::error::HttpError;
use super::{ContextState, JsonResult, query_state};
use crate::context::Context;
use crate::restore::check_manifests;

pub async fn get_node_report(State(context): ContextState) -> Json<NodeReport> {
    Json(context.build_node_report())
}

pub async fn get_config(State(context): ContextState) -> Result<String, HttpError> {
    Ok(get_committed_config(&context)?.to_toml())
}

/// The new revision must follow the committed one, so that of two concurrent changes only one succeeds.
pub async fn set_config(State(context): ContextState, committer: Committer, text: String) -> JsonResult<()> {
    let (current, next) =
        (get_committed_config(&context)?, ClusterConfig::parse(&text).map_err(HttpError::for_invalid_input)?);
    if next == *current {
        return Ok(Json(()));
    } else if next.revision != current.revision + 1 {
        return Err(CommandError::StaleConfig { revision: current.revision }.into());
    }
    let config = StoredConfig { revision: next.revision, text: next.to_toml() };
    let needs_allocation = next.venue != current.venue;
    query_state(context, move |context, state| check_change(context, state, &current, &next)).await?.0?;
    committer.commit_command(Command::SetConfig { config, needs_allocation }).await.map(|_| Json(()))
}

fn get_committed_config(context: &Context) -> Result<Arc<ClusterConfig>, HttpError> {
    let later_config = context.find_later_committed_config().map_err(HttpError::for_unavailable_service)?;
    Ok(later_config.map_or_else(|| context.get_latest_config(), Arc::new))
}

fn check_change(
    context: &Context,
    state: &VenueState,
    current: &ClusterConfig,
    next: &ClusterConfig,
) -> Result<(), HttpError> {
    current.validate_successor(next).map_err(HttpError::for_invalid_input)?;
    if next.trust != current.trust {
        build_client_tls(&next.trust, ServerRole::Coordinator, None).map_err(HttpError::for_invalid_input)?;
        context
            .secrets
            .check_keys(next)
            .map_err(|error| HttpError::for_invalid_input(format!("a replica's {error}")))?;
        check_manifests(state, next).map_err(HttpError::for_invalid_input)?;
    }
    // Servers change one at a time, and accepted requests were planned with the present values.
    let unsafe_changes = current.list_unsafe_changes(next);
    if unsafe_changes.is_empty() {
        return Ok(());
    }
    match (state.get_phase(), state.count_open_requests()) {
        (Phase::Placement | Phase::Closed, 0) => Ok(()),
        (phase, request_count) => Err(HttpError(
            StatusCode::CONFLICT,
            format!(
                "cannot {} in the phase {} with {request_count} open requests, because accepted requests could \
                 miss their deadline; set the phase to closed, let them finish, and repeat the change",
                unsafe_changes.join(" or "),
                phase.as_str()
            ),
        )),
    }
}

pub async fn list_manifests(State(context): ContextState) -> JsonResult<Vec<(ContentId, Signed<Manifest>)>> {
    query_state(context, |_, state| state.list_manifests().map(|(content, signed)| (content, signed.clone())).collect())
        .await
}

pub async fn replace_signatures(
    State(context): ContextState,
    committer: Committer,
    Json(manifests): Json<Vec<(ContentId, Signed<Manifest>)>>,
) -> JsonResult<()> {
    let origin_key = get_committed_config(&context)?.trust.origin_key.without_previous_key();
    for (content, signed) in &manifests {
        origin_key
            .verify(signed)
            .map_err(|error| HttpError::for_invalid_input(format!("content {content}: {error}")))?;
        tokio::task::coop::consume_budget().await;
    }
    committer.commit_command(Command::ReplaceSignatures(manifests)).await.map(|_| Json(()))
}
