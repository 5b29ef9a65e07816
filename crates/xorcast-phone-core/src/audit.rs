//! Decides which symbols to check against the origin's hashes while a download is still incomplete.
//!
//! A wrong symbol that is found early is replaced over the radio. One that only decoding reveals must often be
//! replaced by the origin, just before the deadline. journal/malicious-senders.md has the measurements.

use rustc_hash::FxHashMap;
use xorcast_proto::{PhoneId, PieceIndex, StripeIndex};

use crate::symbol_store::{Entry, SymbolStore};

/// One piece of a sender is checked when its piece count reaches this, and whenever the count doubles.
/// That happens only with offered clips, relays and cells with few sharers.
const FIRST_SAMPLE_PIECE_COUNT: u32 = 64;
/// Further suspects of one download are ignored.
const MAX_SUSPECTS: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
enum SenderStatus {
    /// Another receiver has reported the sender, so all of its symbols are checked.
    Suspected,
    /// The sender has given this download a wrong symbol, so its frames are also ignored.
    Excluded,
}

#[derive(Default)]
pub(crate) struct Auditor {
    suspects: FxHashMap<PhoneId, SenderStatus>,
    piece_counts: FxHashMap<PhoneId, u32>,
}

/// The part of a download's audits that concerns one segment.
#[derive(Default)]
pub(crate) struct AuditState {
    /// Each periodic progress report permits one audit.
    pub is_permitted: bool,
    pub has_unchecked_suspects: bool,
    /// The number of entries of the first stripe that [`Auditor::piece_counts`] includes.
    counted_entry_count: usize,
}

impl Auditor {
    /// Returns whether the sender is a new suspect.
    pub fn suspect_sender(&mut self, sender: PhoneId) -> bool {
        let is_new = self.suspects.len() < MAX_SUSPECTS && !self.is_suspect(sender);
        if is_new {
            self.suspects.insert(sender, SenderStatus::Suspected);
        }
        is_new
    }

    pub fn is_suspect(&self, sender: PhoneId) -> bool {
        self.suspects.contains_key(&sender)
    }

    /// Returns whether the sender was not excluded before.
    pub fn exclude_sender(&mut self, sender: PhoneId) -> bool {
        self.suspects.insert(sender, SenderStatus::Excluded) != Some(SenderStatus::Excluded)
    }

    pub fn is_excluded(&self, sender: PhoneId) -> bool {
        self.suspects.get(&sender) == Some(&SenderStatus::Excluded)
    }

    pub fn is_suspect_symbol(&self, entry: &Entry) -> bool {
        entry.needs_verification() && self.is_suspect(entry.sender)
    }

    pub fn count_suspect_symbols(&self, store: &SymbolStore, stripe: StripeIndex) -> u32 {
        store.iterate_present_entries(stripe).filter(|entry| self.is_suspect_symbol(entry)).count() as u32
    }

    pub fn list_excluded_senders(&self) -> Vec<PhoneId> {
        self.suspects.keys().copied().filter(|&sender| self.is_excluded(sender)).take(MAX_SUSPECTS).collect()
    }

    /// Returns a predicate for the entries to check now, unless nothing has called for a check since the last call.
    pub fn take_due_check<'a>(
        &'a mut self,
        state: &mut AuditState,
        store: &SymbolStore,
    ) -> Option<impl Fn(&Entry) -> bool + use<'a>> {
        let mut samples: Vec<PieceIndex> = Vec::new();
        for entry in &store.list_entries(0)[state.counted_entry_count..] {
            state.counted_entry_count += 1;
            if entry.needs_verification() {
                let piece_count = self.piece_counts.entry(entry.sender).or_default();
                *piece_count += 1;
                if *piece_count >= FIRST_SAMPLE_PIECE_COUNT && piece_count.is_power_of_two() {
                    samples.push(entry.piece);
                }
            }
        }
        let (is_due, suspects) = (std::mem::take(&mut state.has_unchecked_suspects), &self.suspects);
        (is_due || !samples.is_empty())
            .then_some(move |entry: &Entry| suspects.contains_key(&entry.sender) || samples.contains(&entry.piece))
    }
}
