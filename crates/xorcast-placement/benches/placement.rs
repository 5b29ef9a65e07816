//! Speed of the piece lists, the assignment and the optimizer in the reference venue.

use divan::{Bencher, black_box};
use xorcast_placement::{ClipForecast, allocate_storage, list_pieces};
use xorcast_proto::{ContentId, Layout, Role, Scheme, SubsetFamily, VenueParameters};

fn main() {
    divan::main();
}

fn build_catalog(clip_count: u32) -> Vec<ClipForecast> {
    let build_clip = |rank| ClipForecast {
        content: ContentId(rank),
        encoding_hash: [0; 32],
        rendition: xorcast_proto::Rendition::Original,
        low_content: None,
        source_piece_count: 2000 + rank * 37 % 480,
        forecast_weight: f64::from(rank).powf(-0.8),
    };
    (1..=clip_count).map(build_clip).collect()
}

#[divan::bench(args = [11, 40, 300, 2240])]
fn list_one_cell(bencher: Bencher, piece_count: u32) {
    let family = SubsetFamily::Balanced { role_count: 1000 };
    let layout = Layout { content: ContentId(1), source_piece_count: 2240, placed_piece_count: 2800, family };
    let mut pieces = Vec::new();
    bencher.counter(1000 * piece_count).bench_local(|| {
        (0..1000).for_each(|role| list_pieces(black_box(&layout), Role(role), piece_count, black_box(&mut pieces)));
    });
}

#[divan::bench]
fn build_assignment(bencher: Bencher) {
    let parameters = VenueParameters::reference(50);
    let allocation = allocate_storage(&parameters, &build_catalog(600), &[]);
    bencher.bench(|| allocation.build_assignment(black_box(Role(7)), parameters.typical_quota_bytes));
}

#[divan::bench(args = Scheme::ALL, consts = [600, 10_000], sample_count = 3)]
fn allocate_catalog<const CLIP_COUNT: u32>(bencher: Bencher, scheme: Scheme) {
    let (parameters, clips) = (VenueParameters { scheme, ..VenueParameters::reference(50) }, build_catalog(CLIP_COUNT));
    bencher.bench(|| allocate_storage(&parameters, &clips, &[]));
}
