//! The gateway's URLs that the API hands out.

use std::time::Duration;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use xorcast_coding::{format_hash, parse_hash};
use xorcast_phone_core::ClipVersion;
use xorcast_proto::{ContentId, Hash, MediaType, RequestSerial, hls_archive};

/// All but the unreserved characters of RFC 3986.
const RESERVED_CHARACTERS: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');

/// Precedes a stream's ID in its URL, as an extension of the version's name.
const STREAM_ID_PREFIX: &str = ".stream-";
/// Precedes the serial of a console's request in the same way.
const SERIAL_PREFIX: &str = ".request-";

/// Names a version in a URL. Two clips can have the same file, so only `content` makes it unique.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct VersionKey {
    pub clip_hash: Hash,
    pub content: Option<ContentId>,
}

impl VersionKey {
    /// Parses `{hash}-{content}/{file path}` or `{hash}` with any file extension. Also returns the file path.
    pub fn parse_path(path: &str) -> Option<(Self, &str)> {
        let (name, file_path) = path.split_once('/').unwrap_or((path, ""));
        let name = name.split_once('.').map_or(name, |(name, _)| name);
        let (hash, content) = match name.split_once('-') {
            Some((hash, content)) => (hash, Some(ContentId(content.parse().ok()?))),
            None => (name, None),
        };
        Some((Self { clip_hash: parse_hash(hash)?, content }, file_path))
    }

    pub fn matches(&self, version: &ClipVersion) -> bool {
        self.clip_hash == version.clip_hash && self.content.is_none_or(|content| content == version.content)
    }
}

/// The last component is a file name, so that the URLs relative to it name the same version.
pub(crate) fn format_version_url(base_url: &str, version: &ClipVersion) -> String {
    let file_name = match version.media_type {
        MediaType::HlsPlaylist => hls_archive::ENTRY_NAME.to_owned(),
        media_type => format!("clip.{}", media_type.get_extension()),
    };
    format!("{base_url}/versions/{}-{}/{file_name}", format_hash(&version.clip_hash), version.content.0)
}

/// Gives a result of [`format_version_url`] the ID of one stream, so that a `DELETE` releases no other.
pub(crate) fn insert_stream_id(url: &mut String, stream_id: u64) {
    insert_number(url, STREAM_ID_PREFIX, stream_id);
}

/// `path` is that of [`VersionKey::parse_path`].
pub(crate) fn parse_stream_id(path: &str) -> Option<u64> {
    parse_number(path, STREAM_ID_PREFIX)
}

/// Like [`insert_stream_id`], for a request of the console.
pub(crate) fn insert_request_serial(url: &mut String, serial: RequestSerial) {
    insert_number(url, SERIAL_PREFIX, serial.0);
}

pub(crate) fn parse_request_serial(path: &str) -> Option<RequestSerial> {
    parse_number(path, SERIAL_PREFIX).map(RequestSerial)
}

fn insert_number(url: &mut String, prefix: &str, number: u64) {
    url.insert_str(url.rfind('/').unwrap_or(url.len()), &format!("{prefix}{number}"));
}

fn parse_number(path: &str, prefix: &str) -> Option<u64> {
    path.split('/').next()?.split_once(prefix)?.1.parse().ok()
}

pub(crate) fn format_catalog_url(gateway_url: &str, version: &ClipVersion) -> String {
    format_version_url(&format!("{gateway_url}/catalog"), version)
}

/// The query changes with the image, so that an image cache does not keep the previous one.
pub(crate) fn format_poster_url(gateway_url: &str, clip_id: &str, poster_hash: &Hash) -> String {
    let encoded_id = utf8_percent_encode(clip_id, RESERVED_CHARACTERS);
    format!("{gateway_url}/posters/{encoded_id}?hash={}", &format_hash(poster_hash)[..16])
}

pub(crate) fn format_subtitles_url(
    gateway_url: &str,
    clip_id: &str,
    version: u32,
    subtitles: &xorcast_proto::ListedSubtitles,
) -> String {
    let [encoded_id, language] =
        [clip_id, &subtitles.language].map(|text| utf8_percent_encode(text, RESERVED_CHARACTERS));
    format!(
        "{gateway_url}/subtitles/{language}/{encoded_id}?version={version}&hash={}",
        &format_hash(&subtitles.file.hash)[..16]
    )
}

/// Returns the version in the query of [`format_subtitles_url`].
pub(crate) fn parse_subtitles_version(query: &str) -> Option<u32> {
    query.split('&').find_map(|parameter| parameter.strip_prefix("version="))?.parse().ok()
}

/// Percent-encodes each component of `path`.
pub(crate) fn encode_path(path: &str) -> String {
    const RESERVED_IN_PATHS: &AsciiSet = &RESERVED_CHARACTERS.remove(b'/');
    utf8_percent_encode(path, RESERVED_IN_PATHS).to_string()
}

/// What the query of a `POST` request to a stream's URL states.
#[derive(Clone, Copy)]
pub(crate) enum PlayerReport {
    Pause,
    Resume(Duration),
    Seek(Duration),
}

pub(crate) fn parse_report(query: &str) -> Option<PlayerReport> {
    let (mut state, mut position) = (None, None);
    for parameter in query.split('&') {
        match parameter.split_once('=')? {
            ("state", text) => state = Some(text),
            ("position_s", text) => position = Some(Duration::try_from_secs_f64(text.parse().ok()?).ok()?),
            _ => return None,
        }
    }
    match state {
        Some("paused") => Some(PlayerReport::Pause),
        Some("playing") => position.map(PlayerReport::Resume),
        Some(_) => None,
        None => position.map(PlayerReport::Seek),
    }
}
