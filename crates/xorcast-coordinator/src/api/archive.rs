//! The handlers through which origins archive the log, and return the revocations that a restore has discarded.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io::ErrorKind;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use bytes::Bytes;
use futures_util::future::join_all;
use xorcast_api::{ORIGIN_ADDRESS_HEADER, REVOKED_TOKENS_PATH};
use xorcast_archive::decode_record;
use xorcast_config::{OriginConfig, ServerRole};
use xorcast_control::Command;
use xorcast_net::{Claims, Scope, Token, build_https_client};

use super::error::HttpError;
use super::handler::{ContextState, JsonResult, wait_for_commit};
use crate::context::Context;
use crate::restore::{admit_pull, list_lost_erasures};

const ORIGIN_TIMEOUT: Duration = Duration::from_secs(2);
const TOKEN_LIFETIME: Duration = Duration::from_secs(60);

pub async fn answer_pull(State(context): ContextState, headers: HeaderMap, request: Bytes) -> Result<Body, HttpError> {
    let address = headers.get(ORIGIN_ADDRESS_HEADER).and_then(|value| value.to_str().ok()?.parse().ok());
    if !admit_pull(&context, &decode_record(&request).map_err(HttpError::for_invalid_input)?, address) {
        return Err(HttpError::for_unavailable_service("the leader has yet to read the archive of this origin"));
    }
    let parts = context.raft.answer_pull(request).await.map_err(|error| match error.kind() {
        ErrorKind::InvalidData => HttpError::for_invalid_input(error),
        _ => HttpError::for_unavailable_service(error),
    })?;
    Ok(Body::from_stream(futures_util::stream::iter(parts.map(Ok::<_, Infallible>))))
}

/// An origin can revoke no token in a cluster that cannot have lost a write.
pub async fn add_revocations(State(context): ContextState, Json(token_ids): Json<Vec<u64>>) -> JsonResult<()> {
    commit_lost_revocations(&context, token_ids).await.map(Json)
}

/// Commits the revocations of every origin that answers, so that none is missing once a restore is confirmed.
/// Makes the client wait while a running origin does not answer.
pub async fn collect_revocations(context: &Context) -> Result<(), HttpError> {
    if let Some(index) = context.late_archives.find_waiting_origin() {
        return Err(HttpError::for_wait(format_args!("the leader to read the archive of origin {index}")));
    }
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

async fn commit_lost_revocations(context: &Context, token_ids: Vec<u64>) -> Result<(), HttpError> {
    let mut token_ids = BTreeSet::from_iter(token_ids);
    {
        let state = context.venue.read_state();
        token_ids.retain(|id| state.can_lack_writes() && !state.get_revoked_token_ids().contains(id));
    }
    if !token_ids.is_empty() {
        tracing::warn!(id_count = token_ids.len(), "an origin has returned revocations that the cluster has lost");
        let state = context.venue.read_state().clone();
        let mut commands = list_lost_erasures(&context.secrets, &state, |id| token_ids.contains(id));
        commands.push(Command::AddRevocations(token_ids.into_iter().collect()));
        for command in &commands {
            wait_for_commit(context.proposer.commit_command(command)).await?;
        }
    }
    Ok(())
}
