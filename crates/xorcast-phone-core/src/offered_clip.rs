//! A completed clip that the phone keeps, to send its pieces and to answer a repeated request.

use std::cell::Cell;
use std::io;
use std::sync::Arc;

use xorcast_coding::get_stripe_range;
use xorcast_proto::{ContentId, Manifest, PieceIndex, PieceMap, Signed, Timestamp};

use crate::Buffer;
use crate::codeword::Codeword;

/// The first `piece_count` recovery pieces of one codeword, stripe by stripe.
#[derive(Debug)]
pub(crate) struct RecoveryPieces {
    pub buffer: Arc<dyn Buffer>,
    pub piece_count: u32,
}

pub(crate) struct OfferedClip {
    pub content: ContentId,
    pub manifest: Arc<Signed<Manifest>>,
    pub clip: Arc<dyn Buffer>,
    map: PieceMap,
    codewords: Vec<Arc<Codeword>>,
    /// One element per segment, or none.
    pub recovery: Vec<RecoveryPieces>,
    /// The piece count to encode once the phone shares.
    pub pending_piece_count: Option<u32>,
    pub is_encoding: bool,
    /// The time of the last completion or order.
    pub last_used_at: Timestamp,
    /// The phone will delete the clip when the planner releases it.
    pub is_withdrawn: bool,
    /// A read of a piece has found damage.
    pub is_damaged: Cell<bool>,
}

impl OfferedClip {
    pub fn new(content: ContentId, manifest: Arc<Signed<Manifest>>, clip: Arc<dyn Buffer>) -> Self {
        let (map, codewords) = (manifest.payload.build_piece_map(), Codeword::list_all(&manifest.payload, &clip));
        let recovery = Vec::new();
        Self {
            content,
            manifest,
            clip,
            map,
            codewords,
            recovery,
            pending_piece_count: None,
            is_encoding: false,
            last_used_at: Timestamp(0),
            is_withdrawn: false,
            is_damaged: Cell::new(false),
        }
    }

    pub fn count_pieces(&self) -> u32 {
        let recovery_count: u32 = self.recovery.iter().map(|recovery| recovery.piece_count).sum();
        self.manifest.payload.source_piece_count + recovery_count
    }

    /// Returns whether dropping this frees the clip's storage, which the app or a download can also hold.
    pub fn is_reclaimable(&self) -> bool {
        self.clip.occupies_storage() && Arc::strong_count(&self.clip) == 1 + self.codewords.len()
    }

    /// Returns each codeword with its part of the version's first `piece_count` pieces.
    pub fn divide_pieces(&self, piece_count: u32) -> Vec<(Arc<Codeword>, u32)> {
        self.codewords.iter().cloned().zip(self.map.divide_prefix(piece_count)).collect()
    }

    /// Reads a piece whose index is below [`Self::count_pieces`].
    pub fn read_piece(&self, piece: PieceIndex, output: &mut [u8]) -> io::Result<()> {
        let result = self.read_symbols(piece, output);
        if result.as_ref().is_err_and(|error| error.kind() != io::ErrorKind::TimedOut) {
            self.is_damaged.set(true);
        }
        result
    }

    fn read_symbols(&self, piece: PieceIndex, output: &mut [u8]) -> io::Result<()> {
        let (segment, piece) = self.map.locate_piece(piece);
        let codeword = &self.codewords[segment];
        let manifest = &codeword.manifest;
        let symbol_bytes = manifest.geometry.symbol_bytes as usize;
        let recovery = self.recovery.get(segment).zip(u32::from(piece).checked_sub(manifest.source_piece_count));
        for (stripe, symbol) in (0..manifest.geometry.stripe_count).zip(output.chunks_mut(symbol_bytes)) {
            if let Some((recovery, recovery_index)) = recovery {
                let symbol_index = u64::from(stripe) * u64::from(recovery.piece_count) + u64::from(recovery_index);
                recovery.buffer.read_at(symbol_index * symbol_bytes as u64, symbol)?;
            } else {
                let range = get_stripe_range(manifest, stripe);
                let start = (range.start + usize::from(piece) * symbol_bytes).min(range.end);
                let (data, padding) = symbol.split_at_mut(symbol_bytes.min(range.end - start));
                codeword.read_at(start, data)?;
                padding.fill(0);
            }
        }
        Ok(())
    }
}
