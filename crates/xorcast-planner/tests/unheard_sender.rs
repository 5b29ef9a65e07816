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

/// Open bug: journal/bug-unheard-sender-keeps-orders.md.
#[test]
#[should_panic(expected = "served_count=")]
fn unheard_holder_makes_no_request_late_after_its_exclusions_end() {
    for (requester_count, seed) in [10, 14, 17].into_iter().flat_map(|count| (0..8).map(move |seed| (count, seed))) {
        let parameters = VenueParameters {
            phones_per_cell: 18,
            typical_quota_bytes: 0,
            forecast_refusal_share: 0.0,
            bus_mbit_s: 8.0,
            bus_loss: 0.05,
            origin_mbit_s: 1.5,
            tolerated_moving_share: 0.0,
            ..create_reference_parameters()
        };
        let mut cell = MockCell::new(parameters, Default::default(), 1, PIECE_COUNT, seed);
        assert!(cell.request_clip(PhoneId(0), ContentId(0)));
        cell.run_for(20.0, 0.0);
        assert!((1..=requester_count).all(|phone| cell.request_clip(PhoneId(phone), ContentId(0))));
        (cell.phones[0].drops_sent_frames, cell.origin_piece_count) = (true, 0);
        cell.run_for(20.0, 0.0);
        let served_count = cell.finished[1..].iter().filter(|download| download.is_served()).count() as u64;
        let copy_count = cell.origin_piece_count as f64 / f64::from(PIECE_COUNT);
        assert!(
            served_count == requester_count,
            "seed {seed}: served_count={served_count} of {requester_count}, copy_count={copy_count}"
        );
    }
}
