//! The piece cache on disk.
//!
//! The file `pieces` is a dense array of slots, each one piece followed by its checksum. The file `index` maps
//! pieces to slots. Stored pieces are durable once [`PieceCache::commit`] has returned. A crash can lose later
//! pieces; it never affects a committed one.
//!
//! The checksum covers the piece's identity, so every read detects a damaged, missing or reused slot. It is a CRC
//! and not the origin's SHA-256, which the caller verifies before storing (journal/phone-cache.md).
//!
//! Reads and scrubs can run concurrently with anything. The other operations must not overlap each other.
//! No lock is held during a file access.

mod index;
mod index_file;

use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::RwLock;
use xorcast_phone_core::PieceRead;
use xorcast_placement::{CACHE_OVERHEAD_BYTES, ENTRY_OVERHEAD_BYTES, PIECE_OVERHEAD_BYTES};
use xorcast_proto::{Assignment, AssignmentEntry, ContentId, Hash, Holding, PieceIndex, Role, Term};

use self::index::{Index, Slot};
pub(crate) use self::index_file::clear_index;
use crate::data_file::DataFile;
use crate::files::{build_deletion_error, is_file_deleted, open_data_file, require_free_space};
use crate::wait_limit::WaitLimit;

const PIECES_FILE: &str = "pieces";
const CHECKSUM_BYTES: usize = 4;
/// The bytes of one write, rounded up to whole slots.
const WRITE_BYTES: usize = 64 << 10;

pub struct PieceCache {
    directory: PathBuf,
    file: RwLock<Arc<DataFile>>,
    piece_bytes: usize,
    index: RwLock<Index>,
    /// Counts the changes of `index` that have freed slots. A read that overlaps one is repeated.
    generation: AtomicU64,
}

impl PieceCache {
    /// Opens or creates the cache in `directory`. A cache with a damaged index or another piece size starts empty.
    pub fn open(directory: &Path, piece_bytes: usize) -> io::Result<Self> {
        let stored = index_file::load_index(directory)?.filter(|(stored_bytes, _)| *stored_bytes == piece_bytes);
        let cache = Self::from_index(directory, piece_bytes, stored.map(|(_, index)| index).unwrap_or_default())?;
        cache.truncate_file(cache.index.read().slot_count)?;
        cache.recover_compaction()?;
        Ok(cache)
    }

    /// Finishes a compaction that [`Self::commit`] has truncated the file for, but has not saved the index of.
    /// The moves follow from the earlier index.
    fn recover_compaction(&self) -> io::Result<()> {
        let (moves, used_count) = {
            let index = self.index.read();
            (index.plan_compaction(), index.list_slots().count() as Slot)
        };
        if !moves.is_empty() && self.get_data_file().get_file().metadata()?.len() == self.get_offset(used_count) {
            self.index.write().apply_compaction(&moves);
            if let Err(error) = self.commit() {
                tracing::warn!(%error, "cannot save the index of a recovered compaction");
            }
        }
        Ok(())
    }

    fn from_index(directory: &Path, piece_bytes: usize, index: Index) -> io::Result<Self> {
        let file = RwLock::new(Arc::new(DataFile::new(open_data_file(&directory.join(PIECES_FILE))?)));
        Ok(Self {
            directory: directory.to_owned(),
            file,
            piece_bytes,
            index: RwLock::new(index),
            generation: AtomicU64::new(0),
        })
    }

    pub(crate) fn get_data_file(&self) -> Arc<DataFile> {
        self.file.read().clone()
    }

    fn free_slots(&self, update: impl FnOnce(&mut Index)) {
        update(&mut self.index.write());
        self.generation.fetch_add(1, Ordering::SeqCst);
    }

    /// Returns whether the file of the pieces has been deleted. They stay readable, but none is durable, so all
    /// conflict with any assignment. After a timeout, the file counts as present.
    pub fn is_deleted(&self) -> bool {
        let (file, path) = (self.get_data_file(), self.directory.join(PIECES_FILE));
        let is_deleted = move || is_file_deleted(file.get_file(), &path);
        match WaitLimit::get_current() {
            Some(limit) => limit.run_operation(is_deleted).unwrap_or(false),
            None => is_deleted(),
        }
    }

    /// Returns whether the file of the pieces ends before its last slot.
    pub(crate) fn is_truncated(&self) -> bool {
        let expected_bytes = self.get_offset(self.index.read().slot_count);
        self.get_data_file().get_file().metadata().is_ok_and(|metadata| metadata.len() < expected_bytes)
    }

    /// Replaces a deleted file with an empty one. It fails until every piece has been evicted.
    pub fn replace_deleted_file(&self) -> io::Result<()> {
        if !self.is_deleted() {
            return Ok(());
        }
        let path = self.directory.join(PIECES_FILE);
        if !self.index.read().clips.is_empty() {
            return Err(build_deletion_error(&path));
        }
        let file = Arc::new(DataFile::new(open_data_file(&path)?));
        let _deleted_file = std::mem::replace(&mut *self.file.write(), file);
        *self.index.write() = Index::default();
        self.commit()
    }

    pub fn list_holdings(&self) -> Vec<Holding> {
        self.index.read().clips.values().map(index::StoredClip::to_holding).collect()
    }

    /// Returns the role of the stored pieces, if there are any.
    pub fn get_role(&self) -> Option<Role> {
        let index = self.index.read();
        (!index.clips.is_empty()).then_some(index.role)
    }

    pub fn get_prefix_length(&self, content: ContentId) -> u32 {
        self.index.read().clips.get(&content).map_or(0, |clip| clip.slots.len() as u32)
    }

    /// Returns whether [`Self::evict_pieces`] has space to release.
    pub fn has_unused_slots(&self) -> bool {
        let index = self.index.read();
        index.list_slots().count() < index.slot_count.max(index.committed_slot_count) as usize
    }

    /// Returns the part of the quota that the cache takes with `piece_count` more pieces of `entry_count` more versions.
    pub fn count_quota_bytes(&self, piece_count: u32, entry_count: usize) -> u64 {
        let index = self.index.read();
        let slot_count = u64::from(index.slot_count.max(index.committed_slot_count)) + u64::from(piece_count);
        let index_bytes = CACHE_OVERHEAD_BYTES + ENTRY_OVERHEAD_BYTES * (index.clips.len() + entry_count) as u64;
        index_bytes + slot_count * (self.piece_bytes as u64 + PIECE_OVERHEAD_BYTES)
    }

    /// Appends the pieces of `content` that are not known to be damaged.
    pub fn list_pieces(&self, content: ContentId, pieces: &mut Vec<PieceIndex>) {
        pieces.extend(self.index.read().clips.get(&content).into_iter().flat_map(|clip| clip.list_intact_pieces()));
    }

    /// Reads and verifies one piece. A piece is `Damaged` once, and `Absent` from then on.
    pub fn read_piece(&self, term: Term, output: &mut [u8]) -> PieceRead {
        loop {
            let generation = self.generation.load(Ordering::SeqCst);
            let Some((slot, initial_checksum)) = self.index.read().locate_piece(term) else { return PieceRead::Absent };
            let Some(checksum) = self.read_slot(slot, output) else { return PieceRead::Absent };
            if self.generation.load(Ordering::SeqCst) != generation {
                continue;
            }
            if checksum.is_ok_and(|checksum| checksum == compute_checksum(initial_checksum, output)) {
                return PieceRead::Intact;
            }
            self.index.write().mark_damaged(term);
            return PieceRead::Damaged;
        }
    }

    /// Returns whether the cache has the piece, and the page cache lacks it. Only its middle byte is probed.
    pub(crate) fn can_read_block(&self, term: Term) -> bool {
        let Some((slot, _)) = self.index.read().locate_piece(term) else { return false };
        let (file, offset) = (self.get_data_file(), self.get_offset(slot) + self.piece_bytes as u64 / 2);
        !file.is_in_memory && !file.read_cached_bytes(offset, &mut [io::IoSliceMut::new(&mut [0])])
    }

    /// Reads the piece into the page cache. [`Self::read_piece`] reports any error.
    pub(crate) fn read_piece_ahead(&self, term: Term) {
        let Some((slot, _)) = self.index.read().locate_piece(term) else { return };
        self.read_slot(slot, &mut vec![0; self.piece_bytes]);
    }

    /// Reads the piece into `output` and returns its stored checksum, or `None` after a timeout.
    fn read_slot(&self, slot: Slot, output: &mut [u8]) -> Option<io::Result<[u8; CHECKSUM_BYTES]>> {
        let (file, offset, mut checksum) = (self.get_data_file(), self.get_offset(slot), [0; CHECKSUM_BYTES]);
        if file.read_cached_bytes(offset, &mut [io::IoSliceMut::new(output), io::IoSliceMut::new(&mut checksum)]) {
            return Some(Ok(checksum));
        }
        let mut bytes = vec![0; self.get_slot_bytes()];
        let read = move |bytes: &mut [u8]| file.read_bytes(offset, bytes);
        let result = match WaitLimit::get_current() {
            Some(limit) => limit.run_read(&mut bytes, read)?,
            None => read(&mut bytes),
        };
        output.copy_from_slice(&bytes[..self.piece_bytes]);
        checksum.copy_from_slice(&bytes[self.piece_bytes..]);
        Some(result.map(|()| checksum))
    }

    /// Returns `false` if the stored pieces of `content` belong to another encoding. They then count as damaged.
    pub fn verify_encoding(&self, content: ContentId, encoding_hash: &Hash) -> bool {
        self.index.write().verify_encoding(content, encoding_hash)
    }

    /// Verifies every piece. [`Self::list_holdings`] then has the damaged ones as retractions.
    pub fn scrub_pieces(&self) {
        let (mut pieces, mut output) = (Vec::new(), vec![0; self.piece_bytes]);
        for Holding { content, .. } in self.list_holdings() {
            self.list_pieces(content, &mut pieces);
            for piece in pieces.drain(..) {
                self.read_piece(Term { content, piece }, &mut output);
            }
        }
        let piece_count: usize = self.list_holdings().iter().map(|holding| holding.retracted.len()).sum();
        if piece_count > 0 {
            tracing::error!(directory = %self.directory.display(), piece_count, "the cache has damaged pieces");
        }
    }

    /// Fails with [`io::ErrorKind::StorageFull`] if the file system has less than `required_bytes` available.
    pub fn require_free_space(&self, required_bytes: u64) -> io::Result<()> {
        require_free_space(self.get_data_file().get_file(), required_bytes)
    }

    /// Stores `data`, the verified pieces of `role`'s list for `entry` from `first_position` on.
    ///
    /// # Panics
    /// If `first_position` is beyond the stored prefix.
    pub fn store_pieces(
        &self,
        role: Role,
        entry: &AssignmentEntry,
        first_position: u32,
        data: &[u8],
    ) -> io::Result<()> {
        let positions = first_position as usize..first_position as usize + data.len() / self.piece_bytes;
        let (clip, locations) = self.index.read().plan_store(role, entry, positions);
        let (mut pieces, mut buffer) = (data.chunks(self.piece_bytes), Vec::new());
        let runs = locations.chunk_by(|(slot, _), (next_slot, _)| slot + 1 == *next_slot);
        for run in runs.flat_map(|run| run.chunks(WRITE_BYTES.div_ceil(self.get_slot_bytes()))) {
            buffer.clear();
            buffer.reserve_exact(run.len() * self.get_slot_bytes());
            for (&(_, initial_checksum), piece) in run.iter().zip(&mut pieces) {
                buffer.extend_from_slice(piece);
                buffer.extend_from_slice(&compute_checksum(initial_checksum, piece));
            }
            self.get_data_file().get_file().write_all_at(&buffer, self.get_offset(run[0].0))?;
        }
        self.index.write().insert_clip(role, clip);
        Ok(())
    }

    /// Makes the current content durable, and releases the space of evicted pieces.
    pub fn commit(&self) -> io::Result<()> {
        if self.is_deleted() {
            return Err(build_deletion_error(&self.directory.join(PIECES_FILE)));
        }
        let index = self.index.read();
        let (slot_count, committed_slot_count) = (index.slot_count, index.committed_slot_count);
        let index_bytes = index_file::encode_index(self.piece_bytes, &index);
        drop(index);
        // On a full disk, the slots of a failed store make room for the index.
        self.truncate_file(slot_count.max(committed_slot_count))?;
        self.get_data_file().get_file().sync_data()?;
        // After an error, either index can be the durable one.
        self.index.write().committed_slot_count = slot_count.max(committed_slot_count);
        match index_file::save_index(&self.directory, &index_bytes) {
            // A compaction splits extents, so its index can need the space that it frees.
            Err(error) if error.kind() == io::ErrorKind::StorageFull && slot_count < committed_slot_count => {
                self.truncate_file(slot_count)?;
                index_file::save_index(&self.directory, &index_bytes)?;
            }
            result => result?,
        }
        self.index.write().committed_slot_count = slot_count;
        self.truncate_file(slot_count)
    }

    /// Shortens each clip version's prefix to at most the given length, moves the last slots into the freed ones,
    /// and commits.
    pub fn evict_pieces(&self, prefix_lengths: &[(ContentId, u32)]) -> io::Result<()> {
        self.free_slots(|index| index.shorten_prefixes(prefix_lengths));
        if self.is_deleted() {
            return Ok(());
        }
        let moves = self.index.read().plan_compaction();
        if !moves.is_empty() {
            // The durable index must not refer to a slot that is about to be overwritten.
            self.commit()?;
        }
        let mut buffer = vec![0; self.get_slot_bytes()];
        for &(source, target) in &moves {
            // An unreadable piece fails its checksum at the target too.
            if self.get_data_file().get_file().read_exact_at(&mut buffer, self.get_offset(source)).is_ok() {
                self.get_data_file().get_file().write_all_at(&buffer, self.get_offset(target))?;
            }
        }
        self.free_slots(|index| index.apply_compaction(&moves));
        self.commit()
    }

    /// Returns the stored clip versions whose pieces are not those that `assignment` means by their content IDs:
    /// the role has changed, or the cache was filled in another cluster.
    pub fn find_conflicts(&self, assignment: &Assignment) -> Vec<ContentId> {
        match self.is_deleted() {
            true => self.index.read().clips.keys().copied().collect(),
            false => self.index.read().find_conflicts(assignment),
        }
    }

    fn get_slot_bytes(&self) -> usize {
        self.piece_bytes + CHECKSUM_BYTES
    }

    fn get_offset(&self, slot: Slot) -> u64 {
        u64::from(slot) * self.get_slot_bytes() as u64
    }

    fn truncate_file(&self, slot_count: Slot) -> io::Result<()> {
        let (length, data_file) = (self.get_offset(slot_count), self.get_data_file());
        let file = data_file.get_file();
        if file.metadata()?.len() > length { file.set_len(length) } else { Ok(()) }
    }
}

fn compute_checksum(initial_checksum: u32, piece: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let mut hasher = crc32fast::Hasher::new_with_initial(initial_checksum);
    hasher.update(piece);
    hasher.finalize().to_le_bytes()
}

/// Fault injection: flips one bit in `share` of the pieces that the phone with `data_directory` has committed.
/// The phone may be running. Returns the number of damaged pieces.
pub fn damage_cache(data_directory: &Path, share: f64, seed: u64) -> io::Result<u64> {
    let Some((piece_bytes, index)) = index_file::load_index(data_directory)? else { return Ok(0) };
    let slots: Vec<_> = index.list_slots().collect();
    let cache = PieceCache::from_index(data_directory, piece_bytes, index)?;
    let mut random = fastrand::Rng::with_seed(seed);
    let damaged_slots = random.choose_multiple(&slots, (slots.len() as f64 * share.min(1.0)).ceil() as usize);
    for &&slot in &damaged_slots {
        let (offset, mut byte) = (cache.get_offset(slot) + random.u64(..piece_bytes as u64), [0]);
        cache.get_data_file().get_file().read_exact_at(&mut byte, offset)?;
        cache.get_data_file().get_file().write_all_at(&[byte[0] ^ 1 << random.u8(..8)], offset)?;
    }
    Ok(damaged_slots.len() as u64)
}
