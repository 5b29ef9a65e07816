//! The checks of a publication's query and headers, which precede its body.

use axum::extract::Query;
use axum::http::{HeaderMap, HeaderName, StatusCode, Uri, header};
use xorcast_api::UploadQuery;
use xorcast_api::server::parse_stated_revision;
use xorcast_editor::{Draft, parse_clock_duration};
use xorcast_net::BaseRevision;
use xorcast_proto::validate_clip_id;

use super::error::{create_input_error, create_unavailable_error};
use crate::http_error::HttpError;

/// Returns an empty text for a header that is absent or not ASCII.
pub fn get_header(headers: &HeaderMap, name: HeaderName) -> &str {
    headers.get(name).and_then(|value| value.to_str().ok()).unwrap_or_default()
}

pub fn parse_query(uri: &Uri) -> Result<UploadQuery, HttpError> {
    let text = uri.query().unwrap_or_default();
    let advice = if text.contains('+') { "; in a query, write + as %2B" } else { "" };
    let Query(query) = Query::<UploadQuery>::try_from_uri(uri)
        .map_err(|error| HttpError::new(error.status(), error.body_text() + advice))?;
    // The parser replaces bytes that are not UTF-8.
    let has_replacement =
        query.title.iter().chain(&query.metadata).any(|value| value.contains(char::REPLACEMENT_CHARACTER));
    if has_replacement && !text.to_ascii_uppercase().contains("%EF%BF%BD") {
        return Err(HttpError::new(StatusCode::BAD_REQUEST, "the query's percent-encoded text is not UTF-8"));
    }
    Ok(query)
}

/// Fails if `headers` state that the body is something else than the whole file.
pub fn require_whole_file(headers: &HeaderMap) -> Result<(), HttpError> {
    if let Some(range) = headers.get(header::CONTENT_RANGE) {
        let cause =
            format!("the request has the Content-Range {range:?}; an upload cannot be resumed, so send the whole file");
        return Err(HttpError::new(StatusCode::BAD_REQUEST, cause));
    }
    for (name, expected) in [(header::CONTENT_ENCODING, "identity"), (header::TRANSFER_ENCODING, "chunked")] {
        if let Some(coding) =
            headers.get_all(&name).iter().find(|value| !value.as_bytes().eq_ignore_ascii_case(expected.as_bytes()))
        {
            let cause = format!("the body has the {name} {coding:?}; expected the file itself");
            return Err(HttpError::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, cause));
        }
    }
    if get_header(headers, header::CONTENT_TYPE).to_ascii_lowercase().starts_with("multipart/") {
        return Err(HttpError::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, "the body is a form; expected the file itself"));
    }
    Ok(())
}

/// Without a revision, every earlier write to the clip would count as a later one.
pub fn get_base_revision(headers: &HeaderMap, connection_revision: &BaseRevision) -> Result<u64, HttpError> {
    match (parse_stated_revision(headers).map_err(create_input_error)?, connection_revision.get_value()) {
        (None, 0) => {
            Err(create_unavailable_error("the origin reached no majority of the replicas when the request began"))
        }
        (stated_revision, revision) => Ok(stated_revision.unwrap_or(revision)),
    }
}

pub fn build_draft(clip_id: String, query: &UploadQuery) -> Result<Draft, HttpError> {
    validate_clip_id(&clip_id).map_err(create_input_error)?;
    Ok(Draft {
        clip_id,
        title: query.title.clone(),
        forecast_weight: query.forecast_weight,
        duration: query.duration.as_deref().map(parse_clock_duration).transpose().map_err(create_input_error)?,
        metadata: query.metadata.as_deref().map(str::parse).transpose().map_err(create_input_error)?,
        available_from: query.available_from,
        expires_at: query.expires_at,
        allows_shorter: Some(query.allow_shorter),
        ..Draft::default()
    })
}
