//! Checks one file of an HLS video, whose samples and description are in separate files.

use std::io::{Read, Seek};
use std::time::Duration;

use xorcast_proto::MediaType;

use crate::signature::Signature;
use crate::{MediaError, adts, mp4, read_range, read_signature, transport_stream};

/// What a playlist uses a file for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SegmentRole {
    /// It starts with an initialization section. Media can follow.
    Initialization,
    Media,
}

/// `named_type` is what the extension suggests. Content of an unknown format passes, unless it is markup, such as a
/// server's error page, or its name promises a container.
pub fn check_segment(
    file: &mut (impl Read + Seek),
    named_type: MediaType,
    role: SegmentRole,
) -> Result<(), MediaError> {
    match read_signature(file, Some(named_type))? {
        (Signature::Boxes(_), size_bytes) => mp4::check_segment_boxes(file, size_bytes, role),
        (Signature::Other(MediaType::MpegTs), size_bytes) => transport_stream::check_last_packet(file, size_bytes),
        (Signature::Other(MediaType::Opaque), size_bytes) => {
            let prefix = read_range(file, 0..size_bytes.min(16))?;
            // Packed audio starts with an ID3 tag, whatever its name.
            let needs_container = !prefix.starts_with(b"ID3")
                && matches!(
                    named_type,
                    MediaType::MpegTs
                        | MediaType::Mp4
                        | MediaType::Mp4Segment
                        | MediaType::Mp4Audio
                        | MediaType::Aac
                        | MediaType::Mp3
                );
            let is_markup = prefix.trim_ascii_start().starts_with(b"<");
            if needs_container || is_markup { Err(MediaError::UnknownSegment) } else { Ok(()) }
        }
        (Signature::Other(MediaType::Aac), size_bytes) => adts::check_frames(file, size_bytes),
        (Signature::Other(_), _) => Ok(()),
    }
}

/// Returns the time that the timestamps of an MPEG-TS segment cover, or `None` for another format.
pub fn read_segment_duration(
    file: &mut (impl Read + Seek),
    named_type: MediaType,
) -> std::io::Result<Option<Duration>> {
    match read_signature(file, Some(named_type))? {
        (Signature::Other(MediaType::MpegTs), size_bytes) => {
            transport_stream::read_duration(file, size_bytes).map(Some)
        }
        _ => Ok(None),
    }
}
