//! The replicated state of the reference venue: 40,000 phones and 600 clips.

#[path = "../tests/control/venue.rs"]
mod venue;

use std::sync::LazyLock;

use divan::Bencher;
use divan::counter::BytesCount;
use xorcast_control::{VenueState, decode_stored, encode_stored};
use xorcast_planner::PlacementView;
use xorcast_proto::{ContentId, PhoneId, VenueParameters};

static STATE: LazyLock<VenueState> = LazyLock::new(|| venue::create_filled_state(&VenueParameters::reference(50), 600));

fn main() {
    println!("snapshot: {} bytes", encode_stored(&*STATE).len());
    divan::main();
}

#[divan::bench(sample_count = 10)]
fn clone_state() -> VenueState {
    STATE.clone()
}

#[divan::bench(sample_count = 10)]
fn encode_snapshot() -> Vec<u8> {
    encode_stored(&*STATE)
}

#[divan::bench(sample_count = 10)]
fn decode_snapshot(bencher: Bencher) {
    let snapshot = encode_stored(&*STATE);
    bencher.counter(BytesCount::of_slice(&snapshot)).bench(|| decode_stored::<VenueState>(&snapshot).unwrap());
}

#[divan::bench]
fn apply_full_report(bencher: Bencher) {
    let (mut state, report) = (STATE.clone(), venue::create_full_report(&STATE, PhoneId(0)));
    bencher.bench_local(|| state.apply(&report));
}

#[divan::bench]
fn read_records_of_cell() -> usize {
    (0..1000).filter_map(|index| STATE.get_record(PhoneId(index), ContentId(100))).count()
}

#[divan::bench(sample_count = 5)]
fn get_placement_progress() -> u64 {
    STATE.get_placement_progress().recorded_piece_count
}

#[divan::bench(sample_count = 3)]
fn get_readiness() -> usize {
    STATE.get_readiness(&VenueParameters::reference(50)).cells.len()
}
