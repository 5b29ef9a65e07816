//! The objects of an ASF file (WMV or WMA), and the packets of its data object.

use super::{Container, Header};

const HEADER_GUID: &[u8] = b"\x30\x26\xb2\x75\x8e\x66\xcf\x11\xa6\xd9\x00\xaa\x00\x62\xce\x6c";
const DATA_GUID: &[u8] = b"\x36\x26\xb2\x75\x8e\x66\xcf\x11\xa6\xd9\x00\xaa\x00\x62\xce\x6c";
const FILE_PROPERTIES_GUID: &[u8] = b"\xa1\xdc\xab\x8c\x47\xa9\xcf\x11\x8e\xe4\x00\xc0\x0c\x20\x53\x65";
/// A GUID and a size.
const MIN_OBJECT_BYTES: u64 = 24;
/// The fields before the children of the header object, and before the packets of the data object.
const HEADER_FIELD_BYTES: u64 = 30;
const DATA_FIELD_BYTES: u64 = 50;
/// The error correction fields with which all common writers start a packet.
const PACKET_PREFIX: &[u8] = &[0x82, 0, 0];

#[derive(Default)]
struct Asf {
    header_end: u64,
    /// `None` if it varies.
    packet_bytes: Option<u64>,
    /// The sizes of the file and of its data object are invalid.
    is_broadcast: bool,
    stated_end: Option<u64>,
}

pub(super) fn identify_container(prefix: &[u8]) -> Option<Box<dyn Container>> {
    // The size, the number of children and two reserved bytes.
    let [_, _, _, _, 0, 0, 0, 0, _, _, 0, 0, 1, 2, ..] = prefix.strip_prefix(HEADER_GUID)? else { return None };
    let header_end = parse_little_endian(&prefix[16..24]);
    Some(Box::new(Asf { header_end, stated_end: Some(header_end + DATA_FIELD_BYTES), ..Asf::default() }))
}

fn parse_little_endian(bytes: &[u8]) -> u64 {
    bytes.iter().rfold(0, |value, &byte| value << 8 | u64::from(byte))
}

impl Container for Asf {
    fn get_name(&self) -> &'static str {
        "ASF or WMV"
    }

    fn parse_unit(&mut self, header: &Header, offset: u64) -> Option<u64> {
        let object_bytes = parse_little_endian(&header[16..24]);
        if offset == 0 {
            Some(HEADER_FIELD_BYTES)
        } else if offset < self.header_end {
            if header.starts_with(FILE_PROPERTIES_GUID) {
                let [min_bytes, max_bytes] = [&header[92..96], &header[96..100]].map(parse_little_endian);
                self.packet_bytes = (min_bytes == max_bytes && min_bytes > 0).then_some(min_bytes);
                self.is_broadcast = header[88] & 1 != 0;
            }
            (MIN_OBJECT_BYTES..=self.header_end - offset).contains(&object_bytes).then_some(object_bytes)
        } else if header.starts_with(DATA_GUID) {
            let is_size_valid = !self.is_broadcast && object_bytes > DATA_FIELD_BYTES;
            self.stated_end = is_size_valid.then_some(offset.saturating_add(object_bytes));
            Some(DATA_FIELD_BYTES)
        } else {
            let is_packet = header.starts_with(PACKET_PREFIX) && self.stated_end.is_none_or(|end| offset < end);
            self.packet_bytes.filter(|_| is_packet)
        }
    }

    fn get_stated_end(&self) -> Option<u64> {
        self.stated_end
    }
}
