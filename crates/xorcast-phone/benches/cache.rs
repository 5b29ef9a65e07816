//! The piece cache, with the system call and the hashes that bound it. journal/phone-cache.md has the results.

use std::os::unix::fs::FileExt;

use divan::Bencher;
use divan::counter::BytesCount;
use tempfile::{TempDir, tempdir};
use xorcast_phone::cache::PieceCache;
use xorcast_phone_core::PieceRead;
use xorcast_proto::{AssignmentEntry, ContentId, Layout, Role, SubsetFamily, Term};

/// At scale 50 and at scale 1.
const PIECE_SIZES: [usize; 2] = [1344, 67_200];
const PIECE_COUNT: u16 = 1000;

fn main() {
    divan::main();
}

fn create_cache(data: &[u8]) -> (PieceCache, TempDir) {
    let (directory, piece_count) = (tempdir().unwrap(), u32::from(PIECE_COUNT));
    let cache = PieceCache::open(directory.path(), data.len() / piece_count as usize).unwrap();
    let (content, family) = (ContentId(1), SubsetFamily::Balanced { role_count: 1 });
    let layout = Layout { content, source_piece_count: piece_count, placed_piece_count: piece_count, family };
    cache
        .store_pieces(
            Role(0),
            &AssignmentEntry { layout, encoding_hash: [1; 32], piece_count, min_piece_count: 0 },
            0,
            data,
        )
        .unwrap();
    (cache, directory)
}

fn create_file(data: &[u8]) -> std::fs::File {
    let file = tempfile::tempfile().unwrap();
    file.write_all_at(data, 0).unwrap();
    file
}

fn generate_pieces(piece_bytes: usize) -> Vec<u8> {
    vec![7; piece_bytes * usize::from(PIECE_COUNT)]
}

#[divan::bench(args = PIECE_SIZES, sample_count = 20)]
fn store_pieces(bencher: Bencher, piece_bytes: usize) {
    let data = generate_pieces(piece_bytes);
    bencher.counter(BytesCount::of_slice(&data)).bench_local(|| create_cache(&data));
}

#[divan::bench(args = PIECE_SIZES, sample_count = 20)]
fn write_plain_file(bencher: Bencher, piece_bytes: usize) {
    let data = generate_pieces(piece_bytes);
    bencher.counter(BytesCount::of_slice(&data)).bench_local(|| create_file(&data));
}

#[divan::bench(args = PIECE_SIZES, sample_size = 100)]
fn read_verified_piece(bencher: Bencher, piece_bytes: usize) {
    let ((cache, _directory), mut output) = (create_cache(&generate_pieces(piece_bytes)), vec![0; piece_bytes]);
    bencher.counter(BytesCount::new(piece_bytes)).bench_local(|| {
        let term = Term { content: ContentId(1), piece: fastrand::u16(..PIECE_COUNT) };
        assert_eq!(cache.read_piece(term, &mut output), PieceRead::Intact);
    });
}

#[divan::bench(args = PIECE_SIZES, sample_size = 100)]
fn read_plain_file(bencher: Bencher, piece_bytes: usize) {
    let (file, mut output) = (create_file(&generate_pieces(piece_bytes)), vec![0; piece_bytes]);
    let draw_offset = || fastrand::u64(..u64::from(PIECE_COUNT)) * piece_bytes as u64;
    bencher
        .counter(BytesCount::new(piece_bytes))
        .bench_local(|| file.read_exact_at(&mut output, draw_offset()).unwrap());
}

/// The alternative to the cache's CRC.
#[divan::bench(args = PIECE_SIZES, sample_size = 100)]
fn hash_piece_with_sha256(bencher: Bencher, piece_bytes: usize) {
    let piece = vec![7; piece_bytes];
    bencher
        .counter(BytesCount::new(piece_bytes))
        .bench(|| xorcast_coding::digest_piece(&[1; 32], 0, divan::black_box(&piece)));
}
