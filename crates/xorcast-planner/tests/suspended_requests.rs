//! The capacity that admission reserves for the requests of suspended phones. Each case has a control.

mod support;

use std::ops::Range;
use std::time::Duration;

use support::{MockCell, create_reference_parameters};
use xorcast_proto::*;

const SOURCE_PIECE_COUNT: u32 = 2000;
const SUSPENSION: Duration = Duration::from_secs(10);
const FIRST_PHONES: Range<u64> = 0..20;
const LATER_PHONES: Range<u64> = 20..40;

fn create_cell(cell_count: u32, tolerated_cell_outages: u32) -> MockCell {
    let parameters = VenueParameters {
        cell_count,
        tolerated_cell_outages,
        phones_per_cell: 100,
        typical_quota_bytes: 5 * 1344 * u64::from(SOURCE_PIECE_COUNT),
        ..create_reference_parameters()
    };
    MockCell::new(parameters, Default::default(), 20, SOURCE_PIECE_COUNT, 1)
}

/// Each of `phones` requests the least popular clip. Returns the number of accepted requests.
fn send_requests(cell: &mut MockCell, phones: Range<u64>) -> usize {
    phones.filter(|&phone| cell.request_clip(PhoneId(phone), ContentId(19))).count()
}

/// Fills the origin with the requests of `FIRST_PHONES`, which then send no reports. Returns the number of those.
fn fill_origin_and_suspend_phones(cell: &mut MockCell) -> usize {
    cell.planner.set_peering(false);
    let capacity = send_requests(cell, FIRST_PHONES);
    assert!((2..FIRST_PHONES.count()).contains(&capacity), "capacity = {capacity}");
    cell.open.clear();
    capacity
}

/// The origin's reserve has room for a quarter of the suspended requests' work, so half of `capacity` is too much.
fn check_reservation(cell: &mut MockCell, capacity: usize, bug: &str) {
    let accepted_count = send_requests(cell, LATER_PHONES);
    assert!(accepted_count <= capacity / 2, "{bug}: accepted_count = {accepted_count}, capacity = {capacity}");
}

fn check_reservation_in_two_cells(later_cell_index: usize) {
    let mut cells = [create_cell(2, 0), create_cell(2, 0)];
    cells[1].replace_planner(CellId(1));
    cells[1].planner.set_peering(false);
    let capacity = fill_origin_and_suspend_phones(&mut cells[0]);
    cells.iter_mut().for_each(|cell| cell.run_for(SUSPENSION.as_secs_f64(), 0.0));
    // Cell 1 is idle, so the ledger of cell 0 has all of the venue's load.
    cells[1].placement.ledger = cells[0].placement.ledger.clone();
    let bug = "known bug: another cell books the capacity of suspended requests";
    check_reservation(&mut cells[later_cell_index], capacity, bug);
}

#[test]
fn own_cell_leaves_the_capacity_of_suspended_requests() {
    check_reservation_in_two_cells(0);
}

#[test]
fn other_cell_leaves_the_capacity_of_suspended_requests() {
    check_reservation_in_two_cells(1);
}

fn check_reservation_in_one_cell(has_takeover: bool) {
    let mut cell = create_cell(1, 0);
    let capacity = fill_origin_and_suspend_phones(&mut cell);
    cell.run_for(1.0, 0.0);
    if has_takeover {
        cell.replace_planner(CellId(0));
        cell.planner.set_peering(false);
    }
    cell.run_for(SUSPENSION.as_secs_f64() - 1.0, 0.0);
    check_reservation(&mut cell, capacity, "known bug: a takeover ends the reservation for suspended requests");
}

#[test]
fn same_planner_leaves_the_capacity_of_suspended_requests() {
    check_reservation_in_one_cell(false);
}

#[test]
fn next_planner_leaves_the_capacity_of_suspended_requests() {
    check_reservation_in_one_cell(true);
}

/// The radio fails after the requests of `LATER_PHONES`, when `FIRST_PHONES` return if `is_suspended`.
fn check_deadlines_in_a_tolerated_outage(is_suspended: bool) {
    let mut cell = create_cell(1, 1);
    let first_count = send_requests(&mut cell, FIRST_PHONES);
    assert!(first_count >= 2, "first_count = {first_count}");
    if is_suspended {
        cell.suspended = std::mem::take(&mut cell.open);
    }
    cell.run_for(SUSPENSION.as_secs_f64(), 0.0);
    let accepted_count = first_count + send_requests(&mut cell, LATER_PHONES);
    cell.resume_suspended_downloads(SUSPENSION);
    cell.phones.iter_mut().for_each(|phone| phone.loss = 1.0);
    cell.run_for(25.0, 0.0);
    let served_count = cell.finished.iter().filter(|download| download.is_served()).count();
    assert!(is_suspended || accepted_count > first_count, "no request is open during the outage");
    assert_eq!(served_count, accepted_count, "known bug: resumed requests use the reserve for a cell outage");
}

#[test]
fn tolerated_outage_makes_no_request_late() {
    check_deadlines_in_a_tolerated_outage(false);
}

#[test]
fn tolerated_outage_after_a_suspension_makes_no_request_late() {
    check_deadlines_in_a_tolerated_outage(true);
}

#[test]
fn ledger_keeps_the_load_of_suspended_requests_for_30_s_and_no_longer() {
    let mut cell = create_cell(1, 0);
    fill_origin_and_suspend_phones(&mut cell);
    let get_booked_rate =
        |cell: &MockCell| cell.placement.ledger.get_load(CellId(0), cell.now).scenarios[0].summed_rate;
    let initial_rate = get_booked_rate(&cell);
    for step_index in 0..295 {
        cell.run_for(0.1, 0.0);
        assert!(get_booked_rate(&cell) > initial_rate / 2, "step_index = {step_index}");
    }
    cell.run_for(1.5, 0.0);
    assert_eq!(get_booked_rate(&cell), 0);
}

/// journal/bugs/abandoned-request-loses-allowances.md
#[test]
fn request_that_is_abandoned_between_rounds_keeps_its_allowances() {
    let mut cell = create_cell(1, 0);
    assert_eq!(send_requests(&mut cell, 0..1), 1);
    let id = cell.open[0].spec.id;
    cell.planner.abandon_request(cell.now, id);
    assert!(!cell.planner.has_request(id) && cell.planner.is_returning(id));
}
