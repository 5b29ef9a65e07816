//! The pages of an Ogg file.

use super::{Container, Header};

const PAGE_PREFIX: &[u8] = b"OggS\0";
/// The last of these bytes is the number of segment sizes that follow.
const PAGE_HEADER_BYTES: usize = 27;
const FIRST_PAGE_FLAG: u8 = 2;
/// Many recorders never set it, so its absence proves nothing.
const LAST_PAGE_FLAG: u8 = 4;

#[derive(Default)]
struct Ogg {
    open_stream_count: u64,
    last_page_end: u64,
}

pub(super) fn identify_container(prefix: &[u8]) -> Option<Box<dyn Container>> {
    // The first page's granule position is 0, and it has a packet.
    let [FIRST_PAGE_FLAG, 0, 0, 0, 0, 0, 0, 0, 0, ..] = prefix.strip_prefix(PAGE_PREFIX)? else { return None };
    (*prefix.get(PAGE_HEADER_BYTES - 1)? > 0).then(|| Box::<Ogg>::default() as _)
}

impl Container for Ogg {
    fn get_name(&self) -> &'static str {
        "Ogg"
    }

    fn parse_unit(&mut self, header: &Header, offset: u64) -> Option<u64> {
        let flags = header.strip_prefix(PAGE_PREFIX)?[0];
        self.open_stream_count += u64::from(flags & FIRST_PAGE_FLAG != 0);
        self.open_stream_count = self.open_stream_count.saturating_sub((flags & LAST_PAGE_FLAG != 0).into());
        let segment_sizes = &header[PAGE_HEADER_BYTES..][..header[PAGE_HEADER_BYTES - 1].into()];
        let page_bytes = PAGE_HEADER_BYTES as u64 + segment_sizes.iter().map(|&size| 1 + u64::from(size)).sum::<u64>();
        self.last_page_end = offset + page_bytes;
        Some(page_bytes)
    }

    fn get_stated_end(&self) -> Option<u64> {
        (self.open_stream_count == 0).then_some(self.last_page_end)
    }
}
