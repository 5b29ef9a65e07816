//! A prefetch of a clip's start: the message to the planner, and the fetch under its grant.

use xorcast_proto::{FetchAuthorization, FetchQuery, MAX_CLIP_ID_BYTES, PhoneMessage, PrefetchGrant, Timestamp};

use super::Phone;
use crate::Output;
use crate::fetcher::{Fetch, Purpose};

impl Phone {
    /// Fetches the first segment of each of the clip's renditions with idle origin capacity, if there is any, so that a
    /// later request is readable at its acceptance. It has no events and cannot fail.
    pub fn prefetch_clip(&mut self, now: Timestamp, clip_id: String, outputs: &mut Vec<Output>) {
        if clip_id.len() <= MAX_CLIP_ID_BYTES {
            self.prefetches.insert_clip(clip_id);
            self.send_prefetch_requests(now, outputs);
        }
    }

    pub(super) fn send_prefetch_requests(&mut self, now: Timestamp, outputs: &mut Vec<Output>) {
        for clip_id in self.prefetches.take_due_attempts(now) {
            self.link.send_to_planner(PhoneMessage::Prefetch { clip_id }, outputs);
        }
    }

    pub(super) fn handle_prefetch_grant(&mut self, now: Timestamp, message: PrefetchGrant, outputs: &mut Vec<Output>) {
        let content = message.grant.payload.content;
        if self.find_download(content).is_some() || self.retained.has_completed_clip(content) {
            return self.prefetches.stop_attempts(&message.clip_id);
        }
        if self.fetcher.list_fetches(content).any(|fetch| fetch.purpose == Purpose::Prefetch) {
            return;
        }
        let mut cached_pieces = Vec::new();
        self.storage.verify_encoding(content, &message.grant.payload.encoding_hash);
        self.storage.list_pieces(content, &mut cached_pieces);
        let pieces = self.prefetches.select_missing_pieces(&message, &cached_pieces);
        if !pieces.is_empty() {
            let query = FetchQuery::Symbols { pieces, stripes: 0..self.config.geometry.stripe_count };
            let fetch = Fetch::new(Purpose::Prefetch, FetchAuthorization::Grant(message.grant), query);
            self.fetcher.start_fetch(now, fetch, outputs);
        }
    }
}
