//! Reads a file's media type, and the duration and read order of MP4 and MOV files (journal/mp4-layout.md).
//!
//! Only box headers and sample tables are read, so neither time nor memory depends on the size of the media data.

mod mp4;
mod read_order;
mod signature;

use std::io::{Read, Seek, SeekFrom};

pub use mp4::{MAX_INDEX_BOX_BYTES, Mp4Error};
use signature::Signature;
use xorcast_proto::{Geometry, MediaType, Playback};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Media {
    pub media_type: MediaType,
    /// Present for an MP4 or MOV file that has samples.
    pub playback: Option<Playback>,
    /// The file's layout makes some player wait for a large part of it. Remuxing it would help.
    pub has_slow_start: bool,
}

impl From<MediaType> for Media {
    fn from(media_type: MediaType) -> Self {
        Self { media_type, playback: None, has_slow_start: false }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum MediaError {
    #[error(transparent)]
    Read(#[from] std::io::Error),
    #[error("the MP4 or MOV file is truncated or damaged: {0}")]
    Mp4(#[from] Mp4Error),
}

/// Identifies `file` by its leading bytes. `named_type` is what its extension suggests; it only confirms the signatures
/// that are too short to exclude chance. The file's size must be within the limit of `geometry`.
pub fn probe_media(
    file: &mut (impl Read + Seek),
    named_type: Option<MediaType>,
    geometry: Geometry,
) -> Result<Media, MediaError> {
    let size_bytes = file.seek(SeekFrom::End(0))?;
    let prefix = read_range(file, 0..size_bytes.min(signature::PREFIX_BYTES))?;
    match signature::identify_file(&prefix, size_bytes, named_type) {
        Signature::Other(media_type) => Ok(media_type.into()),
        Signature::Boxes(media_type) => mp4::read_movie(file, size_bytes, media_type, geometry),
    }
}

fn read_range(file: &mut (impl Read + Seek), range: std::ops::Range<u64>) -> std::io::Result<Vec<u8>> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.seek(SeekFrom::Start(range.start))?;
    file.read_exact(&mut bytes).map(|()| bytes)
}
