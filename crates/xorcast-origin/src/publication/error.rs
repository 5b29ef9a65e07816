//! The statuses of a publication in one request.

use std::io;

use axum::http::StatusCode;
use xorcast_api::{ApiError, ErrorCode};
use xorcast_editor::{DraftError, EditorError};
use xorcast_validation::ValidationError;

use crate::http_error::HttpError;

pub fn create_unavailable_error(cause: impl ToString) -> HttpError {
    HttpError::new(StatusCode::SERVICE_UNAVAILABLE, cause)
}

pub fn create_input_error(cause: impl ToString) -> HttpError {
    HttpError::new(StatusCode::UNPROCESSABLE_ENTITY, cause)
}

pub fn convert_body_error(error: io::Error) -> HttpError {
    let status = match error.kind() {
        io::ErrorKind::FileTooLarge => StatusCode::PAYLOAD_TOO_LARGE,
        io::ErrorKind::StorageFull => StatusCode::INSUFFICIENT_STORAGE,
        io::ErrorKind::Other => StatusCode::BAD_REQUEST,
        _ => StatusCode::INTERNAL_SERVER_ERROR,
    };
    HttpError::new(status, format!("cannot store the body: {error}"))
}

pub fn convert_editor_error(error: &EditorError, message: String) -> HttpError {
    let (status, code) = match error {
        EditorError::Api(ApiError::Rejected { status, code, .. }) => (*status, *code),
        EditorError::Api(_) | EditorError::Origin(_) => (503, None),
        EditorError::LaterTakedown(_) | EditorError::LaterRepublication(_) | EditorError::LaterReplacement(_) => {
            (409, Some(ErrorCode::VersionConflict))
        }
        EditorError::Clip { cause, .. } => match **cause {
            DraftError::Transfer(_) | DraftError::TemporaryFile(_) => (503, None),
            DraftError::Validation(ValidationError::Shorter { .. }) => (422, Some(ErrorCode::ShorterReplacement)),
            DraftError::Validation(ValidationError::TypeChange { .. }) => (422, Some(ErrorCode::TypeChange)),
            _ => (422, None),
        },
        _ => (422, None),
    };
    // The query's parameters are named like the command's options.
    let rename_option =
        |text: String, name: &str| text.replace(&format!("--{name}"), &format!("{}=true", name.replace('-', "_")));
    let message = ["allow-shorter", "allow-type-change", "allow-single-copy"].into_iter().fold(message, rename_option);
    HttpError::new(StatusCode::from_u16(status).unwrap_or(StatusCode::BAD_GATEWAY), message).with_code(code)
}
