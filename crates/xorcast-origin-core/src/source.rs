//! Where the state machine reads pieces.

use std::sync::{Arc, OnceLock};
use std::task::Poll;

use rustc_hash::FxHashMap;
use xorcast_coding::{Coder, ManifestError, build_manifest, hash_encoding};
use xorcast_proto::{FetchRejection, Geometry, Hash, Manifest, PieceIndex, Playback};

use crate::ChunkRead;
use crate::clip_pieces::{ClipPieces, DamagedPiece};

pub trait PieceSource {
    type Clip: ClipPieces;

    /// Whether a read can block. The state machine then reads only through [`Self::start_read`].
    const IS_BLOCKING: bool = false;

    /// Runs `read` on another thread.
    fn start_read(&mut self, read: ChunkRead<Self::Clip>) {
        read.run();
    }

    /// Returns the clip once those of `pieces` that are within its code are ready to be read.
    /// The state machine polls a pending clip again every few milliseconds.
    fn poll_clip(
        &mut self,
        encoding_hash: &Hash,
        pieces: &[PieceIndex],
    ) -> Poll<Result<Arc<Self::Clip>, FetchRejection>>;
}

/// A clip in memory. The first read encodes its whole code.
pub struct MemoryClip {
    manifest: Manifest,
    clip: Vec<u8>,
    code: OnceLock<Vec<u8>>,
}

impl MemoryClip {
    pub fn new(clip: Vec<u8>, geometry: Geometry, playback: Option<Playback>) -> Result<Self, ManifestError> {
        Ok(Self { manifest: build_manifest(&clip, geometry, playback)?, clip, code: OnceLock::new() })
    }

    #[inline]
    pub fn get_piece(&self, piece: PieceIndex) -> &[u8] {
        let encode = || Coder::default().encode_pieces(&self.manifest, &self.clip, 0..self.manifest.code_piece_count);
        let piece_bytes = self.manifest.geometry.piece_bytes() as usize;
        &self.code.get_or_init(encode)[usize::from(piece) * piece_bytes..][..piece_bytes]
    }
}

impl ClipPieces for MemoryClip {
    fn get_manifest(&self) -> &Manifest {
        &self.manifest
    }

    fn append_piece(&self, piece: PieceIndex, output: &mut Vec<u8>) -> Result<(), DamagedPiece> {
        output.extend_from_slice(self.get_piece(piece));
        Ok(())
    }
}

/// A source for simulations and tests.
#[derive(Clone, Default)]
pub struct MemorySource(FxHashMap<Hash, Arc<MemoryClip>>);

impl MemorySource {
    pub fn insert_clip(&mut self, clip: Arc<MemoryClip>) {
        self.0.insert(hash_encoding(&clip.manifest), clip);
    }
}

impl PieceSource for MemorySource {
    type Clip = MemoryClip;

    fn poll_clip(&mut self, encoding_hash: &Hash, _: &[PieceIndex]) -> Poll<Result<Arc<MemoryClip>, FetchRejection>> {
        Poll::Ready(self.0.get(encoding_hash).cloned().ok_or(FetchRejection::UnknownClip))
    }
}
