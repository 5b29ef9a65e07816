//! The interface through which the state machine reads one clip.

use std::ops::Range;

use xorcast_proto::{Manifest, PieceIndex, StripeIndex};

/// The encoded pieces of one clip.
pub trait ClipPieces {
    fn get_manifest(&self) -> &Manifest;

    /// Appends the bytes of a piece for which [`PieceSource::poll_clip`] has returned this clip.
    /// After an error, `output` is unspecified, and the source must stop returning this copy of the clip.
    fn append_piece(&self, piece: PieceIndex, output: &mut Vec<u8>) -> Result<(), DamagedPiece>;

    /// Like [`Self::append_piece`] for the symbols in `stripes`, but need not detect damage.
    fn append_unchecked_symbols(
        &self,
        piece: PieceIndex,
        stripes: Range<StripeIndex>,
        output: &mut Vec<u8>,
    ) -> Result<(), DamagedPiece> {
        self.append_symbols(piece, stripes, output)
    }

    /// Like [`Self::append_piece`] for the symbols in `stripes`. It reads the whole piece.
    fn append_symbols(
        &self,
        piece: PieceIndex,
        stripes: Range<StripeIndex>,
        output: &mut Vec<u8>,
    ) -> Result<(), DamagedPiece> {
        let (start, symbol_bytes) = (output.len(), self.get_manifest().geometry.symbol_bytes as usize);
        self.append_piece(piece, output)?;
        output.truncate(start + usize::from(stripes.end) * symbol_bytes);
        output.drain(start..start + usize::from(stripes.start) * symbol_bytes);
        Ok(())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DamagedPiece;
