//! One clip version that the phone is receiving, for one or more requests.
//!
//! A download runs one job at a time. It loads the cached pieces, decodes each stripe when it is complete, and
//! verifies the clip. When a stripe does not match its hash, a repair compares the unverified symbols of all undecoded
//! stripes with the origin's hashes, because a lying sender corrupts every stripe of a piece.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use xorcast_proto::{
    ContentId, FetchQuery, Manifest, PhoneId, PieceIndex, PieceSet, Signed, SourceBytes, StripeIndex, SymbolHash,
    SymbolHashKey, count_primary_pieces,
};

use crate::job::{DownloadId, Task};
use crate::symbol_store::{Entry, Selection, Source, SymbolStore, Validity};
use crate::{Buffer, Storage};

/// The origin's hashes and the phone's own are computed concurrently.
pub(crate) struct Repair {
    key: SymbolHashKey,
    suspects: Arc<[Selection]>,
    /// The suspects' pieces, in ascending order.
    pieces: Vec<PieceIndex>,
    stripes: Range<StripeIndex>,
    pub origin_hashes: Vec<SymbolHash>,
    pub local_hashes: Option<Vec<SymbolHash>>,
}

impl Repair {
    /// Returns the query for the hashes that have not arrived.
    pub fn build_query(&self) -> Option<FetchQuery> {
        let pieces = self.pieces[self.origin_hashes.len() / self.stripes.len()..].to_vec();
        (!pieces.is_empty()).then(|| FetchQuery::SymbolHashes { pieces, stripes: self.stripes.clone(), key: self.key })
    }
}

pub(crate) struct Download {
    pub id: DownloadId,
    pub content: ContentId,
    pub manifest: Arc<Signed<Manifest>>,
    pub seed_piece_count: u32,
    pub store: SymbolStore,
    pub clip: Arc<dyn Buffer>,
    pub source_bytes: SourceBytes,
    /// The cached pieces, until their job starts.
    unloaded_pieces: Vec<PieceIndex>,
    undecoded_stripes: Vec<StripeIndex>,
    pub repair: Option<Box<Repair>>,
    pub is_job_running: bool,
    pub is_verified: bool,
    /// The origin is replacing discarded symbols. Frames are ignored, since they could cause another repair.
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
            seed_piece_count: source_piece_count,
            store: SymbolStore::new(&manifest.payload, &pieces, log_buffer),
            manifest,
            clip: completed_clip.map_or_else(|| storage.create_buffer(size_bytes), Ok)?,
            source_bytes,
            unloaded_pieces: pieces,
            undecoded_stripes,
            repair: None,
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

    /// Returns the deficit that the planner must serve.
    pub fn get_reported_deficit(&self) -> u32 {
        if self.is_replacing_symbols { 0 } else { self.get_deficit() }
    }

    /// Returns whether a frame's symbol would be useful. The indexes can be out of range.
    pub fn accepts_symbol(&self, stripe: StripeIndex, piece: PieceIndex) -> bool {
        !self.is_replacing_symbols && !self.undecoded_stripes.is_empty() && self.store.needs_symbol(stripe, piece)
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
        } else if let Some(repair) = &self.repair {
            let selections = repair.suspects.clone();
            repair.local_hashes.is_none().then_some(Task::HashSymbols { log, selections, key: repair.key })
        } else if self.undecoded_stripes.is_empty() {
            Some(Task::VerifyClip { clip })
        } else {
            let stripes = self.undecoded_stripes.iter().filter(|&&stripe| self.store.get_stripe_deficit(stripe) == 0);
            let selections: Vec<_> =
                stripes.map(|&stripe| self.store.select_for_decoding(stripe)).collect::<io::Result<_>>()?;
            (!selections.is_empty()).then_some(Task::Decode { log, selections, clip })
        };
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

    /// Starts a repair, unless symbols from the origin have already replaced every unverified one.
    pub fn start_repair(&mut self, key: SymbolHashKey) -> io::Result<()> {
        let select_suspects = |&stripe: &StripeIndex| self.store.select_entries(stripe, Entry::needs_verification);
        let mut suspects: Vec<_> = self.undecoded_stripes.iter().map(select_suspects).collect::<io::Result<_>>()?;
        suspects.retain(|selection| !selection.entries.is_empty());
        let Some(stripes) = find_span(suspects.iter().map(|selection| selection.stripe)) else { return Ok(()) };
        let entries = suspects.iter().flat_map(|selection| &selection.entries);
        let mut pieces: Vec<_> = entries.map(|(_, entry)| entry.piece).collect();
        pieces.sort_unstable();
        pieces.dedup();
        let (suspects, origin_hashes) = (suspects.into(), Vec::new());
        self.repair = Some(Box::new(Repair { key, suspects, pieces, stripes, origin_hashes, local_hashes: None }));
        Ok(())
    }

    /// Once both sets of hashes are present, discards the wrong symbols and returns the senders that are to blame.
    pub fn finish_repair(&mut self) -> Option<Vec<PhoneId>> {
        let repair = self.repair.take_if(|repair| {
            repair.local_hashes.is_some() && repair.origin_hashes.len() == repair.pieces.len() * repair.stripes.len()
        })?;
        let (mut local_hashes, mut senders) = (repair.local_hashes.iter().flatten(), Vec::new());
        for Selection { stripe, entries } in repair.suspects.iter() {
            for (&(position, entry), local_hash) in entries.iter().zip(&mut local_hashes) {
                let row = repair.pieces.partition_point(|&piece| piece < entry.piece);
                let hash_index = row * repair.stripes.len() + usize::from(stripe - repair.stripes.start);
                let is_correct = repair.origin_hashes[hash_index] == *local_hash;
                self.store.record_verification(*stripe, position, is_correct);
                if !is_correct && entry.validity == Validity::Unverified {
                    senders.push(entry.sender);
                }
            }
        }
        senders.sort_unstable();
        senders.dedup();
        Some(senders)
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

/// Returns the shortest range that contains the ascending `stripes`.
fn find_span(mut stripes: impl Iterator<Item = StripeIndex>) -> Option<Range<StripeIndex>> {
    let first = stripes.next()?;
    Some(first..stripes.last().unwrap_or(first) + 1)
}
