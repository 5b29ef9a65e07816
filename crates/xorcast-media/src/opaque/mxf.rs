//! The triplets of key, length and value of an MXF file.

use super::{Container, Header, parse_big_endian};

const KEY_BYTES: usize = 16;
const KEY_PREFIX: &[u8] = b"\x06\x0e\x2b\x34";
/// The partition's kind follows.
const PARTITION_KEY_PREFIX: &[u8] = b"\x06\x0e\x2b\x34\x02\x05\x01\x01\x0d\x01\x02\x01\x01";
const HEADER_PARTITION: u8 = 2;
const FOOTER_PARTITION: u8 = 4;

struct Mxf {
    /// The end of the footer partition's key.
    stated_end: Option<u64>,
}

pub(super) fn identify_container(header: &Header) -> Option<Box<dyn Container>> {
    let [HEADER_PARTITION, ..] = header.strip_prefix(PARTITION_KEY_PREFIX)? else { return None };
    // The value starts with the major and the minor version.
    let partition @ [0, 1, 0, ..] = &header[parse_length(header)?.0..] else { return None };
    // A writer that cannot seek states 0.
    let footer_offset = Some(parse_big_endian(&partition[24..32])).filter(|&offset| offset > 0);
    Some(Box::new(Mxf { stated_end: footer_offset.map(|offset| offset.saturating_add(KEY_BYTES as u64)) }))
}

/// Returns the offset of the value within `header`, and its size, which is encoded in BER.
fn parse_length(header: &Header) -> Option<(usize, u64)> {
    let start = KEY_BYTES + 1;
    match header[KEY_BYTES] {
        size @ 0..=0x7f => Some((start, size.into())),
        marker @ 0x81..=0x88 => {
            let end = start + usize::from(marker & 0xf);
            Some((end, parse_big_endian(&header[start..end])))
        }
        _ => None,
    }
}

impl Container for Mxf {
    fn get_name(&self) -> &'static str {
        "MXF"
    }

    fn parse_unit(&mut self, header: &Header, offset: u64) -> Option<u64> {
        if let Some([FOOTER_PARTITION, ..]) = header.strip_prefix(PARTITION_KEY_PREFIX) {
            self.stated_end = Some(offset + KEY_BYTES as u64);
        }
        let (value_offset, value_bytes) = parse_length(header).filter(|_| header.starts_with(KEY_PREFIX))?;
        Some(value_bytes.saturating_add(value_offset as u64))
    }

    fn get_stated_end(&self) -> Option<u64> {
        self.stated_end
    }
}
