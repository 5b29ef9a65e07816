//! Error responses. Each has a JSON body that names the cause.

use std::fmt::Display;

use axum::Json;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use xorcast_api::{ErrorBody, ErrorCode};
use xorcast_control::CommandError;
use xorcast_net::{ScopeError, TokenError};

/// A longer message quotes the request, and loses its middle.
const MAX_MESSAGE_BYTES: usize = 4096;

pub struct HttpError {
    status: StatusCode,
    message: String,
    code: Option<ErrorCode>,
    /// The change is not safe yet. The response has a `Retry-After` header.
    is_waiting: bool,
}

impl HttpError {
    pub fn new(status: StatusCode, cause: impl ToString) -> Self {
        let mut message = cause.to_string();
        if message.len() > MAX_MESSAGE_BYTES {
            let omitted_range = message.floor_char_boundary(MAX_MESSAGE_BYTES / 2)
                ..message.ceil_char_boundary(message.len() - MAX_MESSAGE_BYTES / 2);
            message.replace_range(omitted_range, " ... ");
        }
        Self { status, message, code: None, is_waiting: false }
    }

    pub fn with_code(self, code: ErrorCode) -> Self {
        Self { code: Some(code), ..self }
    }

    pub fn for_invalid_input(cause: impl ToString) -> Self {
        Self::new(StatusCode::UNPROCESSABLE_ENTITY, cause)
    }

    /// The client repeats the request at another replica.
    pub fn for_unavailable_service(cause: impl ToString) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, cause)
    }

    /// The client repeats the request until `dependency` has happened.
    pub fn for_wait(dependency: impl Display) -> Self {
        Self { is_waiting: true, ..Self::for_unavailable_service(format_args!("waiting for {dependency}")) }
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

impl From<CommandError> for HttpError {
    fn from(error: CommandError) -> Self {
        match error {
            CommandError::UnknownClips(_) | CommandError::NotEnrolled(_) => Self::new(StatusCode::NOT_FOUND, error),
            CommandError::UnexpectedVersion { .. }
            | CommandError::UnexpectedContents { .. }
            | CommandError::LaterTakedown { .. } => {
                Self::new(StatusCode::CONFLICT, error).with_code(ErrorCode::VersionConflict)
            }
            CommandError::CancelledWrite => Self::new(StatusCode::CONFLICT, error).with_code(ErrorCode::Cancelled),
            CommandError::MissingPart(_) => Self::new(StatusCode::CONFLICT, error).with_code(ErrorCode::MissingPart),
            CommandError::StaleConfig { .. }
            | CommandError::SupersededWrite
            | CommandError::OutdatedReplica
            | CommandError::MatchIsLive => Self::new(StatusCode::CONFLICT, error),
            CommandError::WriteConflict(_) => Self::for_unavailable_service(error),
            CommandError::OpenRequests(count) => Self::for_wait(format_args!(
                "the open requests to finish ({count} now); the phase closed stops new ones"
            )),
            CommandError::RevokedIssuer => TokenError::Revoked.into(),
            _ => Self::for_invalid_input(error),
        }
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let challenge = (self.status == StatusCode::UNAUTHORIZED).then_some([(header::WWW_AUTHENTICATE, "Bearer")]);
        let retry_delay = self.is_waiting.then_some([(header::RETRY_AFTER, "1")]);
        (self.status, challenge, retry_delay, Json(ErrorBody { error: self.message, code: self.code })).into_response()
    }
}
