//! One clip version that the phone is receiving, for one or more requests. It takes the version's piece indexes.
//!
//! Each segment is decoded, verified and repaired alone. A download runs one short job at a time, for the earliest
//! segment that has one, and finally checks the whole file's hash.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use xorcast_proto::{
    ContentId, FetchQuery, Manifest, PerSegment, PhoneId, PieceIndex, PieceMap, PieceSet, Signed, SourceBytes,
    StripeIndex, Timestamp, count_primary_pieces,
};

use crate::audit::Auditor;
use crate::codeword::Codeword;
use crate::job::{DownloadId, Task};
use crate::lost_clip::LossDetector;
use crate::playback_clock::PlaybackClock;
use crate::seek::SeekState;
use crate::segment_download::SegmentDownload;
use crate::segment_task::SegmentTask;
use crate::symbol_check::SymbolCheck;
use crate::symbol_store::{Entry, Source, SymbolStore, Validity};
use crate::{Buffer, Storage};

/// The first jobs check what admission has counted on: the cached pieces, or a completed clip.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CacheCheck {
    /// The app hears of the acceptance after the first segment, whose pieces are a sample of the whole cache.
    FirstSegment,
    /// The sample is damaged, or the origin could not replace the other pieces in time.
    AllSegments,
    Finished,
}

pub(crate) struct Download {
    pub id: DownloadId,
    pub content: ContentId,
    pub manifest: Arc<Signed<Manifest>>,
    pub map: PieceMap,
    pub segments: Vec<SegmentDownload>,
    pub clip: Arc<dyn Buffer>,
    pub clock: PlaybackClock,
    /// Present from the first seek on.
    pub seek: Option<Box<SeekState>>,
    /// The stream ranges of the latest reads that had to wait, oldest first.
    pub waiting_reads: Vec<Range<u64>>,
    pub offered_piece_count: u32,
    pub source_bytes: SourceBytes,
    pub cache_check: CacheCheck,
    /// A check has passed its timeout, and none has finished since.
    pub are_hashes_overdue: bool,
    /// A fetch has ended at its failover timeout, and no origin has sent symbols since.
    pub are_origins_unreachable: bool,
    pub auditor: Auditor,
    /// The hash state of the file's first bytes, between the jobs that check the whole file.
    pub clip_hasher: Option<Box<blake3::Hasher>>,
    pub is_job_running: bool,
    pub is_verified: bool,
    /// A fetch with the acceptance has failed. The next one waits for the next progress report.
    pub is_fetch_delayed: bool,
    pub loss_detector: LossDetector,
    /// Delays this phone's fetch of an overdue segment, so that phones without a planner do not start together.
    pub fetch_jitter: Duration,
    pub granted_pieces: PieceSet,
    /// The number of times that the whole file has not matched its hash.
    pub restart_count: u32,
}

impl Download {
    /// With `completed_clip`, the download only verifies that clip.
    pub fn new(
        now: Timestamp,
        id: DownloadId,
        content: ContentId,
        manifest: Arc<Signed<Manifest>>,
        completed_clip: Option<Arc<dyn Buffer>>,
        storage: &dyn Storage,
    ) -> io::Result<Self> {
        let version = &manifest.payload;
        let cached_pieces = completed_clip.is_none().then(|| list_cached_pieces(content, version, storage));
        let clip = completed_clip.map_or_else(|| storage.create_buffer(version.size_bytes), Ok)?;
        let create_segment = |(segment, codeword): (usize, Arc<Codeword>)| {
            SegmentDownload::new(codeword, cached_pieces.as_ref().map(|pieces| &pieces[segment][..]), storage)
        };
        let codewords = Codeword::list_all(version, &clip).into_iter().enumerate();
        Ok(Self {
            id,
            content,
            map: version.build_piece_map(),
            segments: codewords.map(create_segment).collect::<io::Result<_>>()?,
            clip,
            clock: PlaybackClock::new(now, version, Duration::ZERO),
            seek: None,
            waiting_reads: Vec::new(),
            offered_piece_count: version.source_piece_count,
            manifest,
            source_bytes: SourceBytes::default(),
            cache_check: CacheCheck::FirstSegment,
            are_hashes_overdue: false,
            are_origins_unreachable: false,
            auditor: Auditor::default(),
            clip_hasher: None,
            is_job_running: false,
            is_verified: false,
            is_fetch_delayed: false,
            loss_detector: LossDetector::default(),
            fetch_jitter: Duration::ZERO,
            granted_pieces: PieceSet::default(),
            restart_count: 0,
        })
    }

    /// Starts `segment` again with a new symbol log, because the old one or the completed clip is damaged.
    pub fn restart_segment(&mut self, segment: usize, storage: &dyn Storage) {
        self.segments[segment]
            .restart_collection(&list_cached_pieces(self.content, &self.manifest.payload, storage)[segment], storage)
    }

    /// Decodes all segments again into a new buffer, because the old one has changed verified bytes.
    pub fn replace_clip_buffer(&mut self, storage: &dyn Storage) {
        self.clip = storage.create_replacement_buffer(self.manifest.payload.size_bytes);
        (self.source_bytes, self.seek) = Default::default();
        let cached_pieces = list_cached_pieces(self.content, &self.manifest.payload, storage);
        let codewords = Codeword::list_all(&self.manifest.payload, &self.clip);
        for ((segment, codeword), pieces) in self.segments.iter_mut().zip(codewords).zip(cached_pieces) {
            segment.restart_decoding(codeword, &pieces, storage);
        }
    }

    /// Content without a duration is paced as if it lasted `default_duration`.
    pub fn enable_seeking(&mut self, default_duration: Duration) -> &mut SeekState {
        self.seek.get_or_insert_with(|| SeekState::new(&self.manifest.payload, &self.segments, default_duration).into())
    }

    pub fn list_deficits(&self) -> PerSegment<u32> {
        self.segments.iter().map(SegmentDownload::get_deficit).collect()
    }

    pub fn sum_deficits(&self) -> u32 {
        self.list_deficits().iter().sum()
    }

    /// Returns the length of the stream's prefix that has matched its stripe hashes.
    pub fn count_readable_bytes(&self) -> u64 {
        let decoded_count = self.segments.iter().take_while(|segment| segment.is_decoded()).count();
        self.segments.iter().take(decoded_count + 1).map(SegmentDownload::count_readable_bytes).sum()
    }

    /// Returns the sources of the verified bytes.
    pub fn get_source_bytes(&self) -> SourceBytes {
        self.source_bytes.scale_to_total(self.segments.iter().map(SegmentDownload::count_readable_bytes).sum())
    }

    pub fn count_unchecked_bytes(&self) -> u64 {
        self.segments.iter().map(SegmentDownload::count_unchecked_bytes).sum()
    }

    /// Returns whether a player is about to need a segment that lacks symbols.
    pub fn has_urgent_deficit(&self, now: Timestamp) -> bool {
        let mut segments = self.segments.iter().enumerate();
        segments.any(|(index, segment)| self.clock.is_urgent(now, index) && segment.get_deficit() > 0)
    }

    /// Makes the app's acceptance wait for the check of all segments, unless the app has already heard of it.
    pub fn require_full_cache_check(&mut self) {
        if self.cache_check == CacheCheck::FirstSegment {
            self.cache_check = CacheCheck::AllSegments;
        }
    }

    /// Ends the cache check if its jobs have ended.
    pub fn update_cache_check(&mut self) {
        let checked_count = if self.cache_check == CacheCheck::FirstSegment { 1 } else { self.segments.len() };
        let mut segments = self.segments[..checked_count].iter();
        if !self.is_job_running && segments.all(|segment| segment.count_unchecked_bytes() == 0) {
            self.cache_check = CacheCheck::Finished;
        }
    }

    /// Returns the union of the pieces that `list_pieces` yields for each segment's store.
    pub fn collect_pieces(&self, list_pieces: impl Fn(&SymbolStore) -> Vec<PieceIndex>) -> PieceSet {
        let list_segment_pieces = |(index, segment): (usize, &SegmentDownload)| {
            list_pieces(&segment.store).into_iter().map(move |piece| self.map.get_piece(index, piece))
        };
        self.segments.iter().enumerate().flat_map(list_segment_pieces).collect()
    }

    /// Returns the store of the segment that has `piece`, and the piece's index in it.
    pub fn locate_store(&self, piece: PieceIndex) -> (&SymbolStore, PieceIndex) {
        let (segment, local_piece) = self.map.locate_piece(piece);
        (&self.segments[segment].store, local_piece)
    }

    /// Adds the symbols in `stripes` of a piece from an origin. If the origin has not checked them, they count as
    /// unverified symbols of `unchecked_sender`, who is never reported.
    pub fn append_origin_symbols(
        &mut self,
        piece: PieceIndex,
        stripes: Range<StripeIndex>,
        data: &[u8],
        unchecked_sender: Option<PhoneId>,
    ) -> io::Result<()> {
        let (segment, local_piece) = self.map.locate_piece(piece);
        let (store, entry) = (&mut self.segments[segment].store, Entry::new_verified(local_piece, Source::Origin));
        let entry =
            unchecked_sender.map_or(entry, |sender| Entry { validity: Validity::Unattributable, sender, ..entry });
        let mut symbols = stripes.zip(data.chunks(self.manifest.payload.geometry.symbol_bytes as usize));
        symbols.try_for_each(|(stripe, symbol)| store.append_symbol(stripe, entry, symbol))
    }

    /// Adds a piece that the phone has fetched for others before this download.
    pub fn append_relayed_piece(&mut self, piece: PieceIndex, data: &[u8]) -> io::Result<()> {
        let (segment, local_piece) = self.map.locate_piece(piece);
        let (store, entry) = (&mut self.segments[segment].store, Entry::new_verified(local_piece, Source::Relayed));
        let mut symbols = (0..).zip(data.chunks(self.manifest.payload.geometry.symbol_bytes as usize));
        symbols.try_for_each(|(stripe, symbol)| store.append_symbol(stripe, entry, symbol))
    }

    /// Returns the job that can start now, if any.
    pub fn take_next_task(&mut self, now: Timestamp) -> io::Result<Option<Task>> {
        if self.is_job_running {
            return Ok(None);
        }
        let task = match self.take_segment_task(now)? {
            None if self.segments.iter().all(SegmentDownload::is_decoded) => {
                let (manifest, hasher) = (self.manifest.clone(), self.clip_hasher.take().unwrap_or_default());
                Some(Task::VerifyClip { manifest, clip: self.clip.clone(), hasher })
            }
            None => None,
            Some((segment, task)) => {
                let SegmentDownload { codeword, store, .. } = &self.segments[segment];
                Some(Task::Segment { segment, codeword: codeword.clone(), log: store.clone_log(), task })
            }
        };
        self.is_job_running = task.is_some();
        Ok(task)
    }

    fn take_segment_task(&mut self, now: Timestamp) -> io::Result<Option<(usize, SegmentTask)>> {
        for (index, segment) in self.segments.iter_mut().enumerate() {
            let mut task = segment.take_storage_task(|piece| self.map.get_piece(index, piece));
            if task.is_none() && self.cache_check == CacheCheck::Finished {
                task = segment.take_decoding_task(now, &self.auditor)?;
            }
            if let Some(task) = task {
                return Ok(Some((index, task)));
            }
        }
        self.seek.as_ref().map_or(Ok(None), |seek| seek.build_task(now, &self.segments))
    }

    /// Accounts for stripes of `segment` that it has recorded as decoded.
    pub fn record_decoding(&mut self, now: Timestamp, segment: usize, source_bytes: SourceBytes) {
        self.source_bytes.cache += source_bytes.cache;
        self.source_bytes.origin += source_bytes.origin;
        self.source_bytes.xor += source_bytes.xor;
        self.source_bytes.plain += source_bytes.plain;
        self.seek.iter_mut().for_each(|seek| seek.record_decoded_stripes(&self.segments, segment));
        if self.segments[segment].is_decoded() {
            self.clock.record_decoded_segment(now, segment);
            let Manifest { stripe_hashes, clip_hash, .. } = &self.manifest.payload;
            self.is_verified = stripe_hashes[..] == [*clip_hash];
        }
    }

    /// Permits an audit of each segment. With `are_suspects_new`, it covers the symbols of all suspects.
    pub fn permit_audits(&mut self, are_suspects_new: bool) {
        for segment in &mut self.segments {
            segment.audit.is_permitted = true;
            segment.audit.has_unchecked_suspects |= are_suspects_new;
        }
    }

    /// Discards the unverified symbols of the ascending `senders` from all undecoded stripes.
    pub fn discard_senders(&mut self, senders: &[PhoneId]) {
        self.segments.iter_mut().for_each(|segment| segment.discard_senders(senders));
    }

    /// Returns a query for up to `piece_count` missing pieces of `segment`. `pending` has the codeword's indexes.
    pub fn build_symbol_query(&self, segment: usize, piece_count: u32, pending: &PieceSet) -> Option<FetchQuery> {
        let stored_count =
            self.map.divide_prefix(count_primary_pieces(self.manifest.payload.source_piece_count))[segment];
        let (pieces, stripes) =
            self.segments[segment].choose_missing_pieces(piece_count as usize, pending, stored_count)?;
        let pieces = pieces.into_iter().map(|piece| self.map.get_piece(segment, piece)).collect();
        Some(FetchQuery::Symbols { pieces, stripes })
    }

    /// Returns the check whose hashes `query` asks for.
    pub fn find_check(&mut self, query: &FetchQuery) -> Option<&mut SymbolCheck> {
        self.segments[find_checked_segment(&self.map, query)?].check.as_deref_mut()
    }

    /// Returns the query for the hashes that the check of `segment` lacks.
    pub fn build_hash_query(&self, segment: usize) -> Option<FetchQuery> {
        self.segments[segment].check.as_ref()?.build_query(|piece| self.map.get_piece(segment, piece))
    }
}

/// Returns the segment whose symbol hashes `query` asks for, if it is such a query.
pub(crate) fn find_checked_segment(map: &PieceMap, query: &FetchQuery) -> Option<usize> {
    matches!(query, FetchQuery::SymbolHashes { .. }).then(|| map.locate_piece(query.pieces()[0]).0)
}

/// Returns, for each segment, as many cached pieces as it can use, with the indexes of its codeword.
fn list_cached_pieces(content: ContentId, version: &Manifest, storage: &dyn Storage) -> Vec<Vec<PieceIndex>> {
    let (mut pieces, map, segments) = (Vec::new(), version.build_piece_map(), version.list_segments());
    storage.list_pieces(content, &mut pieces);
    pieces.retain(|&piece| u32::from(piece) < version.code_piece_count);
    // Source pieces need no decoding, and low indexes need a smaller decoder.
    pieces.sort_unstable();
    pieces.dedup();
    let mut pieces_by_segment = vec![Vec::new(); segments.len()];
    for (segment, local_piece) in pieces.into_iter().map(|piece| map.locate_piece(piece)) {
        if pieces_by_segment[segment].len() < segments[segment].source_piece_count as usize {
            pieces_by_segment[segment].push(local_piece);
        }
    }
    pieces_by_segment
}
