//! Checks the top-level boxes of a CMAF segment or initialization section.

use std::io::{Read, Seek};

use mp4_atom::{Atom, Mdat, Moof, Moov, Sidx};

use super::boxes::decode_box;
use super::{Mp4Error, Trailer, find_index_end, read_body, read_header};
use crate::{MediaError, SegmentRole};

pub(crate) fn check_segment_boxes(
    file: &mut (impl Read + Seek),
    size_bytes: u64,
    role: SegmentRole,
) -> Result<(), MediaError> {
    let (mut position, mut has_movie, mut has_media_data, mut needs_media_data) = (0, false, false, false);
    while position < size_bytes {
        let trailer = if has_media_data { Trailer::Zeros } else { Trailer::None };
        let current = read_header(file, position, size_bytes, trailer)?;
        match current.kind {
            Moov::KIND => has_movie = true,
            Moof::KIND => needs_media_data = true,
            Mdat::KIND => (has_media_data, needs_media_data) = (true, false),
            Sidx::KIND => _ = find_index_end(&decode_box(&read_body(file, current)?)?, current.end, size_bytes)?,
            _ => {}
        }
        position = current.end;
    }
    match role {
        SegmentRole::Initialization if !has_movie => Err(Mp4Error::MissingMovie.into()),
        SegmentRole::Media if !has_media_data => Err(Mp4Error::NoSamples.into()),
        _ if needs_media_data => Err(Mp4Error::MissingMediaData.into()),
        _ => Ok(()),
    }
}
