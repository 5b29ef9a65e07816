//! The files of an HLS video, each at its URL relative to the main playlist.
//!
//! A clip of the playlist type is an archive of all files. If release 0.2.0 published it, it is a lone playlist, and
//! each of its files is a clip of its own.

use std::ops::Range;

use hyper::http::request::Parts;
use hyper::{StatusCode, header};
use percent_encoding::percent_decode_str;
use xorcast_coding::format_hash;
use xorcast_proto::MediaType;
use xorcast_proto::hls_archive::{self, ArchivedFile, ENTRY_NAME, PREFIX_BYTES};

use super::body::{VersionReader, build_full_body};
use super::response::{HttpError, Representation, Response, VALID_HEADERS, build_response_head, start_response};
use super::source::RouteContext;
use crate::ClipVersion;
use crate::urls::{VersionKey, encode_path, format_catalog_url};

/// Enough for a million files. It bounds the memory that a wrong length can take.
const MAX_INDEX_BYTES: u32 = 32 << 20;

/// `encoded_path` follows the version in the URL.
pub(super) async fn serve_file(
    context: &RouteContext,
    request: &Parts,
    mut reader: VersionReader,
    encoded_path: &str,
) -> Result<Response, HttpError> {
    let (version, path) = (reader.version, percent_decode_str(encoded_path).decode_utf8_lossy());
    let file = match read_index(&mut reader).await? {
        // Only the whole archive has the published hash.
        Some(_) if path.is_empty() => Representation { media_type: MediaType::Opaque, ..version.into() },
        Some(files) => {
            let index = if path == ENTRY_NAME { Some(0) } else { files.iter().position(|(_, file)| file.path == path) };
            let (index, (offset, file)) =
                index.and_then(|index| Some((index, files.get(index)?))).ok_or_else(build_no_file_error)?;
            Representation {
                version: version.version,
                media_type: file.media_type,
                entity_tag: format!("\"{}-{index}\"", format_hash(&version.clip_hash)),
                range: *offset..offset + file.size_bytes,
            }
        }
        None => return answer_for_lone_playlist(context, request, version, encoded_path, Some(reader)),
    };
    Ok(build_response_head(request, file)?.into_response(Some(reader)))
}

/// Serves the playlist from `reader`, which `HEAD` does not need, or redirects to the clip of one of its files.
pub(super) fn answer_for_lone_playlist(
    context: &RouteContext,
    request: &Parts,
    version: ClipVersion,
    encoded_path: &str,
    reader: Option<VersionReader>,
) -> Result<Response, HttpError> {
    let path = percent_decode_str(encoded_path).decode_utf8_lossy();
    if path.is_empty() || path == ENTRY_NAME {
        return Ok(build_response_head(request, version.into())?.into_response(reader));
    }
    let key = VersionKey { clip_hash: version.clip_hash, content: Some(version.content) };
    let listed = context.source.get_catalog().and_then(|catalog| catalog.find_listed_version(key));
    let (clip_id, _) = listed.ok_or_else(build_no_file_error)?;
    let directory = &clip_id[..clip_id.rfind('/').map_or(0, |index| index + 1)];
    Ok(build_redirect(&format!("{}/clips/{}", get_base_path(context), encode_path(&format!("{directory}{path}")))))
}

fn build_no_file_error() -> HttpError {
    HttpError::new(StatusCode::NOT_FOUND, "the HLS video has no such file")
}

/// Answers `HEAD` for a file within a clip. Only a download could tell its length, and whether it exists.
pub(super) fn describe_unknown_file(version: ClipVersion) -> Response {
    let builder =
        start_response(StatusCode::ACCEPTED, MediaType::Opaque.as_str()).header("xorcast-version", version.version);
    builder.body(build_full_body("")).expect(VALID_HEADERS)
}

/// Answers `HEAD` for the main playlist, whose length is unknown before the download.
pub(super) fn describe_entry(version: ClipVersion) -> Response {
    let builder =
        start_response(StatusCode::OK, MediaType::HlsPlaylist.as_str()).header("xorcast-version", version.version);
    builder.body(build_full_body("")).expect(VALID_HEADERS)
}

/// Sends a player to the URL that pins `version`, so that all of its files belong to one version and one admission.
pub(super) fn redirect_to_version(context: &RouteContext, version: &ClipVersion, path: &str) -> Response {
    let entry_url = format_catalog_url(get_base_path(context), version);
    build_redirect(&format!("{}{}", entry_url.trim_end_matches(ENTRY_NAME), encode_path(path)))
}

/// Returns each file with its offset, or `None` for a lone playlist.
pub(super) async fn read_index(reader: &mut VersionReader) -> Result<Option<Vec<(u64, ArchivedFile)>>, HttpError> {
    let (size_bytes, start) = (reader.version.size_bytes, PREFIX_BYTES as u64);
    let Some(index_bytes) = hls_archive::parse_prefix(&read_range(reader, 0..start.min(size_bytes)).await?) else {
        return Ok(None);
    };
    let end = size_bytes.min(start + u64::from(index_bytes.min(MAX_INDEX_BYTES)));
    let files = hls_archive::parse_index(&read_range(reader, start..end).await?, size_bytes);
    files.map(Some).ok_or_else(|| HttpError::new(StatusCode::BAD_GATEWAY, "the HLS video's index is invalid"))
}

pub(super) async fn read_range(reader: &mut VersionReader, range: Range<u64>) -> Result<Vec<u8>, HttpError> {
    let mut bytes = Vec::new();
    while let start = range.start + bytes.len() as u64
        && start < range.end
    {
        let chunk = reader.read_chunk(start..range.end).await;
        bytes.extend(chunk.map_err(|error| HttpError::new(StatusCode::BAD_GATEWAY, error))?);
    }
    Ok(bytes)
}

/// A redirect has no host, because a page that uses `localhost` would lose its origin on the way to `127.0.0.1`.
fn get_base_path(context: &RouteContext) -> &str {
    let url = &context.registry.gateway_url;
    &url[url.rfind('/').unwrap_or_default()..]
}

fn build_redirect(path: &str) -> Response {
    let builder = start_response(StatusCode::TEMPORARY_REDIRECT, "text/plain").header(header::LOCATION, path);
    builder.body(build_full_body("")).expect(VALID_HEADERS)
}
