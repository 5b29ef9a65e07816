//! The handlers through which origins archive the log, and return the revocations that a restore has discarded.

use std::io::ErrorKind;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use bytes::Bytes;
use futures_util::future::join_all;
use xorcast_api::REVOKED_TOKENS_PATH;
use xorcast_config::{OriginConfig, ServerRole};
use xorcast_control::Command;
use xorcast_net::{Claims, Scope, Token, build_https_client};

use super::error::HttpError;
use super::handler::{ContextState, JsonResult, wait_for_commit};
use crate::context::Context;

const ORIGIN_TIMEOUT: Duration = Duration::from_secs(2);
const TOKEN_LIFETIME: Duration = Duration::from_secs(60);

pub async fn answer_pull(State(context): ContextState, request: Bytes) -> Result<Bytes, HttpError> {
    context.raft.answer_pull(request).await.map_err(|error| match error.kind() {
        ErrorKind::InvalidData => HttpError::for_invalid_input(error),
        _ => HttpError::for_unavailable_service(error),
    })
}

/// An origin can revoke no token in a cluster that cannot have lost a write.
pub async fn add_revocations(State(context): ContextState, Json(token_ids): Json<Vec<u64>>) -> JsonResult<()> {
    commit_lost_revocations(&context, token_ids).await.map(Json)
}

/// Commits the revocations of every origin that answers, so that none is missing once a restore is confirmed.
/// Makes the client wait while a running origin does not answer.
pub async fn collect_revocations(context: &Context) -> Result<(), HttpError> {
    let config = context.configs.get_latest();
    let token = Token::issue(Claims::new(Scope::Viewer, TOKEN_LIFETIME), &context.secrets.token_key);
    let client =
        build_https_client(&config, ServerRole::Origin, Some(&token)).map_err(HttpError::for_unavailable_service)?;
    let fetch_ids = async |origin: &OriginConfig| {
        let request = client.get(origin.http_address.format_url(REVOKED_TOKENS_PATH)).timeout(ORIGIN_TIMEOUT);
        request.send().await?.error_for_status()?.json::<Vec<u64>>().await
    };
    for (index, result) in join_all(config.origins.iter().map(fetch_ids)).await.into_iter().enumerate() {
        let is_alive = context.venue.read_state().get_origin_health().get(index).is_some_and(|origin| origin.is_alive);
        match result {
            Ok(token_ids) => commit_lost_revocations(context, token_ids).await?,
            Err(_) if is_alive => {
                return Err(HttpError::for_wait(format_args!("origin {index} to send its revocations, or to stop")));
            }
            Err(_) => {}
        }
    }
    Ok(())
}

async fn commit_lost_revocations(context: &Context, mut token_ids: Vec<u64>) -> Result<(), HttpError> {
    {
        let state = context.venue.read_state();
        token_ids.retain(|id| state.can_lack_writes() && !state.get_revoked_token_ids().contains(id));
    }
    if !token_ids.is_empty() {
        tracing::warn!(?token_ids, "an origin has returned revocations that the cluster has lost");
        wait_for_commit(context.proposer.commit_command(&Command::AddRevocations(token_ids))).await?;
    }
    Ok(())
}
