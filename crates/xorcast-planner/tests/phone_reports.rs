//! What a requester's reports about senders and stalls change in the plan.

mod support;

use std::time::Duration;

use support::{MockCell, create_reference_parameters};
use xorcast_admission::ReservationState;
use xorcast_planner::PlannerOutput;
use xorcast_proto::*;

const PHONE_COUNT: u64 = 100;
const SOURCE_PIECE_COUNT: u32 = 2000;

/// Returns a cell in which the first `requester_count` phones have requested the most popular clip that they all lack.
fn start_requests(requester_count: usize) -> MockCell {
    let parameters = VenueParameters {
        phones_per_cell: PHONE_COUNT as u32,
        typical_quota_bytes: 5 * 1344 * u64::from(SOURCE_PIECE_COUNT),
        ..create_reference_parameters()
    };
    let mut cell = MockCell::new(parameters, Default::default(), 20, SOURCE_PIECE_COUNT, 1);
    cell.placement.holdings[0][..requester_count].fill(Holding::default());
    for phone in 0..requester_count {
        assert!(cell.request_clip(PhoneId(phone as u64), ContentId(0)));
    }
    cell
}

#[test]
fn sender_gets_no_orders_exactly_if_every_requester_of_the_clip_has_reported_it() {
    for (reporter_count, are_orders_expected) in [(1, true), (2, false)] {
        let mut cell = start_requests(2);
        let senders: Vec<_> = (2..PHONE_COUNT / 2).map(PhoneId).collect();
        for download in &cell.open[..reporter_count] {
            let RequestId { phone, serial } = download.spec.id;
            let message = PhoneMessage::ReportSenders { serial, senders: senders.clone() };
            cell.planner.handle_message(cell.now, phone, &message, &mut Vec::new());
        }
        cell.run_for(20.0, 0.0);
        let has_orders = senders.iter().any(|sender| cell.phones[sender.0 as usize].ordered_count > 0);
        assert_eq!(has_orders, are_orders_expected, "{reporter_count} reporters");
        assert_eq!(cell.finished.iter().filter(|download| download.is_served() && download.plain_count > 0).count(), 2);
    }
}

#[test]
fn report_that_crosses_a_postponement_does_not_lengthen_the_next_one() {
    let mut cell = start_requests(1);
    let mut spec = cell.open.remove(0).spec;
    let create_progress = |stalled_ms| Progress {
        serial: spec.id.serial,
        segments: (spec.segments.iter())
            .map(|segment| SegmentProgress { deficit: segment.source_piece_count, open_fetch_piece_count: 0 })
            .collect(),
        stalled_ms,
        ..Progress::default()
    };
    // The second suspension lasts 3 s. No sharer has a lease, and the origin needs over 4 s, so neither postponement fits.
    let [first, second] = [5000, 5000 - 3500 + 3000].map(create_progress);
    let (mut now, deadline) = (spec.deadline - Duration::from_secs(1), spec.deadline);
    spec.deadline = cell.planner.resume_request(now, &cell.placement, spec.clone(), &first, true);
    assert_eq!(spec.deadline - deadline, Duration::from_millis(3500));
    cell.planner.handle_message(now, spec.id.phone, &PhoneMessage::Progress(first), &mut Vec::new());
    now += Duration::from_secs(3);
    let second_deadline = cell.planner.resume_request(now, &cell.placement, spec.clone(), &second, true);
    assert_eq!(second_deadline - spec.deadline, Duration::from_secs(3));
}

#[test]
fn silent_requests_keep_their_capacity_for_a_brief_suspension() {
    let mut cell = start_requests(0);
    cell.planner.set_peering(false);
    let count_accepted = |cell: &mut MockCell, phones: std::ops::Range<u64>| {
        phones.filter(|&phone| cell.request_clip(PhoneId(phone), ContentId(19))).count()
    };
    let capacity = count_accepted(&mut cell, 0..20);
    assert!((2..20).contains(&capacity), "{capacity}");
    // The phones send no reports, and the origin's reserve has room for a quarter of their work.
    cell.open.clear();
    cell.run_for(10.0, 0.0);
    assert!(count_accepted(&mut cell, 20..40) <= capacity / 2);
    cell.run_for(21.0, 0.0);
    assert!(count_accepted(&mut cell, 40..60) > capacity / 2);
}

/// journal/bugs/evicted-copy-supplies-less.md
#[test]
fn admission_books_the_loss_of_withdrawn_copies_although_they_have_recovery_pieces() {
    for is_withdrawn in [false, true] {
        // The origin cannot send the clip within a deadline.
        let parameters = VenueParameters {
            phones_per_cell: PHONE_COUNT as u32,
            typical_quota_bytes: 0,
            origin_mbit_s: 0.5,
            tolerated_moving_share: 0.0,
            ..create_reference_parameters()
        };
        let mut cell = MockCell::new(parameters, Default::default(), 1, SOURCE_PIECE_COUNT, 1);
        for index in 1..PHONE_COUNT as usize {
            let piece_count = 2 * SOURCE_PIECE_COUNT;
            cell.phones[index].status.offers.push(ClipOffer { content: ContentId(0), piece_count, is_withdrawn });
            cell.send_status(index);
        }
        assert_eq!(cell.request_clip(PhoneId(0), ContentId(0)), !is_withdrawn);
    }
}

/// journal/bugs/eviction-after-admission.md
#[test]
fn withdrawn_pieces_serve_the_accepted_request_and_no_new_admission() {
    // The origin cannot send the clip within a deadline, and no scenario books a loss of sharers.
    let parameters = VenueParameters {
        origin_mbit_s: 0.5,
        tolerated_moving_share: 0.0,
        tolerated_sharer_loss: 0.0,
        ..create_reference_parameters()
    };
    for is_withdrawn in [false, true] {
        let mut cell = MockCell::new(parameters.clone(), Default::default(), 100, SOURCE_PIECE_COUNT, 1);
        cell.offers_completed_clips = false;
        assert!(cell.request_clip(PhoneId(0), ContentId(50)));
        cell.placement.is_withdrawn = is_withdrawn;
        (0..cell.phones.len()).for_each(|index| cell.planner.refresh_records(&cell.placement, PhoneId(index as u64)));
        assert_eq!(cell.request_clip(PhoneId(1), ContentId(50)), !is_withdrawn);
        cell.run_for(20.0, 0.0);
        assert!(cell.open.is_empty() && cell.finished.iter().all(|download| download.is_served()));
    }
}

/// Sends a report of the first request, and returns the `ack_interval` of its acknowledgment, if it gets one.
fn send_report(cell: &mut MockCell, is_ack_optional: bool, interval_ms: Option<u16>) -> Option<Duration> {
    let (download, mut outputs) = (&cell.open[0], Vec::new());
    let pieces = Some(download.pieces.clone());
    let progress = Progress { pieces, is_ack_optional, interval_ms, ..download.progress.clone() };
    cell.planner.handle_message(cell.now, download.spec.id.phone, &PhoneMessage::Progress(progress), &mut outputs);
    outputs.into_iter().find_map(|output| match output {
        PlannerOutput::Send { message: CoordinatorMessage::ProgressAck { ack_interval, .. }, .. } => ack_interval,
        _ => None,
    })
}

#[test]
fn optional_acknowledgment_is_sent_only_to_shorten_an_outdated_interval() {
    let (mut busy_cell, mut quiet_cell) = (start_requests(40), start_requests(2));
    assert_eq!(send_report(&mut busy_cell, false, None), Some(Duration::from_millis(1200)));
    assert_eq!(send_report(&mut busy_cell, true, Some(1200)), None);
    assert_eq!(send_report(&mut quiet_cell, true, Some(1200)), Some(Duration::ZERO));
}

#[test]
fn cell_whose_other_phones_are_silent_gets_every_report() {
    let mut cell = start_requests(40);
    assert_eq!(send_report(&mut cell, false, None), Some(Duration::from_millis(1200)));
    cell.now += Duration::from_millis(1200);
    assert_eq!(send_report(&mut cell, false, Some(1200)), Some(Duration::ZERO));
}

#[test]
fn cell_whose_phones_often_stall_gets_every_report() {
    let mut cell = start_requests(40);
    let ack_intervals = [0, 1, 2, 3, 4].map(|index| {
        let download = &cell.open[index];
        let message = PhoneMessage::Progress(Progress { stalled_ms: 1000, ..download.progress.clone() });
        cell.planner.handle_message(cell.now, download.spec.id.phone, &message, &mut Vec::new());
        send_report(&mut cell, false, None).unwrap().as_millis()
    });
    assert_eq!(ack_intervals, [1200, 1200, 1200, 1200, 0]);
}

#[test]
fn request_is_silent_only_after_its_announced_interval_which_is_limited() {
    for (interval_ms, expected_ms) in [(None, 1000), (Some(200), 1000), (Some(1200), 1700), (Some(u16::MAX), 2000)] {
        let mut cell = start_requests(1);
        send_report(&mut cell, false, interval_ms);
        let mut is_active_after = |delay_ms| {
            let reservations = cell.planner.list_reservations(cell.now + Duration::from_millis(delay_ms));
            reservations[0].1.state == ReservationState::Active
        };
        assert_eq!([is_active_after(expected_ms), is_active_after(expected_ms + 1)], [true, false]);
    }
}
