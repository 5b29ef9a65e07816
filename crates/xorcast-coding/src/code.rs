//! The rateless systematic Reed-Solomon code: a piece's bytes depend only on the clip and the piece's index.

use std::ops::Range;

use reed_solomon_simd::engine::DefaultEngine;
use reed_solomon_simd::rate::{DecoderWork, EncoderWork, LowRateDecoder, LowRateEncoder, RateDecoder, RateEncoder};
use xorcast_proto::{Manifest, PieceIndex, PieceSet, StripeIndex};

use crate::{get_stripe_range, hash_bytes};

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error("stripe {stripe} has {actual} distinct symbols; decoding needs {expected}")]
    TooFewSymbols { stripe: StripeIndex, expected: usize, actual: usize },
    #[error("a symbol of piece {piece} has {actual} bytes; expected {expected}")]
    InvalidSymbolLength { piece: PieceIndex, expected: usize, actual: usize },
    #[error("piece index {piece} is not below the code length {code_piece_count}")]
    InvalidPieceIndex { piece: PieceIndex, code_piece_count: u32 },
    #[error("decoded stripe {stripe} does not match the manifest's hash")]
    StripeHashMismatch { stripe: StripeIndex },
}

/// Reusable work buffers. A new coder allocates nothing; drop it to release the buffers.
///
/// Every method requires a manifest that passes [`crate::validate_manifest`].
#[derive(Default)]
pub struct Coder {
    encoder_work: Option<EncoderWork>,
    decoder_work: Option<DecoderWork>,
}

const VALID: &str = "the manifest is valid";

impl Coder {
    /// Calls `emit` with the symbol of each of `pieces`, in ascending order. `stripe_bytes` is the clip's
    /// [`get_stripe_range`].
    ///
    /// # Panics
    /// If `pieces` exceeds the manifest's `code_piece_count`.
    pub fn encode_stripe(
        &mut self,
        manifest: &Manifest,
        stripe_bytes: &[u8],
        pieces: Range<u32>,
        mut emit: impl FnMut(PieceIndex, &[u8]),
    ) {
        assert!(pieces.end <= manifest.code_piece_count, "pieces {pieces:?} exceed the code length");
        let (source_count, symbol_bytes) = (manifest.source_piece_count, manifest.geometry.symbol_bytes as usize);
        let mut padded = stripe_bytes.to_vec();
        padded.resize(source_count as usize * symbol_bytes, 0);
        for piece in pieces.start..pieces.end.min(source_count) {
            emit(piece as PieceIndex, &padded[piece as usize * symbol_bytes..][..symbol_bytes]);
        }
        if pieces.end <= source_count {
            return;
        }
        let (recovery_count, work) = ((pieces.end - source_count) as usize, self.encoder_work.take());
        let mut encoder =
            LowRateEncoder::new(source_count as usize, recovery_count, symbol_bytes, DefaultEngine::new(), work)
                .expect(VALID);
        padded.chunks(symbol_bytes).for_each(|symbol| encoder.add_original_shard(symbol).expect(VALID));
        let result = encoder.encode().expect(VALID);
        for piece in pieces.start.max(source_count)..pieces.end {
            emit(piece as PieceIndex, result.recovery((piece - source_count) as usize).expect(VALID));
        }
        drop(result);
        self.encoder_work = Some(encoder.into_parts().1);
    }

    /// Returns the bytes of `pieces`, one whole piece after another.
    pub fn encode_pieces(&mut self, manifest: &Manifest, clip: &[u8], pieces: Range<u32>) -> Vec<u8> {
        let piece_bytes = manifest.geometry.piece_bytes() as usize;
        let mut output = vec![0; pieces.len() * piece_bytes];
        for stripe in 0..manifest.geometry.stripe_count {
            self.encode_stripe(manifest, &clip[get_stripe_range(manifest, stripe)], pieces.clone(), |piece, symbol| {
                let piece_offset = (usize::from(piece) - pieces.start as usize) * piece_bytes;
                output[piece_offset + usize::from(stripe) * symbol.len()..][..symbol.len()].copy_from_slice(symbol);
            });
        }
        output
    }

    /// Decodes `stripe` from the first `k` distinct `symbols` into `output`, and checks the stripe's hash.
    /// After an error, the content of `output` is unspecified.
    ///
    /// # Panics
    /// If `output` is not as long as the stripe's [`get_stripe_range`].
    pub fn decode_stripe(
        &mut self,
        manifest: &Manifest,
        stripe: StripeIndex,
        symbols: impl IntoIterator<Item = (PieceIndex, impl AsRef<[u8]>)>,
        output: &mut [u8],
    ) -> Result<(), DecodeError> {
        assert_eq!(output.len(), get_stripe_range(manifest, stripe).len(), "output must fit stripe {stripe}");
        let (source_count, symbol_bytes) =
            (manifest.source_piece_count as usize, manifest.geometry.symbol_bytes as usize);
        let symbols = select_symbols(manifest, stripe, symbols)?;
        let mut write_symbol = |index: usize, symbol: &[u8]| {
            if let Some(target) = output.chunks_mut(symbol_bytes).nth(index) {
                target.copy_from_slice(&symbol[..target.len()]);
            }
        };
        symbols.iter().for_each(|(piece, symbol)| write_symbol(usize::from(*piece), symbol.as_ref()));
        let piece_end = symbols.iter().map(|(piece, _)| usize::from(*piece) + 1).max().unwrap_or(0);
        if piece_end > source_count {
            let work = self.decoder_work.take();
            let mut decoder =
                LowRateDecoder::new(source_count, piece_end - source_count, symbol_bytes, DefaultEngine::new(), work)
                    .expect(VALID);
            for (piece, symbol) in &symbols {
                match usize::from(*piece).checked_sub(source_count) {
                    Some(index) => decoder.add_recovery_shard(index, symbol).expect(VALID),
                    None => decoder.add_original_shard(usize::from(*piece), symbol).expect(VALID),
                }
            }
            decoder
                .decode()
                .expect(VALID)
                .restored_original_iter()
                .for_each(|(index, symbol)| write_symbol(index, symbol));
            self.decoder_work = Some(decoder.into_parts().1);
        }
        if manifest.stripe_hashes.get(usize::from(stripe)) != Some(&hash_bytes(output)) {
            return Err(DecodeError::StripeHashMismatch { stripe });
        }
        Ok(())
    }
}

/// Returns the first `k` distinct `symbols`.
fn select_symbols<S: AsRef<[u8]>>(
    manifest: &Manifest,
    stripe: StripeIndex,
    symbols: impl IntoIterator<Item = (PieceIndex, S)>,
) -> Result<Vec<(PieceIndex, S)>, DecodeError> {
    let (source_count, symbol_bytes) = (manifest.source_piece_count as usize, manifest.geometry.symbol_bytes as usize);
    let (mut selected, mut selected_pieces) = (Vec::with_capacity(source_count), PieceSet::default());
    for (piece, symbol) in symbols {
        if u32::from(piece) >= manifest.code_piece_count {
            return Err(DecodeError::InvalidPieceIndex { piece, code_piece_count: manifest.code_piece_count });
        }
        if symbol.as_ref().len() != symbol_bytes {
            return Err(DecodeError::InvalidSymbolLength {
                piece,
                expected: symbol_bytes,
                actual: symbol.as_ref().len(),
            });
        }
        if !selected_pieces.contains(piece) {
            selected_pieces.insert(piece);
            selected.push((piece, symbol));
            if selected.len() == source_count {
                return Ok(selected);
            }
        }
    }
    Err(DecodeError::TooFewSymbols { stripe, expected: source_count, actual: selected.len() })
}
