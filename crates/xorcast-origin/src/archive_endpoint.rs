//! The handler of the replicas' requests to the archive.

use std::io;
use std::sync::Arc;

use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use bytes::Bytes;
use xorcast_net::Scope;

use crate::context::Context;
use crate::http_error::HttpError;
use crate::lock_mutex;

pub async fn answer_archive_request(
    State(context): State<Arc<Context>>,
    headers: HeaderMap,
    request: Bytes,
) -> Result<Bytes, HttpError> {
    context.access.authenticate_request(&headers)?.require_scope(Scope::Archive)?;
    let archive = lock_mutex(&context.archive.archive).clone();
    let response = async { archive.map_err(io::Error::other)?.answer_request(request).await };
    response.await.map_err(|error| match error.kind() {
        io::ErrorKind::InvalidData => HttpError::new(StatusCode::BAD_REQUEST, error),
        _ => HttpError::new(StatusCode::SERVICE_UNAVAILABLE, error),
    })
}
