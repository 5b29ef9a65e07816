//! The handlers through which origins archive the log, and return the revocations that a restore has discarded.

use std::io::ErrorKind;

use axum::Json;
use axum::extract::State;
use bytes::Bytes;
use xorcast_control::Command;

use super::error::HttpError;
use super::handler::{ContextState, JsonResult, wait_for_commit};

pub async fn answer_pull(State(context): ContextState, request: Bytes) -> Result<Bytes, HttpError> {
    context.raft.answer_pull(request).await.map_err(|error| match error.kind() {
        ErrorKind::InvalidData => HttpError::for_invalid_input(error),
        _ => HttpError::for_unavailable_service(error),
    })
}

/// An origin can revoke no token in a cluster that cannot have lost a write.
pub async fn add_revocations(State(context): ContextState, Json(mut token_ids): Json<Vec<u64>>) -> JsonResult<()> {
    {
        let state = context.venue.read_state();
        token_ids.retain(|id| state.can_lack_writes() && !state.get_revoked_token_ids().contains(id));
    }
    if !token_ids.is_empty() {
        tracing::warn!(?token_ids, "an origin has returned revocations that the cluster has lost");
        wait_for_commit(context.proposer.commit_command(&Command::AddRevocations(token_ids))).await?;
    }
    Ok(Json(()))
}
