//! Finds the clips whose media type is that of a video, although they have no picture.

use std::io::{Cursor, Read, Seek, SeekFrom};

use xorcast_proto::hls_archive::{PREFIX_BYTES, parse_index, parse_prefix};
use xorcast_proto::{Geometry, MediaKind, MediaType};

use crate::{MediaError, probe_media, read_range};

/// A larger file of an HLS archive is not read into memory, and counts as video.
const MAX_MEMBER_BYTES: u64 = 64 << 20;

/// Returns whether `file`, which can be an HLS archive, is known to have audio and no video.
pub fn has_only_audio(file: &mut (impl Read + Seek), geometry: Geometry) -> Result<bool, MediaError> {
    let (size_bytes, index_start) = (file.seek(SeekFrom::End(0))?, PREFIX_BYTES as u64);
    let Some(index_bytes) = parse_prefix(&read_range(file, 0..size_bytes.min(index_start))?) else {
        return Ok(probe_media(file, None, geometry)?.is_audio_only);
    };
    let index = read_range(file, index_start..size_bytes.min(index_start + u64::from(index_bytes)))?;
    let mut members = parse_index(&index, size_bytes).unwrap_or_default();
    // A CMAF segment has the tracks of its initialization section.
    members.retain(|(_, member)| {
        !matches!(member.media_type, MediaType::HlsPlaylist | MediaType::WebVtt | MediaType::Mp4Segment)
    });
    for (offset, member) in members.iter().filter(|(_, member)| member.media_type.get_kind() != MediaKind::Audio) {
        if member.size_bytes > MAX_MEMBER_BYTES {
            return Ok(false);
        }
        let bytes = read_range(file, *offset..offset + member.size_bytes)?;
        if !probe_media(&mut Cursor::new(bytes), Some(member.media_type), geometry)?.is_audio_only {
            return Ok(false);
        }
    }
    Ok(!members.is_empty())
}
