//! One segment of a download. Its piece indexes are those of its own codeword.
//!
//! A segment loads its cached pieces, and decodes each stripe when it is complete. When a stripe does not match its
//! hash, a repair compares the unverified symbols of all undecoded stripes with the origin's hashes, because a
//! malicious sender corrupts every stripe of a piece. While those hashes are unavailable, a [`SurplusRepair`] finds the
//! wrong symbols instead.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use xorcast_coding::{FingerprintKey, get_stripe_range};
use xorcast_proto::{PhoneId, PieceIndex, PieceSet, StripeIndex, Timestamp, count_primary_pieces};

use crate::audit::{AuditState, Auditor};
use crate::codeword::Codeword;
use crate::segment_task::SegmentTask;
use crate::surplus_repair::SurplusRepair;
use crate::symbol_check::SymbolCheck;
use crate::symbol_store::{Selection, Source, SymbolStore, Validity, find_span};
use crate::{Buffer, Storage};

/// A job takes this many symbols, but at least one stripe or piece. This bounds the time for which it delays the job
/// of an earlier segment or of another download.
const MAX_SYMBOLS_PER_JOB: usize = 3072;

pub(crate) struct SegmentDownload {
    pub codeword: Arc<Codeword>,
    pub store: SymbolStore,
    /// An earlier download has written the segment's bytes, so its stripes are only verified.
    is_stored: bool,
    /// The number of cached pieces whose job has started.
    loaded_count: usize,
    /// In ascending order.
    undecoded_stripes: Vec<StripeIndex>,
    pub check: Option<Box<SymbolCheck>>,
    /// The stripe that did not match its hash, until it is repaired.
    pub mismatched_stripe: Option<StripeIndex>,
    pub surplus_repair: Option<Box<SurplusRepair>>,
    pub audit: AuditState,
    /// A repair has ended so shortly before the segment is due that the origin replaces the wrong symbols.
    pub is_replacing_symbols: bool,
    /// The number of times that the segment has started again because verified data did not match its hash.
    pub restart_count: u32,
    /// The stripes whose damaged symbols have been discarded from this log.
    damaged_stripes: Vec<StripeIndex>,
}

fn count_log_bytes(codeword: &Codeword) -> u64 {
    u64::from(codeword.manifest.source_piece_count) * codeword.manifest.geometry.piece_bytes()
}

impl SegmentDownload {
    /// `cached_pieces` is `None` if the clip's buffer already has the segment's bytes.
    pub fn new(
        codeword: Arc<Codeword>,
        cached_pieces: Option<&[PieceIndex]>,
        storage: &dyn Storage,
    ) -> io::Result<Self> {
        let log_buffer = storage.create_buffer(cached_pieces.map_or(0, |_| count_log_bytes(&codeword)))?;
        Ok(Self::with_log(codeword, cached_pieces, log_buffer))
    }

    fn with_replacement_log(codeword: Arc<Codeword>, cached_pieces: &[PieceIndex], storage: &dyn Storage) -> Self {
        let log_buffer = storage.create_replacement_buffer(count_log_bytes(&codeword));
        Self::with_log(codeword, Some(cached_pieces), log_buffer)
    }

    fn with_log(codeword: Arc<Codeword>, cached_pieces: Option<&[PieceIndex]>, log_buffer: Arc<dyn Buffer>) -> Self {
        let manifest = &codeword.manifest;
        Self {
            store: SymbolStore::new(manifest, cached_pieces.unwrap_or_default(), log_buffer),
            is_stored: cached_pieces.is_none(),
            loaded_count: 0,
            undecoded_stripes: (0..manifest.geometry.stripe_count).collect(),
            codeword,
            check: None,
            mismatched_stripe: None,
            surplus_repair: None,
            audit: AuditState::default(),
            is_replacing_symbols: false,
            restart_count: 0,
            damaged_stripes: Vec::new(),
        }
    }

    /// Discards all symbols. The decoded stripes remain, so no readable byte is written again.
    pub fn restart_collection(&mut self, cached_pieces: &[PieceIndex], storage: &dyn Storage) {
        let restarted = Self::with_replacement_log(self.codeword.clone(), cached_pieces, storage);
        let undecoded_stripes = std::mem::take(&mut self.undecoded_stripes);
        *self = Self { undecoded_stripes, restart_count: self.restart_count + 1, ..restarted };
    }

    /// Makes a decoded segment decode into `codeword` from the symbols that it has. A stored segment has none.
    pub fn restart_decoding(&mut self, codeword: Arc<Codeword>, cached_pieces: &[PieceIndex], storage: &dyn Storage) {
        if self.is_stored {
            *self = Self::with_replacement_log(codeword, cached_pieces, storage);
            return;
        }
        (self.codeword, self.undecoded_stripes) = (codeword, self.store.list_stripes().collect());
        self.end_repair();
    }

    /// Discards the symbols at `positions`, which the storage has damaged. Returns `false`, and does nothing, if there
    /// are none, if the cache has all of the stripe's symbols, or if the stripe has been damaged before.
    pub fn discard_damaged_symbols(&mut self, selection: &Selection, positions: &[u32]) -> bool {
        let is_cached = selection.entries.iter().all(|(_, entry)| entry.source == Source::Cache);
        if positions.is_empty() || is_cached || self.damaged_stripes.contains(&selection.stripe) {
            return false;
        }
        self.damaged_stripes.push(selection.stripe);
        positions.iter().for_each(|&position| self.store.record_verification(selection.stripe, position, false));
        true
    }

    pub fn is_decoded(&self) -> bool {
        self.undecoded_stripes.is_empty()
    }

    fn is_receiving(&self) -> bool {
        !self.is_stored && !self.is_decoded()
    }

    pub fn list_decoded_stripes(&self) -> impl Iterator<Item = StripeIndex> {
        self.store.list_stripes().filter(|stripe| self.undecoded_stripes.binary_search(stripe).is_err())
    }

    /// Returns whether `stripe` lacks symbols.
    pub fn is_stripe_incomplete(&self, stripe: StripeIndex) -> bool {
        self.is_receiving() && self.store.get_stripe_deficit(stripe) > 0
    }

    /// Returns the length of the segment's prefix that has matched its stripe hashes.
    pub fn count_readable_bytes(&self) -> u64 {
        let manifest = &self.codeword.manifest;
        let first_stripe = self.undecoded_stripes.first();
        first_stripe.map_or(manifest.size_bytes, |&stripe| get_stripe_range(manifest, stripe).start as u64)
    }

    /// Returns the bytes that count as present although no job has read them yet.
    pub fn count_unchecked_bytes(&self) -> u64 {
        let manifest = &self.codeword.manifest;
        match self.is_stored {
            true if self.is_decoded() => 0,
            true => (manifest.size_bytes - self.count_readable_bytes()).max(1),
            false => (self.store.count_cached_pieces() - self.loaded_count) as u64 * manifest.geometry.piece_bytes(),
        }
    }

    pub fn get_deficit(&self) -> u32 {
        if self.is_receiving() { self.store.get_deficit() } else { 0 }
    }

    /// Returns the deficit without the surplus, for which an origin's hashes are a cheaper substitute.
    pub fn get_origin_deficit(&self) -> u32 {
        self.get_deficit().saturating_sub(self.surplus_repair.as_ref().map_or(0, |repair| repair.get_surplus_count()))
    }

    /// Returns whether a frame's symbol would be useful. The indexes can be out of range.
    pub fn accepts_symbol(&self, stripe: StripeIndex, piece: PieceIndex) -> bool {
        self.is_receiving() && self.store.needs_symbol(stripe, piece)
    }

    pub fn is_sender_withheld(&self, sender: PhoneId) -> bool {
        self.surplus_repair.as_ref().is_some_and(|repair| repair.withholding.contains(sender))
    }

    fn count_stripes_per_job(&self) -> usize {
        (MAX_SYMBOLS_PER_JOB / self.codeword.manifest.source_piece_count as usize).max(1)
    }

    /// Returns a task that checks some of [`Self::count_unchecked_bytes`], if there are any.
    /// `get_piece` converts an index of the codeword to the version's.
    pub fn take_storage_task(&mut self, get_piece: impl Fn(PieceIndex) -> PieceIndex) -> Option<SegmentTask> {
        if self.count_unchecked_bytes() == 0 {
            return None;
        }
        if self.is_stored {
            let stripes = self.undecoded_stripes.iter().take(self.count_stripes_per_job()).copied().collect();
            return Some(SegmentTask::VerifyStripes(stripes));
        }
        let (first_position, stripe_count) = (self.loaded_count, self.store.list_stripes().len());
        self.loaded_count =
            self.store.count_cached_pieces().min(first_position + MAX_SYMBOLS_PER_JOB.div_ceil(stripe_count));
        let entries = &self.store.list_entries(0)[first_position..self.loaded_count];
        let pieces = entries.iter().map(|entry| get_piece(entry.piece)).collect();
        Some(SegmentTask::LoadCache { first_position, pieces })
    }

    /// Returns the task that can start now, if any. There must be no storage task.
    pub fn take_decoding_task(&mut self, now: Timestamp, auditor: &Auditor) -> io::Result<Option<SegmentTask>> {
        let task = if let Some(repair) = &mut self.surplus_repair {
            repair.take_due_correction(now, &self.store, auditor)?.map(SegmentTask::Correct)
        } else if self.check.as_ref().is_some_and(|check| check.is_repair) {
            None
        } else {
            let stripes = self.undecoded_stripes.iter().filter(|&&stripe| self.store.get_stripe_deficit(stripe) == 0);
            let stripes = stripes.take(self.count_stripes_per_job());
            let selections: Vec<_> =
                stripes.map(|&stripe| self.store.select_for_decoding(stripe)).collect::<io::Result<_>>()?;
            (!selections.is_empty()).then_some(SegmentTask::Decode(selections))
        };
        Ok(task.or_else(|| self.check.as_ref()?.build_task()))
    }

    pub fn record_decoded_stripes(&mut self, stripes: &[StripeIndex]) {
        self.undecoded_stripes.retain(|stripe| !stripes.contains(stripe));
    }

    /// Returns `None` if symbols from the origin have already replaced every unverified one.
    pub fn plan_repair(&self) -> io::Result<Option<SymbolCheck>> {
        SymbolCheck::new(&self.store, &self.undecoded_stripes, true, |_| true)
    }

    pub fn plan_audit(&mut self, auditor: &mut Auditor) -> io::Result<Option<SymbolCheck>> {
        if self.check.is_some() || !std::mem::take(&mut self.audit.is_permitted) {
            return Ok(None);
        }
        let Some(predicate) = auditor.take_due_check(&mut self.audit, &self.store) else { return Ok(None) };
        SymbolCheck::new(&self.store, &self.undecoded_stripes, false, predicate)
    }

    /// Ends or advances the surplus repair. Without one, returns the stripe for which one must start, if any.
    /// No job may be running.
    pub fn update_surplus_repair(
        &mut self,
        now: Timestamp,
        is_origin_unusable: bool,
        auditor: &Auditor,
    ) -> Option<StripeIndex> {
        match &mut self.surplus_repair {
            Some(repair) if is_origin_unusable && repair.is_needed(&self.store) => {
                repair.update_store(now, &mut self.store, &self.undecoded_stripes, auditor);
            }
            Some(_) => self.end_repair(),
            None if is_origin_unusable => return self.mismatched_stripe.or_else(|| self.find_suspect_stripe(auditor)),
            None => {}
        }
        None
    }

    /// Returns the first stripe if suspects have supplied some of its symbols, unless a stripe is already verified.
    fn find_suspect_stripe(&self, auditor: &Auditor) -> Option<StripeIndex> {
        let is_undecoded = self.undecoded_stripes.len() == self.store.list_stripes().len();
        (is_undecoded && auditor.count_suspect_symbols(&self.store, 0) > 0).then_some(0)
    }

    pub fn start_surplus_repair(
        &mut self,
        now: Timestamp,
        stripe: StripeIndex,
        key: FingerprintKey,
        auditor: &Auditor,
    ) {
        let mut repair = SurplusRepair::new(stripe, self.codeword.manifest.source_piece_count, key);
        if repair.is_needed(&self.store) {
            repair.update_store(now, &mut self.store, &self.undecoded_stripes, auditor);
            self.surplus_repair = Some(Box::new(repair));
        }
    }

    /// Forgets the mismatch, and undoes the surplus repair's changes to the store.
    pub fn end_repair(&mut self) {
        self.mismatched_stripe = None;
        if self.surplus_repair.take().is_some() {
            self.store.withhold_senders(&self.undecoded_stripes, |_| false);
            self.store.set_surplus(&self.undecoded_stripes, 0);
        }
    }

    /// Records a corrected stripe, discards the other stripes' symbols of the pieces whose `wrong_symbols` are
    /// unattributable, and returns the senders of the attributable ones in ascending order.
    pub fn apply_correction(&mut self, wrong_symbols: &Selection) -> Vec<PhoneId> {
        let (mut senders, mut unattributable_pieces) = (Vec::new(), PieceSet::default());
        for &(position, entry) in &wrong_symbols.entries {
            self.store.record_verification(wrong_symbols.stripe, position, false);
            match entry.validity {
                Validity::Unattributable => unattributable_pieces.insert(entry.piece),
                _ => senders.push(entry.sender),
            }
        }
        senders.sort_unstable();
        senders.dedup();
        self.end_repair();
        self.record_decoded_stripes(&[wrong_symbols.stripe]);
        self.store.discard_unverified_symbols(&self.undecoded_stripes, |entry| {
            entry.validity == Validity::Unattributable && unattributable_pieces.contains(entry.piece)
        });
        senders
    }

    /// Discards the unverified symbols of the ascending `senders` from the undecoded stripes.
    pub fn discard_senders(&mut self, senders: &[PhoneId]) {
        self.store
            .discard_unverified_symbols(&self.undecoded_stripes, |entry| senders.binary_search(&entry.sender).is_ok());
    }

    /// Returns up to `piece_count` missing pieces that are not `pending`, in ascending order, and the stripes that
    /// lack symbols. The origin has the first `stored_count` pieces of the codeword without encoding them.
    ///
    /// Pieces are chosen downward from the end of the primary pieces, because the planner grants upward.
    pub fn choose_missing_pieces(
        &self,
        piece_count: usize,
        pending: &PieceSet,
        stored_count: u32,
    ) -> Option<(Vec<PieceIndex>, Range<StripeIndex>)> {
        let (store, manifest) = (&self.store, &self.codeword.manifest);
        let stripes = find_span(store.list_stripes().filter(|&stripe| store.get_stripe_deficit(stripe) > 0))?;
        let worst_stripe = store.find_least_complete_stripe();
        let primary_count =
            count_primary_pieces(manifest.source_piece_count).min(stored_count).min(manifest.code_piece_count);
        let candidates = (0..primary_count).rev().chain(primary_count..manifest.code_piece_count);
        let candidates = candidates
            .map(|piece| piece as PieceIndex)
            .filter(|&piece| !pending.contains(piece) && store.needs_symbol(worst_stripe, piece));
        let absent = candidates.clone().filter(|&piece| store.count_symbols(piece) == 0);
        let partial = candidates.filter(|&piece| store.count_symbols(piece) > 0);
        let mut pieces: Vec<_> = absent.chain(partial).take(piece_count).collect();
        pieces.sort_unstable();
        (!pieces.is_empty()).then_some((pieces, stripes))
    }
}
