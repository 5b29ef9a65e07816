//! An HLS playlist for an MPEG-TS clip, because browsers and AVPlayer play that format only through one.

use std::fmt::Write;
use std::time::Duration;

use futures_util::stream;
use hyper::http::request::Parts;
use hyper::{Method, StatusCode};
use xorcast_coding::format_hash;
use xorcast_media::{SeekPoints, list_seek_points};
use xorcast_proto::MediaType;
use xorcast_proto::transport_stream::{self, SIGNATURE_BYTES, find_prefix_bytes};

use super::body::{VersionReader, build_full_body, build_streamed_body};
use super::hls::{describe_entry, read_range};
use super::response::{HttpError, Representation, Response, VALID_HEADERS, build_response_head, start_response};
use crate::buffer::BufferReader;
use crate::files::run_blocking;

/// The packets of an M2TS file without their prefixes, which no browser accepts.
pub(super) const PACKETS_NAME: &str = "xorcast.ts";
const PACKET_BYTES: u64 = transport_stream::PACKET_BYTES as u64;
/// A player waits for a whole range, so this bounds the startup time.
const RANGE_DURATION_S: f64 = 0.5;

/// It waits for the clip's first bytes, which tell M2TS from a plain transport stream. Only a complete clip tells where
/// its key frames are.
pub(super) async fn serve_playlist(request: &Parts, mut reader: VersionReader) -> Result<Response, HttpError> {
    let duration = reader.data.get_duration().ok_or_else(build_no_playlist_error)?;
    if request.method == Method::HEAD {
        return Ok(describe_entry(reader.version));
    }
    let (stride, size_bytes) = (read_stride(&mut reader).await?, reader.version.size_bytes);
    let (name, end) = match stride {
        PACKET_BYTES => ("clip.ts", size_bytes),
        _ => (PACKETS_NAME, size_bytes / stride * PACKET_BYTES),
    };
    let SeekPoints { mut starts, mut restart_offsets } =
        match reader.data.get_buffer().filter(|_| reader.data.is_complete()) {
            Some(buffer) => {
                run_blocking(move || list_seek_points(&mut BufferReader::new(buffer, size_bytes), size_bytes))
                    .await
                    .map_err(|error| HttpError::new(StatusCode::BAD_GATEWAY, error))?
            }
            None => SeekPoints::default(),
        };
    let offsets = starts.iter_mut().map(|(offset, _)| offset).chain(&mut restart_offsets);
    offsets.for_each(|offset| *offset -= *offset / stride * (stride - PACKET_BYTES));
    let playlist = format_playlist(
        name,
        if starts.is_empty() { estimate_starts(end, duration) } else { starts },
        &restart_offsets,
        (end, duration),
    );
    let builder = start_response(StatusCode::OK, MediaType::HlsPlaylist.as_str());
    Ok(builder.body(build_full_body(playlist)).expect(VALID_HEADERS))
}

/// Serves the file [`PACKETS_NAME`].
pub(super) async fn serve_packets(request: &Parts, mut reader: VersionReader) -> Result<Response, HttpError> {
    let (stride, version) = (read_stride(&mut reader).await?, reader.version);
    let (prefix_bytes, entity_tag) =
        (stride - PACKET_BYTES, format!("\"{}-packets\"", format_hash(&version.clip_hash)));
    let file = Representation { entity_tag, range: 0..version.size_bytes / stride * PACKET_BYTES, ..version.into() };
    let to_clip_offset = move |offset: u64| offset / PACKET_BYTES * stride + prefix_bytes + offset % PACKET_BYTES;
    Ok(build_response_head(request, file)?.attach_body(|range| {
        build_streamed_body(stream::try_unfold((reader, range), move |(mut reader, range)| async move {
            if range.is_empty() {
                return Ok(None);
            }
            let start = to_clip_offset(range.start);
            let chunk = reader.read_chunk(start..to_clip_offset(range.end - 1) + 1).await?;
            let bytes = chunk.into_iter().zip(start..).filter(|(_, offset)| offset % stride >= prefix_bytes);
            let bytes: Vec<_> = bytes.map(|(byte, _)| byte).collect();
            let remaining_range = range.start + bytes.len() as u64..range.end;
            Ok(Some((bytes, (reader, remaining_range))))
        }))
    }))
}

pub(super) fn build_no_playlist_error() -> HttpError {
    HttpError::new(StatusCode::NOT_FOUND, "only an HLS video, or an MPEG-TS clip with a duration, has a playlist")
}

/// Returns the distance between the starts of two packets.
async fn read_stride(reader: &mut VersionReader) -> Result<u64, HttpError> {
    let start = read_range(reader, 0..reader.version.size_bytes.min(SIGNATURE_BYTES)).await?;
    Ok(PACKET_BYTES + find_prefix_bytes(&start).unwrap_or(0) as u64)
}

/// The times assume a constant bit rate, and the offsets are not those of key frames.
fn estimate_starts(size_bytes: u64, duration: Duration) -> Vec<(u64, Duration)> {
    let range_count = (duration.as_secs_f64() / RANGE_DURATION_S).ceil().max(1.0) as u64;
    let range_bytes = size_bytes.div_ceil(range_count).next_multiple_of(PACKET_BYTES);
    let offsets = (0..size_bytes).step_by(range_bytes as usize);
    offsets.map(|offset| (offset, duration.mul_f64(offset as f64 / size_bytes as f64))).collect()
}

/// `starts` has each range's offset and time, and `end` those of the file's end.
fn format_playlist(name: &str, starts: Vec<(u64, Duration)>, restart_offsets: &[u64], end: (u64, Duration)) -> String {
    let ranges = starts.iter().zip(starts.iter().skip(1).chain([&end]));
    let ranges = ranges.map(|(start, end)| (start.0, end.0 - start.0, end.1.saturating_sub(start.1).as_secs_f64()));
    let mut text = "#EXTM3U\n#EXT-X-VERSION:4\n#EXT-X-PLAYLIST-TYPE:VOD\n".to_owned();
    let max_duration_s = ranges.clone().map(|(.., duration_s)| duration_s).fold(0.0, f64::max);
    _ = writeln!(text, "#EXT-X-TARGETDURATION:{}", max_duration_s.ceil());
    for (offset, byte_count, duration_s) in ranges {
        if restart_offsets.binary_search(&offset).is_ok() {
            text += "#EXT-X-DISCONTINUITY\n";
        }
        _ = writeln!(text, "#EXTINF:{duration_s:.6},\n#EXT-X-BYTERANGE:{byte_count}@{offset}\n{name}");
    }
    text + "#EXT-X-ENDLIST\n"
}
