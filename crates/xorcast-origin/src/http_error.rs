//! The errors of the HTTPS routes.

use std::io::ErrorKind;

use axum::Json;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use xorcast_api::{ErrorBody, ErrorCode};
use xorcast_coding::{ManifestError, parse_hash};
use xorcast_net::{ScopeError, TokenError};
use xorcast_proto::{FetchRejection, Hash};

use crate::disk_monitor::DiskFault;
use crate::ingest::ReceiveError;
use crate::request_values::INVALID_HASH_MESSAGE;
use crate::store_error::StoreError;

pub fn parse_path_hash(segment: &str) -> Result<Hash, HttpError> {
    parse_hash(segment).ok_or_else(|| HttpError::new(StatusCode::BAD_REQUEST, INVALID_HASH_MESSAGE))
}

pub struct HttpError {
    pub status: StatusCode,
    message: String,
    code: Option<ErrorCode>,
}

impl HttpError {
    pub fn new(status: StatusCode, message: impl ToString) -> Self {
        Self { status, message: message.to_string(), code: None }
    }

    pub fn with_code(self, code: Option<ErrorCode>) -> Self {
        Self { code, ..self }
    }

    pub fn for_unknown_phase() -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "the origin cannot read the match phase from a coordinator majority")
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        (self.status, [(header::CACHE_CONTROL, "no-store")], Json(ErrorBody { error: self.message, code: self.code }))
            .into_response()
    }
}

impl From<ScopeError> for HttpError {
    fn from(error: ScopeError) -> Self {
        Self::new(StatusCode::FORBIDDEN, error)
    }
}

impl From<TokenError> for HttpError {
    fn from(error: TokenError) -> Self {
        Self::new(error.get_http_status(), error)
    }
}

impl From<DiskFault> for HttpError {
    fn from(fault: DiskFault) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, format!("the origin cannot store clips: {fault}"))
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
