//! Error responses. Each has a JSON body that names the cause.

use axum::Json;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use xorcast_api::ErrorBody;
use xorcast_control::CommandError;
use xorcast_net::TokenError;

const MAX_MESSAGE_BYTES: usize = 4096;

pub struct HttpError(pub StatusCode, pub String);

impl HttpError {
    pub fn for_invalid_input(cause: impl ToString) -> Self {
        Self(StatusCode::UNPROCESSABLE_ENTITY, cause.to_string())
    }

    /// The client repeats the request at another replica.
    pub fn for_unavailable_service(cause: impl ToString) -> Self {
        Self(StatusCode::SERVICE_UNAVAILABLE, cause.to_string())
    }
}

impl From<TokenError> for HttpError {
    fn from(error: TokenError) -> Self {
        Self(error.get_http_status(), error.to_string())
    }
}

impl From<CommandError> for HttpError {
    fn from(error: CommandError) -> Self {
        match error {
            CommandError::UnknownClips(_) | CommandError::NotEnrolled(_) => {
                Self(StatusCode::NOT_FOUND, error.to_string())
            }
            CommandError::StaleConfig { .. } => Self(StatusCode::CONFLICT, error.to_string()),
            CommandError::WriteConflict(_) => Self::for_unavailable_service(error),
            _ => Self::for_invalid_input(error),
        }
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let challenge = (self.0 == StatusCode::UNAUTHORIZED).then_some([(header::WWW_AUTHENTICATE, "Bearer")]);
        (self.0, challenge, Json(ErrorBody { error: self.1 })).into_response()
    }
}

/// Converts the plain-text errors of axum's router and extractors.
pub async fn convert_to_json(response: Response) -> Response {
    let is_json = response.headers().get(header::CONTENT_TYPE).is_some_and(|value| value == "application/json");
    let status = response.status();
    if is_json || !status.is_client_error() {
        return response;
    }
    let bytes = axum::body::to_bytes(response.into_body(), MAX_MESSAGE_BYTES).await.unwrap_or_default();
    let message = if bytes.is_empty() { status.to_string() } else { String::from_utf8_lossy(&bytes).into_owned() };
    HttpError(status, message).into_response()
}
