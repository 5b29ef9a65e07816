//! The HTTPS routes and their errors. docs/origin.md describes them.

use std::io::ErrorKind;
use std::sync::Arc;

use axum::extract::{DefaultBodyLimit, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use tokio::sync::oneshot;
use xorcast_api::{ErrorBody, Phase};
use xorcast_coding::{ManifestError, parse_hash};
use xorcast_net::{Scope, TokenError};
use xorcast_origin_client::protocol::UPLOAD_CHECK_PATH;
use xorcast_origin_core::LeaseRequest;
use xorcast_proto::{FetchRejection, Hash};

use crate::ingest::ReceiveError;
use crate::pacer::{Command, LEASE_PATH};
use crate::server::Context;
use crate::store::StoreError;
use crate::{fill, upload};

const MAX_JSON_BYTES: usize = 1024;

pub fn build_router(context: Arc<Context>) -> Router {
    Router::new()
        .route("/v1/clips/{hash}", get(upload::get_clip).put(upload::put_clip))
        .route("/v1/clips/{hash}/{resource}/{piece_list}", get(fill::get_fill))
        .route(UPLOAD_CHECK_PATH, get(upload::check_editor))
        .route(LEASE_PATH, post(answer_lease_request))
        .route("/healthz", get(|| async { "ok\n" }))
        .route("/readyz", get(get_readiness))
        .route("/metrics", get(get_metrics))
        .layer(DefaultBodyLimit::max(MAX_JSON_BYTES))
        .with_state(context)
}

async fn answer_lease_request(
    State(context): State<Arc<Context>>,
    headers: HeaderMap,
    Json(request): Json<LeaseRequest>,
) -> Result<Json<bool>, HttpError> {
    context.access.authenticate_request(&headers)?.require_scope(Scope::Origin)?;
    let (reply, vote) = oneshot::channel();
    context.pacer.send_command(Command::LeaseRequest(request, reply)).await;
    Ok(Json(vote.await.unwrap_or(false)))
}

async fn get_readiness(State(context): State<Arc<Context>>) -> Result<Json<Phase>, HttpError> {
    let phase = context.access.get_phase().ok_or_else(HttpError::for_unknown_phase)?;
    context.surveyor.check_completeness().map_err(|cause| HttpError::new(StatusCode::SERVICE_UNAVAILABLE, cause))?;
    Ok(Json(phase))
}

async fn get_metrics(State(context): State<Arc<Context>>, headers: HeaderMap) -> Result<Response, HttpError> {
    context.access.authenticate_request(&headers)?.require_scope(Scope::Viewer)?;
    let content_type = [(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")];
    Ok((content_type, context.metrics.encode_text()).into_response())
}

pub fn parse_path_hash(segment: &str) -> Result<Hash, HttpError> {
    parse_hash(segment)
        .ok_or_else(|| HttpError::new(StatusCode::BAD_REQUEST, "the hash in the path is not 64 hexadecimal digits"))
}

pub struct HttpError {
    status: StatusCode,
    message: String,
}

impl HttpError {
    pub fn new(status: StatusCode, message: impl ToString) -> Self {
        Self { status, message: message.to_string() }
    }

    pub fn for_unknown_phase() -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "the origin cannot read the match phase from a coordinator majority")
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        (self.status, [(header::CACHE_CONTROL, "no-store")], Json(ErrorBody { error: self.message })).into_response()
    }
}

impl From<TokenError> for HttpError {
    fn from(error: TokenError) -> Self {
        Self::new(error.get_http_status(), error)
    }
}

impl From<ManifestError> for HttpError {
    fn from(error: ManifestError) -> Self {
        let is_too_large = matches!(error, ManifestError::ClipTooLarge { .. });
        Self::new(if is_too_large { StatusCode::PAYLOAD_TOO_LARGE } else { StatusCode::BAD_REQUEST }, error)
    }
}

impl From<StoreError> for HttpError {
    fn from(error: StoreError) -> Self {
        let status = match &error {
            StoreError::Missing(_) => StatusCode::NOT_FOUND,
            StoreError::Io { cause, .. } | StoreError::Scratch(cause) if cause.kind() == ErrorKind::StorageFull => {
                StatusCode::INSUFFICIENT_STORAGE
            }
            _ => StatusCode::INTERNAL_SERVER_ERROR,
        };
        Self::new(status, error)
    }
}

impl From<ReceiveError> for HttpError {
    fn from(error: ReceiveError) -> Self {
        match error {
            ReceiveError::Timeout => Self::new(StatusCode::REQUEST_TIMEOUT, error),
            ReceiveError::Transport(_) => Self::new(StatusCode::BAD_REQUEST, error),
            ReceiveError::Store(error) => error.into(),
        }
    }
}

impl From<FetchRejection> for HttpError {
    fn from(reason: FetchRejection) -> Self {
        let status = match reason {
            FetchRejection::Unauthorized | FetchRejection::Expired | FetchRejection::AllowanceExceeded => {
                StatusCode::FORBIDDEN
            }
            FetchRejection::UnknownClip => StatusCode::NOT_FOUND,
            FetchRejection::InvalidQuery => StatusCode::BAD_REQUEST,
            FetchRejection::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        };
        Self::new(status, reason)
    }
}
