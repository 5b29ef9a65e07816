//! A phone's disk: a prefix length for each clip version, over the shared library. It survives crashes.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use rustc_hash::FxHashMap;
use xorcast_phone_core::placement::DownloadBatch;
use xorcast_phone_core::{Buffer, MemoryBuffer, PieceRead, Storage};
use xorcast_placement::list_pieces;
use xorcast_proto::{ContentId, Holding, PieceIndex, PieceSet, Role, Term};

use crate::library::Library;

/// A longer list is indexed by a bitmap.
const MAX_SCANNED_PIECES: usize = 64;
/// Bounds the memory of a phone that sends pieces of every clip version.
const MAX_INDEX_COUNT: usize = 192;

pub(super) struct Cache {
    library: Arc<Library>,
    state: Mutex<CacheState>,
}

#[derive(Default)]
struct CacheState {
    role: Role,
    /// Indexed by content ID.
    prefix_lengths: Vec<u16>,
    /// Built at the first read of a clip version, because a phone reads few of them.
    indexes: FxHashMap<ContentId, Membership>,
    corruptions: Vec<Corruption>,
    known_damage: FxHashMap<ContentId, PieceSet>,
}

impl CacheState {
    fn list_prefix(&self, library: &Library, content: ContentId) -> Vec<PieceIndex> {
        let mut pieces = Vec::new();
        if let Some((layout, _)) = library.get_placed_version(content) {
            list_pieces(layout, self.role, self.prefix_lengths[content.0 as usize].into(), &mut pieces);
        }
        pieces
    }

    /// As on a real disk, a stored piece is `Damaged` once, and `Absent` from then on.
    fn verify_piece(&mut self, term: Term) -> PieceRead {
        if !self.corruptions.iter().any(|corruption| corruption.has_damaged(term)) {
            return PieceRead::Intact;
        }
        let damaged = self.known_damage.entry(term.content).or_default();
        if damaged.contains(term.piece) {
            return PieceRead::Absent;
        }
        damaged.insert(term.piece);
        PieceRead::Damaged
    }
}

enum Membership {
    List(Box<[PieceIndex]>),
    Bitmap(PieceSet),
}

/// Damages each piece of the clip versions that were stored at its time with probability `share`.
struct Corruption {
    seed: u64,
    share: f64,
    prefix_lengths: Vec<u16>,
}

impl Corruption {
    fn has_damaged(&self, Term { content, piece }: Term) -> bool {
        let key = (u64::from(content.0) << 16 | u64::from(piece)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        self.prefix_lengths[content.0 as usize] > 0 && fastrand::Rng::with_seed(self.seed ^ key).f64() < self.share
    }
}

impl Cache {
    pub fn new(library: Arc<Library>) -> Self {
        let state = CacheState { prefix_lengths: vec![0; library.versions.len()], ..CacheState::default() };
        Self { library, state: Mutex::new(state) }
    }

    /// Stores the first `piece_count` pieces of `batch`.
    pub fn store_pieces(&self, batch: &DownloadBatch, mut piece_count: u32) {
        self.lock_state().role = batch.role;
        for range in &batch.ranges {
            let stored_count = piece_count.min(range.list_range.len() as u32);
            if stored_count > 0 {
                self.library.register_layout(range.entry.layout);
                self.set_prefix_length(range.entry.layout.content, range.list_range.start + stored_count);
            }
            piece_count -= stored_count;
        }
    }

    pub fn set_prefix_length(&self, content: ContentId, prefix_length: u32) {
        let mut state = self.lock_state();
        state.prefix_lengths[content.0 as usize] = prefix_length as u16;
        state.indexes.remove(&content);
    }

    pub fn damage_pieces(&self, share: f64, seed: u64) {
        let state = &mut *self.lock_state();
        state.corruptions.push(Corruption { seed, share, prefix_lengths: state.prefix_lengths.clone() });
    }

    /// Finds every damaged piece.
    pub fn scrub_pieces(&self) {
        let state = &mut *self.lock_state();
        for content in (0..state.prefix_lengths.len() as u32).map(ContentId) {
            for piece in state.list_prefix(&self.library, content) {
                state.verify_piece(Term { content, piece });
            }
        }
    }

    pub fn list_holdings(&self) -> Vec<Holding> {
        let state = self.lock_state();
        let build_holding = |(content, &length): (ContentId, &u16)| {
            let mut retracted = Vec::new();
            if let Some(damaged) = state.known_damage.get(&content) {
                retracted = state.list_prefix(&self.library, content);
                retracted.retain(|&piece| damaged.contains(piece));
                retracted.sort_unstable();
            }
            Holding { content, prefix_length: length.into(), retracted }
        };
        (0..).map(ContentId).zip(&state.prefix_lengths).filter(|&(_, &length)| length > 0).map(build_holding).collect()
    }

    fn lock_state(&self) -> MutexGuard<'_, CacheState> {
        self.state.lock().expect("a panic ends the simulation")
    }
}

impl Storage for Cache {
    fn list_pieces(&self, content: ContentId, pieces: &mut Vec<PieceIndex>) {
        let state = self.lock_state();
        let (prefix, damaged) = (state.list_prefix(&self.library, content), state.known_damage.get(&content));
        pieces.extend(prefix.into_iter().filter(|&piece| damaged.is_none_or(|damaged| !damaged.contains(piece))));
    }

    fn read_piece(&self, term: Term, output: &mut [u8]) -> PieceRead {
        let Some((layout, clip)) = self.library.get_placed_version(term.content) else { return PieceRead::Absent };
        let state = &mut *self.lock_state();
        if state.indexes.len() > MAX_INDEX_COUNT {
            state.indexes.clear();
        }
        let membership = state.indexes.entry(term.content).or_insert_with(|| {
            let mut pieces = Vec::new();
            list_pieces(layout, state.role, state.prefix_lengths[term.content.0 as usize].into(), &mut pieces);
            match pieces.len() {
                ..=MAX_SCANNED_PIECES => Membership::List(pieces.into()),
                // Inserting the highest piece first sizes the bitmap exactly.
                _ => Membership::Bitmap(pieces.iter().max().into_iter().chain(&pieces).copied().collect()),
            }
        });
        let is_stored = match membership {
            Membership::List(pieces) => pieces.contains(&term.piece),
            Membership::Bitmap(pieces) => pieces.contains(term.piece),
        };
        let result = if is_stored { state.verify_piece(term) } else { PieceRead::Absent };
        if result == PieceRead::Intact {
            output.copy_from_slice(clip.get_piece(term.piece));
        }
        result
    }

    fn create_buffer(&self, _: u64) -> io::Result<Arc<dyn Buffer>> {
        Ok(Arc::new(MemoryBuffer::default()))
    }
}
