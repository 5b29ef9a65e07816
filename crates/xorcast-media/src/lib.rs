//! Reads a file's media type, and the duration and read order of MP4, Matroska and MPEG-TS files
//! (journal/mp4-layout.md). Memory does not depend on the size of the media data.

mod audio_continuity;
mod audio_only;
mod avi;
mod facts;
mod key_frame;
mod matroska;
mod mp4;
mod opaque;
mod packed_audio;
mod read_order;
mod seek_points;
mod segment;
mod segment_summary;
mod signature;
mod transport_stream;
mod zero_runs;

use std::io::{Read, Seek, SeekFrom};
use std::time::Duration;

pub use facts::{
    CONTENT_PREFIX_BYTES, ContentClass, FileFacts, has_unread_video_signature, inspect_file, is_document, is_text,
    read_archive_index,
};
pub use matroska::MatroskaError;
pub use mp4::{Edit, MAX_INDEX_BOX_BYTES, Mp4Error};
pub use read_order::ReadOrder;
pub use seek_points::SeekPoints;
pub use segment::{check_segment, summarize_segment};
pub use segment_summary::{SegmentRole, SegmentSummary};
use signature::Signature;
pub use transport_stream::list_seek_points;
use xorcast_proto::{Geometry, MediaType, Playback};

/// A tool that writes whole blocks appends fewer zero bytes than this. More are the rest of an unfinished copy.
const MAX_PADDING_BYTES: u64 = 8 << 10;
/// A longer duration comes from a damaged file.
pub const MAX_DURATION: Duration = Duration::from_hours(1000);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Media {
    pub media_type: MediaType,
    /// Present for an MP4, Matroska or MPEG-TS file that has samples.
    pub playback: Option<Playback>,
    /// The file's layout makes some player wait for a large part of it. Remuxing it would help.
    pub has_slow_start: bool,
    /// The container states its size or marks its end, so a cut would have been an error. An MPEG-TS file, a Matroska
    /// file from a pipe, and any format that this crate does not check can have the bytes of a longer file's start.
    pub has_proven_end: bool,
    /// An MPEG-TS file has H.264 recovery points, at which a script player cannot start.
    pub has_open_picture_groups: bool,
    /// The file is an MP4 initialization section, or was cut before its first fragment or whole frame.
    pub has_no_samples: bool,
    /// The file is known to have tracks, of which none is video.
    pub is_audio_only: bool,
    /// The empty time before the first sample of an MP4 file, which is no part of the duration.
    pub start_offset: Duration,
    /// The time that the frames of an MPEG-TS file cover, without longer audio and without steps of over 10 s.
    pub frames_duration: Option<Duration>,
    /// For a fragmented MP4 file without an index, the edits that add one, in file order.
    pub index_edits: Option<Vec<Edit>>,
}

impl From<MediaType> for Media {
    fn from(media_type: MediaType) -> Self {
        Self {
            media_type,
            playback: None,
            has_slow_start: false,
            has_proven_end: false,
            has_open_picture_groups: false,
            has_no_samples: false,
            is_audio_only: false,
            start_offset: Duration::ZERO,
            frames_duration: None,
            index_edits: None,
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum MediaError {
    #[error(transparent)]
    Read(#[from] std::io::Error),
    #[error("the MP4 or MOV file is truncated or damaged: {0}")]
    Mp4(#[from] Mp4Error),
    #[error("the Matroska or WebM file is truncated or damaged: {0}")]
    Matroska(#[from] MatroskaError),
    #[error(
        "the MPEG-TS file is truncated or damaged: its {size_bytes} bytes do not end with a whole packet; \
        `ffmpeg -i INPUT -c copy OUTPUT` completes a recording that was stopped"
    )]
    TransportStream { size_bytes: u64 },
    #[error(
        "the MPEG-TS file is truncated or damaged: its bytes {range:?} are zeros, as in an unfinished copy; \
        `ffmpeg -i INPUT -c copy OUTPUT` keeps the remaining frames"
    )]
    ZeroedPackets { range: std::ops::Range<u64> },
    #[error(
        "the {format} file is truncated or damaged: its data stops at byte {offset}; \
        `ffmpeg -i INPUT -c copy OUTPUT` completes a recording that was stopped"
    )]
    OpaqueVideo { format: &'static str, offset: u64 },
    #[error("the audio file is truncated or damaged: it has no whole frame at byte {offset}")]
    PackedAudio { offset: u64 },
    #[error("the file is truncated or damaged: it is no MPEG-TS, MP4, audio or WebVTT segment")]
    UnknownSegment,
    #[error("the HLS archive is truncated or damaged: its index does not describe {size_bytes} bytes")]
    HlsArchive { size_bytes: u64 },
}

/// Identifies `file` by its leading bytes. `named_type` is what its extension suggests; it only confirms the signatures
/// that are too short to exclude chance. The file's size must be within the limit of `geometry`.
pub fn probe_media(
    file: &mut (impl Read + Seek),
    named_type: Option<MediaType>,
    geometry: Geometry,
) -> Result<Media, MediaError> {
    let (signature, size_bytes) = read_signature(file, named_type)?;
    match signature {
        Signature::Other(media_type @ (MediaType::Matroska | MediaType::WebM)) => {
            matroska::read_media(file, size_bytes, media_type, geometry)
        }
        Signature::Other(MediaType::MpegTs) => transport_stream::read_media(file, size_bytes, geometry),
        Signature::Other(MediaType::Opaque) if avi::has_signature(file, size_bytes)? => {
            avi::read_media(file, size_bytes)
        }
        Signature::Other(MediaType::Opaque) => opaque::read_media(file, size_bytes),
        Signature::Other(media_type) => Ok(media_type.into()),
        Signature::Boxes(media_type) => mp4::read_movie(file, size_bytes, media_type, geometry),
    }
}

fn read_range(file: &mut (impl Read + Seek), range: std::ops::Range<u64>) -> std::io::Result<Vec<u8>> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.seek(SeekFrom::Start(range.start))?;
    file.read_exact(&mut bytes).map(|()| bytes)
}

/// Returns the type of a file that [`probe_media`] would find from its signature alone.
pub fn identify_media(file: &mut (impl Read + Seek), named_type: Option<MediaType>) -> std::io::Result<MediaType> {
    let (Signature::Boxes(media_type) | Signature::Other(media_type), _) = read_signature(file, named_type)?;
    Ok(media_type)
}

/// Also returns the file's size in bytes.
fn read_signature(file: &mut (impl Read + Seek), named_type: Option<MediaType>) -> std::io::Result<(Signature, u64)> {
    let size_bytes = file.seek(SeekFrom::End(0))?;
    let prefix = read_range(file, 0..size_bytes.min(signature::PREFIX_BYTES))?;
    Ok((signature::identify_file(&prefix, size_bytes, named_type), size_bytes))
}
