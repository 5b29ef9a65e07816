//! Properties of the Reed-Solomon code.

use proptest::prelude::*;
use reed_solomon_simd::engine::DefaultEngine;
use reed_solomon_simd::rate::{LowRateEncoder, RateEncoder};
use xorcast_coding::{Backend, Coder, DecodeError, build_manifest, generate_clip, get_stripe_range, verify_clip};
use xorcast_proto::{Geometry, MAX_SOURCE_PIECES, Manifest, PieceIndex};

struct EncodedClip {
    clip: Vec<u8>,
    manifest: Manifest,
    code: Vec<u8>,
    backend: Backend,
}

impl EncodedClip {
    fn new(size_bytes: usize, symbol_bytes: u32, stripe_count: u16) -> Self {
        let clip = generate_clip(1, "clip", 1, size_bytes);
        let manifest = build_manifest(&clip, Geometry { symbol_bytes, stripe_count }, None).unwrap();
        let code = Coder::default().encode_pieces(&manifest, &clip, 0..manifest.code_piece_count);
        Self { clip, manifest, code, backend: Backend::default() }
    }

    fn draw_pieces(&self, piece_end: u32, seed: u64) -> Vec<PieceIndex> {
        let mut pieces: Vec<_> = (0..piece_end).map(|piece| piece as PieceIndex).collect();
        fastrand::Rng::with_seed(seed).shuffle(&mut pieces);
        pieces.truncate(self.manifest.source_piece_count as usize);
        pieces
    }

    fn decode_from(&self, pieces: &[PieceIndex]) -> Result<Vec<u8>, DecodeError> {
        let Geometry { symbol_bytes, stripe_count } = self.manifest.geometry;
        let symbols: Vec<_> = self.code.chunks(symbol_bytes as usize).collect();
        let (mut coder, mut clip) = (Coder::with_backend(self.backend), vec![7; self.clip.len()]);
        for stripe in 0..stripe_count {
            let output = &mut clip[get_stripe_range(&self.manifest, stripe)];
            let get_symbol = |&piece| (piece, symbols[piece as usize * stripe_count as usize + stripe as usize]);
            coder.decode_stripe(&self.manifest, stripe, pieces.iter().map(get_symbol), output)?;
        }
        verify_clip(&self.manifest, &clip).unwrap();
        Ok(clip)
    }
}

proptest! {
    #[test]
    fn every_backend_agrees_with_the_reference_library(size_bytes in 1usize..900_000, symbol_bytes in 400u32..=672, seed: u64) {
        let mut encoded = EncodedClip::new(1 + (size_bytes >> (seed % 8)), 2 * symbol_bytes, 1);
        let Manifest { source_piece_count, code_piece_count, .. } = encoded.manifest;
        let [source_count, recovery_count, symbol_bytes] =
            [source_piece_count, code_piece_count - source_piece_count, 2 * symbol_bytes].map(|count| count as usize);
        let mut expected = encoded.clip.clone();
        expected.resize(source_count * symbol_bytes, 0);
        let mut encoder = LowRateEncoder::new(source_count, recovery_count, symbol_bytes, DefaultEngine::new(), None).unwrap();
        expected.chunks(symbol_bytes).for_each(|symbol| encoder.add_original_shard(symbol).unwrap());
        expected.extend(encoder.encode().unwrap().recovery_iter().flatten());
        for backend in Backend::list_supported() {
            let code = Coder::with_backend(backend).encode_pieces(&encoded.manifest, &encoded.clip, 0..code_piece_count);
            prop_assert!(code == expected, "{backend:?} encodes other bytes");
            encoded.backend = backend;
            let decoded = encoded.decode_from(&encoded.draw_pieces(code_piece_count, seed));
            prop_assert!(decoded.as_ref() == Ok(&encoded.clip), "{backend:?} decodes other bytes");
        }
    }

    #[test]
    fn any_k_pieces_of_any_prefix_decode(
        size_bytes in 1usize..60_000,
        half_symbol_bytes in prop_oneof![1u32..8, 1u32..=672],
        stripe_count in 1u16..5,
        seed: u64,
    ) {
        let encoded = EncodedClip::new(size_bytes, 2 * half_symbol_bytes, stripe_count);
        let piece_end =
            fastrand::Rng::with_seed(seed).u32(encoded.manifest.source_piece_count..=encoded.manifest.code_piece_count);
        prop_assert!(encoded.decode_from(&encoded.draw_pieces(piece_end, seed)) == Ok(encoded.clip));
    }

    #[test]
    fn piece_bytes_do_not_depend_on_the_encoded_range(size_bytes in 1usize..60_000, bounds: [u32; 2]) {
        let EncodedClip { clip, manifest, code, .. } = EncodedClip::new(size_bytes, 66, 2);
        let mut bounds = bounds.map(|bound| bound % (manifest.code_piece_count + 1));
        bounds.sort_unstable();
        let pieces = Coder::default().encode_pieces(&manifest, &clip, bounds[0]..bounds[1]);
        prop_assert!(pieces == code[bounds[0] as usize * 132..bounds[1] as usize * 132]);
    }
}

#[test]
fn extreme_source_piece_counts_decode() {
    for source_count in [1, 2, 3, 4096, 4097, 13_107, 16_385, MAX_SOURCE_PIECES as usize] {
        let encoded = EncodedClip::new(2 * source_count, 2, 1);
        let pieces = encoded.draw_pieces(encoded.manifest.code_piece_count, 1);
        assert!(encoded.decode_from(&pieces) == Ok(encoded.clip), "source_count {source_count}");
    }
}

#[test]
fn corrupt_symbol_fails_its_stripe() {
    let mut encoded = EncodedClip::new(1280, 64, 2);
    encoded.code[12 * 128 + 64] ^= 1;
    let pieces: Vec<_> = (5..15).collect();
    assert_eq!(encoded.decode_from(&pieces), Err(DecodeError::StripeHashMismatch { stripe: 1 }));
}

#[test]
fn invalid_symbols_are_errors() {
    let encoded = EncodedClip::new(192, 64, 1);
    assert_eq!(encoded.decode_from(&[4, 4, 1]), Err(DecodeError::TooFewSymbols { stripe: 0, expected: 3, actual: 2 }));
    assert_eq!(
        Coder::default().decode_stripe(&encoded.manifest, 0, [(64, [0; 64])], &mut [0; 192]),
        Err(DecodeError::InvalidPieceIndex { piece: 64, code_piece_count: 64 })
    );
    assert_eq!(
        Coder::default().decode_stripe(&encoded.manifest, 0, [(0, [0; 3])], &mut [0; 192]),
        Err(DecodeError::InvalidSymbolLength { piece: 0, expected: 64, actual: 3 })
    );
}
