//! `POST` requests that tell the phone what a player will need. They return at once, unless a play is admitted again.

use std::sync::Arc;

use hyper::StatusCode;
use hyper::http::request::Parts;

use super::pins::PinKind;
use super::response::{HttpError, Response, build_empty_response};
use super::source::RouteContext;
use super::streams::OpenStreams;
use super::versions::parse_version_path;
use crate::request::{RequestHandle, VersionData};
use crate::urls::{PlayerReport, VersionKey, parse_report, parse_request_serial, parse_stream_id};

pub(super) fn prefetch_clip(context: &RouteContext, clip_id: &str) -> Response {
    context.source.prefetch_clip(clip_id);
    build_empty_response()
}

/// It has no effect unless the version with `path` is being downloaded.
pub(super) async fn report_player_state(
    context: &RouteContext,
    open_streams: &OpenStreams,
    request: &Parts,
    path: &str,
) -> Result<Response, HttpError> {
    let (key, query) = (parse_version_path(path)?.0, request.uri.query().unwrap_or_default());
    let report = parse_report(query).ok_or_else(|| {
        let message = format!(
            "the query is {query:?}; expected position_s= and a playback time of at least 0 seconds, optionally with state=playing, or state=paused"
        );
        HttpError::new(StatusCode::BAD_REQUEST, message)
    })?;
    let Some(request) = find_request(context, open_streams, key, path) else { return Ok(build_empty_response()) };
    match report {
        PlayerReport::Pause => request.pause_play(),
        PlayerReport::Resume(position) => request.resume_play(position),
        PlayerReport::Seek(position) => request.seek_to(position),
    }
    if !matches!(report, PlayerReport::Pause) && request.is_open_play() {
        request.wait_for_booking().await?;
    }
    Ok(build_empty_response())
}

/// Returns the request that `path` names, or else the latest one for the version. One play's URL never names another.
fn find_request(
    context: &RouteContext,
    open_streams: &OpenStreams,
    key: VersionKey,
    path: &str,
) -> Option<Arc<RequestHandle>> {
    let get_open_request = |data| match data {
        VersionData::Request(request) if request.is_open() => Some(request),
        _ => None,
    };
    if let Some(id) = parse_stream_id(path) {
        let pin = open_streams.find_pin(id).or_else(|| context.pins.find_pin(PinKind::Stream(id), key))?;
        return get_open_request(pin.data);
    }
    let mut requests = context.registry.list_data(key).into_iter().filter_map(|(_, data)| get_open_request(data));
    requests.rfind(|request| parse_request_serial(path).is_none_or(|serial| serial == request.serial))
}
