//! Any seat map gives an error, or seats in the venue's cells, among them every seat that has a channel.
#![no_main]

#[path = "../../crates/xorcast-coordinator/src/api/seat_map.rs"]
mod seat_map;

use std::collections::BTreeMap;

const CELL_COUNT: u32 = 40;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut channels = BTreeMap::new();
    if let Ok(seats) = seat_map::parse_seats(bytes, CELL_COUNT, &mut channels) {
        assert!(seats.iter().all(|(seat, cell)| cell.0 < CELL_COUNT && !seat.contains(char::is_control)));
        let cells = BTreeMap::from_iter(seats);
        assert!(channels.keys().all(|seat| cells.contains_key(seat)));
    }
});
