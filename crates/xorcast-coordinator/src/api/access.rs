//! The checks that precede a handler: the token, its scope, the replica's state and the token's revocation.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use xorcast_api::Problem;
use xorcast_control::WriteConditions;
use xorcast_diagnostics::describe_unconfirmed_restore;
use xorcast_net::{Claims, Scope, TokenError, authenticate_request_at, get_timestamp};
use xorcast_proto::Timestamp;

use super::audit::run_audited_request;
use super::body::receive_body;
use super::error::HttpError;
use super::handler::wait_for_commit;
use crate::context::Context;

#[derive(Clone, Copy, PartialEq)]
pub enum Permission {
    /// Like `View`, and also permitted while a restore awaits its confirmation.
    Monitor,
    View,
    Edit,
    IssuePhoneTokens,
    Operate,
    /// A read of the whole state, which the audit log records.
    Export,
    ServeOrigin,
}

impl Permission {
    /// Returns the least scope that has this permission.
    pub fn get_scope_name(self) -> &'static str {
        match self {
            Self::Monitor | Self::View => "viewer",
            Self::Edit => "editor",
            Self::IssuePhoneTokens => "phone-issuer",
            Self::Operate => "operator",
            Self::Export => "backup",
            Self::ServeOrigin => "origin",
        }
    }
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
    let claims = authenticate_token(&context, request.headers())?;
    match permission {
        Permission::Monitor | Permission::View if claims.scope == Scope::Origin => Ok(()),
        Permission::Monitor | Permission::View => claims.require_scope(Scope::Viewer),
        Permission::Edit => claims.require_scope(Scope::Editor),
        Permission::IssuePhoneTokens => claims.require_scope(Scope::PhoneIssuer),
        Permission::Operate => claims.require_scope(Scope::Operator),
        Permission::Export => claims.require_scope(Scope::Backup),
        Permission::ServeOrigin => claims.require_scope(Scope::Origin),
    }?;
    // The client chooses when its body ends, so the checks that count come after it.
    if !request.method().is_safe() {
        let body = receive_body(&mut request, claims.id, || check_validity(&context, &claims)).await?;
        request.extensions_mut().insert(body);
    }
    if consistency != Consistency::Any {
        require_ready(&context)?;
    }
    if consistency == Consistency::Linearizable {
        wait_for_commit(context.proposer.commit_barrier()).await?;
        // The barrier can have applied a revocation or a retirement. The commit fails after a later one.
        let config_revision = Some(context.venue.read_state().get_config().revision);
        authenticate_token(&context, request.headers())?;
        let conditions = WriteConditions { token_id: Some(claims.id), config_revision, ..Default::default() };
        request.extensions_mut().insert(conditions);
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
    Ok(if is_audited { run_audited_request(context, claims, request, next).await } else { next.run(request).await })
}

/// Uses the committed keys, although the replica may not have restarted with them yet.
pub fn authenticate_token(context: &Context, headers: &HeaderMap) -> Result<Claims, HttpError> {
    let config = context.configs.get_committed().map_err(HttpError::for_unavailable_service)?;
    let is_clock_ahead = !context.health.clock_state.borrow().get_possible_lead().is_zero();
    let result = match config.trust.token_key == context.configs.initial.trust.token_key && !is_clock_ahead {
        true => context.verified_tokens.authenticate_request(headers, &context.configs.initial),
        false => authenticate_request_at(headers, &config, get_expiry_check_time(context)),
    };
    let claims = result.map_err(|error| convert_token_error(context, error))?;
    check_validity(context, &claims).map(|()| claims)
}

/// A replica whose clock is ahead still votes on the origins' cap, so it must not take their token for expired.
fn get_expiry_check_time(context: &Context) -> Timestamp {
    get_timestamp() - context.health.clock_state.borrow().get_possible_lead()
}

fn check_validity(context: &Context, claims: &Claims) -> Result<(), HttpError> {
    if get_expiry_check_time(context) >= claims.expires_at {
        return Err(convert_token_error(context, TokenError::Expired));
    }
    Ok(context.check_revocation(claims)?)
}

fn convert_token_error(context: &Context, error: TokenError) -> HttpError {
    match error {
        // The client then tries another replica.
        TokenError::Expired if context.health.clock_state.borrow().is_wrong() => create_clock_error(),
        error => error.into(),
    }
}

/// Any token from before a restore can have been revoked since the backup. Origins keep serving accepted requests.
fn check_restore(context: &Context, claims: &Claims) -> Result<(), HttpError> {
    match context.venue.read_state().get_unconfirmed_restore_time() {
        Some(restored_at) if claims.scope != Scope::Origin && !claims.is_recovery_since(restored_at) => {
            let Problem { summary, remedy } = describe_unconfirmed_restore();
            let cause = match claims.scope {
                Scope::Recovery => {
                    " This recovery token predates the restore, by the clock of the host that issued it."
                }
                _ => "",
            };
            Err(HttpError::new(StatusCode::FORBIDDEN, format!("{summary}.{cause} {remedy}")))
        }
        _ => Ok(()),
    }
}

pub fn require_ready(context: &Context) -> Result<(), HttpError> {
    match (context.health.view.borrow().is_ready, *context.health.is_shutting_down.borrow()) {
        (_, true) => Err(HttpError::for_unavailable_service("the replica is shutting down")),
        _ if context.health.clock_state.borrow().is_wrong() => Err(create_clock_error()),
        (false, _) => Err(HttpError::for_unavailable_service("the replica has not caught up with the other replicas")),
        (true, false) => Ok(()),
    }
}

fn create_clock_error() -> HttpError {
    HttpError::for_unavailable_service("the replica's clock differs from those of the other replicas")
}
