//! An open clip. Its segments are verified and encoded independently, so the first does not wait for the others.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use xorcast_coding::hash_encoding;
use xorcast_origin_core::{ClipPieces, DamagedPiece};
use xorcast_proto::{Hash, MAX_SEGMENTS, Manifest, PerSegment, PieceIndex, PieceMap, StripeIndex};

use crate::clip_file::ClipFile;
use crate::codeword::{Codeword, Purpose};
use crate::inventory::Inventory;
use crate::lock_mutex;
use crate::recovery_index::{read_index, write_index};
use crate::region::Region;
use crate::store::Store;
use crate::store_error::{Damage, StoreError};

/// A clip of this size is encoded in advance, and keeps its recovery pieces across restarts. Encoding on demand delays
/// a fetch by about 3 ms per MB of the segment, so smaller clips save the disk space instead.
pub const MIN_PRE_ENCODED_BYTES: u64 = 10_000_000;

pub struct StoredClip {
    pub file: ClipFile,
    encoding_hash: Hash,
    map: PieceMap,
    codewords: Vec<Codeword>,
    /// Held while a segment loads.
    pub load_locks: [tokio::sync::Mutex<()>; MAX_SEGMENTS],
    /// A sparse file with space for each segment's code, followed by a [`crate::recovery_index`].
    recovery_file: Mutex<Option<Region>>,
    /// The result of `count_recorded_parts` for the stored index.
    indexed_part_count: AtomicUsize,
    is_damaged: AtomicBool,
    is_closed: AtomicBool,
    inventory: Arc<Inventory>,
}

/// Blocks of one segment, in ascending order.
pub struct BlockList {
    pub segment: usize,
    blocks: Vec<usize>,
}

impl StoredClip {
    pub fn new(file: ClipFile, inventory: Arc<Inventory>) -> Self {
        let (encoding_hash, map) = (hash_encoding(&file.manifest), file.manifest.build_piece_map());
        let piece_counts = map.divide_prefix(file.manifest.code_piece_count).into_iter().enumerate();
        Self {
            codewords: piece_counts
                .map(|(segment, piece_count)| Codeword::new(encoding_hash, file.locate_segment(segment), piece_count))
                .collect(),
            file,
            encoding_hash,
            map,
            load_locks: Default::default(),
            recovery_file: Mutex::default(),
            indexed_part_count: 0.into(),
            is_damaged: false.into(),
            is_closed: false.into(),
            inventory,
        }
    }

    /// Loads the blocks that the clip's recovery file lists. Their checksums apply at each read.
    pub fn restore_recovery(mut self, store: &Store) -> Self {
        let Ok(file) = store.open_recovery_file(&self.encoding_hash, false) else { return self };
        let Some(records) = read_index(&file.skip_bytes(self.get_index_offset()), &self.encoding_hash) else {
            return self;
        };
        for (segment, records) in records.into_iter().enumerate() {
            let code = file.skip_bytes(self.get_code_offset(segment));
            self.codewords[segment].restore_blocks(records, &code);
        }
        Self { recovery_file: Some(file).into(), indexed_part_count: self.count_recorded_parts().into(), ..self }
    }

    fn count_recorded_parts(&self) -> usize {
        self.codewords.iter().map(Codeword::count_recorded_parts).sum()
    }

    pub fn has_unsaved_recovery(&self) -> bool {
        self.count_recorded_parts() > self.indexed_part_count.load(Ordering::Relaxed)
    }

    /// Syncs the recovery pieces, and then lists them for the next process. A failure only costs their encoding then.
    pub fn save_recovery(&self) {
        self.indexed_part_count.store(self.count_recorded_parts(), Ordering::Relaxed);
        let records = Vec::from_iter(self.codewords.iter().map(Codeword::list_records));
        let Some(file) = lock_mutex(&self.recovery_file).clone() else { return };
        let index = file.skip_bytes(self.get_index_offset());
        if let Err(error) = file.sync_data().and_then(|()| write_index(&index, &self.encoding_hash, &records)) {
            tracing::warn!(%error, "cannot store the index of a clip's recovery pieces");
        }
    }

    fn get_code_offset(&self, segment: usize) -> u64 {
        let Manifest { geometry, code_piece_count, .. } = self.file.manifest;
        u64::from(self.map.divide_prefix(code_piece_count)[..segment].iter().sum::<u32>()) * geometry.piece_bytes()
    }

    fn get_index_offset(&self) -> u64 {
        self.get_code_offset(self.codewords.len())
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Relaxed)
    }

    /// Returns true once. That caller must call [`Self::close_files`].
    pub fn mark_closed(&self) -> bool {
        !self.is_closed.swap(true, Ordering::Relaxed)
    }

    /// Frees the clip's descriptors. Each later read opens a file.
    pub fn close_files(&self, store: &Store) {
        let recovery_file = lock_mutex(&self.recovery_file).clone();
        recovery_file
            .iter()
            .chain([&self.file.pieces])
            .for_each(|region| store.close_region(&self.encoding_hash, region));
    }

    /// Withdraws this copy from service, unless `cause` is only the lack of a file descriptor.
    pub fn report_damage(&self, cause: Damage) -> StoreError {
        let error = StoreError::Damaged(self.encoding_hash, cause);
        if !error.is_file_limit() && !self.is_damaged.swap(true, Ordering::Relaxed) {
            self.inventory.record_damage(self.encoding_hash, &error);
        }
        error
    }

    /// Returns the blocks that are not loaded for those of `pieces` that are within the code, in segment order.
    pub fn find_missing_blocks(&self, pieces: &[PieceIndex], purpose: Purpose) -> PerSegment<BlockList> {
        let mut masks = [0u32; MAX_SEGMENTS];
        for &piece in pieces.iter().filter(|&&piece| u32::from(piece) < self.file.manifest.code_piece_count) {
            let (segment, local_piece) = self.map.locate_piece(piece);
            masks[segment] |= 1 << self.codewords[segment].locate_piece(local_piece).0;
        }
        let list_blocks = |(segment, codeword): (usize, &Codeword)| {
            let blocks = (0..u32::BITS as usize).filter(|block| masks[segment] & (1 << block) != 0);
            BlockList { segment, blocks: blocks.filter(|&block| !codeword.is_block_loaded(block, purpose)).collect() }
        };
        self.codewords.iter().enumerate().map(list_blocks).filter(|list| !list.blocks.is_empty()).collect()
    }

    pub fn get_segment_bytes(&self, segment: usize) -> u64 {
        self.codewords[segment].manifest.size_bytes
    }

    pub fn load_blocks(&self, list: &BlockList, purpose: Purpose, store: &Store) -> Result<(), StoreError> {
        let (codeword, segment) = (&self.codewords[list.segment], list.segment);
        match codeword.load_blocks(&list.blocks, |pieces| self.allocate_pieces(segment, pieces, store)) {
            Err(StoreError::Damaged(_, cause)) => return Err(self.report_damage(cause)),
            result => result?,
        }
        for &block in list.blocks.iter().filter(|_| purpose == Purpose::Fill) {
            let get_piece = |local_piece| self.map.get_piece(segment, local_piece);
            codeword.compute_digests(block, get_piece).map_err(|cause| self.report_damage(cause))?;
        }
        Ok(())
    }

    /// Reads and verifies all source pieces.
    pub fn verify_source(&self, store: &Store) -> Result<(), StoreError> {
        let mut lists = (0..self.codewords.len()).map(|segment| BlockList { segment, blocks: vec![0] });
        lists.try_for_each(|list| self.load_blocks(&list, Purpose::Fetch, store))
    }

    fn allocate_pieces(&self, segment: usize, pieces: Range<u32>, store: &Store) -> Result<Region, StoreError> {
        let Manifest { geometry, size_bytes, .. } = self.file.manifest;
        let get_offset = |piece: u32| self.get_code_offset(segment) + u64::from(piece) * geometry.piece_bytes();
        let mut file = lock_mutex(&self.recovery_file);
        if file.is_none() && size_bytes >= MIN_PRE_ENCODED_BYTES {
            *file = store.open_recovery_file(&self.encoding_hash, true).ok();
        }
        let region = store.allocate_scratch(&mut file, get_offset(pieces.start)..get_offset(pieces.end))?;
        drop(file);
        if self.is_closed.load(Ordering::Relaxed) {
            self.close_files(store);
        }
        Ok(region)
    }

    /// Appends `byte_count` bytes, which `read` fills from the codeword that has `piece`.
    fn append_bytes(
        &self,
        piece: PieceIndex,
        byte_count: usize,
        output: &mut Vec<u8>,
        read: impl FnOnce(&Codeword, PieceIndex, &mut [u8]) -> Result<(), Damage>,
    ) -> Result<(), DamagedPiece> {
        let ((segment, local_piece), start) = (self.map.locate_piece(piece), output.len());
        output.resize(start + byte_count, 0);
        read(&self.codewords[segment], local_piece, &mut output[start..]).map_err(|cause| {
            self.report_damage(cause);
            DamagedPiece
        })
    }

    pub fn get_piece_digest(&self, piece: PieceIndex) -> [u8; 32] {
        let (segment, local_piece) = self.map.locate_piece(piece);
        self.codewords[segment].get_piece_digest(local_piece)
    }
}

impl ClipPieces for StoredClip {
    fn get_manifest(&self) -> &Manifest {
        &self.file.manifest
    }

    fn append_piece(&self, piece: PieceIndex, output: &mut Vec<u8>) -> Result<(), DamagedPiece> {
        self.append_bytes(piece, self.file.manifest.geometry.piece_bytes() as usize, output, Codeword::read_piece)
    }

    fn append_unchecked_symbols(
        &self,
        piece: PieceIndex,
        stripes: Range<StripeIndex>,
        output: &mut Vec<u8>,
    ) -> Result<(), DamagedPiece> {
        let byte_count = stripes.len() * self.file.manifest.geometry.symbol_bytes as usize;
        self.append_bytes(piece, byte_count, output, |codeword, piece, output| {
            codeword.read_unchecked_symbols(piece, stripes.start, output)
        })
    }
}
