//! Finds the HLS videos that have no picture.

use std::io::{Cursor, Read, Seek};

use xorcast_proto::hls_archive::ArchivedFile;
use xorcast_proto::{Geometry, MediaKind, MediaType};

use crate::{MediaError, probe_media, read_range};

/// A larger file of an HLS archive is not read into memory, and counts as video.
const MAX_MEMBER_BYTES: u64 = 64 << 20;

/// Returns whether the `members` of the archive `file`, each with its offset, are known to have audio and no video.
pub(crate) fn has_only_audio(
    file: &mut (impl Read + Seek),
    mut members: Vec<(u64, ArchivedFile)>,
    geometry: Geometry,
) -> Result<bool, MediaError> {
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
