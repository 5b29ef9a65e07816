//! Subscriptions to single pieces. A phone stores a small part of a broadcast clip, and receives only that part.

use rustc_hash::FxHashMap;
use xorcast_proto::{ContentId, FrameHeader, MAX_COLLECTIONS, PhoneId, PieceSet, Term};

#[derive(Clone, Debug, Default)]
pub struct PieceFilter {
    subscribers: FxHashMap<ContentId, FxHashMap<PhoneId, PieceSet>>,
    subscription_counts: FxHashMap<PhoneId, usize>,
    /// The frames of a piece are consecutive, so its receivers are listed once.
    last_term: Option<Term>,
    last_receivers: Vec<PhoneId>,
}

impl PieceFilter {
    /// Applies [`crate::RadioCommand::SubscribePieces`].
    pub fn set_pieces(&mut self, phone: PhoneId, content: ContentId, pieces: PieceSet) {
        self.last_term = None;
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
            self.last_term = None;
            self.subscribers.retain(|_, subscribers| {
                subscribers.remove(&phone);
                !subscribers.is_empty()
            });
        }
    }

    /// Returns the phones that have subscribed to the only term of `header`.
    pub fn list_receivers(&mut self, header: &FrameHeader) -> &[PhoneId] {
        let [term] = header.terms[..] else { return &[] };
        if self.last_term.replace(term) != Some(term) {
            let subscribers = self.subscribers.get(&term.content).into_iter().flatten();
            self.last_receivers.clear();
            self.last_receivers
                .extend(subscribers.filter(|(_, pieces)| pieces.contains(term.piece)).map(|(&phone, _)| phone));
        }
        &self.last_receivers
    }
}
