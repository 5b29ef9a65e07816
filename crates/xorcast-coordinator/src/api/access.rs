//! The checks that precede a handler: the token, its scope, the replica's state and the token's revocation.

use std::sync::Arc;

use axum::body::HttpBody;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::Next;
use axum::response::Response;
use xorcast_api::{MAX_BODY_BYTES, Problem};
use xorcast_net::{Claims, Scope, TokenError};

use super::audit::run_audited_request;
use super::error::HttpError;
use super::handler::wait_for_commit;
use crate::context::Context;
use crate::problems::describe_unconfirmed_restore;

#[derive(Clone, Copy, PartialEq)]
pub enum Permission {
    /// Like `View`, and also permitted while a restore awaits its confirmation.
    Monitor,
    View,
    Edit,
    IssuePhoneTokens,
    Operate,
    /// Like `Operate`, for a read that the audit log records.
    Export,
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
    mut request: Request,
    next: Next,
) -> Result<Response, HttpError> {
    let claims = match context.verified_tokens.authenticate_request(request.headers(), &context.config) {
        // The client then tries another replica.
        Err(TokenError::Expired) if context.clock_state.borrow().is_wrong() => Err(create_clock_error()),
        result => result.map_err(HttpError::from),
    }?;
    context.check_revocation(&claims)?;
    match permission {
        Permission::Monitor | Permission::View if claims.scope == Scope::Origin => Ok(()),
        Permission::Monitor | Permission::View => claims.require_scope(Scope::Viewer),
        Permission::Edit => claims.require_scope(Scope::Editor),
        Permission::IssuePhoneTokens => claims.require_scope(Scope::PhoneIssuer),
        Permission::Operate | Permission::Export => claims.require_scope(Scope::Operator),
        Permission::ServeOrigin => claims.require_scope(Scope::Origin),
    }?;
    let byte_count = request.body().size_hint().lower();
    if byte_count > MAX_BODY_BYTES as u64 {
        let message = format!("the request body has {byte_count} bytes; the limit is {MAX_BODY_BYTES}");
        return Err(HttpError::new(StatusCode::PAYLOAD_TOO_LARGE, message));
    }
    if consistency != Consistency::Any {
        require_ready(&context)?;
    }
    if consistency == Consistency::Linearizable {
        wait_for_commit(context.proposer.commit_barrier()).await?;
        // The barrier can have applied a revocation.
        context.check_revocation(&claims)?;
    }
    if permission != Permission::Monitor {
        check_restore(&context, &claims)?;
    }

    request.extensions_mut().insert(claims);
    let is_audited = match permission {
        Permission::Export => true,
        Permission::ServeOrigin => false,
        _ => !request.method().is_safe(),
    };
    Ok(if is_audited { run_audited_request(claims, request, next).await } else { next.run(request).await })
}

/// Any token from before a restore can have been revoked since the backup. Origins keep serving accepted requests.
fn check_restore(context: &Context, claims: &Claims) -> Result<(), HttpError> {
    match context.venue.read_state().get_unconfirmed_restore_time() {
        Some(restored_at) if claims.scope != Scope::Origin && !claims.is_recovery_since(restored_at) => {
            let Problem { summary, remedy } = describe_unconfirmed_restore();
            Err(HttpError::new(StatusCode::FORBIDDEN, format!("{summary}. {remedy}")))
        }
        _ => Ok(()),
    }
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
