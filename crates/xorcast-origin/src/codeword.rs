//! The pieces of one segment, in blocks that are prepared on demand.
//!
//! Block 0 is the source pieces. Each later block has a quarter as many recovery pieces, because placement uses between
//! none and 16 such blocks. Piece indexes here are those of the codeword.

use std::ops::Range;
use std::sync::OnceLock;

use rayon::prelude::*;
use xorcast_coding::{Coder, digest_piece, get_stripe_range};
use xorcast_proto::{Hash, Manifest, PieceIndex, StripeIndex};

use crate::recovery_index::BlockRecord;
use crate::region::Region;
use crate::store_error::{Damage, StoreError};
use crate::stripes::{StripeGroup, list_groups};

/// Pieces that one read takes for hashing.
const DIGEST_GROUP_LENGTH: usize = 16;
/// Waking other threads costs more than it saves on less data.
const MIN_HASHED_BYTES_PER_JOB: usize = 4 << 20;

/// What a reader needs of its pieces.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Fetch,
    /// Also the digests, which take longer than the encoding.
    Fill,
}

pub struct Codeword {
    pub manifest: Manifest,
    encoding_hash: Hash,
    source: Region,
    /// The segment's part of the version's code.
    piece_count: u32,
    blocks: Vec<OnceLock<Block>>,
    /// What an earlier process has recorded of block 0, which still needs its verification.
    source_record: Option<BlockRecord>,
}

struct Block {
    region: Region,
    /// CRC-32 of each piece, taken from verified bytes. The disk's content can change afterwards.
    checksums: Vec<u32>,
    digests: OnceLock<Vec<[u8; 32]>>,
}

impl Block {
    /// Fills `output` with the pieces from `index` on.
    fn read_pieces(&self, index: usize, piece_bytes: usize, output: &mut [u8]) -> Result<(), Damage> {
        self.region.read_bytes((index * piece_bytes) as u64, output)?;
        let mut pieces = output.chunks(piece_bytes).zip(&self.checksums[index..]);
        if pieces.all(|(bytes, &checksum)| crc32fast::hash(bytes) == checksum) { Ok(()) } else { Err(Damage::Checksum) }
    }
}

impl Codeword {
    pub fn new(encoding_hash: Hash, (manifest, source): (Manifest, Region), piece_count: u32) -> Self {
        let mut codeword =
            Self { manifest, encoding_hash, source, piece_count, blocks: Vec::new(), source_record: None };
        let block_count = codeword.locate_piece((piece_count - 1) as PieceIndex).0 + 1;
        codeword.blocks.resize_with(block_count, OnceLock::new);
        codeword
    }

    fn piece_bytes(&self) -> usize {
        self.manifest.geometry.piece_bytes() as usize
    }

    fn count_recovery_block_pieces(&self) -> u32 {
        self.manifest.source_piece_count.div_ceil(4).max(16)
    }

    /// Returns the block of `piece`, and its index in that block.
    pub fn locate_piece(&self, piece: PieceIndex) -> (usize, usize) {
        let block_length = self.count_recovery_block_pieces();
        match u32::from(piece).checked_sub(self.manifest.source_piece_count) {
            Some(index) => (1 + (index / block_length) as usize, (index % block_length) as usize),
            None => (0, piece.into()),
        }
    }

    fn get_first_piece(&self, block: usize) -> u32 {
        let get_offset = |index: usize| index as u32 * self.count_recovery_block_pieces();
        block
            .checked_sub(1)
            .map_or(0, |index| self.manifest.source_piece_count + get_offset(index))
            .min(self.piece_count)
    }

    pub fn is_block_loaded(&self, block: usize, purpose: Purpose) -> bool {
        self.blocks[block].get().is_some_and(|block| purpose == Purpose::Fetch || block.digests.get().is_some())
    }

    fn get_block(&self, block: usize) -> &Block {
        self.blocks[block].get().expect("the block has been loaded")
    }

    pub fn read_piece(&self, piece: PieceIndex, output: &mut [u8]) -> Result<(), Damage> {
        let (block, index) = self.locate_piece(piece);
        self.get_block(block).read_pieces(index, output.len(), output)
    }

    /// Fills `output` with the piece's symbols from `first_stripe` on. The checksum covers only the whole piece.
    pub fn read_unchecked_symbols(
        &self,
        piece: PieceIndex,
        first_stripe: StripeIndex,
        output: &mut [u8],
    ) -> Result<(), Damage> {
        let (block, index) = self.locate_piece(piece);
        let offset =
            index * self.piece_bytes() + usize::from(first_stripe) * self.manifest.geometry.symbol_bytes as usize;
        Ok(self.get_block(block).region.read_bytes(offset as u64, output)?)
    }

    pub fn get_piece_digest(&self, piece: PieceIndex) -> [u8; 32] {
        let (block, index) = self.locate_piece(piece);
        self.get_block(block).digests.get().expect("the block has been loaded for a fill")[index]
    }

    /// Loads `blocks`, which are in ascending order. `allocate` returns the storage for a range of recovery pieces.
    pub fn load_blocks(
        &self,
        blocks: &[usize],
        allocate: impl Fn(Range<u32>) -> Result<Region, StoreError>,
    ) -> Result<(), StoreError> {
        let missing = Vec::from_iter(blocks.iter().copied().filter(|&block| self.blocks[block].get().is_none()));
        if missing == [0] {
            return self.run_pass(None);
        }
        let recovery = missing.strip_prefix(&[0]).unwrap_or(&missing);
        recovery.chunk_by(|first, second| first + 1 == *second).try_for_each(|run| {
            let pieces = self.get_first_piece(run[0])..self.get_first_piece(run[0] + run.len());
            self.run_pass(Some((allocate(pieces.clone())?, pieces)))
        })
    }

    /// Verifies the source pieces, and writes the recovery pieces of `output`, which are whole blocks.
    fn run_pass(&self, output: Option<(Region, Range<u32>)>) -> Result<(), StoreError> {
        let (manifest, geometry) = (&self.manifest, self.manifest.geometry);
        let output_count = output.as_ref().map_or(0, |(_, pieces)| pieces.len() as u32);
        let [mut source, mut recovery] =
            [manifest.source_piece_count, output_count].map(|count| StripeGroup::new(geometry, count));
        for stripes in list_groups(geometry, manifest.source_piece_count + output_count) {
            let read = source.read_source(manifest, &self.source, stripes.clone());
            read.map_err(|cause| StoreError::Damaged(self.encoding_hash, cause))?;
            let Some((region, pieces)) = &output else { continue };
            recovery.select_stripes(stripes);
            let stripes = source.iterate_stripes().zip(recovery.split_stripes());
            stripes.for_each_init(Coder::default, |coder, ((stripe, symbols), output)| {
                let bytes = &symbols[..get_stripe_range(manifest, stripe).len()];
                coder.encode_stripe_into(manifest, bytes, pieces.clone(), output, geometry.symbol_bytes as usize);
            });
            recovery.write_pieces(region).map_err(StoreError::Scratch)?;
        }
        let insert_block = |block: usize, region, checksums| {
            self.blocks[block].get_or_init(|| Block { region, checksums, digests: OnceLock::new() });
        };
        insert_block(0, self.source.clone(), source.into_checksums());
        if let Some(BlockRecord { checksums, digests: Some(digests), .. }) = &self.source_record
            && *checksums == self.get_block(0).checksums
        {
            self.get_block(0).digests.get_or_init(|| digests.clone());
        }
        if let Some((region, pieces)) = output {
            let (first_block, _) = self.locate_piece(pieces.start as PieceIndex);
            let block_length = self.count_recovery_block_pieces() as usize;
            for (index, checksums) in recovery.into_checksums().chunks(block_length).enumerate() {
                let offset = index * block_length * self.piece_bytes();
                insert_block(first_block + index, region.skip_bytes(offset as u64), checksums.to_vec());
            }
        }
        Ok(())
    }

    /// Returns the records of the loaded blocks, except those that a full disk has left in memory.
    pub fn list_records(&self) -> Vec<BlockRecord> {
        let build_record = |(index, block): (usize, &OnceLock<Block>)| match block.get() {
            Some(Block { region, checksums, digests }) => region.is_file().then(|| BlockRecord {
                block: index,
                checksums: checksums.clone(),
                digests: digests.get().cloned(),
            }),
            None => self.source_record.clone().filter(|_| index == 0),
        };
        self.blocks.iter().enumerate().filter_map(build_record).collect()
    }

    /// Loads the blocks of `records` without reading them. `code` is the storage of the whole codeword.
    pub fn restore_blocks(&mut self, records: Vec<BlockRecord>, code: &Region) {
        for record in records {
            match record {
                BlockRecord { block: 0, .. } => self.source_record = Some(record),
                BlockRecord { block, checksums, digests } => {
                    let region = code.skip_bytes(u64::from(self.get_first_piece(block)) * self.piece_bytes() as u64);
                    let digests = digests.map_or_else(OnceLock::new, OnceLock::from);
                    self.blocks[block] = Block { region, checksums, digests }.into();
                }
            }
        }
    }

    /// Returns a number that grows whenever [`Self::list_records`] gains something.
    pub fn count_recorded_parts(&self) -> usize {
        let count_parts = |block: &Block| 1 + usize::from(block.digests.get().is_some());
        let mut counts = self.blocks.iter().map(|block| block.get().map_or(0, count_parts));
        let restored_count = self.source_record.as_ref().map_or(0, |record| 1 + usize::from(record.digests.is_some()));
        counts.next().unwrap_or(0).max(restored_count) + counts.sum::<usize>()
    }

    /// Hashes the pieces of a loaded block. `get_version_piece` converts a piece index to the version's.
    pub fn compute_digests(
        &self,
        block_index: usize,
        get_version_piece: impl Fn(PieceIndex) -> PieceIndex + Sync,
    ) -> Result<(), Damage> {
        let (block, piece_bytes) = (self.get_block(block_index), self.piece_bytes());
        if block.digests.get().is_some() {
            return Ok(());
        }
        let (first_piece, encoding_hash) = (self.get_first_piece(block_index) as usize, &self.encoding_hash);
        let groups = block.checksums.par_chunks(DIGEST_GROUP_LENGTH).enumerate();
        let groups = groups.with_min_len(MIN_HASHED_BYTES_PER_JOB / (DIGEST_GROUP_LENGTH * piece_bytes));
        let digests = groups.map_init(Vec::new, |buffer, (group, checksums)| {
            let index = group * DIGEST_GROUP_LENGTH;
            buffer.resize(checksums.len() * piece_bytes, 0);
            block.read_pieces(index, piece_bytes, buffer)?;
            let digest = |(piece, bytes)| digest_piece(encoding_hash, get_version_piece(piece as PieceIndex), bytes);
            Ok(Vec::from_iter((first_piece + index..).zip(buffer.chunks(piece_bytes)).map(digest)))
        });
        let digests = digests.collect::<Result<Vec<_>, Damage>>()?.concat();
        block.digests.get_or_init(|| digests);
        Ok(())
    }
}
