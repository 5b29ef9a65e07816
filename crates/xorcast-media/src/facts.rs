//! What a file's bytes say about it. The editor's command and the origins both read it with [`inspect_file`].

use std::io::{Read, Seek, SeekFrom};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use xorcast_proto::hls_archive::ArchivedFile;
use xorcast_proto::{Geometry, MediaKind, MediaType, hls_archive};

use crate::audio_only::has_only_audio;
use crate::{Media, MediaError, probe_media, read_range};

/// [`has_unread_video_signature`] and [`is_text`] take this many leading bytes of a file.
pub const CONTENT_PREFIX_BYTES: u64 = 512;
/// Video containers whose layout this crate does not read, as an offset and its bytes: AVI, Video CD, FLV, an MPEG
/// program stream, an MPEG video stream, MXF, Ogg, ASF, RealMedia and NUT.
const UNREAD_VIDEO_SIGNATURES: [(usize, &[u8]); 10] = [
    (8, b"AVI LIST"),
    (8, b"CDXAfmt "),
    (0, b"FLV\x01"),
    (0, b"\0\0\x01\xba"),
    (0, b"\0\0\x01\xb3"),
    (0, b"\x06\x0e\x2b\x34\x02\x05"),
    (0, b"OggS\0"),
    (0, b"\x30\x26\xb2\x75\x8e\x66"),
    (0, b".RMF"),
    (0, b"nut/multimedia"),
];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileFacts {
    /// A playlist without its segments is no video, and counts as opaque.
    pub media_type: MediaType,
    pub content: ContentClass,
    /// The time that the samples cover. `None` for an HLS archive, and for a format whose layout is not read.
    pub duration: Option<Duration>,
    /// For an MPEG-TS file of several recordings, `duration` with the short gaps between them, which a transcoder keeps.
    pub duration_with_gaps: Option<Duration>,
    /// See [`Media::has_proven_end`].
    pub has_proven_end: bool,
}

/// What a file holds, where its media type does not tell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ContentClass {
    /// Tracks, of which none is video.
    AudioOnly,
    /// See [`Media::has_no_samples`].
    NoSamples,
    /// Opaque content with the signature of a video container, such as AVI.
    UnreadVideo,
    /// Opaque content that starts with text.
    Text,
    /// Opaque content that starts with zeros.
    Zeros,
    /// Also a class of a later release.
    #[default]
    #[serde(other)]
    Unspecified,
}

impl FileFacts {
    /// For facts that were read without a file name, returns whether `named_type` could change them.
    pub fn depend_on_name(&self, named_type: MediaType) -> bool {
        self.media_type == MediaType::Opaque
            && (named_type == MediaType::MpegTs || named_type.get_kind() == MediaKind::Audio)
    }
}

/// Like [`probe_media`], but also reads an HLS archive, and classifies opaque content.
pub fn inspect_file(
    file: &mut (impl Read + Seek),
    named_type: Option<MediaType>,
    geometry: Geometry,
) -> Result<(Media, FileFacts), MediaError> {
    let (media, size_bytes) = (probe_media(file, named_type, geometry)?, file.seek(SeekFrom::End(0))?);
    let prefix = read_range(file, 0..size_bytes.min(CONTENT_PREFIX_BYTES))?;
    if let Some(members) = read_archive_index(file)? {
        let is_audio_only = has_only_audio(file, members, geometry).unwrap_or(false);
        let content = if is_audio_only { ContentClass::AudioOnly } else { ContentClass::Unspecified };
        let facts = FileFacts { media_type: media.media_type, content, has_proven_end: true, ..FileFacts::default() };
        return Ok((media, facts));
    }
    let media_type = if media.media_type == MediaType::HlsPlaylist { MediaType::Opaque } else { media.media_type };
    let content = match media_type {
        _ if media.has_no_samples => ContentClass::NoSamples,
        _ if media.is_audio_only => ContentClass::AudioOnly,
        MediaType::Opaque if has_unread_video_signature(&prefix) => ContentClass::UnreadVideo,
        MediaType::Opaque if is_text(&prefix) || !prefix.iter().any(u8::is_ascii_control) => ContentClass::Text,
        MediaType::Opaque if prefix.iter().all(|&byte| byte == 0) => ContentClass::Zeros,
        _ => ContentClass::Unspecified,
    };
    let duration = media.playback.as_ref().map(|playback| playback.duration);
    let duration_with_gaps = media.frames_duration.filter(|_| media.frames_duration > duration);
    let facts = FileFacts { media_type, content, duration, duration_with_gaps, has_proven_end: media.has_proven_end };
    Ok((media, facts))
}

/// Returns each file of an HLS archive with its offset, and leaves `file` at the first. `None` for other content.
pub fn read_archive_index(file: &mut (impl Read + Seek)) -> Result<Option<Vec<(u64, ArchivedFile)>>, MediaError> {
    let size_bytes = file.seek(SeekFrom::End(0))?;
    let index_start = hls_archive::PREFIX_BYTES as u64;
    let prefix = read_range(file, 0..size_bytes.min(index_start))?;
    let Some(index_bytes) = hls_archive::parse_prefix(&prefix) else { return Ok(None) };
    let index = read_range(file, index_start..size_bytes.min(index_start + u64::from(index_bytes)))?;
    hls_archive::parse_index(&index, size_bytes).map(Some).ok_or(MediaError::HlsArchive { size_bytes })
}

pub fn has_unread_video_signature(prefix: &[u8]) -> bool {
    UNREAD_VIDEO_SIGNATURES.iter().any(|&(offset, bytes)| prefix.get(offset..offset + bytes.len()) == Some(bytes))
}

/// A text has a line break, and no control characters but white space.
pub fn is_text(prefix: &[u8]) -> bool {
    prefix.contains(&b'\n') && prefix.iter().all(|byte| !byte.is_ascii_control() || byte.is_ascii_whitespace())
}

/// Returns whether `prefix` starts a text of several lines, or HTML, XML or JSON, as a server's error message does.
pub fn is_document(prefix: &[u8]) -> bool {
    let text = prefix.strip_prefix("\u{feff}".as_bytes()).unwrap_or(prefix);
    is_text(text) || matches!(text.first(), Some(b'<' | b'{')) && !text.iter().any(u8::is_ascii_control)
}
