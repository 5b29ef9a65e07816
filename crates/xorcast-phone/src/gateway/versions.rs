//! `/versions/…` and `/catalog/versions/…`: URLs that serve one version and no other.

use hyper::http::request::Parts;
use hyper::{Method, StatusCode};
use xorcast_proto::{MediaType, hls_archive};

use super::body::VersionReader;
use super::hints::{build_empty_response, seek_version};
use super::pins::{Pin, PinKind};
use super::response::{HttpError, Response, build_response_head};
use super::source::RouteContext;
use super::{hls, transport_stream};
use crate::urls::VersionKey;

/// With `is_catalog_url`, the gateway requests a listed version that the phone lacks, and pins it.
pub(super) async fn serve_version(
    context: &RouteContext,
    request: &Parts,
    path: &str,
    is_catalog_url: bool,
) -> Result<Response, HttpError> {
    let message = "the path does not name a clip version; expected the URL of a stream, a clip or a listed clip";
    let (key, file_path) =
        VersionKey::parse_path(path).ok_or_else(|| HttpError::new(StatusCode::NOT_FOUND, message))?;
    if request.method == Method::DELETE {
        context.pins.release_pins(key);
        return Ok(build_empty_response());
    } else if request.method == Method::POST {
        return seek_version(context, request, key);
    }
    if let Some(catalog) = context.source.get_catalog().filter(|_| file_path == hls_archive::ENTRY_NAME)
        && let Some(response) = transport_stream::serve_playlist(catalog, key)
    {
        return Ok(response);
    }
    let stream_pin = || context.pins.find_pin(PinKind::Stream, key).filter(|_| !is_catalog_url);
    let reader = match context.pins.find_pin(PinKind::Version, key).or_else(stream_pin) {
        Some(pin) => context.open_pinned_reader(pin),
        None if is_catalog_url => {
            let listed = context.source.get_catalog().and_then(|catalog| catalog.find_listed_version(key));
            let (clip_id, version) = listed.ok_or_else(build_outdated_error)?;
            if version.media_type != MediaType::HlsPlaylist {
                let head = build_response_head(request, version.into())?;
                if !head.has_body() {
                    return Ok(head.into_response(None));
                }
            } else if request.method == Method::HEAD && file_path == hls_archive::ENTRY_NAME {
                return Ok(hls::describe_entry(version));
            }
            open_listed_version(context, key, clip_id).await?
        }
        None => open_held_version(context, key)?,
    };
    match reader.version.media_type {
        MediaType::HlsPlaylist => hls::serve_file(context, request, reader, file_path).await,
        // Any other clip is one file, whatever `file_path` is.
        _ => Ok(build_response_head(request, reader.version.into())?.into_response(Some(reader))),
    }
}

fn open_held_version(context: &RouteContext, key: VersionKey) -> Result<VersionReader, HttpError> {
    let not_found = || HttpError::new(StatusCode::NOT_FOUND, "the phone does not hold this clip version");
    let (version, data) = context.registry.find_data(key).ok_or_else(not_found)?;
    match data.get_error() {
        Some(error) => Err(error.into()),
        None => Ok(context.open_reader(version, data)),
    }
}

async fn open_listed_version(
    context: &RouteContext,
    key: VersionKey,
    clip_id: String,
) -> Result<VersionReader, HttpError> {
    // A request of the app is not joined, because the app can cancel it.
    let (version, data) = match context.registry.find_completed_clip(key) {
        Some(completed) => completed,
        None => context.request_current_version(&clip_id).await?,
    };
    if !key.matches(&version) {
        return Err(build_outdated_error());
    }
    Ok(context.open_pinned_reader(Pin { kind: PinKind::Version, clip_id, version, data }))
}

fn build_outdated_error() -> HttpError {
    HttpError::new(StatusCode::NOT_FOUND, "this clip version has been replaced or taken down; read the catalog again")
}
