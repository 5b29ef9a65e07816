//! The tags of an FLV file. A unit is a tag with the preceding field, the previous tag's size.

use super::{Container, Header, parse_big_endian};

const FILE_HEADER_BYTES: u64 = 9;
const UNIT_HEADER_BYTES: u64 = 15;
/// The name and the type of a number in the `onMetaData` tag.
const FILE_SIZE_KEY: &[u8] = b"\0\x08filesize\0";
/// Some writers omit the size after the last tag.
const LAST_FIELD_BYTES: u64 = 4;

struct Flv {
    stated_end: Option<u64>,
}

pub(super) fn identify_container(prefix: &[u8]) -> Option<Box<dyn Container>> {
    let [b'F', b'L', b'V', 1, 0..=15, 0, 0, 0, 9, 0, 0, 0, 0, 8 | 9 | 18, ..] = prefix else { return None };
    let stated_end = read_file_size(&prefix[13..]).and_then(|size_bytes| size_bytes.checked_sub(LAST_FIELD_BYTES));
    Some(Box::new(Flv { stated_end }))
}

/// A writer that cannot seek states 0.
fn read_file_size(tag: &[u8]) -> Option<u64> {
    let (header @ [18, ..], rest) = tag.split_first_chunk::<11>()? else { return None };
    let metadata = &rest[..rest.len().min(parse_big_endian(&header[1..4]) as usize)];
    let key_offset = metadata.windows(FILE_SIZE_KEY.len()).position(|key| key == FILE_SIZE_KEY)?;
    Some(f64::from_be_bytes(*metadata[key_offset + FILE_SIZE_KEY.len()..].first_chunk()?) as u64)
}

impl Container for Flv {
    fn get_name(&self) -> &'static str {
        "FLV"
    }

    fn parse_unit(&mut self, header: &Header, offset: u64) -> Option<u64> {
        match header[4..] {
            _ if offset == 0 => Some(FILE_HEADER_BYTES),
            // Audio, video or metadata, the size, the time, and a stream ID of 0.
            [8 | 9 | 18, _, _, _, _, _, _, _, 0, 0, 0, ..] => Some(UNIT_HEADER_BYTES + parse_big_endian(&header[5..8])),
            _ => None,
        }
    }

    fn get_stated_end(&self) -> Option<u64> {
        self.stated_end
    }
}
