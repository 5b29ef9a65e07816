//! Checks one file of an HLS video, whose samples and description are in separate files.

use std::collections::BTreeMap;
use std::io::{BufReader, Read, Seek};
use std::time::Duration;

use xorcast_proto::MediaType;

use crate::signature::Signature;
use crate::{MediaError, Mp4Error, mp4, packed_audio, read_range, read_signature, transport_stream};

/// What a playlist uses a file for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SegmentRole {
    /// It starts with an initialization section. Media can follow.
    Initialization,
    Media,
}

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

/// The numbering of one stream's packets or fragments within a segment.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Counter {
    pub(crate) first: u32,
    /// The number that follows the last one.
    pub(crate) next: u32,
}

/// What a media segment says about its own end.
#[derive(Clone, Debug)]
pub struct SegmentSummary {
    /// The time that the timestamps or frames cover. It lacks the display time of a still picture at the end.
    pub duration: Duration,
    /// By stream.
    pub(crate) counters: BTreeMap<u16, Counter>,
    /// The time that an MPEG-TS segment's video covers, if each stream ends with a whole frame.
    pub video_duration: Option<Duration>,
    /// An MPEG-TS segment has a stream other than video.
    pub has_audio: bool,
}

impl From<Duration> for SegmentSummary {
    fn from(duration: Duration) -> Self {
        Self { duration, counters: BTreeMap::new(), video_duration: None, has_audio: false }
    }
}

impl SegmentSummary {
    /// Returns whether packets or fragments are missing between this segment and `next`, or `None` if their numbers do
    /// not tell, as when each segment is numbered separately.
    pub fn detect_gap(&self, next: &Self) -> Option<bool> {
        let pairs =
            Vec::from_iter(next.counters.iter().map(|(id, later)| Some((*self.counters.get(id)?, later.first))));
        if pairs.iter().flatten().any(|(counter, first)| ![counter.next, counter.first, 0].contains(first)) {
            return Some(true);
        }
        let is_continuous = pairs.iter().all(|pair| pair.is_some_and(|(counter, first)| first == counter.next));
        (is_continuous && !pairs.is_empty()).then_some(false)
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

pub(crate) fn ignore_parse_error<T>(result: Result<Option<T>, MediaError>) -> Result<Option<T>, MediaError> {
    match result {
        Err(error @ (MediaError::Read(_) | MediaError::Mp4(Mp4Error::ZeroedSamples { .. }))) => Err(error),
        // `check_segment` decides what else is damage.
        result => Ok(result.ok().flatten()),
    }
}
