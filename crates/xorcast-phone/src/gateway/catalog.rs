//! The catalog's routes.

use std::time::Duration;

use futures_util::stream::{self, StreamExt};
use hyper::StatusCode;
use serde::Serialize;

use super::authorization::build_outdated_error;
use super::body::{build_full_body, build_streamed_body};
use super::names::decode_clip_id;
use super::response::{HttpError, Response, VALID_HEADERS, start_response};
use crate::urls::parse_subtitles_version;
use crate::{Catalog, CatalogClip};

/// A read waits this long for a current listing, unless the phone is offline and has stored clips.
const SYNCHRONIZATION_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Serialize)]
struct CatalogBody {
    /// See [`Catalog::wait_until_synchronized`].
    is_synchronized: bool,
    clips: Vec<CatalogClip>,
}

/// Returns `None` if `path` is not one of the catalog's.
pub(super) async fn route_request(catalog: Catalog, path: &str, query: &str) -> Option<Result<Response, HttpError>> {
    match path {
        "/catalog" => Some(Ok(build_listing_response(catalog).await)),
        "/catalog/events" => Some(Ok(build_events_response(catalog))),
        _ => Some(match path.strip_prefix("/subtitles/").and_then(|path| path.split_once('/')) {
            Some((language, encoded_id)) => build_subtitles_response(catalog, encoded_id, language, query).await,
            None => build_poster_response(catalog, path.strip_prefix("/posters/")?).await,
        }),
    }
}

async fn build_listing_response(catalog: Catalog) -> Response {
    let timeout = if catalog.is_connected() || catalog.is_empty() { SYNCHRONIZATION_TIMEOUT } else { Duration::ZERO };
    let is_synchronized = catalog.wait_until_synchronized(timeout).await;
    let body = encode_json(&CatalogBody { is_synchronized, clips: catalog.list_clips() });
    start_response(StatusCode::OK, "application/json").body(build_full_body(body)).expect(VALID_HEADERS)
}

/// Server-sent events. The opening comment makes a client report that it is connected.
fn build_events_response(catalog: Catalog) -> Response {
    let events = stream::unfold(catalog.subscribe(), async |mut events| {
        let event = events.wait_for_event().await?;
        Some((format!("data: {}\n\n", encode_json(&event)), events))
    });
    let chunks = stream::iter([":\n\n".to_owned()]).chain(events).map(|text| Ok(text.into_bytes()));
    start_response(StatusCode::OK, "text/event-stream").body(build_streamed_body(chunks)).expect(VALID_HEADERS)
}

async fn build_poster_response(catalog: Catalog, encoded_id: &str) -> Result<Response, HttpError> {
    let poster = catalog.get_poster(&decode_clip_id(encoded_id)?).await;
    let poster = poster.map_err(|error| HttpError::new(StatusCode::SERVICE_UNAVAILABLE, error))?;
    let poster =
        poster.ok_or_else(|| HttpError::new(StatusCode::NOT_FOUND, "the catalog has no poster for this clip"))?;
    Ok(start_response(StatusCode::OK, poster.media_type.as_str())
        .body(build_full_body(poster.data))
        .expect(VALID_HEADERS))
}

async fn build_subtitles_response(
    catalog: Catalog,
    encoded_id: &str,
    language: &str,
    query: &str,
) -> Result<Response, HttpError> {
    let clip_id = decode_clip_id(encoded_id)?;
    let text = catalog.get_subtitles(&clip_id, language).await;
    let listed_version = catalog.find_current_version(&clip_id).map(|listed| listed.version);
    if parse_subtitles_version(query).is_some_and(|version| Some(version) != listed_version) {
        return Err(build_outdated_error());
    }
    let text = text.map_err(|error| HttpError::new(StatusCode::SERVICE_UNAVAILABLE, error))?;
    let text = text.ok_or_else(|| HttpError::new(StatusCode::NOT_FOUND, "the catalog has no such subtitles"))?;
    Ok(start_response(StatusCode::OK, "text/vtt; charset=utf-8").body(build_full_body(text)).expect(VALID_HEADERS))
}

fn encode_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("the catalog's types have only string keys")
}
