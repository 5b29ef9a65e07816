//! `POST` requests that tell the phone what a player will need. They return at once, and cost no admission.

use std::time::Duration;

use hyper::StatusCode;
use hyper::http::request::Parts;

use super::body::build_full_body;
use super::response::{HttpError, Response, VALID_HEADERS};
use super::source::RouteContext;
use crate::request::VersionData;
use crate::urls::VersionKey;

pub(super) fn prefetch_clip(context: &RouteContext, clip_id: &str) -> Response {
    context.source.prefetch_clip(clip_id);
    build_empty_response()
}

/// It has no effect unless the version is being downloaded.
pub(super) fn seek_version(context: &RouteContext, request: &Parts, key: VersionKey) -> Result<Response, HttpError> {
    let query = request.uri.query().unwrap_or_default();
    let position =
        query.strip_prefix("position_s=").and_then(|text| Duration::try_from_secs_f64(text.parse().ok()?).ok());
    let position = position.ok_or_else(|| {
        let message = format!("the query is {query:?}; expected position_s= and a playback time of at least 0 seconds");
        HttpError::new(StatusCode::BAD_REQUEST, message)
    })?;
    if let Some((_, VersionData::Request(request))) = context.registry.find_data(key) {
        request.seek_to(position);
    }
    Ok(build_empty_response())
}

pub(super) fn build_empty_response() -> Response {
    hyper::Response::builder().status(StatusCode::NO_CONTENT).body(build_full_body("")).expect(VALID_HEADERS)
}
