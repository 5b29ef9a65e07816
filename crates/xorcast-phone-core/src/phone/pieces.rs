//! The verified pieces that a phone holds outside its cache, and the lookup of a piece in all sources.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use xorcast_proto::{
    ClipOffer, ContentId, FILL_RELAY_PIECES, FillReport, MAX_OFFERS_PER_PHONE, Manifest, Order, PhoneMessage,
    PieceIndex, PieceMap, PieceSet, RELAY_BUFFER_PIECES, Signed, Term, Timestamp, fits_phone_size_limit,
};

use super::Phone;
use crate::download::Download;
use crate::job::{Task, TaskOutcome};
use crate::offered_clip::OfferedClip;
use crate::storage::DOWNLOAD_BUFFER_COUNT;
use crate::symbol_store::SymbolStore;
use crate::{Buffer, Output, PieceRead, Storage};

/// The symbols of a download that has ended. Orders can still name the pieces that it fetched under a grant.
struct RetainedStore {
    content: ContentId,
    source_piece_count: u32,
    map: PieceMap,
    /// One element per segment.
    stores: Vec<SymbolStore>,
    expires_at: Timestamp,
}

/// A clip that has exceeded the limits of the offered ones. Accepted requests can depend on it, so it stays in the
/// status for one deadline. Admission never counts on the survival of such a copy.
struct EvictedClip {
    offer: OfferedClip,
    expires_at: Timestamp,
}

type RelayBuffer = VecDeque<(Term, Box<[u8]>)>;

fn push_piece(buffer: &mut RelayBuffer, capacity: usize, term: Term, data: &[u8]) {
    if buffer.len() == capacity {
        buffer.pop_front();
    }
    buffer.push_back((term, data.into()));
}

/// Each list is in order of age.
#[derive(Default)]
pub(super) struct RetainedPieces {
    offered_clips: Vec<OfferedClip>,
    evicted_clips: Vec<EvictedClip>,
    relay_buffer: RelayBuffer,
    /// Pieces to broadcast for placement. They must not displace those that a request waits for.
    fill_buffer: RelayBuffer,
    stores: Vec<RetainedStore>,
    /// A download of these versions that ends later does not become an offered clip.
    retired_contents: Vec<Range<ContentId>>,
}

impl RetainedPieces {
    pub fn get_timeout(&self) -> Option<Timestamp> {
        let store_timeout = self.stores.first().map(|retained| retained.expires_at);
        self.evicted_clips.iter().map(|evicted| evicted.expires_at).chain(store_timeout).min()
    }

    /// Records the use of the clips that `order` names. The evicted ones expire `deadline` after `now`.
    pub fn record_order(&mut self, now: Timestamp, order: &Order, deadline: Duration) {
        let terms = order.transmissions.iter().flat_map(|transmission| &transmission.terms);
        let is_ordered = |offer: &OfferedClip| terms.clone().any(|term| term.content == offer.content);
        for evicted in self.evicted_clips.iter_mut().filter(|evicted| is_ordered(&evicted.offer)) {
            evicted.expires_at = now + deadline;
        }
        for offer in self.offered_clips.iter_mut().filter(|offer| is_ordered(offer)) {
            offer.last_used_at = now;
        }
    }

    fn retain_evicted_clip(&mut self, offer: OfferedClip, expires_at: Timestamp) {
        self.evicted_clips.push(EvictedClip { offer, expires_at });
        evict_excess_count(&mut self.evicted_clips, |evicted| evicted.offer.manifest.payload.source_piece_count);
    }

    /// Deletes the stored data that other phones' requests are least likely to need. Returns whether there was any.
    fn delete_next_copy(&mut self, storage: &dyn Storage) -> bool {
        // The more of a clip this phone caches, the more of it other phones' caches can supply.
        let count_uncached_percent = |&index: &usize| {
            let (offer, mut pieces): (&OfferedClip, _) = (&self.offered_clips[index], Vec::new());
            storage.list_pieces(offer.content, &mut pieces);
            100_u32
                .saturating_sub((100 * pieces.len() as u32).div_ceil(offer.manifest.payload.source_piece_count.max(1)))
        };
        let reclaimable_indexes =
            (0..self.offered_clips.len()).filter(|&index| self.offered_clips[index].is_reclaimable());
        let offer_index = reclaimable_indexes
            .min_by_key(|index| (count_uncached_percent(index), self.offered_clips[*index].last_used_at));
        let has_stored_recovery =
            |offer: &&mut OfferedClip| offer.recovery.iter().any(|recovery| recovery.buffer.occupies_storage());
        let is_stored = |retained: &mut RetainedStore| retained.stores.iter().any(SymbolStore::occupies_storage);
        offer_index.map(|index| self.offered_clips.remove(index)).is_some()
            || self.evicted_clips.extract_if(.., |evicted| evicted.offer.is_reclaimable()).next().is_some()
            || self.stores.extract_if(.., is_stored).next().is_some()
            || self
                .evicted_clips
                .iter_mut()
                .map(|evicted| &mut evicted.offer)
                .chain(&mut self.offered_clips)
                .find(has_stored_recovery)
                .map(|offer| offer.recovery.clear())
                .is_some()
    }

    fn list_completed_clips(&self) -> impl Iterator<Item = &OfferedClip> {
        self.evicted_clips.iter().map(|evicted| &evicted.offer).chain(&self.offered_clips)
    }

    pub fn retain_stores(&mut self, download: Download, expires_at: Timestamp) {
        let mut stores: Vec<_> = download.segments.into_iter().map(|segment| segment.store).collect();
        if stores.iter_mut().any(|store| store.flush_tails().is_err()) {
            return;
        }
        let Download { content, manifest, map, .. } = download;
        let source_piece_count = manifest.payload.source_piece_count;
        self.stores.push(RetainedStore { content, source_piece_count, map, stores, expires_at });
        evict_excess(&mut self.stores, |retained| retained.source_piece_count);
    }

    pub fn push_relay_piece(&mut self, term: Term, data: &[u8]) {
        push_piece(&mut self.relay_buffer, RELAY_BUFFER_PIECES, term, data);
    }

    pub fn push_fill_piece(&mut self, term: Term, data: &[u8]) {
        push_piece(&mut self.fill_buffer, FILL_RELAY_PIECES, term, data);
    }

    pub fn has_fetched_as_relay(&self, term: Term) -> bool {
        self.relay_buffer.iter().any(|(relayed, _)| *relayed == term)
    }

    pub fn list_relay_pieces(&self, content: ContentId) -> impl Iterator<Item = (PieceIndex, &[u8])> {
        let pieces =
            self.fill_buffer.iter().chain(&self.relay_buffer).rev().filter(move |(term, _)| term.content == content);
        pieces.map(|(term, data)| (term.piece, &**data))
    }

    pub fn list_offers(&self) -> Vec<ClipOffer> {
        let build_offer = |(index, offer): (usize, &OfferedClip)| ClipOffer {
            content: offer.content,
            piece_count: offer.count_pieces(),
            is_evicted: index < self.evicted_clips.len(),
        };
        self.list_completed_clips().enumerate().map(build_offer).collect()
    }

    pub fn has_completed_clip(&self, content: ContentId) -> bool {
        self.offered_clips.iter().any(|offer| offer.content == content)
    }

    pub fn find_completed_clip(&self, content: ContentId, manifest: &Manifest) -> Option<Arc<dyn Buffer>> {
        let offer =
            self.list_completed_clips().find(|offer| offer.content == content && offer.manifest.payload == *manifest);
        offer.map(|offer| offer.clip.clone())
    }

    fn read_piece(&self, Term { content, piece }: Term, output: &mut [u8]) -> bool {
        if let Some((_, data)) = self.list_relay_pieces(content).find(|&(relayed, _)| relayed == piece) {
            output.copy_from_slice(data);
            return true;
        }
        let mut offered_clips = self.list_completed_clips().filter(|offer| offer.content == content);
        let mut stores = self.stores.iter().filter(|retained| retained.content == content);
        offered_clips.any(|offer| u32::from(piece) < offer.count_pieces() && offer.read_piece(piece, output).is_ok())
            || stores.any(|retained| {
                let (segment, local_piece) = retained.map.locate_piece(piece);
                retained.stores[segment].read_verified_piece(local_piece, output)
            })
    }
}

/// Applies a phone's limits to `clips`, whose last element is new and stays. Returns the removed elements.
///
/// The byte limit evicts the oldest. The count limit evicts the smallest, so that small files evict no large one.
fn evict_excess<T>(clips: &mut Vec<T>, count_source_pieces: impl Fn(&T) -> u32) -> Vec<T> {
    let mut evicted = Vec::new();
    while !fits_phone_size_limit(clips.iter().map(&count_source_pieces)) {
        evicted.push(clips.remove(0));
    }
    evicted.extend(evict_excess_count(clips, count_source_pieces));
    evicted
}

/// Applies only the count limit of [`evict_excess`].
fn evict_excess_count<T>(clips: &mut Vec<T>, count_source_pieces: impl Fn(&T) -> u32) -> Option<T> {
    (clips.len() > MAX_OFFERS_PER_PHONE).then(|| {
        let smallest = (0..MAX_OFFERS_PER_PHONE).min_by_key(|&index| count_source_pieces(&clips[index]));
        clips.remove(smallest.unwrap_or(0))
    })
}

impl Phone {
    /// Reads a whole piece into `output`, and returns whether the phone holds it. Unverified symbols do not count.
    pub(super) fn read_verified_piece(&self, term: Term, output: &mut [u8], outputs: &mut Vec<Output>) -> bool {
        match self.storage.read_piece(term, output) {
            PieceRead::Intact => return true,
            PieceRead::Damaged => outputs.push(Output::PieceDamaged(term)),
            PieceRead::Absent => {}
        }
        let store = self.find_download(term.content).map(|index| self.downloads[index].locate_store(term.piece));
        store.is_some_and(|(store, local_piece)| store.read_verified_piece(local_piece, output))
            || self.retained.read_piece(term, output)
    }

    /// Tells a new planner what earlier ones have had the phone fetch, so that the origin need not send it again.
    pub(super) fn report_fetched_pieces(&self, outputs: &mut Vec<Output>) {
        let mut fetched: BTreeMap<_, PieceSet> = BTreeMap::new();
        self.retained
            .relay_buffer
            .iter()
            .for_each(|(term, _)| fetched.entry(term.content).or_default().insert(term.piece));
        for download in self.downloads.iter().filter(|download| download.granted_pieces.count_pieces() > 0) {
            fetched.insert(download.content, download.granted_pieces.clone());
        }
        for (content, pieces) in fetched {
            self.link.send_to_planner(PhoneMessage::FetchedPieces { content, pieces }, outputs);
        }
        if let Some(&(Term { content, .. }, _)) = self.retained.fill_buffer.back() {
            let terms = self.retained.fill_buffer.iter().filter(|(term, _)| term.content == content);
            let pieces = terms.map(|(term, _)| term.piece).collect();
            self.link.send_to_planner(PhoneMessage::Fill(FillReport::Fetched { content, pieces }), outputs);
        }
    }

    /// Deletes the offered clip and the fetched pieces of a clip version. Accepted requests for it still finish.
    pub fn remove_clip(&mut self, content: ContentId, outputs: &mut Vec<Output>) {
        self.remove_clips(|other| other == content, outputs);
    }

    /// Withdraws the offers whose reads have found damage, so that the planner uses other sources.
    pub(super) fn remove_damaged_clips(&mut self, outputs: &mut Vec<Output>) {
        let damaged_offers = self.retained.list_completed_clips().filter(|offer| offer.is_damaged.get());
        for content in Vec::from_iter(damaged_offers.map(|offer| offer.content)) {
            self.remove_clip(content, outputs);
        }
    }

    /// Applies [`Self::remove_clip`] to the `retired_contents` of an assignment.
    pub fn set_retired_contents(&mut self, ranges: &[Range<ContentId>], outputs: &mut Vec<Output>) {
        self.retained.retired_contents = ranges.to_vec();
        self.remove_clips(|content| ranges.iter().any(|range| range.contains(&content)), outputs);
    }

    fn remove_clips(&mut self, is_removed: impl Fn(ContentId) -> bool, outputs: &mut Vec<Output>) {
        self.prefetches.remove_clips(&is_removed);
        self.retained.relay_buffer.retain(|(term, _)| !is_removed(term.content));
        self.retained.fill_buffer.retain(|(term, _)| !is_removed(term.content));
        self.retained.stores.retain(|retained| !is_removed(retained.content));
        let removed_count = self.retained.offered_clips.extract_if(.., |offer| is_removed(offer.content)).count()
            + self.retained.evicted_clips.extract_if(.., |evicted| is_removed(evicted.offer.content)).count();
        if removed_count > 0 {
            self.broadcast_status(outputs);
        }
    }

    /// Deletes the data of ended downloads until the storage has space for the download of a clip of `size_bytes`.
    pub(super) fn reclaim_space(&mut self, size_bytes: u64, outputs: &mut Vec<Output>) {
        let mut has_deleted = false;
        while self.storage.lacks_space(DOWNLOAD_BUFFER_COUNT, size_bytes)
            && (self.retained.delete_next_copy(&*self.storage) || self.storage.release_clip())
        {
            has_deleted = true;
        }
        if has_deleted {
            self.broadcast_status(outputs);
        }
    }

    pub(super) fn remove_expired_pieces(&mut self, now: Timestamp, outputs: &mut Vec<Output>) {
        self.retained.stores.retain(|retained| retained.expires_at > now);
        if self.retained.evicted_clips.extract_if(.., |evicted| evicted.expires_at <= now).count() > 0 {
            self.broadcast_status(outputs);
        }
    }

    pub(super) fn offer_clip(
        &mut self,
        now: Timestamp,
        content: ContentId,
        manifest: Arc<Signed<Manifest>>,
        clip: Arc<dyn Buffer>,
        piece_count: u32,
        outputs: &mut Vec<Output>,
    ) {
        if self.retained.retired_contents.iter().any(|range| range.contains(&content)) {
            return;
        }
        self.retained.evicted_clips.retain(|evicted| evicted.offer.content != content);
        let offered_clips = &mut self.retained.offered_clips;
        let previous = offered_clips.extract_if(.., |offer| offer.content == content).next();
        let mut offer = previous
            .filter(|offer| Arc::ptr_eq(&offer.clip, &clip))
            .unwrap_or_else(|| OfferedClip::new(content, manifest, clip));
        offer.pending_piece_count = (piece_count > offer.count_pieces() && !offer.is_encoding).then_some(piece_count);
        offer.last_used_at = now;
        offered_clips.push(offer);
        let evicted_offers = evict_excess(offered_clips, |offer| offer.manifest.payload.source_piece_count);
        let has_evicted = !evicted_offers.is_empty();
        if self.is_sharing() {
            let expires_at = now + self.config.deadline;
            evicted_offers.into_iter().for_each(|offer| self.retained.retain_evicted_clip(offer, expires_at));
        }
        // The end of an encoding job sends the status too.
        if !self.start_recovery_encoding(outputs) || has_evicted {
            self.broadcast_status(outputs);
        }
    }

    /// Returns whether a job has started. A phone that does not share spends no energy on encoding.
    pub(super) fn start_recovery_encoding(&mut self, outputs: &mut Vec<Output>) -> bool {
        let output_count = outputs.len();
        for index in 0..if self.is_sharing() { self.retained.offered_clips.len() } else { 0 } {
            let offer = &mut self.retained.offered_clips[index];
            let Some(piece_count) = offer.pending_piece_count.take() else { continue };
            offer.is_encoding = true;
            let (content, task) = (offer.content, Task::EncodeRecoveryPieces(offer.divide_pieces(piece_count)));
            outputs.push(self.build_job(content, None, task));
        }
        outputs.len() > output_count
    }

    /// After a failure, such as a full disk, the offered clip offers the pieces that it had.
    pub(super) fn finish_recovery_encoding(
        &mut self,
        content: ContentId,
        outcome: io::Result<TaskOutcome>,
        outputs: &mut Vec<Output>,
    ) {
        let Some(offer) = self.retained.offered_clips.iter_mut().find(|offer| offer.content == content) else { return };
        offer.is_encoding = false;
        if let Ok(TaskOutcome::RecoveryPiecesEncoded(recovery)) = outcome {
            offer.recovery = recovery;
        }
        self.broadcast_status(outputs);
    }
}
