//! A crowd requests an uncached clip whose only holder keeps its lease, although its frames reach no phone.

mod support;

use support::{MockCell, create_reference_parameters};
use xorcast_proto::{ContentId, PhoneId, VenueParameters};

const PIECE_COUNT: u32 = 450;

#[test]
fn requesters_that_do_not_hear_the_only_holder_share_a_relayed_copy() {
    for seed in 0..8 {
        let mut cell = create_cell_with_one_holder(&Vec::from_iter(1..20), seed);
        (cell.phones[0].drops_sent_frames, cell.origin_piece_count) = (true, 0);
        cell.run_for(20.0, 0.0);
        let served_count = cell.finished.iter().filter(|download| download.is_served()).count();
        let copy_count = cell.origin_piece_count as f64 / f64::from(PIECE_COUNT);
        assert!(served_count == 20 && copy_count < 2.0, "seed {seed}: {served_count} served, {copy_count} copies");
    }
}

/// Returns a cell in which phone 0 has watched the only clip, and `requesters` have just requested it.
fn create_cell_with_one_holder(requesters: &[u64], seed: u64) -> MockCell {
    let parameters = VenueParameters {
        phones_per_cell: 20,
        typical_quota_bytes: 0,
        forecast_refusal_share: 0.0,
        bus_mbit_s: 6.0,
        origin_mbit_s: 2.0,
        tolerated_moving_share: 0.0,
        ..create_reference_parameters()
    };
    let mut cell = MockCell::new(parameters, Default::default(), 1, PIECE_COUNT, seed);
    assert!(cell.request_clip(PhoneId(0), ContentId(0)));
    cell.run_for(20.0, 0.0);
    assert!(requesters.iter().all(|&phone| cell.request_clip(PhoneId(phone), ContentId(0))));
    cell
}

#[test]
fn holder_gets_orders_again_after_a_stall_of_the_radio() {
    for seed in 0..8 {
        let mut cell = create_cell_with_one_holder(&[1, 2, 3, 4], seed);
        cell.phones.iter_mut().for_each(|phone| phone.drops_sent_frames = true);
        cell.run_for(1.2, 0.0);
        cell.phones.iter_mut().for_each(|phone| (phone.drops_sent_frames, phone.ordered_count) = (false, 0));
        cell.run_for(1.5, 0.0);
        assert!(cell.phones[0].ordered_count > 0, "seed {seed}");
    }
}

#[test]
fn two_requests_of_one_phone_exclude_no_holder() {
    for seed in 0..8 {
        let mut cell = create_cell_with_one_holder(&[1, 1, 2], seed);
        cell.phones[1].loss = 1.0;
        for step in 0..10 {
            cell.run_for(0.1, 0.0);
            assert_eq!(cell.get_statistics().sharer_count, 20, "seed {seed}, step {step}");
        }
    }
}

/// Returns a cell of 18 phones without caches.
fn create_small_cell(origin_mbit_s: f64, seed: u64) -> MockCell {
    let parameters = VenueParameters {
        phones_per_cell: 18,
        typical_quota_bytes: 0,
        forecast_refusal_share: 0.0,
        bus_mbit_s: 8.0,
        bus_loss: 0.05,
        origin_mbit_s,
        tolerated_moving_share: 0.0,
        ..create_reference_parameters()
    };
    MockCell::new(parameters, Default::default(), 1, PIECE_COUNT, seed)
}

/// Makes phones 1 to `requester_count` request the clip while no frame of phone 0 arrives.
fn count_served_requests(cell: &mut MockCell, requester_count: u64) -> u64 {
    cell.finished.clear();
    assert!((1..=requester_count).all(|phone| cell.request_clip(PhoneId(phone), ContentId(0))));
    cell.phones[0].drops_sent_frames = true;
    cell.run_for(20.0, 0.0);
    cell.finished.iter().filter(|download| download.is_served()).count() as u64
}

#[test]
fn unheard_holder_makes_no_request_late_after_its_exclusions_end() {
    for (requester_count, seed) in [10, 14, 17].into_iter().flat_map(|count| (0..8).map(move |seed| (count, seed))) {
        let mut cell = create_small_cell(1.5, seed);
        assert!(cell.request_clip(PhoneId(0), ContentId(0)));
        cell.run_for(20.0, 0.0);
        assert_eq!(count_served_requests(&mut cell, requester_count), requester_count, "seed {seed}");
    }
}

#[test]
fn unheard_only_relay_makes_no_request_late() {
    for seed in 0..8 {
        assert_eq!(count_served_requests(&mut create_small_cell(1.5, seed), 17), 17, "seed {seed}");
    }
}

/// journal/bugs/unheard-sender-keeps-orders.md.
#[test]
fn unheard_one_of_two_relays_makes_no_request_late() {
    for seed in 0..256 {
        let served_count = count_served_requests(&mut create_small_cell(1.0, seed), 16);
        assert_eq!(served_count, 16, "an unheard relay keeps its grants (seed {seed})");
    }
}

#[test]
fn receivers_that_cause_exclusions_stay_within_the_sum_of_their_airtime_allowances() {
    for liar_count in [2, 3, 8] {
        let mut cell = create_small_cell(1.5, 0);
        assert!(cell.request_clip(PhoneId(0), ContentId(0)));
        cell.run_for(20.0, 0.0);
        for index in 1..=liar_count {
            (cell.phones[index].is_misreporting, cell.phones[index].loss) = (true, 1.0);
            assert!(cell.request_clip(PhoneId(index as u64), ContentId(0)));
        }
        cell.run_for(1.0, 0.0);
        assert_eq!(cell.get_statistics().sharer_count, 17, "liar_count={liar_count}");
        cell.run_for(60.0, 0.0);
        let ordered_count: u64 = cell.phones.iter().map(|phone| phone.ordered_count).sum();
        let max_count = 3 * u64::from(PIECE_COUNT) * liar_count as u64;
        assert!(ordered_count < max_count, "liar_count={liar_count}: ordered_count={ordered_count}");
    }
}
