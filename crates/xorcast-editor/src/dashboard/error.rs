//! The error responses of the editing routes.

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use xorcast_api::{ApiError, ErrorBody, PhaseError};

use crate::EditorError;

pub(super) struct EditingError {
    pub(super) status: StatusCode,
    pub(super) body: ErrorBody,
}

impl EditingError {
    pub(super) fn new(status: StatusCode, cause: impl ToString) -> Self {
        Self { status, body: ErrorBody { error: cause.to_string(), code: None } }
    }
}

impl From<ApiError> for EditingError {
    fn from(error: ApiError) -> Self {
        match error {
            ApiError::Rejected { status, message, code } => Self {
                status: StatusCode::from_u16(status).unwrap_or(StatusCode::BAD_GATEWAY),
                body: ErrorBody { error: message, code },
            },
            ApiError::Waiting { .. } => Self::new(StatusCode::CONFLICT, error),
            ApiError::Unavailable { .. } | ApiError::Unresolved { .. } => {
                Self::new(StatusCode::SERVICE_UNAVAILABLE, error)
            }
        }
    }
}

impl From<PhaseError> for EditingError {
    fn from(error: PhaseError) -> Self {
        match error {
            PhaseError::Api(error) => error.into(),
            PhaseError::OnlyClosed(_) | PhaseError::Superseded(_) => Self::new(StatusCode::CONFLICT, error),
        }
    }
}

impl From<EditorError> for EditingError {
    fn from(error: EditorError) -> Self {
        match error {
            EditorError::Api(error) => error.into(),
            _ => Self::new(StatusCode::SERVICE_UNAVAILABLE, error),
        }
    }
}

impl IntoResponse for EditingError {
    fn into_response(self) -> Response {
        (self.status, Json(self.body)).into_response()
    }
}
