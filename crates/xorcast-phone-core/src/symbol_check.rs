//! One comparison of unverified symbols with the origin's hashes. A job hashes them while the origin does.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use xorcast_proto::{
    FetchQuery, Manifest, PhoneId, PieceIndex, StripeIndex, SymbolHash, SymbolHashKey, Timestamp, to_bytes_per_second,
};

use crate::segment_task::SegmentTask;
use crate::symbol_store::{Entry, Selection, SymbolStore, Validity, find_span};

/// While a check has waited for the origin's hashes for longer than this, the download repairs with surplus symbols.
pub(crate) const CHECK_TIMEOUT: Duration = Duration::from_millis(500);

/// Returns whether the origin's whole cap carries the symbol hashes of a clip within [`CHECK_TIMEOUT`].
pub(crate) fn can_origin_supply_hashes(manifest: &Manifest, origin_mbit_s: f64) -> bool {
    let symbol_count = manifest.source_piece_count as usize * usize::from(manifest.geometry.stripe_count);
    (symbol_count * size_of::<SymbolHash>()) as f64 <= to_bytes_per_second(origin_mbit_s) * CHECK_TIMEOUT.as_secs_f64()
}

pub(crate) struct SymbolCheck {
    /// A stripe did not match its hash, so decoding waits for this check. Otherwise the check is an audit.
    pub is_repair: bool,
    pub key: SymbolHashKey,
    pub overdue_at: Timestamp,
    selections: Arc<[Selection]>,
    /// The pieces of `selections`, in ascending order.
    pieces: Vec<PieceIndex>,
    stripes: Range<StripeIndex>,
    pub origin_hashes: Vec<SymbolHash>,
    pub local_hashes: Option<Vec<SymbolHash>>,
}

impl SymbolCheck {
    /// Returns a check of the unverified symbols that satisfy `predicate`, if any.
    /// The caller sets its `key` and `overdue_at`.
    pub fn new(
        store: &SymbolStore,
        stripes: &[StripeIndex],
        is_repair: bool,
        predicate: impl Fn(&Entry) -> bool,
    ) -> io::Result<Option<Self>> {
        let select_entries =
            |&stripe| store.select_entries(stripe, |entry| entry.needs_verification() && predicate(entry));
        let mut selections: Vec<_> = stripes.iter().map(select_entries).collect::<io::Result<_>>()?;
        selections.retain(|selection| !selection.entries.is_empty());
        let entries = selections.iter().flat_map(|selection| &selection.entries);
        let mut pieces: Vec<_> = entries.map(|(_, entry)| entry.piece).collect();
        pieces.sort_unstable();
        pieces.dedup();
        Ok(find_span(selections.iter().map(|selection| selection.stripe)).map(|stripes| Self {
            is_repair,
            key: SymbolHashKey::default(),
            overdue_at: Timestamp::default(),
            selections: selections.into(),
            pieces,
            stripes,
            origin_hashes: Vec::new(),
            local_hashes: None,
        }))
    }

    /// Returns the query for the hashes that have not arrived. `get_piece` converts an index to the version's.
    pub fn build_query(&self, get_piece: impl Fn(PieceIndex) -> PieceIndex) -> Option<FetchQuery> {
        let pieces = &self.pieces[self.origin_hashes.len() / self.stripes.len()..];
        let pieces: Vec<_> = pieces.iter().copied().map(get_piece).collect();
        (!pieces.is_empty()).then(|| FetchQuery::SymbolHashes { pieces, stripes: self.stripes.clone(), key: self.key })
    }

    pub fn build_task(&self) -> Option<SegmentTask> {
        let build_task = || SegmentTask::HashSymbols { selections: self.selections.clone(), key: self.key };
        self.local_hashes.is_none().then(build_task)
    }

    fn has_origin_hashes(&self) -> bool {
        self.origin_hashes.len() == self.pieces.len() * self.stripes.len()
    }

    pub fn has_all_hashes(&self) -> bool {
        self.local_hashes.is_some() && self.has_origin_hashes()
    }

    /// The phone's own hashes do not count: on a slow phone, their job can wait for a long decoding.
    pub fn is_origin_overdue(&self, now: Timestamp) -> bool {
        now >= self.overdue_at && !self.has_origin_hashes()
    }

    /// Marks the correct symbols as verified, discards the others, and returns the sender of each attributable one.
    pub fn apply_hashes(&self, store: &mut SymbolStore) -> Vec<PhoneId> {
        let (mut local_hashes, mut senders) = (self.local_hashes.iter().flatten(), Vec::new());
        for Selection { stripe, entries } in self.selections.iter() {
            for (&(position, entry), local_hash) in entries.iter().zip(&mut local_hashes) {
                let row = self.pieces.partition_point(|&piece| piece < entry.piece);
                let hash_index = row * self.stripes.len() + usize::from(stripe - self.stripes.start);
                let is_correct = self.origin_hashes[hash_index] == *local_hash;
                store.record_verification(*stripe, position, is_correct);
                if !is_correct && entry.validity == Validity::Unverified {
                    senders.push(entry.sender);
                }
            }
        }
        senders
    }
}
