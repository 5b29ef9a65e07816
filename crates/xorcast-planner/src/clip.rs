//! Who holds which piece of a clip version that has requesters in the cell.
//!
//! A phone holds a piece if the committed placement says so, if it offers the completed clip, or if it has
//! reported fetching the piece under a grant.

use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_admission::{CacheDispersion, HolderHistogram, estimate_surviving_share};
use xorcast_placement::list_pieces;
use xorcast_proto::{ContentId, Hash, Layout, PieceIndex, Role, SubsetFamily, Timestamp, count_code_pieces};

use crate::bits::{self, BitMatrix};
use crate::demands::MIN_DELIVERY_RATIO;
use crate::holder_counts::HolderCounts;
use crate::phones::{PhoneSlot, PhoneTable};
use crate::records::RecordKey;
use crate::request::RequestSlot;
use crate::segments::SegmentTable;
use crate::{PlacementRecord, PlacementView, RequestSpec};

/// A clip counts as surviving if the loss of all its completed copies is less probable than this.
const NEGLIGIBLE_PROBABILITY: f64 = 0.001;

/// The code that peers exchange has new pieces for this much loss above the cell's, down to a minimum delivery ratio.
pub const RELAY_LOSS_MARGIN: f64 = 0.1;
pub const MANY_REQUESTERS: usize = 4;
/// With fewer copies than this in the caches, the slowest of many requesters runs out of new pieces.
const MIN_SURPLUS_SUPPLY: f64 = 1.3;
/// A clip's available pieces lag behind its sharers by at most this long.
const MAX_REFRESH_DELAY: Duration = Duration::from_secs(2);

/// Identifies what has been loaded for one phone, so that an unchanged phone is not loaded again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Source {
    role: Role,
    prefix_length: u32,
    kept_length: u32,
    retracted_count: u32,
    /// The phone can encode the pieces with indexes below this from its completed copy.
    encoded_piece_count: u32,
    is_copy_withdrawn: bool,
}

impl Source {
    fn new(record: Option<PlacementRecord>, phones: &PhoneTable, slot: PhoneSlot, content: ContentId) -> Self {
        let offers = if phones.records[slot].may_offer(content) { &phones[slot].completed_clips[..] } else { &[] };
        let offer = offers.iter().find(|clip| clip.content == content);
        let (encoded_piece_count, is_copy_withdrawn) =
            offer.map_or((0, false), |offer| (offer.piece_count, offer.is_withdrawn));
        match record {
            Some(record) => Self {
                role: record.role,
                prefix_length: record.prefix_length,
                kept_length: record.kept_length,
                retracted_count: record.retracted.len() as u32,
                encoded_piece_count,
                is_copy_withdrawn,
            },
            None => Self { encoded_piece_count, is_copy_withdrawn, ..Self::default() },
        }
    }

    fn count_cached_pieces(&self) -> u32 {
        self.prefix_length.saturating_sub(self.retracted_count)
    }

    fn has_withdrawal(&self) -> bool {
        self.kept_length < self.prefix_length || self.is_copy_withdrawn
    }
}

fn get_retracted_pieces(record: Option<PlacementRecord<'_>>) -> Option<&[PieceIndex]> {
    record.map(|record| record.retracted).filter(|pieces| !pieces.is_empty())
}

/// Index of a clip in its cell.
pub type ClipSlot = usize;

#[derive(Debug)]
pub struct Clip {
    pub content: ContentId,
    /// Equal for the renditions and versions of one clip.
    pub family: ContentId,
    pub encoding_hash: Hash,
    pub source_piece_count: u32,
    pub segments: SegmentTable,
    pub requesters: Vec<RequestSlot>,
    /// Pieces that a sharer held at the last [`Self::refresh_availability`].
    pub available: Vec<u64>,
    /// Lower estimate of the share of `available` that cached copies would still supply after the tolerated sharer loss.
    pub surviving_share: f64,
    /// Mean share of the clip that a phone of the cell caches.
    pub cached_fraction: f64,
    /// Mean number of sharers that cache an available piece.
    pub mean_holder_count: f64,
    /// The clip's share of all requests.
    pub request_share: f64,
    /// Forecast number of later requesters that share a plain transmission of the clip.
    pub expected_overlap: f64,
    /// Copies of the clip in all sharers' caches, at the last [`Self::refresh_availability`].
    pub cached_supply: f64,
    /// Peers exchange only pieces with indexes below this.
    pub bus_piece_count: usize,
    /// The last holder that was excluded because the requesters did not hear it. Its exclusion may have ended.
    pub excluded_holder: Option<PhoneSlot>,
    layout: Option<Layout>,
    record_key: RecordKey,
    /// The phones whose cached and encoded pieces are in `holders` and `held_pieces`: those that have shared or offered
    /// the clip since [`Self::load_holders`]. Most phones of a cell are suspended, and send nothing during a request.
    indexed_phones: Vec<u64>,
    /// [`PhoneTable::change_count`] at the last [`Self::index_sharers`].
    indexed_change_count: Option<u64>,
    /// For each piece, the phones that hold it. Empty until [`Self::load_holders`].
    holders: BitMatrix,
    /// For each phone, its cached and encoded pieces. Empty until [`Self::load_holders`].
    held_pieces: BitMatrix,
    /// For each request slot, the pieces that the requester can cancel from an XOR.
    side_information: BitMatrix,
    sources: Vec<Source>,
    /// The retracted pieces of each of `sources` that has any.
    retracted_pieces: FxHashMap<PhoneSlot, Box<[PieceIndex]>>,
    /// The held pieces that each of `indexed_phones` has withdrawn, if it has a withdrawal.
    withdrawn_pieces: FxHashMap<PhoneSlot, Box<[PieceIndex]>>,
    /// Counts the sharers that are not in `uncached_holders`, as of the last [`Self::count_caching_sharers`].
    counts: HolderCounts,
    /// Phones that hold pieces outside their cache.
    uncached_holders: Vec<u64>,
    /// Phones that count as holding nothing, because every requester discards their frames.
    ignored_senders: Vec<PhoneSlot>,
    /// The time, the count of changes and the sharing `uncached_holders` at the last refresh; `None` if one is due.
    refreshed_at: Option<(Timestamp, u64, u32)>,
    /// Counts the changes of what a phone holds, which age `available` as changes of the sharers do.
    reload_count: u64,
    is_loaded: bool,
}

impl Clip {
    /// Reads the cell's records. Indexing them is left to [`Self::load_holders`], which a cache hit never needs.
    pub fn new(view: &dyn PlacementView, phones: &PhoneTable, spec: &RequestSpec, delivery_ratio: f64) -> Self {
        let (layout, source_piece_count) = (view.get_layout(spec.content), spec.count_source_pieces());
        let bus_piece_count = Self::count_bus_pieces(source_piece_count, layout, delivery_ratio);
        let mut sources = vec![Source::default(); phones.get_sharers().len() * 64];
        let record_key = RecordKey { content: spec.content, index: view.find_record_index(spec.content) };
        // Each length is a cache miss. A separate loop lets them overlap.
        let mut lengths = Vec::with_capacity(phones.phone_count());
        lengths.extend(phones.records.iter().map(|(_, records)| records.get_prefix_length(record_key)));
        let mut retracted_pieces = FxHashMap::default();
        for ((slot, records), length) in phones.records.iter().zip(lengths) {
            let record = records.build_record(view, record_key, length, || layout);
            retracted_pieces.extend(get_retracted_pieces(record).map(|pieces| (slot, pieces.into())));
            sources[slot] = Source::new(record, phones, slot, spec.content);
        }
        let cached_count: f64 = sources.iter().map(|source| f64::from(source.count_cached_pieces())).sum();
        Self {
            content: spec.content,
            family: spec.content,
            encoding_hash: spec.encoding_hash,
            source_piece_count,
            segments: SegmentTable::new(&spec.segments),
            requesters: Vec::new(),
            available: vec![0; bits::count_words(bus_piece_count)],
            surviving_share: 0.0,
            cached_fraction: cached_count / phones.phone_count() as f64 / f64::from(source_piece_count),
            mean_holder_count: 0.0,
            request_share: 0.0,
            expected_overlap: 0.0,
            cached_supply: 0.0,
            bus_piece_count,
            excluded_holder: None,
            layout,
            record_key,
            indexed_phones: vec![0; phones.get_sharers().len()],
            indexed_change_count: None,
            holders: BitMatrix::new(0, phones.get_sharers().len()),
            held_pieces: BitMatrix::new(0, bits::count_words(bus_piece_count)),
            side_information: BitMatrix::new(0, bits::count_words(bus_piece_count)),
            retracted_pieces,
            withdrawn_pieces: FxHashMap::default(),
            sources,
            counts: HolderCounts::default(),
            uncached_holders: vec![0; phones.get_sharers().len()],
            ignored_senders: Vec::new(),
            refreshed_at: None,
            reload_count: 0,
            is_loaded: false,
        }
    }

    /// Returns how many pieces a completed phone encodes if the caches do not suffice: enough for 20% loss.
    pub fn count_encoded_pieces(source_piece_count: u32) -> u32 {
        source_piece_count + source_piece_count / 4 + 8
    }

    fn count_bus_pieces(source_piece_count: u32, layout: Option<Layout>, delivery_ratio: f64) -> usize {
        let relayed_count =
            f64::from(source_piece_count) / (delivery_ratio - RELAY_LOSS_MARGIN).max(MIN_DELIVERY_RATIO);
        let placed_count = layout.map_or(0, |layout| layout.placed_piece_count);
        placed_count
            .max(relayed_count as u32)
            .max(Self::count_encoded_pieces(source_piece_count))
            .min(count_code_pieces(source_piece_count)) as usize
    }

    /// Returns whether new pieces from the origin should replace lost ones. They serve all requesters, whereas each
    /// one's losses are repeated separately. A clip whose caches hold surplus pieces books no origin for that.
    pub fn can_replace_losses(&self, requester_count: usize) -> bool {
        requester_count >= MANY_REQUESTERS && self.cached_supply < MIN_SURPLUS_SUPPLY
    }

    pub fn is_loaded(&self) -> bool {
        self.is_loaded
    }

    pub fn load_holders(&mut self) {
        if std::mem::replace(&mut self.is_loaded, true) {
            return;
        }
        self.holders = BitMatrix::new(self.bus_piece_count, self.uncached_holders.len());
        self.held_pieces.reserve_rows(self.sources.len());
        self.counts = HolderCounts::new(self.bus_piece_count);
        let mut pieces = Vec::new();
        (0..self.sources.len()).for_each(|slot| self.insert_source(slot, &mut pieces));
    }

    /// Adds the pieces of the new sharers to the matrices. It must precede each choice of senders.
    fn index_sharers(&mut self, phones: &PhoneTable) {
        if !self.is_loaded || self.indexed_change_count == Some(phones.change_count()) {
            return;
        }
        self.indexed_change_count = Some(phones.change_count());
        let mut new_sharers = phones.get_sharers().to_vec();
        bits::subtract(&mut new_sharers, &self.indexed_phones);
        if bits::is_empty(&new_sharers) {
            return;
        }
        bits::unite(&mut self.indexed_phones, &new_sharers);
        let placed_count = self.layout.map_or(0, |layout| layout.placed_piece_count);
        let placed_pieces = bits::create_full(self.bus_piece_count.min(placed_count as usize));
        let mut full_holders = vec![0; self.uncached_holders.len()];
        let mut pieces = Vec::new();
        for slot in bits::iterate(&new_sharers) {
            if self.sources[slot].count_cached_pieces() >= placed_count && !self.ignored_senders.contains(&slot) {
                bits::insert(&mut full_holders, slot);
                bits::unite(self.held_pieces.get_row_mut(slot), &placed_pieces);
                self.insert_withdrawn_pieces(slot);
            } else {
                self.insert_source(slot, &mut pieces);
            }
        }
        if !bits::is_empty(&full_holders) {
            self.holders.rows_mut().take(placed_count as usize).for_each(|row| bits::unite(row, &full_holders));
        }
    }

    pub fn prefetch_source(&self, slot: PhoneSlot) {
        self.sources.get(slot).into_iter().for_each(bits::prefetch);
    }

    /// Prefetches what each [`Self::refresh_availability`] reads.
    pub fn prefetch_phone_sets(&self) {
        bits::prefetch(&self.indexed_phones[..]);
        bits::prefetch(&self.uncached_holders[..]);
    }

    /// Reloads one phone. Returns whether its record or its completed copy had changed.
    pub fn update_phone(&mut self, view: &dyn PlacementView, phones: &PhoneTable, slot: PhoneSlot) -> bool {
        let word_count = phones.get_sharers().len();
        self.holders.widen_rows(word_count);
        self.held_pieces.reserve_rows(usize::from(self.is_loaded) * word_count * 64);
        self.uncached_holders.resize(word_count, 0);
        self.indexed_phones.resize(word_count, 0);
        self.sources.resize(word_count * 64, Source::default());
        self.record_key.index = self.record_key.index.or_else(|| view.find_record_index(self.content));
        let (records, key) = (&phones.records[slot], self.record_key);
        let record = records.build_record(view, key, records.get_prefix_length(key), || view.get_layout(key.content));
        let (source, retracted) = (Source::new(record, phones, slot, self.content), get_retracted_pieces(record));
        if source == self.sources[slot] && retracted == self.retracted_pieces.get(&slot).map(|pieces| &**pieces) {
            return false;
        }
        self.forget_counted_pieces(slot);
        self.retracted_pieces.remove(&slot);
        self.retracted_pieces.extend(retracted.map(|pieces| (slot, pieces.into())));
        self.layout = self.layout.or_else(|| view.get_layout(self.content));
        let previous = std::mem::replace(&mut self.sources[slot], source);
        if previous.prefix_length > 0 || bits::contains(&self.uncached_holders, slot) {
            self.reload_source(slot);
        } else if self.is_loaded {
            self.insert_source(slot, &mut Vec::new());
        }
        true
    }

    /// Forgets the pieces that `slot` fetched under grants.
    pub fn remove_fetched_pieces(&mut self, slot: PhoneSlot) {
        if bits::contains(&self.uncached_holders, slot) {
            self.reload_source(slot);
        }
    }

    /// Returns whether `senders` has one that was not ignored before.
    pub fn set_ignored_senders(&mut self, senders: Vec<PhoneSlot>) -> bool {
        let previous = std::mem::replace(&mut self.ignored_senders, senders.clone());
        for &slot in previous.iter().chain(&senders).filter(|slot| previous.contains(slot) != senders.contains(slot)) {
            self.reload_source(slot);
            self.invalidate_availability();
        }
        senders.iter().any(|slot| !previous.contains(slot))
    }

    /// Returns whether `slot` holds pieces that it has fetched under a grant.
    pub fn has_fetched_pieces(&self, slot: PhoneSlot) -> bool {
        bits::contains(&self.uncached_holders, slot)
    }

    pub fn remove_relayed_pieces(&mut self, slot: PhoneSlot, pieces: &[PieceIndex]) {
        let uncached = pieces.iter().filter(|&&piece| !bits::contains(self.held_pieces.get_row(slot), piece.into()));
        uncached.for_each(|&piece| bits::remove(self.holders.get_row_mut(piece.into()), slot));
        self.invalidate_availability();
    }

    pub fn insert_fetched_pieces(&mut self, slot: PhoneSlot, pieces: &[PieceIndex], is_sharer: bool) {
        for piece in pieces.iter().map(|&piece| usize::from(piece)).filter(|&piece| piece < self.bus_piece_count) {
            bits::insert(self.holders.get_row_mut(piece), slot);
            bits::insert(&mut self.uncached_holders, slot);
            if is_sharer {
                bits::insert(&mut self.available, piece);
            }
        }
    }

    fn reload_source(&mut self, slot: PhoneSlot) {
        let has_uncached_pieces = bits::contains(&self.uncached_holders, slot);
        if has_uncached_pieces {
            bits::remove(&mut self.uncached_holders, slot);
            self.invalidate_availability();
        }
        self.reload_count += 1;
        self.forget_counted_pieces(slot);
        if self.is_loaded {
            // Each row of `holders` is a cache miss, and a phone caches few of the pieces.
            if has_uncached_pieces {
                self.holders.rows_mut().for_each(|row| bits::remove(row, slot));
            } else {
                for piece in bits::iterate(self.held_pieces.get_row(slot)) {
                    bits::remove(self.holders.get_row_mut(piece), slot);
                }
            }
            self.held_pieces.get_row_mut(slot).fill(0);
            self.insert_source(slot, &mut Vec::new());
        }
    }

    fn insert_source(&mut self, slot: PhoneSlot, pieces: &mut Vec<PieceIndex>) {
        if self.sources[slot].encoded_piece_count > 0 {
            bits::insert(&mut self.indexed_phones, slot);
        }
        if !bits::contains(&self.indexed_phones, slot) || self.ignored_senders.contains(&slot) {
            return;
        }
        self.list_held_pieces(slot, pieces);
        let held = self.held_pieces.get_row_mut(slot);
        for &piece in pieces.iter() {
            bits::insert(held, piece.into());
            bits::insert(self.holders.get_row_mut(piece.into()), slot);
        }
        if self.sources[slot].encoded_piece_count > 0 {
            bits::insert(&mut self.uncached_holders, slot);
        }
        self.insert_withdrawn_pieces(slot);
    }

    /// Replaces `pieces` with the cached and encoded pieces of `slot`. A piece that is both appears twice.
    pub fn list_held_pieces(&self, slot: PhoneSlot, pieces: &mut Vec<PieceIndex>) {
        let source = &self.sources[slot];
        self.list_source_pieces(slot, (source.prefix_length, source.encoded_piece_count), pieces);
    }

    fn list_source_pieces(
        &self,
        slot: PhoneSlot,
        (prefix_length, encoded_count): (u32, u32),
        pieces: &mut Vec<PieceIndex>,
    ) {
        pieces.clear();
        if let Some(layout) = self.layout.as_ref().filter(|_| prefix_length > 0) {
            list_pieces(layout, self.sources[slot].role, prefix_length, pieces);
            let retracted = self.retracted_pieces.get(&slot).map_or(&[][..], |pieces| pieces);
            if !retracted.is_empty() || layout.placed_piece_count as usize > self.bus_piece_count {
                pieces.retain(|piece| {
                    usize::from(*piece) < self.bus_piece_count && retracted.binary_search(piece).is_err()
                });
            }
        }
        pieces.extend((0..self.bus_piece_count.min(encoded_count as usize)).map(|piece| piece as PieceIndex));
    }

    fn insert_withdrawn_pieces(&mut self, slot: PhoneSlot) {
        let source = self.sources[slot];
        if !source.has_withdrawal() {
            return;
        }
        let (mut withdrawn, mut kept) = (self.held_pieces.get_row(slot).to_vec(), Vec::new());
        let encoded_count = if source.is_copy_withdrawn { 0 } else { source.encoded_piece_count };
        self.list_source_pieces(slot, (source.kept_length, encoded_count), &mut kept);
        kept.iter().for_each(|&piece| bits::remove(&mut withdrawn, piece.into()));
        self.withdrawn_pieces.insert(slot, bits::iterate(&withdrawn).map(|piece| piece as PieceIndex).collect());
    }

    fn get_withdrawn_pieces(&self, slot: PhoneSlot) -> &[PieceIndex] {
        self.withdrawn_pieces.get(&slot).map_or(&[], |pieces| pieces)
    }

    /// It must precede each change of the source or the held pieces of `slot`.
    fn forget_counted_pieces(&mut self, slot: PhoneSlot) {
        let withdrawn = self.withdrawn_pieces.remove(&slot).unwrap_or_default();
        if self.counts.has_phone(slot) {
            self.counts.toggle_phone(slot, self.held_pieces.get_row(slot), &withdrawn);
        }
    }

    /// Brings `counts` up to date, and returns its phones.
    fn count_caching_sharers(&mut self, phones: &PhoneTable) -> Vec<u64> {
        self.index_sharers(phones);
        let (mut caching_sharers, mut counts) = (phones.get_sharers().to_vec(), std::mem::take(&mut self.counts));
        bits::subtract(&mut caching_sharers, &self.uncached_holders);
        let matrices = (&self.holders, &self.held_pieces);
        counts.select_phones(&caching_sharers, matrices, |slot| self.get_withdrawn_pieces(slot));
        self.counts = counts;
        caching_sharers
    }

    /// Returns the pieces that every sharer that holds them has withdrawn, or `None` if there are none.
    pub fn collect_withdrawn_pieces(&mut self, phones: &PhoneTable) -> Option<Vec<u64>> {
        self.is_loaded.then(|| self.count_caching_sharers(phones))?;
        let mut withdrawn_counts = self.counts.withdrawn_counts.clone();
        for slot in bits::iterate(&self.uncached_holders).filter(|&slot| phones.is_sharer(slot)) {
            self.get_withdrawn_pieces(slot).iter().for_each(|&piece| withdrawn_counts[usize::from(piece)] += 1);
        }
        let mut withdrawn = None;
        for (piece, (&held_count, count)) in self.counts.held_counts.iter().zip(withdrawn_counts).enumerate() {
            if count >= held_count.max(1)
                && bits::count_common(self.holders.get_row(piece), phones.get_sharers()) <= count
            {
                bits::insert(withdrawn.get_or_insert_with(|| vec![0; self.available.len()]), piece);
            }
        }
        withdrawn
    }

    pub fn load_side_information(&mut self, request: RequestSlot, phone: PhoneSlot, pieces: &mut Vec<PieceIndex>) {
        self.list_held_pieces(phone, pieces);
        self.side_information.reserve_rows((request + 1).next_power_of_two());
        let row = self.side_information.get_row_mut(request);
        row.fill(0);
        pieces.iter().for_each(|&piece| bits::insert(row, piece.into()));
    }

    #[inline]
    pub fn side_information(&self, request: RequestSlot) -> &[u64] {
        self.side_information.get_row(request)
    }

    #[inline]
    pub fn get_holders(&self, piece: PieceIndex) -> &[u64] {
        self.holders.get_row(piece.into())
    }

    /// Returns the cached and encoded pieces of `phone`. Unlike the holders, they omit what it has fetched under grants.
    #[inline]
    pub fn get_held_pieces(&self, phone: PhoneSlot) -> &[u64] {
        self.held_pieces.get_row(phone)
    }

    /// Replaces `phones` with the holders of any of `pieces`.
    pub fn collect_holders(&self, pieces: &[u64], phones: &mut Vec<u64>) {
        bits::assign_row_union(phones, &self.holders, pieces);
    }

    /// Returns the phone's group if the placement confines XORs to groups.
    pub fn get_role_group(&self, slot: PhoneSlot) -> Option<u32> {
        match self.layout?.family {
            SubsetFamily::Grouped { group_size } => Some(self.sources[slot].role.0 / group_size),
            _ => None,
        }
    }

    pub fn invalidate_availability(&mut self) {
        self.refreshed_at = None;
    }

    /// Recomputes `available` and `surviving_share` after a change of the sharers. A small change can wait.
    pub fn refresh_availability(
        &mut self,
        now: Timestamp,
        phones: &PhoneTable,
        sharer_count: usize,
        survival_probability: f64,
    ) {
        self.index_sharers(phones);
        self.cached_supply = self.cached_fraction * sharer_count as f64;
        let uncached_holder_count = bits::count_common(&self.uncached_holders, phones.get_sharers());
        let is_current = self.refreshed_at.is_some_and(|(time, old_change_count, old_uncached_holder_count)| {
            let change_count = phones.change_count() + self.reload_count - old_change_count;
            let can_wait = change_count * 12 <= sharer_count as u64 && now - time < MAX_REFRESH_DELAY;
            old_uncached_holder_count == uncached_holder_count && (change_count == 0 || can_wait)
        });
        if is_current || !self.is_loaded {
            return;
        }
        self.refreshed_at = Some((now, phones.change_count() + self.reload_count, uncached_holder_count));
        // A phone's uncached pieces are lost together, so they count only if there are many completed copies.
        let caching_sharers = self.count_caching_sharers(phones);
        let mut histogram = HolderHistogram::default();
        self.available.fill(0);
        let has_uncached_holder =
            |piece| uncached_holder_count > 0 && bits::intersects(self.holders.get_row(piece), phones.get_sharers());
        let counts = self.counts.held_counts.iter().zip(&self.counts.withdrawn_counts);
        for (piece, (&held_count, &withdrawn_count)) in counts.enumerate() {
            if held_count > 0 || has_uncached_holder(piece) {
                histogram.add_piece((held_count - withdrawn_count) as usize);
                bits::insert(&mut self.available, piece);
            }
        }
        let mut dispersion = CacheDispersion::default();
        bits::iterate(&caching_sharers).for_each(|slot| dispersion.add_cache(self.sources[slot].count_cached_pieces()));
        self.surviving_share = estimate_surviving_share(&histogram, dispersion, survival_probability);
        let is_sharing_completed_copy = |&slot: &PhoneSlot| {
            let source = &self.sources[slot];
            phones.is_sharer(slot) && !source.is_copy_withdrawn && source.encoded_piece_count > self.source_piece_count
        };
        let completed_copy_count = bits::iterate(&self.uncached_holders).filter(is_sharing_completed_copy).count();
        if (1.0 - survival_probability).powi(completed_copy_count as i32) < NEGLIGIBLE_PROBABILITY {
            self.surviving_share = 1.0;
        }
        self.mean_holder_count = histogram.compute_mean(f64::from);
    }
}
