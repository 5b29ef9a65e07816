//! A completed clip that the phone keeps, to send its pieces and to answer a repeated request.

use std::io;
use std::sync::Arc;

use xorcast_coding::get_stripe_range;
use xorcast_proto::{ContentId, Manifest, PieceIndex, Signed};

use crate::Buffer;

/// The first `piece_count` recovery pieces of a clip, stripe by stripe.
#[derive(Debug)]
pub(crate) struct RecoveryPieces {
    pub buffer: Arc<dyn Buffer>,
    pub piece_count: u32,
}

pub(crate) struct SeedClip {
    pub content: ContentId,
    pub manifest: Arc<Signed<Manifest>>,
    pub clip: Arc<dyn Buffer>,
    pub recovery: Option<RecoveryPieces>,
    /// The piece count to encode once the phone shares.
    pub pending_piece_count: Option<u32>,
    pub is_encoding: bool,
}

impl SeedClip {
    pub fn count_pieces(&self) -> u32 {
        self.manifest.payload.source_piece_count + self.recovery.as_ref().map_or(0, |recovery| recovery.piece_count)
    }

    /// Reads a piece whose index is below [`Self::count_pieces`].
    pub fn read_piece(&self, piece: PieceIndex, output: &mut [u8]) -> io::Result<()> {
        let manifest = &self.manifest.payload;
        let symbol_bytes = manifest.geometry.symbol_bytes as usize;
        let recovery = self.recovery.as_ref().zip(u32::from(piece).checked_sub(manifest.source_piece_count));
        for (stripe, symbol) in (0..manifest.geometry.stripe_count).zip(output.chunks_mut(symbol_bytes)) {
            if let Some((recovery, recovery_index)) = recovery {
                let symbol_index = u64::from(stripe) * u64::from(recovery.piece_count) + u64::from(recovery_index);
                recovery.buffer.read_at(symbol_index * symbol_bytes as u64, symbol)?;
            } else {
                let range = get_stripe_range(manifest, stripe);
                let start = (range.start + usize::from(piece) * symbol_bytes).min(range.end);
                let (data, padding) = symbol.split_at_mut(symbol_bytes.min(range.end - start));
                self.clip.read_at(start as u64, data)?;
                padding.fill(0);
            }
        }
        Ok(())
    }
}
