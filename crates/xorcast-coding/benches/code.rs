//! Encoding, and decoding with verification, on one core. `SCALE` divides the reference clip of 150 MB, and the
//! argument is the code's length over the source piece count.

use std::process::Command;
use std::time::Duration;

use divan::Bencher;
use divan::counter::BytesCount;
use xorcast_coding::{
    Backend, Coder, ErrorLocator, build_manifest, digest_piece, generate_clip, get_stripe_range, hash_bytes,
    verify_clip,
};
use xorcast_proto::{Geometry, Manifest, PieceIndex, Playback, count_code_pieces};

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

/// `DURATION_S` is the clip's duration, or 0 for one segment.
#[divan::bench(consts = [60, 0], args = [1.25, 2.5, 5.0], max_time = 3)]
fn decode_clip<const DURATION_S: u64>(bencher: Bencher, redundancy: f64) {
    let (mut clip, Manifest { geometry, size_bytes, .. }) = create_clip(CLIP_BYTES);
    let duration = Duration::from_secs(DURATION_S);
    let playback = (DURATION_S > 0).then(|| Playback::at_constant_rate(geometry, size_bytes, duration));
    let manifest = build_manifest(&clip, geometry, playback).unwrap();
    let encode_segment = |segment| {
        let (codeword, range) = (manifest.extract_segment(segment), manifest.get_segment_range(segment));
        let range = range.start as usize..range.end as usize;
        let code =
            create_coder().encode_pieces(&codeword, &clip[range.clone()], 0..count_pieces(&codeword, redundancy));
        (draw_pieces(&codeword, redundancy), codeword, range, code)
    };
    let segments = Vec::from_iter((0..manifest.list_segments().len()).map(encode_segment));
    let (symbol_bytes, piece_bytes) = (geometry.symbol_bytes as usize, geometry.piece_bytes() as usize);
    bencher.counter(BytesCount::new(clip.len())).bench_local(|| {
        let mut coder = create_coder();
        for (pieces, codeword, range, code) in &segments {
            for stripe in 0..geometry.stripe_count {
                let output = &mut clip[range.clone()][get_stripe_range(codeword, stripe)];
                let get_offset = |piece| usize::from(piece) * piece_bytes + usize::from(stripe) * symbol_bytes;
                let symbols = pieces.iter().map(|&piece| (piece, &code[get_offset(piece)..][..symbol_bytes]));
                coder.decode_stripe(codeword, stripe, symbols, output).unwrap();
            }
        }
        verify_clip(&manifest, &clip).unwrap();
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

/// One stripe of a typical clip's first segment, of its last, and of the whole clip, at redundancy 2.
#[divan::bench(args = [45, 1541, 2233], max_time = 1, sample_count = 1000)]
fn decode_stripe(bencher: Bencher, source_piece_count: usize) {
    let geometry = Geometry { stripe_count: 1, ..Geometry::for_clip_size(CLIP_BYTES as u64) };
    let symbol_bytes = geometry.symbol_bytes as usize;
    let mut clip = generate_clip(1, "clip", 1, source_piece_count * symbol_bytes);
    let (manifest, mut coder) = (build_manifest(&clip, geometry, None).unwrap(), create_coder());
    let (code, pieces) =
        (coder.encode_pieces(&manifest, &clip, 0..count_pieces(&manifest, 2.0)), draw_pieces(&manifest, 2.0));
    bencher.counter(BytesCount::new(clip.len())).bench_local(|| {
        let symbols = pieces.iter().map(|&piece| (piece, &code[usize::from(piece) * symbol_bytes..][..symbol_bytes]));
        coder.decode_stripe(&manifest, 0, symbols, &mut clip).unwrap();
    });
}
