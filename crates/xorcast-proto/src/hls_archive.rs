//! The one file that holds an HLS video (journal/one-video-one-clip.md). Its media type is that of a playlist.
//!
//! | Bytes | Content |
//! | --- | --- |
//! | 8 | [`MAGIC`] |
//! | 4 | The length of the index, little-endian |
//! | that length | The index: the encoding of a `Vec<ArchivedFile>`. The first is the playlist that a player opens. |
//! | the rest | The files, in the order of the index |

use serde::{Deserialize, Serialize};

use crate::{MediaType, wire};

/// The last byte is the format's version.
const MAGIC: &[u8; 8] = b"\x89XCHLS\n\x01";
/// The bytes before the index.
pub const PREFIX_BYTES: usize = MAGIC.len() + 4;
/// The gateway serves the first playlist under this name too, so that its URL is known before the download.
pub const ENTRY_NAME: &str = "xorcast.m3u8";
/// The names that packagers give a playlist. They say nothing about the video.
const GENERIC_PLAYLIST_NAMES: [&str; 10] =
    ["index", "master", "main", "playlist", "manifest", "prog_index", "stream", "video", "out", "output"];

/// `stem` has no extension.
pub fn is_generic_playlist_name(stem: &str) -> bool {
    GENERIC_PLAYLIST_NAMES.iter().any(|name| name.eq_ignore_ascii_case(stem))
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchivedFile {
    /// Relative, with `/` between its components, and not percent-encoded.
    pub path: String,
    pub size_bytes: u64,
    pub media_type: MediaType,
}

/// Returns the bytes before the first file.
pub fn encode_header(files: &[ArchivedFile]) -> Vec<u8> {
    let index = wire::encode_message(&files);
    [&MAGIC[..], &(index.len() as u32).to_le_bytes(), &index].concat()
}

/// Returns the length of the index, or `None` if `prefix` is not the start of an archive.
pub fn parse_prefix(prefix: &[u8]) -> Option<u32> {
    Some(u32::from_le_bytes(*prefix.strip_prefix(MAGIC)?.first_chunk()?))
}

/// Returns each file with its offset, or `None` unless `index` describes an archive of `size_bytes`.
pub fn parse_index(index: &[u8], size_bytes: u64) -> Option<Vec<(u64, ArchivedFile)>> {
    let (mut entries, mut end) = (Vec::new(), (PREFIX_BYTES + index.len()) as u64);
    for file in wire::decode_message::<Vec<ArchivedFile>>(index).ok()? {
        let offset = end;
        end = end.checked_add(file.size_bytes)?;
        entries.push((offset, file));
    }
    (end == size_bytes).then_some(entries)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn header_has_the_stored_format() {
        let file = ArchivedFile { path: "a.ts".into(), size_bytes: 5, media_type: MediaType::MpegTs };
        let header = encode_header(std::slice::from_ref(&file));
        assert_eq!(header, b"\x89XCHLS\n\x01\x08\0\0\0\x01\x04a.ts\x05\x04");
        assert_eq!(parse_prefix(&header), Some(8));
        assert_eq!(parse_index(&header[PREFIX_BYTES..], 25), Some(vec![(20, file)]));
        assert_eq!((parse_index(&header[PREFIX_BYTES..], 24), parse_prefix(b"#EXTM3U\n#EXT-X")), (None, None));
    }
}
