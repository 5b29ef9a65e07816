//! Detects a truncated AVI file. Its layout is not read otherwise, so it is opaque content.

use std::io::{self, Read, Seek};

use xorcast_proto::MediaType;

use crate::zero_runs::find_zero_run;
use crate::{MAX_PADDING_BYTES, Media, MediaError, read_range};

const CHUNK_HEADER_BYTES: u64 = 8;
/// A chunk header and the list's type.
const LIST_HEADER_BYTES: u64 = 12;
/// A writer that cannot seek gives a list the size of its headers, or a size near `i32::MAX` or above.
const MIN_PLACEHOLDER_SIZE: u64 = 0x7fff_0000;
const INDEX_HEADER_BYTES: usize = 24;
/// Only this prefix of an OpenDML super index is checked.
const MAX_INDEX_BYTES: u64 = 1 << 16;

pub(crate) fn has_signature(file: &mut (impl Read + Seek), size_bytes: u64) -> io::Result<bool> {
    let prefix = read_range(file, 0..size_bytes.min(LIST_HEADER_BYTES))?;
    Ok(prefix.starts_with(b"RIFF") && prefix.get(8..) == Some(b"AVI "))
}

pub(crate) fn read_media(file: &mut (impl Read + Seek), size_bytes: u64) -> Result<Media, MediaError> {
    let mut has_proven_end = false;
    match find_truncation(file, size_bytes, &mut has_proven_end)? {
        Some(offset) => Err(MediaError::OpaqueVideo { format: "AVI", offset }),
        None => Ok(Media { has_proven_end, ..MediaType::Opaque.into() }),
    }
}

/// Returns the offset at which the data stops, if the file's own structure requires more. Sets `has_proven_end` if the
/// chunks reach the stated end of the last `movi` list, and no frame follows it.
///
/// Bytes that are no chunk can be a trailer or padding, so they prove nothing.
fn find_truncation(
    file: &mut (impl Read + Seek),
    size_bytes: u64,
    has_proven_end: &mut bool,
) -> io::Result<Option<u64>> {
    // `frames_end` is the stated end of the latest `movi` list, or 0 if it states none.
    let (mut offset, mut frames_end) = (0, None::<u64>);
    while offset < size_bytes {
        let header = read_range(file, offset..size_bytes.min(offset + LIST_HEADER_BYTES))?;
        let is_frame = matches!(header[..], [b'0'..=b'9', b'0'..=b'9', b'd' | b'w', b'b' | b'c', ..]);
        let &[id, size, ..] = header.as_chunks::<4>().0 else {
            return Ok((is_frame || frames_end.is_none()).then_some(size_bytes));
        };
        if !id.iter().all(|&byte| byte.is_ascii_graphic() || byte == b' ') {
            let zero_run = find_zero_run(file, size_bytes, offset..offset + id.len() as u64)?;
            let is_zero_filled = zero_run.zip(frames_end).is_some_and(|(run, end)| {
                offset + MAX_PADDING_BYTES <= end.min(size_bytes) || (end == 0 && run.end < size_bytes)
            });
            return Ok(is_zero_filled.then_some(offset));
        }
        let (data_start, data_bytes) = (offset + CHUNK_HEADER_BYTES, u64::from(u32::from_le_bytes(size)));
        let end = data_start + data_bytes;
        if matches!(&id, b"RIFF" | b"LIST") {
            let stated_end = if data_bytes < MIN_PLACEHOLDER_SIZE { end } else { 0 };
            // Some writers count the chunk header in the size.
            if stated_end > size_bytes + CHUNK_HEADER_BYTES {
                return Ok(Some(size_bytes));
            }
            frames_end = header.ends_with(b"movi").then_some(stated_end).or(frames_end);
            offset += LIST_HEADER_BYTES;
        } else if end > size_bytes {
            let is_index = &id == b"idx1" || id.starts_with(b"ix");
            return Ok((is_frame || is_index || frames_end.is_none()).then_some(size_bytes));
        } else if &id == b"indx"
            && list_index_offsets(&read_range(file, data_start..end.min(data_start + MAX_INDEX_BYTES))?)
                .any(|index_offset| index_offset >= size_bytes)
        {
            return Ok(Some(size_bytes));
        } else {
            offset = end + data_bytes % 2;
            *has_proven_end = frames_end == Some(offset) || (*has_proven_end && !is_frame);
        }
    }
    Ok(frames_end.is_none().then_some(size_bytes))
}

/// Returns the file offsets in `index`, if it is an OpenDML super index. They reveal a cut between two RIFF chunks.
fn list_index_offsets(index: &[u8]) -> impl Iterator<Item = u64> {
    let entry_count = match *index.as_chunks::<4>().0 {
        // Four words per entry, any subtype, and the type AVI_INDEX_OF_INDEXES.
        [[4, 0, _, 0], count, ..] => u32::from_le_bytes(count) as usize,
        _ => 0,
    };
    let fields = index.get(INDEX_HEADER_BYTES..).unwrap_or_default().as_chunks::<8>().0;
    fields.iter().step_by(2).take(entry_count).map(|&offset| u64::from_le_bytes(offset))
}
