//! One clip version that the phone is receiving, for one or more requests.
//!
//! A download runs one job at a time. It loads the cached pieces, decodes each stripe when it is complete, and
//! verifies the clip. When a stripe does not match its hash, a repair compares the unverified symbols of all undecoded
//! stripes with the origin's hashes, because a lying sender corrupts every stripe of a piece.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use xorcast_proto::{
    ContentId, FetchQuery, Manifest, PieceIndex, PieceSet, Signed, SourceBytes, StripeIndex, count_primary_pieces,
};

use crate::audit::Auditor;
use crate::job::{DownloadId, Task};
use crate::symbol_check::SymbolCheck;
use crate::symbol_store::{Entry, Source, SymbolStore, find_span};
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

    /// Returns whether a frame's symbol would be useful. The indexes can be out of range.
    pub fn accepts_symbol(&self, stripe: StripeIndex, piece: PieceIndex) -> bool {
        !self.undecoded_stripes.is_empty() && self.store.needs_symbol(stripe, piece)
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
    pub fn take_next_task(&mut self) -> io::Result<Option<Task>> {
        if self.is_job_running {
            return Ok(None);
        }
        let (log, clip) = (self.store.clone_log(), self.clip.clone());
        let task = if !self.unloaded_pieces.is_empty() {
            Some(Task::LoadCache { log, pieces: std::mem::take(&mut self.unloaded_pieces) })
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
        let worst_stripe = stripes.clone().max_by_key(|&stripe| store.get_stripe_deficit(stripe))?;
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
