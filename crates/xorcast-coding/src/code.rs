//! The rateless systematic Reed-Solomon code: a piece's bytes depend only on the clip and the piece's index.

mod backend;
mod field;
#[cfg(any(target_arch = "aarch64", target_arch = "x86_64"))]
mod kernel;
mod locator;
mod matrix;
mod operation;
#[cfg(any(target_arch = "aarch64", target_arch = "x86_64"))]
mod simd128;
mod transform;
#[cfg(target_arch = "x86_64")]
mod x86;

use std::ops::Range;

use xorcast_proto::{Manifest, PieceIndex, PieceSet, StripeIndex};

pub use self::backend::Backend;
pub use self::locator::{ErrorLocator, FingerprintKey};
use self::matrix::Matrix;
use self::transform::Shape;
use crate::{get_stripe_range, hash_bytes, read_segment};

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
/// Every method requires a manifest that passes [`crate::validate_manifest`]. A method that takes one stripe requires
/// the manifest of one codeword, from [`Manifest::extract_segment`].
#[derive(Default)]
pub struct Coder {
    backend: Backend,
    matrices: [Matrix; 2],
}

impl Coder {
    pub fn with_backend(backend: Backend) -> Self {
        Self { backend, matrices: Default::default() }
    }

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
        let symbol_bytes = manifest.geometry.symbol_bytes as usize;
        let mut output = vec![0; pieces.len() * symbol_bytes];
        self.encode_stripe_into(manifest, stripe_bytes, pieces.clone(), &mut output, symbol_bytes);
        pieces.zip(output.chunks(symbol_bytes)).for_each(|(piece, symbol)| emit(piece as PieceIndex, symbol));
    }

    /// Like [`Self::encode_stripe`], but writes the symbols to `output`, `stride` bytes apart, without a copy.
    pub fn encode_stripe_into(
        &mut self,
        manifest: &Manifest,
        stripe_bytes: &[u8],
        pieces: Range<u32>,
        output: &mut [u8],
        stride: usize,
    ) {
        assert!(pieces.end <= manifest.code_piece_count, "pieces {pieces:?} exceed the code length");
        let (shape, start, end) = (Shape::new(manifest), pieces.start as usize, pieces.end as usize);
        let whole_symbols = stripe_bytes.chunks_exact(shape.symbol_bytes);
        let [tail, zeros] = [whole_symbols.remainder(), &[]].map(|bytes| pad_symbol(bytes, shape.symbol_bytes));
        let source = whole_symbols.chain([&tail[..]]).chain(std::iter::repeat(&zeros[..])).take(shape.source_count);
        for (symbol, target) in source.clone().take(end).skip(start).zip(output.chunks_mut(stride)) {
            target[..shape.symbol_bytes].copy_from_slice(symbol);
        }
        let recovery_pieces = start.max(shape.source_count)..end;
        if !recovery_pieces.is_empty() {
            let output = &mut output[(recovery_pieces.start - start) * stride..];
            self.compute_recovery_symbols(shape, source, recovery_pieces, output, stride);
        }
    }

    /// Returns the bytes of `pieces`, one whole piece after another. `clip` is the whole file, and can have segments.
    pub fn encode_pieces(&mut self, manifest: &Manifest, clip: &[u8], pieces: Range<u32>) -> Vec<u8> {
        let (map, piece_bytes) = (manifest.build_piece_map(), manifest.geometry.piece_bytes() as usize);
        if map.segment_count() == 1 {
            return self.encode_codeword(manifest, &read_segment(manifest, clip, 0), pieces);
        }
        let mut output = vec![0; pieces.len() * piece_bytes];
        let local_ranges = map.divide_prefix(pieces.start).into_iter().zip(map.divide_prefix(pieces.end));
        for (segment, (start, end)) in local_ranges.enumerate() {
            let bytes = read_segment(manifest, clip, segment);
            let encoded = self.encode_codeword(&manifest.extract_segment(segment), &bytes, start..end);
            for (local_piece, bytes) in (start..end).zip(encoded.chunks(piece_bytes)) {
                let position = usize::from(map.get_piece(segment, local_piece as PieceIndex)) - pieces.start as usize;
                output[position * piece_bytes..][..piece_bytes].copy_from_slice(bytes);
            }
        }
        output
    }

    fn encode_codeword(&mut self, manifest: &Manifest, bytes: &[u8], pieces: Range<u32>) -> Vec<u8> {
        let piece_bytes = manifest.geometry.piece_bytes() as usize;
        let mut output = vec![0; pieces.len() * piece_bytes];
        for stripe in 0..manifest.geometry.stripe_count {
            let offset = output.len().min(usize::from(stripe) * manifest.geometry.symbol_bytes as usize);
            let stripe_bytes = &bytes[get_stripe_range(manifest, stripe)];
            self.encode_stripe_into(manifest, stripe_bytes, pieces.clone(), &mut output[offset..], piece_bytes);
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
        self.decode_unverified_stripe(manifest, stripe, symbols, output)?;
        if manifest.stripe_hashes.get(usize::from(stripe)) != Some(&hash_bytes(output)) {
            return Err(DecodeError::StripeHashMismatch { stripe });
        }
        Ok(())
    }

    /// Like [`Self::decode_stripe`], but checks no hash.
    pub fn decode_unverified_stripe(
        &mut self,
        manifest: &Manifest,
        stripe: StripeIndex,
        symbols: impl IntoIterator<Item = (PieceIndex, impl AsRef<[u8]>)>,
        output: &mut [u8],
    ) -> Result<(), DecodeError> {
        assert_eq!(output.len(), get_stripe_range(manifest, stripe).len(), "output must fit stripe {stripe}");
        let selected = select_symbols(manifest, stripe, symbols)?;
        let symbols: Vec<_> = selected.iter().map(|(piece, symbol)| (*piece, symbol.as_ref())).collect();
        for &(piece, symbol) in &symbols {
            if let Some(target) = output.chunks_mut(symbol.len()).nth(piece.into()) {
                target.copy_from_slice(&symbol[..target.len()]);
            }
        }
        self.restore_source_symbols(Shape::new(manifest), &symbols, output);
        Ok(())
    }
}

fn pad_symbol(bytes: &[u8], symbol_bytes: usize) -> Vec<u8> {
    let mut symbol = bytes.to_vec();
    symbol.resize(symbol_bytes, 0);
    symbol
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
