//! Decides which surplus symbols a download collects while the origin's hashes are unavailable.
//!
//! A repair works on one stripe, because a malicious sender usually corrupts every stripe of a piece. It starts when a
//! stripe does not match its hash, or earlier when a suspected sender has supplied symbols. A wrong symbol costs one
//! surplus symbol if its sender is guessed, and two otherwise. While corrections fail, the surplus grows. When that
//! cannot help, some senders are withheld, so that other holders send the same pieces.
//! journal/malicious-senders.md has the measurements.

use std::cmp::Reverse;
use std::io;
use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_coding::{FingerprintKey, hash_bytes};
use xorcast_proto::timing::PROGRESS_INTERVAL;
use xorcast_proto::{PhoneId, StripeIndex, Timestamp};

use crate::audit::Auditor;
use crate::correction::Correction;
use crate::symbol_store::{Entry, SymbolStore, Validity};
use crate::withholding::Withholding;

// Each divisor divides the clip's source piece count.
const FIRST_SURPLUS_DIVISOR: u32 = 16;
/// Limits the airtime that false reports can cost.
const SUSPECT_SURPLUS_DIVISOR: u32 = 8;
/// From this surplus, a sender with more symbols than a correction can locate is withheld.
const LARGE_SURPLUS_DIVISOR: u32 = 4;
/// A loaded planner postpones a small deficit. Only from this surplus does a stall show that peers have no more pieces.
const URGENT_SURPLUS_DIVISOR: u32 = 2;
/// Senders are withheld in groups that have supplied at least this many symbols.
const WITHHELD_GROUP_DIVISOR: u32 = 8;
const MIN_SURPLUS_COUNT: u32 = 4;
/// A correction also tries to omit each of this many largest senders.
const OMITTED_SENDER_COUNT: usize = 3;
const STALL_TIMEOUT: Duration = Duration::from_millis(400);

pub(crate) struct SurplusRepair {
    stripe: StripeIndex,
    source_count: u32,
    key: FingerprintKey,
    /// The surplus that replaces the symbols of suspects.
    suspect_surplus_count: u32,
    /// The further surplus that locates errors.
    location_surplus_count: u32,
    /// The stripe's log length, its symbol count and the symbol count of suspects, when they last changed.
    observed_counts: (usize, u32, u32),
    /// No correction has started since `observed_counts` or the withheld senders changed.
    has_untried_symbols: bool,
    stalled_at: Timestamp,
    /// A stripe that has only part of its surplus is corrected from this time.
    next_attempt_at: Timestamp,
    pub withholding: Withholding,
}

impl SurplusRepair {
    pub fn new(stripe: StripeIndex, source_count: u32, key: FingerprintKey) -> Self {
        Self {
            stripe,
            source_count,
            key,
            suspect_surplus_count: 0,
            location_surplus_count: 0,
            observed_counts: (0, 0, 0),
            has_untried_symbols: true,
            stalled_at: Timestamp::default(),
            next_attempt_at: Timestamp::default(),
            withholding: Withholding::default(),
        }
    }

    /// Returns whether the stripe still depends on unverified symbols.
    pub fn is_needed(&self, store: &SymbolStore) -> bool {
        let entries = store.iterate_present_entries(self.stripe);
        entries.filter(|entry| !entry.needs_verification()).count() < self.source_count as usize
    }

    /// Sets the surplus of the undecoded `stripes`, and withholds or restores their symbols. No job may be running.
    pub fn update_store(
        &mut self,
        now: Timestamp,
        store: &mut SymbolStore,
        stripes: &[StripeIndex],
        auditor: &Auditor,
    ) {
        let suspect_count = auditor.count_suspect_symbols(store, self.stripe);
        let symbol_count = store.count_stripe_symbols(self.stripe);
        let counts = (store.list_entries(self.stripe).len(), symbol_count, suspect_count);
        if std::mem::replace(&mut self.observed_counts, counts) != counts {
            (self.has_untried_symbols, self.stalled_at) = (true, now + STALL_TIMEOUT);
        }
        self.suspect_surplus_count = suspect_count.min(self.divide_source_count(SUSPECT_SURPLUS_DIVISOR));

        let held_surplus_count = symbol_count.checked_sub(self.source_count);
        let is_blocked = held_surplus_count.map_or(!self.withholding.is_empty(), |_| !self.has_untried_symbols);
        let complete_surplus_count = held_surplus_count.filter(|&count| count >= self.get_surplus_count());
        if is_blocked && (complete_surplus_count.is_some() || now >= self.stalled_at) {
            self.stalled_at = now + STALL_TIMEOUT;
            let larger_surplus_count = self.choose_larger_surplus(store, complete_surplus_count);
            self.location_surplus_count =
                larger_surplus_count.unwrap_or(0).max(self.divide_source_count(FIRST_SURPLUS_DIVISOR));
            if larger_surplus_count.is_none() {
                match held_surplus_count {
                    Some(_) => self.withholding.choose_next_senders(
                        self.rank_senders(store),
                        self.source_count.div_ceil(WITHHELD_GROUP_DIVISOR),
                    ),
                    None => self.withholding.release_oldest_group(),
                }
                store.withhold_senders(stripes, |sender| self.withholding.contains(sender));
                self.has_untried_symbols = true;
            }
        }
        store.set_surplus(stripes, self.get_surplus_count());
    }

    pub fn get_surplus_count(&self) -> u32 {
        self.suspect_surplus_count + self.location_surplus_count
    }

    fn divide_source_count(&self, divisor: u32) -> u32 {
        (self.source_count / divisor).max(MIN_SURPLUS_COUNT)
    }

    /// Returns the next `location_surplus_count`, or `None` if more symbols from the same senders would not help.
    /// `complete_surplus_count` is the surplus with which the correction has failed, or `None` after a stall.
    fn choose_larger_surplus(&self, store: &SymbolStore, complete_surplus_count: Option<u32>) -> Option<u32> {
        let Some(surplus_count) = complete_surplus_count else {
            let urgent_count = self.divide_source_count(URGENT_SURPLUS_DIVISOR);
            return (self.location_surplus_count < urgent_count)
                .then(|| urgent_count.min(4 * self.location_surplus_count));
        };
        let has_dominant_sender = surplus_count >= self.divide_source_count(LARGE_SURPLUS_DIVISOR)
            && self.rank_senders(store).first().is_some_and(|&(_, count)| count > 2 * surplus_count);
        (!has_dominant_sender && surplus_count < self.source_count)
            .then(|| 2 * (surplus_count - self.suspect_surplus_count) + 1)
    }

    /// Returns each sender with the number of its unverified symbols, in descending order.
    fn rank_senders(&self, store: &SymbolStore) -> Vec<(PhoneId, u32)> {
        let mut counts: FxHashMap<PhoneId, u32> = FxHashMap::default();
        for entry in store.iterate_present_entries(self.stripe).filter(|entry| entry.needs_verification()) {
            *counts.entry(entry.sender).or_default() += 1;
        }
        let mut senders = Vec::from_iter(counts);
        senders.sort_unstable_by_key(|&(sender, count)| (Reverse(count), sender));
        senders
    }

    /// Returns a correction, unless the same symbols have failed before or more are about to arrive.
    pub fn take_due_correction(
        &mut self,
        now: Timestamp,
        store: &SymbolStore,
        auditor: &Auditor,
    ) -> io::Result<Option<Correction>> {
        let is_due = store.get_stripe_deficit(self.stripe) == 0
            || (now >= self.next_attempt_at && store.count_stripe_symbols(self.stripe) >= self.source_count);
        if !(is_due && self.has_untried_symbols) {
            return Ok(None);
        }
        (self.has_untried_symbols, self.next_attempt_at) = (false, now + PROGRESS_INTERVAL);
        self.key = hash_bytes(&self.key);
        let selection = store.select_entries(self.stripe, |entry| entry.validity != Validity::Discarded)?;
        let build_subset = |are_suspects_omitted: bool, omitted_sender: Option<PhoneId>| {
            let is_omitted = |entry: &Entry| {
                (are_suspects_omitted && auditor.is_suspect_symbol(entry))
                    || (entry.needs_verification() && omitted_sender == Some(entry.sender))
            };
            let entries = selection.entries.iter().enumerate();
            let included =
                entries.filter(|(_, (position, entry))| store.is_present(self.stripe, *position) && !is_omitted(entry));
            Vec::from_iter(included.map(|(index, _)| index))
        };
        let mut subsets = vec![build_subset(true, None), build_subset(false, None)];
        subsets.dedup();
        let largest_senders = self.rank_senders(store).into_iter().take(OMITTED_SENDER_COUNT);
        subsets.extend(largest_senders.map(|(sender, _)| build_subset(false, Some(sender))));
        Ok(Some(Correction { selection, subsets, key: self.key }))
    }
}
