//! One clip version that the phone is receiving, for one or more requests.
//!
//! A download runs one job at a time. It loads the cached pieces, decodes each stripe when it is complete, and
//! verifies the clip. When a stripe does not match its hash, a repair compares the unverified symbols of all undecoded
//! stripes with the origin's hashes, because a lying sender corrupts every stripe of a piece. While those hashes are
//! unavailable, a [`SurplusRepair`] finds the wrong symbols instead.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use xorcast_coding::FingerprintKey;
use xorcast_proto::{
    ContentId, FetchQuery, Manifest, PhoneId, PieceIndex, PieceSet, Signed, SourceBytes, StripeIndex, Timestamp,
    count_primary_pieces,
};

use crate::audit::Auditor;
use crate::job::{DownloadId, Task};
use crate::surplus_repair::SurplusRepair;
use crate::symbol_check::{SymbolCheck, can_origin_supply_hashes};
use crate::symbol_store::{Entry, Selection, Source, SymbolStore, Validity, find_span};
use crate::{Buffer, Storage};

/// Bounds the heap that a decoding job's selections take, and the time for which it delays other downloads' jobs.
const MAX_SYMBOLS_PER_JOB: u32 = 1 << 16;

pub(crate) struct Download {
    pub id: DownloadId,
    pub content: ContentId,
    pub manifest: Arc<Signed<Manifest>>,
    pub seed_piece_count: u32,
    pub store: SymbolStore,
    pub clip: Arc<dyn Buffer>,
    pub source_bytes: SourceBytes,
    /// The first job verifies the cached pieces or the completed clip, and has not ended.
    pub is_cache_unverified: bool,
    /// The cached pieces, until their job starts.
    unloaded_pieces: Vec<PieceIndex>,
    undecoded_stripes: Vec<StripeIndex>,
    pub check: Option<Box<SymbolCheck>>,
    /// A check has passed its timeout, and none has finished since.
    pub are_hashes_overdue: bool,
    /// The stripe that did not match its hash, until it is repaired.
    pub mismatched_stripe: Option<StripeIndex>,
    pub surplus_repair: Option<Box<SurplusRepair>>,
    pub auditor: Auditor,
    /// Each periodic progress report permits one audit.
    pub is_audit_permitted: bool,
    pub is_job_running: bool,
    pub is_verified: bool,
    /// A repair has ended so close to the deadline that the final fetch starts early.
    pub is_replacing_symbols: bool,
    /// A fetch with the acceptance has failed. The next one waits for the next progress report.
    pub is_fetch_delayed: bool,
    pub has_granted_pieces: bool,
    /// The number of times that the download has started again because verified data did not match its hash.
    pub restart_count: u32,
}

impl Download {
    /// With `completed_clip`, the download only verifies that clip.
    pub fn new(
        id: DownloadId,
        content: ContentId,
        manifest: Arc<Signed<Manifest>>,
        completed_clip: Option<Arc<dyn Buffer>>,
        storage: &dyn Storage,
    ) -> io::Result<Self> {
        let Manifest { source_piece_count, code_piece_count, geometry, size_bytes, .. } = manifest.payload;
        let padded_bytes = u64::from(source_piece_count) * geometry.piece_bytes();
        let (mut pieces, mut source_bytes, mut undecoded_stripes) = (Vec::new(), SourceBytes::default(), Vec::new());
        if completed_clip.is_some() {
            source_bytes.cache = padded_bytes;
        } else {
            undecoded_stripes.extend(0..geometry.stripe_count);
            storage.list_pieces(content, &mut pieces);
            pieces.retain(|&piece| u32::from(piece) < code_piece_count);
            // Source pieces need no decoding, and low indexes need a smaller decoder.
            pieces.sort_unstable();
            pieces.dedup();
            pieces.truncate(source_piece_count as usize);
        }
        let log_buffer = storage.create_buffer(padded_bytes - source_bytes.cache)?;
        Ok(Self {
            id,
            content,
            is_cache_unverified: completed_clip.is_some() || !pieces.is_empty(),
            seed_piece_count: source_piece_count,
            store: SymbolStore::new(&manifest.payload, &pieces, log_buffer),
            manifest,
            clip: completed_clip.map_or_else(|| storage.create_buffer(size_bytes), Ok)?,
            source_bytes,
            unloaded_pieces: pieces,
            undecoded_stripes,
            check: None,
            are_hashes_overdue: false,
            mismatched_stripe: None,
            surplus_repair: None,
            auditor: Auditor::default(),
            is_audit_permitted: false,
            is_job_running: false,
            is_verified: false,
            is_replacing_symbols: false,
            is_fetch_delayed: false,
            has_granted_pieces: false,
            restart_count: 0,
        })
    }

    pub fn get_deficit(&self) -> u32 {
        if self.undecoded_stripes.is_empty() { 0 } else { self.store.get_deficit() }
    }

    /// Returns the deficit without the surplus, for which an origin's hashes are a cheaper substitute.
    pub fn get_origin_deficit(&self) -> u32 {
        self.get_deficit().saturating_sub(self.surplus_repair.as_ref().map_or(0, |repair| repair.get_surplus_count()))
    }

    /// Returns whether a frame's symbol would be useful. The indexes can be out of range.
    pub fn accepts_symbol(&self, stripe: StripeIndex, piece: PieceIndex) -> bool {
        !self.undecoded_stripes.is_empty() && self.store.needs_symbol(stripe, piece)
    }

    pub fn is_sender_withheld(&self, sender: PhoneId) -> bool {
        self.surplus_repair.as_ref().is_some_and(|repair| repair.withholding.contains(sender))
    }

    /// Adds the symbols in `stripes` of a piece from an origin.
    pub fn append_origin_piece(
        &mut self,
        piece: PieceIndex,
        stripes: Range<StripeIndex>,
        data: &[u8],
    ) -> io::Result<()> {
        let entry = Entry::new_verified(piece, Source::Origin);
        let mut symbols = stripes.zip(data.chunks(self.manifest.payload.geometry.symbol_bytes as usize));
        symbols.try_for_each(|(stripe, symbol)| self.store.append_symbol(stripe, entry, symbol))
    }

    /// Returns the job that can start now, if any.
    pub fn take_next_task(&mut self, now: Timestamp) -> io::Result<Option<Task>> {
        if self.is_job_running {
            return Ok(None);
        }
        let (log, clip) = (self.store.clone_log(), self.clip.clone());
        let task = if !self.unloaded_pieces.is_empty() {
            Some(Task::LoadCache { log, pieces: std::mem::take(&mut self.unloaded_pieces) })
        } else if let Some(repair) = &mut self.surplus_repair {
            let correction = repair.take_due_correction(now, &self.store, &self.auditor)?;
            correction.map(|correction| Task::Correct { log, correction, clip })
        } else if self.check.as_ref().is_some_and(|check| check.is_repair) {
            None
        } else if self.undecoded_stripes.is_empty() {
            Some(Task::VerifyClip { clip })
        } else {
            let stripes = self.undecoded_stripes.iter().filter(|&&stripe| self.store.get_stripe_deficit(stripe) == 0);
            let stripes = stripes.take((MAX_SYMBOLS_PER_JOB / self.manifest.payload.source_piece_count) as usize);
            let selections: Vec<_> =
                stripes.map(|&stripe| self.store.select_for_decoding(stripe)).collect::<io::Result<_>>()?;
            (!selections.is_empty()).then_some(Task::Decode { log, selections, clip })
        };
        let task = task.or_else(|| self.check.as_ref()?.build_task(&self.store));
        self.is_job_running = task.is_some();
        Ok(task)
    }

    pub fn record_decoded_stripes(&mut self, stripes: &[StripeIndex], source_bytes: SourceBytes) {
        self.undecoded_stripes.retain(|stripe| !stripes.contains(stripe));
        self.source_bytes.cache += source_bytes.cache;
        self.source_bytes.origin += source_bytes.origin;
        self.source_bytes.xor += source_bytes.xor;
        self.source_bytes.plain += source_bytes.plain;
        let Manifest { stripe_hashes, clip_hash, .. } = &self.manifest.payload;
        self.is_verified = self.undecoded_stripes.is_empty() && stripe_hashes[..] == [*clip_hash];
    }

    /// Returns `None` if symbols from the origin have already replaced every unverified one.
    pub fn plan_repair(&self) -> io::Result<Option<SymbolCheck>> {
        SymbolCheck::new(&self.store, &self.undecoded_stripes, true, |_| true)
    }

    /// Ends or advances the surplus repair. Without one, returns the stripe for which one must start, if any.
    pub fn update_surplus_repair(&mut self, now: Timestamp, origin_mbit_s: f64) -> Option<StripeIndex> {
        self.are_hashes_overdue |= self.check.as_ref().is_some_and(|check| now >= check.overdue_at);
        let is_origin_unusable =
            self.are_hashes_overdue || !can_origin_supply_hashes(&self.manifest.payload, origin_mbit_s);
        self.store.are_partial_pieces_missing = is_origin_unusable;
        if self.is_job_running {
            return None;
        }
        match &mut self.surplus_repair {
            Some(repair) if is_origin_unusable && repair.is_needed(&self.store) => {
                repair.update_store(now, &mut self.store, &self.undecoded_stripes, &self.auditor);
            }
            Some(_) => self.end_repair(),
            None if is_origin_unusable => return self.mismatched_stripe.or_else(|| self.find_suspect_stripe()),
            None => {}
        }
        None
    }

    /// Returns the first stripe if suspects have supplied some of its symbols, unless a stripe has already been verified.
    fn find_suspect_stripe(&self) -> Option<StripeIndex> {
        let is_undecoded = self.undecoded_stripes.len() == self.store.list_stripes().len();
        (is_undecoded && self.auditor.count_suspect_symbols(&self.store, 0) > 0).then_some(0)
    }

    pub fn start_surplus_repair(&mut self, now: Timestamp, stripe: StripeIndex, key: FingerprintKey) {
        let mut repair = SurplusRepair::new(stripe, self.manifest.payload.source_piece_count, key);
        if repair.is_needed(&self.store) {
            repair.update_store(now, &mut self.store, &self.undecoded_stripes, &self.auditor);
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

    /// Records a corrected stripe, discards the other stripes' symbols that have the same cause as its
    /// `wrong_symbols`, and returns the senders of the attributable ones.
    pub fn apply_correction(&mut self, wrong_symbols: &Selection, source_bytes: SourceBytes) -> Vec<PhoneId> {
        let (mut senders, mut unattributable_pieces) = (Vec::new(), PieceSet::default());
        for (_, entry) in &wrong_symbols.entries {
            match entry.validity {
                Validity::Unattributable => unattributable_pieces.insert(entry.piece),
                _ => senders.push(entry.sender),
            }
        }
        senders.sort_unstable();
        senders.dedup();
        let Selection { stripe, ref entries } = *wrong_symbols;
        entries.iter().for_each(|&(position, _)| self.store.record_verification(stripe, position, false));
        let other_stripes: Vec<_> = self.undecoded_stripes.iter().copied().filter(|&other| other != stripe).collect();
        self.store.discard_unverified_symbols(&other_stripes, |entry| {
            senders.binary_search(&entry.sender).is_ok()
                || (entry.validity == Validity::Unattributable && unattributable_pieces.contains(entry.piece))
        });
        self.end_repair();
        self.record_decoded_stripes(&[stripe], source_bytes);
        senders
    }

    pub fn plan_audit(&mut self) -> io::Result<Option<SymbolCheck>> {
        if self.check.is_some() || !std::mem::take(&mut self.is_audit_permitted) {
            return Ok(None);
        }
        let Some(predicate) = self.auditor.take_due_check(&self.store) else { return Ok(None) };
        SymbolCheck::new(&self.store, &self.undecoded_stripes, false, predicate)
    }

    /// Returns a query for up to `piece_count` missing pieces that are not `pending`.
    ///
    /// Pieces are chosen downward from the end of the primary pieces, because the planner grants upward.
    pub fn build_symbol_query(&self, piece_count: usize, pending: &PieceSet) -> Option<FetchQuery> {
        let store = &self.store;
        let stripes = find_span(store.list_stripes().filter(|&stripe| store.get_stripe_deficit(stripe) > 0))?;
        let worst_stripe = store.find_least_complete_stripe();
        let Manifest { source_piece_count, code_piece_count, .. } = self.manifest.payload;
        let primary_count = count_primary_pieces(source_piece_count).min(code_piece_count);
        let candidates = (0..primary_count).rev().chain(primary_count..code_piece_count);
        let candidates = candidates
            .map(|piece| piece as PieceIndex)
            .filter(|&piece| !pending.contains(piece) && store.needs_symbol(worst_stripe, piece));
        let absent = candidates.clone().filter(|&piece| store.count_symbols(piece) == 0);
        let partial = candidates.filter(|&piece| store.count_symbols(piece) > 0);
        let mut pieces: Vec<_> = absent.chain(partial).take(piece_count).collect();
        pieces.sort_unstable();
        (!pieces.is_empty()).then_some(FetchQuery::Symbols { pieces, stripes })
    }
}
