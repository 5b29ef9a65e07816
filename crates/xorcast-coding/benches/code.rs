//! Encoding, and decoding with verification, on one core. `SCALE` divides the reference clip of 150 MB, and the
//! argument is the code's length over the source piece count.

use std::process::Command;

use divan::Bencher;
use divan::counter::BytesCount;
use xorcast_coding::{
    Backend, ClipVerifier, Coder, ErrorLocator, build_manifest, digest_piece, generate_clip, get_stripe_range,
    hash_bytes,
};
use xorcast_proto::{Geometry, Manifest, PieceIndex, count_code_pieces};

const CLIP_BYTES: usize = 150_000_000;
/// Makes this program decode one clip with the given redundancy, and exit.
const CHILD_VARIABLE: &str = "XORCAST_BENCH_REDUNDANCY";
/// Selects an index of `Backend::list_supported`.
const BACKEND_VARIABLE: &str = "XORCAST_BENCH_BACKEND";

fn main() {
    match std::env::var(CHILD_VARIABLE) {
        Ok(redundancy) => decode_once(redundancy.parse().unwrap()),
        Err(_) => divan::main(),
    }
}

fn create_coder() -> Coder {
    Coder::with_backend(
        Backend::list_supported()[std::env::var(BACKEND_VARIABLE).map_or(0, |index| index.parse().unwrap())],
    )
}

fn create_clip(size_bytes: usize) -> (Vec<u8>, Manifest) {
    let clip = generate_clip(1, "clip", 1, size_bytes);
    let manifest = build_manifest(&clip, Geometry::for_clip_size(size_bytes as u64), None).unwrap();
    (clip, manifest)
}

fn count_pieces(manifest: &Manifest, redundancy: f64) -> u32 {
    (f64::from(manifest.source_piece_count) * redundancy) as u32
}

fn draw_pieces(manifest: &Manifest, redundancy: f64) -> Vec<PieceIndex> {
    let pieces = 0..count_pieces(manifest, redundancy) as PieceIndex;
    fastrand::Rng::with_seed(1).choose_multiple(pieces, manifest.source_piece_count as usize)
}

#[divan::bench(consts = [50, 1], args = [1.25, 2.5, 5.0], max_time = 3)]
fn decode_clip<const SCALE: usize>(bencher: Bencher, redundancy: f64) {
    let (mut clip, manifest) = create_clip(CLIP_BYTES / SCALE);
    let code = create_coder().encode_pieces(&manifest, &clip, 0..count_pieces(&manifest, redundancy));
    let Geometry { symbol_bytes, stripe_count } = manifest.geometry;
    let (symbols, pieces) = (Vec::from_iter(code.chunks(symbol_bytes as usize)), draw_pieces(&manifest, redundancy));
    bencher.counter(BytesCount::new(clip.len())).bench_local(|| {
        let (mut coder, mut verifier) = (create_coder(), ClipVerifier::default());
        for stripe in 0..stripe_count {
            let output = &mut clip[get_stripe_range(&manifest, stripe)];
            let stripe_symbols = pieces
                .iter()
                .map(|&piece| (piece, symbols[usize::from(piece) * usize::from(stripe_count) + usize::from(stripe)]));
            coder.decode_stripe(&manifest, stripe, stripe_symbols, output).unwrap();
            verifier.add_stripe(&manifest, output);
        }
        verifier.finish(&manifest).unwrap();
    });
}

#[divan::bench(consts = [50, 1], args = [1.25, 5.0], max_time = 3)]
fn encode_recovery_pieces<const SCALE: usize>(bencher: Bencher, redundancy: f64) {
    let (clip, manifest) = create_clip(CLIP_BYTES / SCALE);
    let pieces = manifest.source_piece_count..count_pieces(&manifest, redundancy);
    bencher
        .counter(BytesCount::new(clip.len()))
        .bench(|| create_coder().encode_pieces(&manifest, &clip, pieces.clone()));
}

/// One stripe, with as many errors as the surplus can locate.
#[divan::bench(args = [1.0625, 1.25, 2.0], max_time = 3)]
fn locate_errors(bencher: Bencher, redundancy: f64) {
    let (clip, manifest) = create_clip(CLIP_BYTES / 50);
    let (piece_count, symbol_bytes) = (count_pieces(&manifest, redundancy), manifest.geometry.symbol_bytes as usize);
    let mut code = create_coder().encode_pieces(&manifest, &clip, 0..piece_count);
    let error_count = (piece_count - manifest.source_piece_count) as usize / 2;
    code.chunks_mut(symbol_bytes).take(error_count).for_each(|symbol| symbol[0] ^= 1);
    let indexes = Vec::from_iter(0..piece_count as usize);
    bencher.bench(|| {
        let locator = ErrorLocator::new(&manifest, &[1; 32], (0..).zip(code.chunks(symbol_bytes)));
        assert_eq!(locator.locate_errors(&indexes).unwrap(), indexes[..error_count]);
    });
}

/// A new process that decodes 3 MB, with its table initialization and page faults. Redundancy 0 decodes nothing.
#[divan::bench(args = [0.0, 1.25, 5.0], max_time = 3)]
fn decode_in_new_process(redundancy: f64) {
    let mut command = Command::new(std::env::current_exe().unwrap());
    assert!(command.env(CHILD_VARIABLE, redundancy.to_string()).status().unwrap().success());
}

/// The cost does not depend on the bytes, so arbitrary symbols avoid an encoding that would initialize the tables.
fn decode_once(redundancy: f64) {
    let geometry = Geometry::for_clip_size(3_000_000);
    let source_piece_count = geometry.count_source_pieces(3_000_000).unwrap();
    let code_piece_count = count_code_pieces(source_piece_count);
    let manifest = Manifest {
        size_bytes: 3_000_000,
        source_piece_count,
        code_piece_count,
        ..build_manifest(&[0], geometry, None).unwrap()
    };
    let symbol = vec![1; geometry.symbol_bytes as usize];
    let symbols = draw_pieces(&manifest, redundancy).into_iter().map(|piece| (piece, &symbol));
    create_coder().decode_stripe(&manifest, 0, symbols, &mut vec![0; 3_000_000]).unwrap_err();
}

#[divan::bench]
fn hash_stripe(bencher: Bencher) {
    let stripe = vec![1; 3_000_000];
    bencher.counter(BytesCount::new(stripe.len())).bench(|| hash_bytes(divan::black_box(&stripe)));
}

#[divan::bench(args = [1344, 67_200])]
fn hash_piece(bencher: Bencher, piece_bytes: usize) {
    let piece = vec![1; piece_bytes];
    bencher.counter(BytesCount::new(piece_bytes)).bench(|| digest_piece(&[0; 32], 0, divan::black_box(&piece)));
}
