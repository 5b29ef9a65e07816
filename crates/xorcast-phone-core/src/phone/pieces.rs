//! The verified pieces that a phone holds outside its cache, and the lookup of a piece in all sources.
//!
//! A sharer deletes a completed copy in two phases. It withdraws the copy, so that new admissions ignore it, and the
//! planner releases it when the earlier requests have ended (journal/eviction.md).

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;

use xorcast_proto::{
    ClipOffer, ContentId, FILL_RELAY_PIECES, FillReport, MAX_OFFERS_PER_PHONE, MAX_OFFERS_PER_STATUS, Manifest, Order,
    PhoneMessage, PieceIndex, PieceMap, PieceSet, RELAY_BUFFER_PIECES, ReplicaIndex, Signed, Term, Timestamp,
    fits_phone_size_limit,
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
    relay_buffer: RelayBuffer,
    /// Pieces to broadcast for placement. They must not displace those that a request waits for.
    fill_buffer: RelayBuffer,
    stores: Vec<RetainedStore>,
    /// A download of these versions that ends later does not become an offered clip.
    retired_contents: Vec<Range<ContentId>>,
}

impl RetainedPieces {
    pub fn get_timeout(&self) -> Option<Timestamp> {
        self.stores.first().map(|retained| retained.expires_at)
    }

    /// Records the use of the clips that `order` names.
    pub fn record_order(&mut self, now: Timestamp, order: &Order) {
        let terms = order.transmissions.iter().flat_map(|transmission| &transmission.terms);
        for offer in
            self.offered_clips.iter_mut().filter(|offer| terms.clone().any(|term| term.content == offer.content))
        {
            offer.last_used_at = now;
        }
    }

    /// Returns the index of the copy that other phones' requests are least likely to need, among the eligible ones.
    fn select_next_copy(&self, storage: &dyn Storage, is_eligible: impl Fn(&OfferedClip) -> bool) -> Option<usize> {
        // The more of a clip this phone caches, the more of it other phones' caches can supply.
        let count_uncached_percent = |offer: &OfferedClip| {
            let mut pieces = Vec::new();
            storage.list_pieces(offer.content, &mut pieces);
            100_u32
                .saturating_sub((100 * pieces.len() as u32).div_ceil(offer.manifest.payload.source_piece_count.max(1)))
        };
        let offers = self.offered_clips.iter().enumerate().filter(|(_, offer)| is_eligible(offer));
        offers.min_by_key(|(_, offer)| (count_uncached_percent(offer), offer.last_used_at)).map(|(index, _)| index)
    }

    /// Deletes stored data without a release. Returns whether there was any.
    fn delete_next_copy(&mut self, storage: &dyn Storage) -> bool {
        let has_stored_recovery =
            |offer: &&mut OfferedClip| offer.recovery.iter().any(|recovery| recovery.buffer.occupies_storage());
        let is_stored = |retained: &mut RetainedStore| retained.stores.iter().any(SymbolStore::occupies_storage);
        self.select_next_copy(storage, OfferedClip::is_reclaimable)
            .map(|index| self.offered_clips.remove(index))
            .is_some()
            || self.stores.extract_if(.., is_stored).next().is_some()
            || self.offered_clips.iter_mut().find(has_stored_recovery).map(|offer| offer.recovery.clear()).is_some()
    }

    /// Returns whether the withdrawn clips have room for those that a new offer of `source_piece_count` displaces.
    /// Accepted requests can depend on a withdrawn clip, but not on a copy that was never offered.
    fn can_add_offer(&self, source_piece_count: u32) -> bool {
        let withdrawn_clips = self.offered_clips.iter().filter(|offer| offer.is_withdrawn);
        self.offered_clips.len() < MAX_OFFERS_PER_STATUS
            && fits_phone_size_limit(withdrawn_clips.map(OfferedClip::count_pieces).chain([source_piece_count]))
    }

    /// Applies the limits of [`evict_excess`] to the clips that are not withdrawn. Returns whether any exceeded them.
    fn withdraw_excess_clips(&mut self) -> bool {
        let mut offers: Vec<_> = self.offered_clips.iter_mut().filter(|offer| !offer.is_withdrawn).collect();
        let excess = evict_excess(&mut offers, |offer| offer.manifest.payload.source_piece_count);
        excess.into_iter().map(|offer| offer.is_withdrawn = true).count() > 0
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
        let build_offer = |offer: &OfferedClip| ClipOffer {
            content: offer.content,
            piece_count: offer.count_pieces(),
            is_withdrawn: offer.is_withdrawn,
        };
        self.offered_clips.iter().map(build_offer).collect()
    }

    pub fn has_completed_clip(&self, content: ContentId) -> bool {
        self.offered_clips.iter().any(|offer| offer.content == content)
    }

    pub fn find_completed_clip(&self, content: ContentId, manifest: &Manifest) -> Option<Arc<dyn Buffer>> {
        let offer =
            self.offered_clips.iter().find(|offer| offer.content == content && offer.manifest.payload == *manifest);
        offer.map(|offer| offer.clip.clone())
    }

    fn read_piece(&self, Term { content, piece }: Term, output: &mut [u8]) -> bool {
        if let Some((_, data)) = self.list_relay_pieces(content).find(|&(relayed, _)| relayed == piece) {
            output.copy_from_slice(data);
            return true;
        }
        let mut offered_clips = self.offered_clips.iter().filter(|offer| offer.content == content);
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
    if clips.len() > MAX_OFFERS_PER_PHONE {
        let smallest = (0..MAX_OFFERS_PER_PHONE).min_by_key(|&index| count_source_pieces(&clips[index]));
        evicted.push(clips.remove(smallest.unwrap_or(0)));
    }
    evicted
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
        let damaged_offers = self.retained.offered_clips.iter().filter(|offer| offer.is_damaged.get());
        for content in Vec::from_iter(damaged_offers.map(|offer| offer.content)) {
            self.remove_clip(content, outputs);
        }
    }

    /// Applies [`Self::remove_clip`] to the ranges of a [`crate::placement::PlacementOutput::Retire`].
    pub fn set_retired_contents(&mut self, ranges: &[Range<ContentId>], outputs: &mut Vec<Output>) {
        self.retained.retired_contents = ranges.to_vec();
        self.remove_clips(|content| ranges.iter().any(|range| range.contains(&content)), outputs);
    }

    fn remove_clips(&mut self, is_removed: impl Fn(ContentId) -> bool, outputs: &mut Vec<Output>) {
        self.prefetches.remove_clips(&is_removed);
        self.retained.relay_buffer.retain(|(term, _)| !is_removed(term.content));
        self.retained.fill_buffer.retain(|(term, _)| !is_removed(term.content));
        self.retained.stores.retain(|retained| !is_removed(retained.content));
        self.delete_copies(|offer| is_removed(offer.content), outputs);
    }

    fn delete_copies(&mut self, is_deleted: impl FnMut(&mut OfferedClip) -> bool, outputs: &mut Vec<Output>) {
        if self.retained.offered_clips.extract_if(.., is_deleted).count() > 0 {
            self.broadcast_status(outputs);
        }
    }

    pub(super) fn delete_released_copies(
        &mut self,
        replica: ReplicaIndex,
        contents: &[ContentId],
        outputs: &mut Vec<Output>,
    ) {
        if self.link.get_planner() == Some(replica) {
            self.delete_copies(|offer| offer.is_withdrawn && contents.contains(&offer.content), outputs);
        }
    }

    /// Withdraws copies until their space suffices for `download_count` downloads of `size_bytes`, and for the next one.
    pub(super) fn withdraw_copies_for_space(
        &mut self,
        download_count: usize,
        size_bytes: u64,
        outputs: &mut Vec<Output>,
    ) {
        // The planner can hold an earlier withdrawal for a whole deadline, so only new ones count.
        let mut withdrawn_bytes = 0;
        while self.is_sharing() {
            let buffer_count = ((download_count as u64 + 1) * DOWNLOAD_BUFFER_COUNT)
                .saturating_sub(withdrawn_bytes / size_bytes.max(1));
            if buffer_count == 0 || !self.storage.lacks_space(buffer_count, size_bytes) {
                break;
            }
            let is_eligible = |offer: &OfferedClip| !offer.is_withdrawn && offer.clip.occupies_storage();
            let Some(index) = self.retained.select_next_copy(&*self.storage, is_eligible) else { break };
            self.retained.offered_clips[index].is_withdrawn = true;
            withdrawn_bytes += self.retained.offered_clips[index].manifest.payload.size_bytes;
        }
        if withdrawn_bytes > 0 {
            self.broadcast_status(outputs);
        }
    }

    /// Deletes the data of ended downloads until the storage has space for the download of a clip of `size_bytes`.
    /// An accepted download cannot wait for a release.
    pub fn reclaim_space(&mut self, size_bytes: u64, outputs: &mut Vec<Output>) {
        let storage = self.storage.clone();
        self.delete_copies_while(|| storage.lacks_space(DOWNLOAD_BUFFER_COUNT, size_bytes), outputs);
    }

    /// Deletes the data of ended downloads, without a release, for as long as `lacks_space` returns `true`.
    pub fn delete_copies_while(&mut self, lacks_space: impl Fn() -> bool, outputs: &mut Vec<Output>) {
        let mut has_deleted = false;
        while lacks_space() && (self.retained.delete_next_copy(&*self.storage) || self.storage.release_clip()) {
            has_deleted = true;
        }
        if has_deleted {
            self.broadcast_status(outputs);
        }
    }

    pub(super) fn remove_expired_pieces(&mut self, now: Timestamp) {
        self.retained.stores.retain(|retained| retained.expires_at > now);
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
        let has_room = self.retained.has_completed_clip(content)
            || self.retained.can_add_offer(manifest.payload.source_piece_count);
        if !has_room || self.retained.retired_contents.iter().any(|range| range.contains(&content)) {
            return;
        }
        let offered_clips = &mut self.retained.offered_clips;
        let previous = offered_clips.extract_if(.., |offer| offer.content == content).next();
        let mut offer = previous
            .filter(|offer| Arc::ptr_eq(&offer.clip, &clip))
            .unwrap_or_else(|| OfferedClip::new(content, manifest, clip));
        offer.pending_piece_count = (piece_count > offer.count_pieces() && !offer.is_encoding).then_some(piece_count);
        (offer.last_used_at, offer.is_withdrawn) = (now, false);
        offered_clips.push(offer);
        let has_withdrawn = self.retained.withdraw_excess_clips();
        if !self.is_sharing() {
            self.retained.offered_clips.retain(|offer| !offer.is_withdrawn);
        }
        // The end of an encoding job sends the status too.
        if !self.start_recovery_encoding(outputs) || has_withdrawn {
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
