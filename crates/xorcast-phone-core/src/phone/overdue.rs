//! What a request lacks at a deadline that it misses, for the records of a run.

use xorcast_proto::{RequestSerial, Timestamp};

use super::Phone;
use crate::symbol_store::Source;

/// Counts the symbols of the segments that are due.
#[derive(Clone, Copy, Debug)]
pub struct OverdueSymbols {
    pub missing_count: u64,
    /// Those that have come from an origin.
    pub origin_count: u64,
}

impl Phone {
    /// Returns the deadline of the first segment of request `id` that is not decoded.
    pub fn get_next_deadline(&self, id: RequestSerial) -> Option<Timestamp> {
        let request = &self.accepted_requests[self.find_app_request(id)?];
        let download = &self.downloads[self.find_download(request.content)?];
        Some(request.deadline + request.deadlines.find_next_deadline(download)?.delay)
    }

    pub fn count_overdue_symbols(&self, now: Timestamp, id: RequestSerial) -> Option<OverdueSymbols> {
        let request = &self.accepted_requests[self.find_app_request(id)?];
        let download = &self.downloads[self.find_download(request.content)?];
        let origin_count = download.source_bytes.origin / u64::from(self.config.geometry.symbol_bytes);
        let mut symbols = OverdueSymbols { missing_count: 0, origin_count };
        for (index, segment) in download.segments.iter().enumerate().filter(|(_, segment)| !segment.is_decoded()) {
            let is_due = request.deadlines.get_deadline(index).is_some_and(|due| request.deadline + due.delay <= now);
            for stripe in segment
                .store
                .list_stripes()
                .filter(|&stripe| is_due && !segment.list_decoded_stripes().any(|other| other == stripe))
            {
                symbols.missing_count += u64::from(segment.store.get_stripe_deficit(stripe));
                let entries = segment.store.iterate_present_entries(stripe);
                symbols.origin_count += entries.filter(|entry| entry.source == Source::Origin).count() as u64;
            }
        }
        Some(symbols)
    }
}
