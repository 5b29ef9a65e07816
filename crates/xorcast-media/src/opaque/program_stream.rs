//! The pack headers and packets of an MPEG program stream.

use super::{Container, Header, parse_big_endian};
use crate::key_frame::START_CODE_PREFIX;

const PACK_ID: u8 = 0xba;
const END_ID: u8 = 0xb9;
const START_CODE_BYTES: u64 = 4;
/// A start code and a length.
const PACKET_HEADER_BYTES: u64 = 6;
/// A Video CD has a pack in each sector, or else only zeros.
const VIDEO_CD_SECTOR_BYTES: u64 = 2324;
/// A Video CD has this many zeros after each audio packet.
const AUDIO_PADDING_BYTES: u64 = 20;

#[derive(Default)]
struct ProgramStream {
    /// A pack has started within a Video CD's sector.
    has_unaligned_pack: bool,
    last_pack_offset: u64,
    /// The end of the last unit.
    end_offset: u64,
    /// Set if the last unit is the end code, which ffmpeg does not write.
    stated_end: Option<u64>,
}

pub(super) fn identify_container(header: &Header) -> Option<Box<dyn Container>> {
    header[parse_pack_header(header)? as usize..].strip_prefix(&START_CODE_PREFIX)?;
    Some(Box::<ProgramStream>::default())
}

/// Returns the size in bytes of a pack header of MPEG-1 or MPEG-2.
fn parse_pack_header(header: &Header) -> Option<u64> {
    match header.strip_prefix(&START_CODE_PREFIX)? {
        [PACK_ID, marker, ..] if marker & 0xf1 == 0x21 => Some(12),
        [PACK_ID, marker, ..] if marker & 0xc4 == 0x44 => Some(14 + u64::from(header[13] & 7)),
        _ => None,
    }
}

impl Container for ProgramStream {
    fn get_name(&self) -> &'static str {
        "MPEG program stream"
    }

    fn parse_unit(&mut self, header: &Header, offset: u64) -> Option<u64> {
        let unit_bytes = match header {
            [0, 0, 1, END_ID, ..] => START_CODE_BYTES,
            [0, 0, 1, PACK_ID, ..] => {
                self.has_unaligned_pack |= !offset.is_multiple_of(VIDEO_CD_SECTOR_BYTES);
                self.last_pack_offset = offset;
                parse_pack_header(header)?
            }
            [0, 0, 1, id, ..] if *id > PACK_ID => PACKET_HEADER_BYTES + parse_big_endian(&header[4..6]),
            // A start code has two more zeros than the padding before it.
            _ => {
                let zero_count = header.iter().position(|&byte| byte != 0)?;
                (zero_count > 2 && header[zero_count..].starts_with(&[1, PACK_ID])).then(|| zero_count as u64 - 2)?
            }
        };
        self.stated_end = (header[3] == END_ID).then_some(offset + unit_bytes);
        self.end_offset = offset + unit_bytes;
        Some(unit_bytes)
    }

    fn get_stated_end(&self) -> Option<u64> {
        self.stated_end
    }

    fn allows_zero_padding(&self) -> bool {
        // Any stream's first pack is aligned, and can last for the whole file.
        let pack_bytes = self.end_offset - self.last_pack_offset;
        !self.has_unaligned_pack
            && (VIDEO_CD_SECTOR_BYTES - AUDIO_PADDING_BYTES..=VIDEO_CD_SECTOR_BYTES).contains(&pack_bytes)
    }
}
