//! An HLS playlist for an MPEG-TS clip, because browsers and AVPlayer play that format only through one.

use std::fmt::Write;
use std::ops::Range;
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
use crate::request::VersionData;

/// The packets of an M2TS file without their prefixes, which no browser accepts.
pub(super) const PACKETS_NAME: &str = "xorcast.ts";
const PACKET_BYTES: u64 = transport_stream::PACKET_BYTES as u64;
/// A browser waits for a whole range, so this bounds the startup time during a download.
const RANGE_DURATION_S: f64 = 0.5;
/// This bounds it for a complete clip, whose ranges the browser only has to copy and parse.
const MAX_RANGE_BYTES: u64 = 2 << 20;

/// It waits for the clip's first bytes, which tell M2TS from a plain transport stream.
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
    let is_complete = reader.data.is_complete();
    let mut points = match find_seek_points(&reader.data, (size_bytes, duration), stride).await {
        Ok(points) => points,
        Err(_) => {
            reader.repair_copy().await.map_err(|error| HttpError::new(StatusCode::BAD_GATEWAY, error))?;
            find_seek_points(&reader.data, (size_bytes, duration), stride).await?
        }
    };
    let is_video_element = request.headers.get("sec-fetch-dest").is_some_and(|value| value == "video");
    // Other players would wait for the whole range between two IDR frames, which can be the whole clip.
    if !is_video_element {
        points.merge_recovery_points();
    }
    let offsets = points.starts.iter_mut().map(|(offset, _)| offset).chain(&mut points.restart_offsets);
    offsets.for_each(|offset| *offset -= *offset / stride * (stride - PACKET_BYTES));
    let playlist = format_playlist(name, &points, end, is_video_element, is_complete);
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

/// A download has the seek points of its manifest. If an earlier release published the clip, the manifest has none, so
/// only the verified prefix has exact ones. `end` has the clip's size and duration.
async fn find_seek_points(data: &VersionData, end: (u64, Duration), stride: u64) -> Result<SeekPoints, HttpError> {
    let mut verified_bytes = end.0;
    if let (VersionData::Request(request), false) = (data, data.is_complete()) {
        let state = request.state.borrow();
        let playback = state.acceptance.as_ref().and_then(|clip| clip.manifest.payload.playback.as_ref());
        if let Some(points) = playback.and_then(SeekPoints::from_playback) {
            return Ok(points);
        }
        verified_bytes = state.readable_ranges.iter().find(|range| range.start == 0).map_or(0, |range| range.end);
    }
    let mut points = match data.get_buffer() {
        Some(buffer) => {
            run_blocking(move || list_seek_points(&mut BufferReader::new(buffer, verified_bytes), verified_bytes))
                .await
                .map_err(|error| HttpError::new(StatusCode::BAD_GATEWAY, error))?
        }
        None => SeekPoints::default(),
    };
    points.duration = points.duration.max(end.1);
    if verified_bytes < end.0 || points.starts.is_empty() {
        points.merge_recovery_points();
        let start = points.starts.pop().unwrap_or_default();
        points.starts.extend(estimate_starts(start, (end.0, points.duration), stride));
    }
    Ok(points)
}

/// The times assume a constant bit rate from `start` to `end`, and the offsets are not those of key frames.
fn estimate_starts(start: (u64, Duration), end: (u64, Duration), stride: u64) -> impl Iterator<Item = (u64, Duration)> {
    let duration = end.1 - start.1;
    let get_time = move |offset| start.1 + duration.mul_f64((offset - start.0) as f64 / (end.0 - start.0) as f64);
    split_range(start.0..end.0, count_download_ranges(duration), stride)
        .map(move |range| (range.start, get_time(range.start)))
}

fn count_download_ranges(duration: Duration) -> u64 {
    (duration.as_secs_f64() / RANGE_DURATION_S).ceil() as u64
}

/// Returns at most `part_count` parts of whole packets, but at least one unless `range` is empty.
fn split_range(range: Range<u64>, part_count: u64, stride: u64) -> impl Iterator<Item = Range<u64>> {
    let part_bytes = range.end.saturating_sub(range.start).div_ceil(part_count.max(1)).max(1).next_multiple_of(stride);
    range.clone().step_by(part_bytes as usize).map(move |start| start..range.end.min(start + part_bytes))
}

/// Each seek point has one range, because hls.js cannot decode a frame that spans two. Only a browser's video element
/// gets smaller ones. It starts a seek at the range with the target's time, so the first states nearly all of the
/// duration, and each further one 1 µs.
fn format_playlist(
    name: &str,
    points: &SeekPoints,
    size_bytes: u64,
    is_video_element: bool,
    is_complete: bool,
) -> String {
    let ends = points.starts.iter().copied().skip(1).chain([(size_bytes, points.duration)]);
    // Rounding the times down, and not the durations, keeps each range's stated time at or before its key frame.
    let round_time = |time: Duration| Duration::from_micros(time.as_micros() as u64);
    let ranges =
        points.starts.iter().zip(ends).map(|(start, end)| (start.0..end.0, round_time(end.1) - round_time(start.1)));
    let mut text = "#EXTM3U\n#EXT-X-VERSION:4\n#EXT-X-PLAYLIST-TYPE:VOD\n".to_owned();
    let max_duration = ranges.clone().map(|(_, duration)| duration).max().unwrap_or_default();
    _ = writeln!(text, "#EXT-X-TARGETDURATION:{}", max_duration.as_secs_f64().ceil());
    for (range, duration) in ranges {
        if points.is_restart(range.start) {
            text += "#EXT-X-DISCONTINUITY\n";
        }
        let part_count = match (is_video_element, is_complete) {
            (true, false) => count_download_ranges(duration),
            (true, true) => range.end.saturating_sub(range.start).div_ceil(MAX_RANGE_BYTES),
            (false, _) => 1,
        };
        let parts = Vec::from_iter(split_range(range.clone(), part_count, PACKET_BYTES));
        for &Range { start, end } in &parts {
            let first_duration = duration.saturating_sub(Duration::from_micros(parts.len() as u64 - 1));
            let duration_s = if start == range.start { first_duration } else { Duration::from_micros(1) }.as_secs_f64();
            _ = writeln!(text, "#EXTINF:{duration_s:.6},\n#EXT-X-BYTERANGE:{}@{start}\n{name}", end - start);
        }
    }
    text + "#EXT-X-ENDLIST\n"
}
