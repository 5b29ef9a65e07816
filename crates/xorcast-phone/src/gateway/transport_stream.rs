//! An HLS playlist for an MPEG-TS clip, because browsers and AVPlayer play that format only through one.

use std::fmt::Write;
use std::time::Duration;

use hyper::StatusCode;
use xorcast_proto::MediaType;

use super::body::build_full_body;
use super::response::{Response, VALID_HEADERS, start_response};
use crate::Catalog;
use crate::urls::VersionKey;

const PACKET_BYTES: u64 = 188;
/// A player waits for a whole range, so this bounds the startup time.
const RANGE_DURATION_S: f64 = 0.5;

/// Returns `None` unless `key` names a listed MPEG-TS rendition with a duration. It downloads nothing.
pub(super) fn serve_playlist(catalog: &Catalog, key: VersionKey) -> Option<Response> {
    let (file, duration) = catalog.find_listed_file(key).filter(|(file, _)| file.media_type == MediaType::MpegTs)?;
    let body = build_full_body(format_playlist(file.size_bytes, duration?));
    Some(start_response(StatusCode::OK, MediaType::HlsPlaylist.as_str()).body(body).expect(VALID_HEADERS))
}

/// The times assume a constant bit rate. A player uses them only to choose the range at a seek.
fn format_playlist(size_bytes: u64, duration: Duration) -> String {
    let range_count = (duration.as_secs_f64() / RANGE_DURATION_S).ceil().max(1.0) as u64;
    let range_bytes = size_bytes.div_ceil(range_count).next_multiple_of(PACKET_BYTES);
    let to_seconds = |byte_count: u64| duration.as_secs_f64() * byte_count as f64 / size_bytes as f64;
    let mut text = "#EXTM3U\n#EXT-X-VERSION:4\n#EXT-X-PLAYLIST-TYPE:VOD\n".to_owned();
    _ = writeln!(text, "#EXT-X-TARGETDURATION:{}", to_seconds(range_bytes).ceil());
    for offset in (0..size_bytes).step_by(range_bytes as usize) {
        let byte_count = range_bytes.min(size_bytes - offset);
        _ = writeln!(text, "#EXTINF:{:.6},\n#EXT-X-BYTERANGE:{byte_count}@{offset}\nclip.ts", to_seconds(byte_count));
    }
    text + "#EXT-X-ENDLIST\n"
}
