//! The mock cell asserts, for every order in these tests, that the sender consents and holds every term according to
//! the placement records, and that each term decodes at a requester of its clip.

mod support;

use support::{MockCell, create_reference_parameters};
use xorcast_placement::list_pieces;
use xorcast_proto::*;

const PHONE_COUNT: usize = 200;
const SOURCE_PIECE_COUNT: u32 = 400;

/// Returns a small cell with the reference venue's ratio of demand to bus rate.
fn create_parameters() -> VenueParameters {
    VenueParameters {
        phones_per_cell: PHONE_COUNT as u32,
        typical_quota_bytes: 10 * 1344 * u64::from(SOURCE_PIECE_COUNT),
        forecast_burst_s: 45.0,
        bus_mbit_s: 2.3,
        origin_mbit_s: 0.5,
        ..create_reference_parameters()
    }
}

fn create_cell(parameters: VenueParameters, seed: u64) -> MockCell {
    MockCell::new(parameters, Default::default(), 120, SOURCE_PIECE_COUNT, seed)
}

#[track_caller]
fn drain_and_assert_all_served(cell: &mut MockCell) {
    cell.run_for(21.0, 0.0);
    let requesters = cell.open.iter().map(|download| &cell.phones[download.spec.id.phone.0 as usize]);
    assert_eq!(
        requesters.filter(|phone| !phone.is_misreporting && !phone.is_crashed).count(),
        0,
        "unfinished requests"
    );
    assert_eq!(cell.finished.iter().filter(|download| !download.is_served()).count(), 0, "late requests");
    assert!(!cell.finished.is_empty());
}

#[test]
fn random_cells_get_valid_frames_and_meet_every_deadline() {
    let mut term_counts = [0; MAX_TERMS];
    for seed in 0..24 {
        println!("seed {seed}");
        let mut random = fastrand::Rng::with_seed(seed);
        let parameters = VenueParameters {
            scheme: if seed % 2 == 0 { Scheme::Coded } else { Scheme::ALL[seed as usize / 2 % 6] },
            forecast_refusal_share: random.f64() * 0.7,
            bus_loss: random.f64() * 0.2,
            ..create_parameters()
        };
        let mut cell = create_cell(parameters, seed);
        let mut pieces = Vec::new();
        for (holdings, layout) in cell.placement.holdings.iter_mut().zip(&cell.placement.layouts) {
            for (role, holding) in (0..).zip(holdings).filter(|(_, holding)| holding.prefix_length > 0) {
                if random.f64() < 0.3 {
                    holding.prefix_length = random.u32(..=holding.prefix_length);
                    list_pieces(&layout.unwrap(), Role(role), holding.prefix_length, &mut pieces);
                    holding.retracted = pieces.iter().copied().filter(|_| random.f64() < 0.2).collect();
                    holding.retracted.sort_unstable();
                }
            }
        }
        cell.run_for(30.0, 0.5 + 2.0 * random.f64());
        drain_and_assert_all_served(&mut cell);
        term_counts
            .iter_mut()
            .zip(cell.get_statistics().transmission_counts)
            .for_each(|(total, count)| *total += count);
    }
    assert!(term_counts[..3].iter().all(|&count| count > 1000), "{term_counts:?}");
}

#[test]
fn least_search_effort_keeps_the_bus_busy() {
    let count_transmissions = |effort| {
        let mut cell = create_cell(create_parameters(), 1);
        cell.planner.set_search_effort(effort);
        cell.run_for(30.0, 2.0);
        let count = cell.get_statistics().transmission_counts.iter().sum::<u64>() as f64;
        drain_and_assert_all_served(&mut cell);
        count
    };
    assert!(count_transmissions(0.0) >= 0.99 * count_transmissions(1.0));
}

#[test]
fn idle_bus_serves_a_request_at_once_without_the_origin() {
    let mut cell = create_cell(create_parameters(), 2);
    assert!(cell.request_clip(PhoneId(0), ContentId(30)));
    cell.run_for(2.8, 0.0);
    assert_eq!((cell.finished.len(), cell.origin_piece_count), (1, 0));
}

#[test]
fn lightly_loaded_bus_waits_for_xor_partners() {
    let count_transmissions = |is_paced| {
        let tuning = xorcast_planner::Tuning { is_paced, ..Default::default() };
        let mut cell = MockCell::new(create_parameters(), tuning, 120, SOURCE_PIECE_COUNT, 7);
        cell.run_for(150.0, 0.4);
        drain_and_assert_all_served(&mut cell);
        let counts = cell.get_statistics().transmission_counts;
        counts.iter().sum::<u64>() as f64 / cell.finished.len() as f64
    };
    let (waiting_count, immediate_count) = (count_transmissions(true), count_transmissions(false));
    assert!(waiting_count < 0.95 * immediate_count, "transmissions per request: {waiting_count}, {immediate_count}");
}

#[test]
fn silent_crash_of_two_thirds_of_the_sharers_makes_nothing_late() {
    let mut cell = create_cell(create_parameters(), 3);
    cell.run_for(25.0, 2.0);
    let sharers = cell.phones.iter_mut().filter(|phone| phone.status.is_sharing);
    sharers.enumerate().for_each(|(index, phone)| phone.is_crashed = index % 3 != 0);
    cell.run_for(1.0, 2.0);
    let count_wasted = |cell: &MockCell| {
        cell.phones.iter().filter(|phone| phone.is_crashed).map(|phone| phone.ordered_count).sum::<u64>()
    };
    let wasted_count = count_wasted(&cell);
    cell.run_for(10.0, 2.0);
    assert_eq!(count_wasted(&cell), wasted_count, "crashed senders were still ordered after 1 s");
    drain_and_assert_all_served(&mut cell);
}

#[test]
fn slower_or_lost_radio_is_replaced_by_the_outage_reserve_and_used_again() {
    for remaining_share in [0.0, 0.1, 0.5, 0.85] {
        let parameters =
            VenueParameters { tolerated_cell_outages: 1, origin_mbit_s: 5.0, cell_count: 20, ..create_parameters() };
        let mut cell = create_cell(parameters.clone(), 4);
        cell.run_for(25.0, 4.0);
        cell.parameters.bus_mbit_s *= remaining_share;
        cell.run_for(20.0, 4.0);
        let measured_share = cell.get_statistics().bus_mbit_s / parameters.bus_mbit_s;
        assert!((measured_share - remaining_share).abs() < 0.16, "measured {measured_share} of {remaining_share}");
        cell.parameters = parameters;
        cell.run_for(8.0, 4.0);
        assert!(cell.get_statistics().bus_mbit_s > 0.99 * cell.parameters.bus_mbit_s);
        drain_and_assert_all_served(&mut cell);
    }
}

#[test]
fn receivers_at_40_percent_loss_finish_in_time() {
    let mut cell = create_cell(create_parameters(), 5);
    cell.phones.iter_mut().step_by(12).for_each(|phone| phone.loss = 0.4);
    cell.run_for(45.0, 2.0);
    drain_and_assert_all_served(&mut cell);
}

#[test]
fn unplaced_clip_is_fetched_once_whether_or_not_its_requesters_share() {
    for is_sharing in [true, false] {
        let mut cell = create_cell(create_parameters(), 6);
        cell.placement.layouts[0] = None;
        cell.placement.holdings[0].fill(Holding::default());
        let requesters: Vec<_> =
            (0..PHONE_COUNT).filter(|&index| cell.phones[index].status.is_sharing == is_sharing).take(8).collect();
        for index in requesters {
            assert!(cell.request_clip(PhoneId(index as u64), ContentId(0)));
        }
        drain_and_assert_all_served(&mut cell);
        assert!(
            cell.origin_piece_count as f64 <= 1.2 * f64::from(SOURCE_PIECE_COUNT),
            "{} pieces",
            cell.origin_piece_count
        );
    }
}

#[test]
fn misreporting_receiver_takes_bounded_airtime_and_origin_capacity() {
    let mut cell = create_cell(create_parameters(), 7);
    cell.phones[0].is_misreporting = true;
    assert!(cell.request_clip(PhoneId(0), ContentId(30)));
    cell.run_for(60.0, 0.0);
    assert!(cell.get_statistics().transmission_counts[0] < 3 * u64::from(SOURCE_PIECE_COUNT));
    assert!(cell.origin_piece_count < 2 * SOURCE_PIECE_COUNT as usize);
}

#[test]
fn sender_is_quarantined_only_on_reports_of_three_receivers() {
    let mut cell = create_cell(VenueParameters { forecast_refusal_share: 0.0, ..create_parameters() }, 8);
    let senders: Vec<_> = (100..150).map(PhoneId).collect();
    for (reporter, expected_count) in [(0, 0), (0, 0), (0, 0), (1, 0), (2, 50)] {
        assert!(cell.request_clip(PhoneId(reporter), ContentId(20)));
        let message =
            PhoneMessage::ReportSenders { serial: RequestSerial(cell.request_count), senders: senders.clone() };
        cell.planner.handle_message(cell.now, PhoneId(reporter), &message, &mut Vec::new());
        assert_eq!(cell.get_statistics().quarantined_count, expected_count);
    }
    cell.run_for(10.0, 1.0);
    drain_and_assert_all_served(&mut cell);
    assert!(cell.phones[100..150].iter().all(|phone| phone.ordered_count == 0));
}

#[test]
fn requesters_that_lack_different_pieces_of_one_clip_are_charged_separately() {
    let mut cell = create_cell(VenueParameters { bus_mbit_s: 0.1, origin_mbit_s: 0.02, ..create_parameters() }, 9);
    cell.placement.layouts[0].as_mut().unwrap().placed_piece_count = SOURCE_PIECE_COUNT;
    cell.placement.holdings[0].iter_mut().for_each(|holding| holding.prefix_length = SOURCE_PIECE_COUNT - 50);
    let accepted_count = (0..40).filter(|&phone| cell.request_clip(PhoneId(phone), ContentId(0))).count();
    assert!((2..8).contains(&accepted_count), "accepted {accepted_count}");
    drain_and_assert_all_served(&mut cell);
}

#[test]
fn accepted_requests_finish_on_the_radio_after_peering_is_switched_off() {
    let mut cell = create_cell(create_parameters(), 10);
    cell.run_for(25.0, 2.0);
    cell.planner.set_peering(false);
    cell.run_for(20.0, 2.0);
    let order_count = cell.order_count;
    cell.run_for(20.0, 2.0);
    drain_and_assert_all_served(&mut cell);
    assert_eq!(cell.order_count, order_count);
}

#[test]
fn outage_reserve_of_accepted_requests_outlasts_peering() {
    let parameters = VenueParameters { tolerated_cell_outages: 1, origin_mbit_s: 5.0, ..create_parameters() };
    let mut cell = create_cell(parameters, 10);
    cell.run_for(2.0, 40.0);
    cell.planner.set_peering(false);
    cell.run_for(1.0, 40.0);
    cell.parameters.bus_mbit_s = 0.0;
    drain_and_assert_all_served(&mut cell);
    assert!(cell.request_clip(PhoneId(0), ContentId(30)));
}

#[test]
fn overdue_requests_of_resumed_phones_make_no_other_request_late() {
    let mut cell = create_cell(create_parameters(), 11);
    cell.run_for(15.0, 4.0);
    let suspended = std::mem::take(&mut cell.open);
    let suspended_ids: Vec<_> = suspended.iter().map(|download| download.spec.id).collect();
    suspended_ids.iter().for_each(|&id| cell.planner.close_request(id));
    cell.run_for(21.0, 4.0);
    suspended.into_iter().for_each(|download| cell.resume_download(download));
    cell.run_for(40.0, 4.0);
    let resumed = cell.finished.extract_if(.., |download| suspended_ids.contains(&download.spec.id));
    assert_eq!(resumed.count(), suspended_ids.len());
    drain_and_assert_all_served(&mut cell);
}

/// Loads a reference cell whose phones have `quota_share` of the usual quota, and asserts that no phone sends much.
/// Returns the share of XORs among the transmissions, and the transmissions per order.
fn measure_orders(quota_share: f64) -> (f64, f64) {
    let reference = create_reference_parameters();
    let typical_quota_bytes = (reference.typical_quota_bytes as f64 * quota_share) as u64;
    let mut cell =
        MockCell::new(VenueParameters { typical_quota_bytes, ..reference }, Default::default(), 600, 2240, 1);
    cell.run_for(20.0, 1.0);
    let counts = cell.get_statistics().transmission_counts;
    let transmission_count: u64 = counts.iter().sum();
    assert!(transmission_count > 25_000, "{counts:?}");
    let max_count = cell.phones.iter().map(|phone| phone.ordered_count).max().unwrap();
    let mean_count = transmission_count / cell.get_statistics().sharer_count as u64;
    assert!(max_count < 3 * mean_count, "one phone sends {max_count} transmissions; the mean is {mean_count}");
    (1.0 - counts[0] as f64 / transmission_count as f64, transmission_count as f64 / cell.order_count as f64)
}

/// journal/order-count.md
#[test]
fn cell_with_mostly_xors_fills_its_orders() {
    let (coded_share, mean_length) = measure_orders(1.0);
    assert!(coded_share > 0.5 && mean_length > 2.3, "{coded_share} are XORs; {mean_length} transmissions per order");
}

/// journal/order-count.md
#[test]
fn cell_with_mostly_plain_multicast_fills_its_orders_further() {
    let (coded_share, mean_length) = measure_orders(0.15);
    assert!(coded_share < 0.48 && mean_length > 3.5, "{coded_share} are XORs; {mean_length} transmissions per order");
}
