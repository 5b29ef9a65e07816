//! A cell counts as one of the tolerated outages only while its measurements show one.

mod support;

use support::{MockCell, create_reference_parameters};
use xorcast_planner::PlacementView;
use xorcast_proto::{CellId, VenueParameters};

const STEP_S: f64 = 0.1;

fn create_loaded_cell() -> MockCell {
    let parameters = VenueParameters {
        phones_per_cell: 200,
        typical_quota_bytes: 10 * 1344 * 400,
        forecast_burst_s: 45.0,
        bus_mbit_s: 2.3,
        tolerated_cell_outages: 1,
        cell_count: 20,
        ..create_reference_parameters()
    };
    let mut cell = MockCell::new(parameters, Default::default(), 120, 400, 4);
    assert!(!reports_failure(&mut cell, 1.0, 25.0));
    cell
}

/// Runs for `duration_s` with `bus_share` of the bus's rate, and returns whether the ledger has shown a failure.
fn reports_failure(cell: &mut MockCell, bus_share: f64, duration_s: f64) -> bool {
    let (bus_mbit_s, mut has_failed) = (cell.parameters.bus_mbit_s, false);
    cell.parameters.bus_mbit_s *= bus_share;
    for _ in 0..(duration_s / STEP_S).round() as usize {
        cell.run_for(STEP_S, 4.0);
        has_failed |= cell.placement.get_origin_ledger().get_load(CellId(0), cell.now).has_failed;
    }
    cell.parameters.bus_mbit_s = bus_mbit_s;
    has_failed
}

#[test]
fn cell_without_its_radio_counts_as_failed_until_the_radio_returns() {
    let mut cell = create_loaded_cell();
    assert!(reports_failure(&mut cell, 0.0, 5.0));
    cell.run_for(8.0, 4.0);
    assert!(!reports_failure(&mut cell, 1.0, 5.0));
}

#[test]
fn tolerated_stall_does_not_count_as_a_failure() {
    let mut cell = create_loaded_cell();
    let stall_s = cell.parameters.tolerated_stall_s;
    assert!(!reports_failure(&mut cell, 0.0, stall_s) && !reports_failure(&mut cell, 1.0, 5.0));
}
