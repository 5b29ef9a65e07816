//! One clip's pieces.
//!
//! A clip file holds the manifest's length (4 bytes, little-endian), its wire encoding, and the source pieces. Recovery
//! pieces are encoded on demand, in segments of a quarter of the source piece count, because placement uses between
//! none and 16 such segments of a clip.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, OnceLock};

use bytes::Bytes;
use rayon::prelude::*;
use xorcast_coding::{
    Coder, DIGEST_GROUP_LENGTH, PieceInput, digest_pieces, get_stripe_range, hash_bytes, validate_manifest,
};
use xorcast_origin_core::ClipPieces;
use xorcast_proto::{Hash, Manifest, PieceIndex, StripeIndex, wire};

use crate::lock_mutex;
use crate::store::{Store, StoreError};

/// Each parallel job allocates its own work buffers.
const MIN_STRIPES_PER_JOB: usize = 5;
/// Waking other threads costs more than it saves on less data.
const MIN_HASHED_BYTES_PER_JOB: usize = 4 << 20;

pub struct StoredClip {
    manifest: Manifest,
    source: Segment,
    recovery: Vec<OnceLock<Segment>>,
    is_damaged: AtomicBool,
}

/// Consecutive pieces with their digests.
struct Segment {
    first_piece: usize,
    data: Bytes,
    digests: Vec<[u8; 32]>,
    /// CRC-32 of each piece. The data is mapped, so it can change on disk after its verification.
    checksums: Vec<u32>,
}

impl Segment {
    fn new(manifest: &Manifest, first_piece: usize, data: Bytes) -> Self {
        let piece_bytes = manifest.geometry.piece_bytes() as usize;
        let inputs: Vec<_> = (first_piece..)
            .zip(data.chunks(piece_bytes))
            .map(|(piece, bytes)| PieceInput { encoding_hash: &manifest.clip_hash, piece: piece as PieceIndex, bytes })
            .collect();
        let groups = inputs.par_chunks(DIGEST_GROUP_LENGTH);
        let (digests, checksums) = groups
            .with_min_len(MIN_HASHED_BYTES_PER_JOB / (DIGEST_GROUP_LENGTH * piece_bytes))
            .flat_map_iter(|group| digest_pieces(group).into_iter().zip(group))
            .map(|(digest, input)| (digest, crc32fast::hash(input.bytes)))
            .unzip();
        Self { first_piece, data, digests, checksums }
    }
}

/// Returns the content of the file for `clip`.
pub fn build_clip_file(manifest: &Manifest, clip: &[u8]) -> Vec<u8> {
    let header = wire::encode_message(manifest);
    let pieces = Coder::default().encode_pieces(manifest, clip, 0..manifest.source_piece_count);
    [&(header.len() as u32).to_le_bytes(), &header[..], &pieces].concat()
}

fn parse_clip_file(file: &Bytes) -> Option<(Manifest, Bytes)> {
    let (header_bytes, remainder) = file.split_first_chunk()?;
    let (header, pieces) = remainder.split_at_checked(u32::from_le_bytes(*header_bytes) as usize)?;
    // A manifest of format version 1 ends before `playback`, whose absence is a zero byte.
    let manifest: Manifest =
        wire::decode_message(header).or_else(|_| wire::decode_message(&[header, &[0]].concat())).ok()?;
    validate_manifest(&manifest).ok()?;
    let is_complete = pieces.len() as u64 == u64::from(manifest.source_piece_count) * manifest.geometry.piece_bytes();
    is_complete.then(|| (manifest, file.slice_ref(pieces)))
}

impl StoredClip {
    /// Parses a clip file and verifies it against `clip_hash`.
    pub fn open(clip_hash: &Hash, file: &Bytes) -> Result<Self, StoreError> {
        let parsed = parse_clip_file(file).filter(|(manifest, _)| manifest.clip_hash == *clip_hash);
        let (manifest, pieces) = parsed.ok_or(StoreError::Damaged(*clip_hash))?;
        let mut clip = Self {
            source: Segment::new(&manifest, 0, pieces),
            recovery: Vec::new(),
            is_damaged: false.into(),
            manifest,
        };
        let recovery_count = (clip.manifest.code_piece_count - clip.manifest.source_piece_count) as usize;
        clip.recovery.resize_with(recovery_count.div_ceil(clip.count_segment_pieces()), OnceLock::new);
        clip.visit_stripes(|_, _, _| {})?;
        Ok(clip)
    }

    /// Returns the clip's own bytes, verified.
    pub fn read_content(&self) -> Result<Bytes, StoreError> {
        let content = Mutex::new(vec![0; self.manifest.size_bytes as usize]);
        self.visit_stripes(|_, stripe, bytes| {
            lock_mutex(&content)[get_stripe_range(&self.manifest, stripe)].copy_from_slice(bytes)
        })?;
        Ok(std::mem::take(&mut *lock_mutex(&content)).into())
    }

    /// Verifies each stripe with its padding, and passes its bytes to `visit`. Stripes run in parallel.
    fn visit_stripes(&self, visit: impl Fn(&mut Coder, StripeIndex, &[u8]) + Sync) -> Result<(), StoreError> {
        let (manifest, geometry) = (&self.manifest, self.manifest.geometry);
        let symbol_bytes = geometry.symbol_bytes as usize;
        let stripes = (0..geometry.stripe_count).into_par_iter().with_min_len(MIN_STRIPES_PER_JOB);
        stripes.try_for_each_init(<(Coder, Vec<u8>)>::default, |(coder, buffer), stripe| {
            buffer.clear();
            buffer.reserve(manifest.source_piece_count as usize * symbol_bytes);
            for piece in self.source.data.chunks(geometry.piece_bytes() as usize) {
                buffer.extend_from_slice(&piece[usize::from(stripe) * symbol_bytes..][..symbol_bytes]);
            }
            let (bytes, padding) = buffer.split_at(get_stripe_range(manifest, stripe).len());
            if hash_bytes(bytes) != manifest.stripe_hashes[usize::from(stripe)] || padding.iter().any(|&byte| byte != 0)
            {
                return Err(StoreError::Damaged(manifest.clip_hash));
            }
            visit(coder, stripe, bytes);
            Ok(())
        })
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Relaxed)
    }

    fn count_segment_pieces(&self) -> usize {
        (self.manifest.source_piece_count as usize).div_ceil(4).max(16)
    }

    fn get_segment_index(&self, piece: PieceIndex) -> Option<usize> {
        Some(usize::from(piece).checked_sub(self.manifest.source_piece_count as usize)? / self.count_segment_pieces())
    }

    fn get_segment(&self, piece: PieceIndex) -> &Segment {
        let get_recovery = |index: usize| self.recovery[index].get().expect("the piece has been encoded");
        self.get_segment_index(piece).map_or(&self.source, get_recovery)
    }

    pub fn get_piece_digest(&self, piece: PieceIndex) -> [u8; 32] {
        let segment = self.get_segment(piece);
        segment.digests[usize::from(piece) - segment.first_piece]
    }

    /// Returns the first run of consecutive segments that `pieces` need and that are not encoded yet.
    pub fn find_missing_segments(&self, pieces: &[PieceIndex]) -> Option<Range<usize>> {
        let mut is_missing = vec![false; self.recovery.len()];
        for index in pieces.iter().filter_map(|&piece| self.get_segment_index(piece)) {
            if let Some(segment) = self.recovery.get(index) {
                is_missing[index] = segment.get().is_none();
            }
        }
        let start = is_missing.iter().position(|&is_missing| is_missing)?;
        Some(start..start + is_missing[start..].iter().take_while(|&&is_missing| is_missing).count())
    }

    /// Makes those of `pieces` that are within the code readable.
    pub fn encode_pieces(&self, pieces: &[PieceIndex], store: &Store) -> Result<(), StoreError> {
        let manifest = &self.manifest;
        let get_first_piece = |segment: usize| {
            (manifest.source_piece_count + (segment * self.count_segment_pieces()) as u32)
                .min(manifest.code_piece_count)
        };
        while let Some(segments) = self.find_missing_segments(pieces) {
            let data = self.encode_range(get_first_piece(segments.start)..get_first_piece(segments.end))?;
            let data = store.cache_data(data)?;
            let segment_bytes = self.count_segment_pieces() * manifest.geometry.piece_bytes() as usize;
            for (index, bytes) in segments.zip(data.chunks(segment_bytes)) {
                let segment = Segment::new(manifest, get_first_piece(index) as usize, data.slice_ref(bytes));
                self.recovery[index].get_or_init(|| segment);
            }
        }
        Ok(())
    }

    fn encode_range(&self, pieces: Range<u32>) -> Result<Vec<u8>, StoreError> {
        let piece_bytes = self.manifest.geometry.piece_bytes() as usize;
        let mut data = vec![0; pieces.len() * piece_bytes];
        let outputs: Vec<_> = data.chunks_mut(piece_bytes).map(Mutex::new).collect();
        self.visit_stripes(|coder, stripe, bytes| {
            coder.encode_stripe(&self.manifest, bytes, pieces.clone(), |piece, symbol| {
                let mut output = lock_mutex(&outputs[usize::from(piece) - pieces.start as usize]);
                output[usize::from(stripe) * symbol.len()..][..symbol.len()].copy_from_slice(symbol);
            });
        })?;
        Ok(data)
    }
}

impl ClipPieces for StoredClip {
    fn get_manifest(&self) -> &Manifest {
        &self.manifest
    }

    fn is_piece_intact(&self, piece: PieceIndex) -> bool {
        let segment = self.get_segment(piece);
        let is_intact =
            crc32fast::hash(self.get_piece(piece)) == segment.checksums[usize::from(piece) - segment.first_piece];
        if !is_intact && !self.is_damaged.swap(true, Ordering::Relaxed) {
            tracing::error!(piece, error = %StoreError::Damaged(self.manifest.clip_hash), "a piece fails its checksum");
        }
        is_intact
    }

    fn get_piece(&self, piece: PieceIndex) -> &[u8] {
        let (segment, piece_bytes) = (self.get_segment(piece), self.manifest.geometry.piece_bytes() as usize);
        &segment.data[(usize::from(piece) - segment.first_piece) * piece_bytes..][..piece_bytes]
    }
}
