//! Checks packed AAC audio: a sequence of ADTS frames and ID3 tags.

use std::io::{Read, Seek};

use crate::{MediaError, read_range};

/// The size of an ID3v2 header, which also covers an ADTS header.
const HEADER_BYTES: u64 = 10;
const MIN_FRAME_BYTES: u64 = 7;
const ID3V1_BYTES: u64 = 128;

/// Audio of another format passes. It shows at the first bytes that are no tag.
pub(crate) fn check_frames(file: &mut (impl Read + Seek), size_bytes: u64) -> Result<(), MediaError> {
    let (mut offset, mut has_frame) = (0, false);
    while offset < size_bytes {
        let byte_count = match read_range(file, offset..size_bytes.min(offset + HEADER_BYTES))?[..] {
            // Each byte of the size has 7 bits. A flag announces a footer.
            [b'I', b'D', b'3', _, _, flags, ref size @ ..] => {
                let body_bytes = size.iter().fold(0, |sum, &byte| sum << 7 | u64::from(byte & 0x7f));
                HEADER_BYTES * if flags & 0x10 == 0 { 1 } else { 2 } + body_bytes
            }
            [b'T', b'A', b'G', ..] => ID3V1_BYTES,
            // The frame's size has 13 bits.
            [0xff, 0xf0 | 0xf1 | 0xf8 | 0xf9, _, high, middle, low, ..] => {
                has_frame = true;
                u64::from(u32::from_be_bytes([0, high & 3, middle, low]) >> 5)
            }
            [1..=0xff, ..] if !has_frame => return Ok(()),
            _ => 0,
        };
        if !(MIN_FRAME_BYTES..=size_bytes - offset).contains(&byte_count) {
            return Err(MediaError::Adts { offset });
        }
        offset += byte_count;
    }
    Ok(())
}
