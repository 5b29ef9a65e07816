//! Validation never panics, and neither does decoding arbitrary pieces under a manifest that passes it.
#![no_main]

use xorcast_coding::{Coder, get_stripe_range, hash_bytes, validate_clip_size, validate_manifest};
use xorcast_proto::wire::decode_message;
use xorcast_proto::{Manifest, PieceIndex, Playback, count_code_pieces};

const MAX_DECODED_PIECES: u32 = 300;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok((mut manifest, pieces)) = decode_message::<(Manifest, Vec<PieceIndex>)>(bytes) else { return };
    if validate_manifest(&manifest).is_err() {
        // Repairing the derived fields lets far more inputs reach the decoder.
        let Ok(source_piece_count) = validate_clip_size(manifest.geometry, manifest.size_bytes) else { return };
        let Manifest { geometry, size_bytes, .. } = manifest;
        let duration = manifest.playback.map(|playback| playback.duration).filter(|duration| !duration.is_zero());
        let playback = duration.map(|duration| Playback::at_constant_rate(geometry, size_bytes, duration));
        let code_piece_count = count_code_pieces(source_piece_count);
        manifest = Manifest { source_piece_count, code_piece_count, playback, ..manifest };
        let hash_count = usize::from(geometry.stripe_count) * manifest.list_segments().len();
        manifest.stripe_hashes.resize(hash_count, hash_bytes(&[]));
        validate_manifest(&manifest).unwrap();
    }
    let manifest = manifest.extract_segment(manifest.list_segments().len() - 1);
    if manifest.source_piece_count <= MAX_DECODED_PIECES {
        let (stripe, symbol) = (manifest.geometry.stripe_count - 1, vec![1; manifest.geometry.symbol_bytes as usize]);
        let symbols = pieces.into_iter().chain(0..MAX_DECODED_PIECES as PieceIndex).map(|piece| (piece, &symbol));
        let mut output = vec![0; get_stripe_range(&manifest, stripe).len()];
        if Coder::default().decode_stripe(&manifest, stripe, symbols, &mut output).is_ok() {
            assert_eq!(manifest.stripe_hashes.last(), Some(&hash_bytes(&output)));
        }
    }
});
