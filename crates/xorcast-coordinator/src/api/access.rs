//! The checks that precede a handler: the token, its scope, the replica's state and the token's revocation.

use std::sync::Arc;

use axum::body::HttpBody;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::Response;
use xorcast_api::MAX_BODY_BYTES;
use xorcast_net::{Scope, TokenError, authenticate_request};

use super::catalog::ChangedClips;
use super::error::HttpError;
use super::wait_for_commit;
use crate::context::Context;

#[derive(Clone, Copy, PartialEq)]
pub enum Permission {
    View,
    Edit,
    Operate,
    ServeOrigin,
}

/// How current the replica's state must be.
#[derive(Clone, Copy, PartialEq)]
pub enum Consistency {
    Any,
    /// The replica has caught up since its start. It answers without a majority.
    CaughtUp,
    /// The state includes every write that was acknowledged before the request.
    Linearizable,
}

pub async fn check_access(
    State((context, permission, consistency)): State<(Arc<Context>, Permission, Consistency)>,
    request: Request,
    next: Next,
) -> Result<Response, HttpError> {
    let claims = match authenticate_request(request.headers(), &context.config) {
        // The client then tries another replica.
        Err(TokenError::Expired) if context.clock_state.borrow().is_wrong() => Err(create_clock_error()),
        result => result.map_err(HttpError::from),
    }?;
    context.check_revocation(&claims)?;
    match permission {
        Permission::View if matches!(claims.scope, Scope::Phone(_)) => Err(TokenError::WrongScope),
        Permission::View => Ok(()),
        Permission::Edit => claims.require_scope(Scope::Editor),
        Permission::Operate => claims.require_scope(Scope::Operator),
        Permission::ServeOrigin => claims.require_scope(Scope::Origin),
    }?;
    let byte_count = request.body().size_hint().lower();
    if byte_count > MAX_BODY_BYTES as u64 {
        let message = format!("the request body has {byte_count} bytes; the limit is {MAX_BODY_BYTES}");
        return Err(HttpError(StatusCode::PAYLOAD_TOO_LARGE, message));
    }
    if consistency != Consistency::Any {
        require_ready(&context)?;
    }
    if consistency == Consistency::Linearizable {
        wait_for_commit(context.proposer.commit_barrier()).await?;
        // The barrier can have applied a revocation.
        context.check_revocation(&claims)?;
    }

    let (method, uri) = (request.method().clone(), request.uri().clone());
    let response = next.run(request).await;
    if !method.is_safe() && permission != Permission::ServeOrigin {
        let clip_ids = response.extensions().get().map(|ChangedClips(clip_ids)| tracing::field::debug(clip_ids));
        let status = response.status().as_u16();
        tracing::info!(%method, path = uri.path(), status, token_id = claims.id, clip_ids, "API write");
    }
    Ok(response)
}

pub fn require_ready(context: &Context) -> Result<(), HttpError> {
    match (context.replica_view.borrow().is_ready, *context.is_shutting_down.borrow()) {
        (_, true) => Err(HttpError::for_unavailable_service("the replica is shutting down")),
        _ if context.clock_state.borrow().is_wrong() => Err(create_clock_error()),
        (false, _) => Err(HttpError::for_unavailable_service("the replica has not caught up with the other replicas")),
        (true, false) => Ok(()),
    }
}

fn create_clock_error() -> HttpError {
    HttpError::for_unavailable_service("the replica's clock differs from those of the other replicas")
}
