//! Subscriptions to single pieces. A phone stores a small part of a broadcast clip, and receives only that part.

use rustc_hash::FxHashMap;
use xorcast_proto::{ContentId, FrameHeader, MAX_COLLECTIONS, PhoneId, PieceSet, Term};

/// Limit on [`PieceFilter::receivers`].
const MAX_CACHED_TERMS: usize = 256;

#[derive(Clone, Debug, Default)]
pub struct PieceFilter {
    subscribers: FxHashMap<ContentId, FxHashMap<PhoneId, PieceSet>>,
    subscription_counts: FxHashMap<PhoneId, usize>,
    /// The receivers of recent pieces, so that they are listed once for all frames of a piece.
    receivers: FxHashMap<Term, Vec<PhoneId>>,
}

impl PieceFilter {
    /// Applies [`crate::RadioCommand::SubscribePieces`].
    pub fn set_pieces(&mut self, phone: PhoneId, content: ContentId, pieces: PieceSet) {
        self.receivers.clear();
        let count = self.subscription_counts.entry(phone).or_default();
        let subscribers = self.subscribers.entry(content).or_default();
        *count -= usize::from(subscribers.remove(&phone).is_some());
        if *count < MAX_COLLECTIONS && pieces.count_pieces() > 0 {
            subscribers.insert(phone, pieces);
            *count += 1;
        } else if subscribers.is_empty() {
            self.subscribers.remove(&content);
        }
    }

    pub fn remove_phone(&mut self, phone: PhoneId) {
        if self.subscription_counts.remove(&phone).is_some_and(|count| count > 0) {
            self.receivers.clear();
            self.subscribers.retain(|_, subscribers| {
                subscribers.remove(&phone);
                !subscribers.is_empty()
            });
        }
    }

    /// Returns the clip versions with a subscriber.
    pub fn list_contents(&self) -> impl Iterator<Item = ContentId> {
        self.subscribers.keys().copied()
    }

    /// Returns the phones that have subscribed to the only term of `header`.
    pub fn list_receivers(&mut self, header: &FrameHeader) -> &[PhoneId] {
        let [term] = header.terms[..] else { return &[] };
        let Some(subscribers) = self.subscribers.get(&term.content) else { return &[] };
        if self.receivers.len() == MAX_CACHED_TERMS {
            self.receivers.clear();
        }
        self.receivers.entry(term).or_insert_with(|| {
            subscribers.iter().filter(|(_, pieces)| pieces.contains(term.piece)).map(|(&phone, _)| phone).collect()
        })
    }
}
