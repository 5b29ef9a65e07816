//! What an accepted request still lacks, for the records of a run.

use xorcast_proto::RequestSerial;

use super::Phone;

/// The missing symbols of one segment.
#[derive(Clone, Copy, Debug)]
pub struct SegmentRemainder {
    /// The offset of the segment in the stream.
    pub offset_bytes: u64,
    pub symbol_count: u64,
}

impl Phone {
    /// Returns one entry for each segment of the accepted request `id`, and none for any other request.
    pub fn list_remainders(&self, id: RequestSerial) -> Vec<SegmentRemainder> {
        let download =
            self.find_app_request(id).and_then(|index| self.find_download(self.accepted_requests[index].content));
        let (mut remainders, mut offset_bytes) = (Vec::new(), 0);
        for segment in download.into_iter().flat_map(|index| &self.downloads[index].segments) {
            let stripes = segment.store.list_stripes().filter(|&stripe| segment.is_stripe_incomplete(stripe));
            let symbol_count = stripes.map(|stripe| u64::from(segment.store.get_stripe_deficit(stripe))).sum();
            remainders.push(SegmentRemainder { offset_bytes, symbol_count });
            offset_bytes += segment.codeword.manifest.size_bytes;
        }
        remainders
    }
}
