//! `/versions/…` and `/catalog/versions/…`: URLs that serve one version and no other.

use hyper::http::request::Parts;
use hyper::{Method, StatusCode};
use xorcast_proto::{MediaType, hls_archive};

use super::authorization::{authorize_read, build_outdated_error};
use super::body::VersionReader;
use super::pins::{Pin, PinKind};
use super::response::{HttpError, Response, build_empty_response, build_response_head};
use super::source::RouteContext;
use super::{hls, transport_stream};
use crate::ClipVersion;
use crate::urls::{VersionKey, parse_request_serial, parse_stream_id};

pub(super) fn parse_version_path(path: &str) -> Result<(VersionKey, &str), HttpError> {
    let message = "the path does not name a clip version; expected the URL of a stream, a clip or a listed clip";
    VersionKey::parse_path(path).ok_or_else(|| HttpError::new(StatusCode::NOT_FOUND, message))
}

/// With `is_catalog_url`, the gateway requests a listed version that the phone lacks, and pins it.
pub(super) async fn serve_version(
    context: &RouteContext,
    request: &Parts,
    path: &str,
    is_catalog_url: bool,
) -> Result<Response, HttpError> {
    let (url_key, file_path) = parse_version_path(path)?;
    let admitted_content = url_key.content.and_then(|content| context.admitted_contents.lock().get(&content).copied());
    let key = VersionKey { content: admitted_content.filter(|_| is_catalog_url).or(url_key.content), ..url_key };
    let stream_kind = parse_stream_id(path).map(PinKind::Stream);
    if request.method == Method::DELETE {
        if let Some(serial) = parse_request_serial(path) {
            context.pins.release_request(key, serial);
            return Ok(build_empty_response());
        }
        context.pins.release_pins(key, |kind| match stream_kind {
            Some(stream_kind) => kind == stream_kind,
            None if is_catalog_url => matches!(kind, PinKind::Version | PinKind::Download),
            None => kind.is_retained(),
        });
        return Ok(build_empty_response());
    }
    let find_pin = |kind| context.pins.find_pin(kind, key).filter(|_| kind == PinKind::Version || !is_catalog_url);
    let pin = stream_kind.into_iter().chain([PinKind::Version]).chain(PinKind::RETAINED_KINDS).find_map(find_pin);
    let reader = match pin {
        Some(pin) => {
            authorize_read(context, key, Some(&pin), is_catalog_url).await?;
            context.open_pinned_reader(pin)
        }
        None if is_catalog_url => {
            let catalog = context.source.get_catalog().ok_or_else(build_outdated_error)?;
            let (clip_id, version) = catalog.find_version_of_url(url_key).ok_or_else(build_outdated_error)?;
            let response = answer_without_content(request, version, file_path);
            if (response.is_some() || request.method == Method::HEAD) && catalog.synchronize_listing().await? {
                let latest = catalog
                    .find_current_version(&clip_id)
                    .filter(|latest| is_same_version(latest, &version))
                    .ok_or_else(build_outdated_error)?;
                if let Some(response) = response {
                    return response;
                }
                match open_held_version(context, VersionKey { content: Some(latest.content), ..key }) {
                    Ok(reader) => reader,
                    Err(_) if version.media_type == MediaType::HlsPlaylist && !catalog.is_hls_archive(&clip_id) => {
                        return hls::answer_for_lone_playlist(context, request, version, file_path, None);
                    }
                    Err(_) => return Ok(hls::describe_unknown_file(version)),
                }
            } else {
                open_listed_version(context, request, url_key, clip_id, &version).await?
            }
        }
        None => {
            let reader = open_held_version(context, key)?;
            authorize_read(context, key, None, is_catalog_url).await?;
            reader
        }
    };
    match reader.version.media_type {
        MediaType::HlsPlaylist => hls::serve_file(context, request, reader, file_path).await,
        MediaType::MpegTs if file_path == hls_archive::ENTRY_NAME => {
            transport_stream::serve_playlist(request, reader).await
        }
        MediaType::MpegTs if file_path == transport_stream::PACKETS_NAME => {
            transport_stream::serve_packets(request, reader).await
        }
        _ if file_path == hls_archive::ENTRY_NAME => Err(transport_stream::build_no_playlist_error()),
        // Under any other name, the clip is one file.
        _ => Ok(build_response_head(request, reader.version.into())?.into_response(Some(reader))),
    }
}

/// Returns `None` if the response needs bytes of the clip.
fn answer_without_content(
    request: &Parts,
    version: ClipVersion,
    file_path: &str,
) -> Option<Result<Response, HttpError>> {
    let is_entry = file_path == hls_archive::ENTRY_NAME;
    match version.media_type {
        MediaType::HlsPlaylist | MediaType::MpegTs if is_entry => {
            (request.method == Method::HEAD).then(|| Ok(hls::describe_entry(version)))
        }
        MediaType::HlsPlaylist => None,
        MediaType::MpegTs if file_path == transport_stream::PACKETS_NAME => None,
        _ if is_entry => Some(Err(transport_stream::build_no_playlist_error())),
        _ => match build_response_head(request, version.into()) {
            Ok(head) if head.has_body() => None,
            head => Some(head.map(|head| head.into_response(None))),
        },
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

/// For two versions of one clip. Their content IDs differ after a new layout or new segments.
fn is_same_version(left: &ClipVersion, right: &ClipVersion) -> bool {
    left.version == right.version && left.clip_hash == right.clip_hash
}

/// `HEAD` pins nothing, so its download ends with the response.
async fn open_listed_version(
    context: &RouteContext,
    request: &Parts,
    url_key: VersionKey,
    clip_id: String,
    listed: &ClipVersion,
) -> Result<VersionReader, HttpError> {
    let (version, data) = context.request_current_version(&clip_id).await?;
    if !is_same_version(&version, listed) {
        return Err(build_outdated_error());
    } else if request.method == Method::HEAD {
        return Ok(context.open_reader(version, data));
    }
    if let Some(content) = url_key.content.filter(|&content| content != version.content) {
        context.admitted_contents.lock().insert(content, version.content);
    }
    Ok(context.open_pinned_reader(Pin { kind: PinKind::Version, clip_id, version, data }))
}
