//! Checks one file of an HLS video, whose samples and description are in separate files.

use std::io::{BufReader, Read, Seek};

use xorcast_proto::MediaType;

use crate::mp4::ignore_parse_error;
use crate::segment_summary::{SegmentRole, SegmentSummary};
use crate::signature::Signature;
use crate::{MediaError, mp4, packed_audio, read_range, read_signature, transport_stream};

/// `named_type` is what the extension suggests. Content of an unknown format passes, unless it is markup, such as a
/// server's error page, or only zeros, or its name promises a container.
pub fn check_segment(
    file: &mut (impl Read + Seek),
    named_type: MediaType,
    role: SegmentRole,
) -> Result<(), MediaError> {
    match read_signature(file, Some(named_type))? {
        (Signature::Boxes(_), size_bytes) => mp4::check_segment_boxes(file, size_bytes, role),
        (Signature::Other(MediaType::MpegTs), size_bytes) => {
            transport_stream::check_last_packet(file, size_bytes)?;
            transport_stream::check_zeroed_packets(file, size_bytes)
        }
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
            file.rewind()?;
            let is_zeroed = BufReader::new(&mut *file).bytes().all(|byte| matches!(byte, Ok(0)));
            if needs_container || is_markup || is_zeroed {
                return Err(MediaError::UnknownSegment);
            }
            packed_audio::read_duration(file, size_bytes).map(drop)
        }
        (Signature::Other(MediaType::Aac | MediaType::Mp3), size_bytes) => {
            packed_audio::read_duration(file, size_bytes).map(drop)
        }
        (Signature::Other(_), _) => Ok(()),
    }
}

/// Returns `None` for a format whose duration cannot be read. A CMAF segment needs its `initialization` section.
pub fn summarize_segment<F: Read + Seek>(
    file: &mut F,
    named_type: MediaType,
    initialization: Option<&mut F>,
) -> Result<Option<SegmentSummary>, MediaError> {
    let result = match (read_signature(file, Some(named_type))?, initialization) {
        ((Signature::Other(MediaType::MpegTs), size_bytes), _) => {
            Ok(Some(transport_stream::summarize_packets(file, size_bytes)?))
        }
        ((Signature::Boxes(_), size_bytes), Some(initialization)) => {
            mp4::summarize_fragments(file, size_bytes, Some(initialization))
        }
        ((Signature::Other(MediaType::Aac | MediaType::Mp3 | MediaType::Opaque), size_bytes), _) => {
            packed_audio::read_duration(file, size_bytes).map(|duration| duration.map(SegmentSummary::from))
        }
        _ => Ok(None),
    };
    ignore_parse_error(result)
}
