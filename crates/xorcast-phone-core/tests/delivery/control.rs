use std::time::Duration;

use xorcast_phone_core::RequestEvent;
use xorcast_proto::timing::*;
use xorcast_proto::*;

use crate::fixture::*;

#[test]
fn new_phone_reports_its_ticket_cell_and_does_not_share() {
    let mut fixture = Fixture::new_disconnected();
    fixture.connect_replica(2);
    fixture.move_to_cell(Some(CELL));
    let build_status = |cell, has_radio| {
        (
            2,
            PhoneMessage::Status(PhoneStatus {
                cell,
                has_radio,
                is_sharing: false,
                downlink_bytes_per_second: None,
                round_trip_ms: None,
                channel: None,
                planner: None,
                decode_mb_s: 300,
                offers: Vec::new(),
            }),
        )
    };
    assert_eq!(fixture.log.messages, [build_status(CellId(0), false), build_status(CELL, true)]);
}

#[test]
fn takeover_sends_status_then_resume_then_request() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 10));
    fixture.storage.store_pieces(&clip, [12]);
    fixture.start_download(1, &clip);
    fixture.deliver_pieces(PEER, &clip, [3, 4]);
    fixture.request_clip(2);
    fixture.advance_time(Duration::from_millis(100));
    fixture.log.messages.clear();
    fixture.announce_epoch(CELL, NEXT_EPOCH);

    let pieces = Some(PieceSet::from_iter([3, 4, 12]));
    let progress = Progress {
        serial: RequestSerial(1),
        segments: [xorcast_proto::SegmentProgress { deficit: 7, open_fetch_piece_count: 0 }].into_iter().collect(),
        pieces,
        ..Progress::default()
    };
    let expected = [
        PhoneMessage::Status(fixture.phone.get_status()),
        PhoneMessage::RenewLease { requested_at: Timestamp(1), has_placement_budget: true },
        PhoneMessage::Resume {
            acceptance: Box::new(clip.build_accepted(1).acceptance),
            progress,
            was_suspended: false,
            time_left: DEADLINE - Duration::from_millis(100),
        },
        PhoneMessage::Request {
            allows_low_rendition: false,
            serial: RequestSerial(2),
            clip_id: "clip".into(),
            age: Duration::from_millis(100),
            intact_pieces: None,
            play: None,
        },
    ];
    assert_eq!(fixture.log.messages, expected.map(|message| (1, message)));
}

#[test]
fn lower_epoch_is_superseded_and_cannot_order() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 4));
    fixture.storage.store_pieces(&clip, [0]);
    fixture.announce_epoch(CELL, NEXT_EPOCH);
    fixture.announce_epoch(CELL, EPOCH);
    assert!(fixture.has_sent(0, PhoneMessage::Superseded { cell: CELL, epoch: NEXT_EPOCH }));
    assert_eq!(fixture.order_transmission(EPOCH, &[(&clip, 0)]), None);
    assert!(fixture.order_transmission(NEXT_EPOCH, &[(&clip, 0)]).is_some());
}

#[test]
fn moved_phone_obeys_a_lower_epoch_of_its_new_cell_and_ignores_its_old_cell() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 4));
    fixture.storage.store_pieces(&clip, [0]);
    fixture.start_download(1, &clip);
    fixture.move_to_cell(Some(CellId(9)));
    assert_eq!(fixture.order_transmission(NEXT_EPOCH, &[(&clip, 0)]), None);
    fixture.announce_epoch(CellId(9), Epoch { counter: 1, replica: ReplicaIndex(2) });
    assert!(matches!(fixture.log.messages.last(), Some((2, PhoneMessage::Resume { .. }))));
    fixture.deliver_pieces(PEER, &clip, 1..4);
    assert_eq!(fixture.verify_completion(1, &clip), [1.0, 0.0, 0.0, 3.0]);
}

#[test]
fn reconnection_to_the_planner_repeats_resumes_and_unsent_closes() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 4));
    fixture.start_download(1, &clip);
    fixture.start_download(2, &clip);
    fixture.phone.handle_replica_disconnected(ReplicaIndex(0));
    fixture.log.messages.clear();
    fixture.cancel_request(2);
    fixture.connect_replica(0);
    use PhoneMessage::{Close, Resume, Status};
    assert!(matches!(fixture.log.messages[..], [(0, Status(_)), (0, Close { .. }), (0, Resume { .. })]));
}

#[test]
fn close_that_a_crashed_planner_missed_reaches_its_successor() {
    let mut fixture = Fixture::new();
    fixture.start_download(1, &Clip::new(1, 4));
    fixture.cancel_request(1);
    fixture.advance_time(REPLICA_TIMEOUT);
    fixture.announce_epoch(CELL, NEXT_EPOCH);
    assert!(fixture.has_sent_close(1, 1));
}

/// See journal/bugs/close-lost-in-partition.md.
#[test]
fn close_is_repeated_after_a_partition_of_any_length_unless_the_planner_has_replied_long_after_it() {
    let recoveries: [fn(&mut Fixture); _] = [
        |fixture| fixture.connect_replica(0),
        |fixture| fixture.announce_epoch(CELL, NEXT_EPOCH),
        |fixture| {
            fixture.move_to_cell(Some(CellId(0)));
            fixture.announce_epoch(CellId(0), NEXT_EPOCH);
        },
    ];
    for recover in recoveries {
        let mut fixture = Fixture::new();
        for serial in [1, 2] {
            fixture.start_download(serial, &Clip::new(1, 4));
            fixture.cancel_request(serial);
            fixture.advance_time(3 * DEADLINE);
        }
        fixture.log.messages.clear();
        recover(&mut fixture);
        let planner = fixture.phone.get_epoch().unwrap().replica.0;
        assert_eq!([1, 2].map(|serial| fixture.has_sent_close(planner, serial)), [false, true]);
    }
}

#[test]
fn refused_request_is_closed_if_a_former_planner_can_have_admitted_it() {
    let mut fixture = Fixture::new();
    fixture.request_clip(1);
    fixture.announce_epoch(CELL, NEXT_EPOCH);
    fixture.request_clip(2);
    for serial in [1, 2].map(RequestSerial) {
        let reason = RefusalReason::Overloaded;
        fixture.send_message(1, CoordinatorMessage::Refused { serial, reason, retry_after: DEADLINE });
    }
    assert_eq!([1, 2].map(|serial| fixture.has_sent_close(1, serial)), [true, false]);
}

#[test]
fn acceptance_of_a_former_planner_outweighs_any_refusal() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 4));
    let (serial, reason) = (RequestSerial(1), RefusalReason::Overloaded);
    let refusal = CoordinatorMessage::Refused { serial, reason, retry_after: DEADLINE };
    fixture.request_clip(1);
    fixture.announce_epoch(CELL, NEXT_EPOCH);
    fixture.send_message(0, refusal.clone());
    fixture.send_accepted(0, clip.build_accepted(1));
    assert!(matches!(fixture.log.messages.pop(), Some((1, PhoneMessage::Resume { .. }))));
    fixture.send_message(1, refusal);
    assert!(matches!(fixture.log.messages.pop(), Some((1, PhoneMessage::Resume { .. }))));
    assert!(matches!(fixture.log.events[..], [(1, RequestEvent::Accepted(_))]));
}

#[test]
fn planner_that_sends_orders_but_no_replies_is_reported_to_the_other_replicas() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 100));
    let report = PhoneMessage::PlannerUnresponsive { cell: CELL, epoch: Some(EPOCH) };
    fixture.start_download(1, &clip);
    fixture.advance_time(10 * PROGRESS_INTERVAL);
    fixture.is_planner_responsive = false;
    fixture.advance_time(PROGRESS_INTERVAL + PLANNER_TIMEOUT - MICROSECOND);
    fixture.order_transmission(EPOCH, &[(&clip, 0)]);
    assert!(!fixture.has_sent(1, report.clone()));
    fixture.advance_time(MICROSECOND);
    assert_eq!([0, 1, 2].map(|replica| fixture.has_sent(replica, report.clone())), [false, true, true]);
}

#[test]
fn calibration_follows_the_cpu_clock_for_the_smallest_and_the_largest_symbols() {
    for symbol_bytes in [2, MAX_SYMBOL_BYTES] {
        // The faster run takes 1,024 µs of CPU time, which is 1 µs per symbol with the cost of storage.
        let mut cpu_times = [0, 9000, 10_000, 11_024].into_iter().map(std::time::Duration::from_micros);
        let geometry = Geometry { symbol_bytes, ..GEOMETRY };
        let decode_mb_s = xorcast_phone_core::measure_decode_rate(geometry, || cpu_times.next().unwrap());
        assert!(decode_mb_s.abs_diff(symbol_bytes) <= 1, "{decode_mb_s} MB/s");
    }
}

#[test]
fn overloaded_planner_gets_slow_reports_until_the_final_fetch_is_near() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 10));
    fixture.start_download(1, &clip);
    fixture.send_message(0, CoordinatorMessage::SetProgressPace(ProgressPace::Minimal));
    let mut count_reports = |delay_ms, duration_ms| {
        fixture.advance_time(Duration::from_millis(delay_ms));
        fixture.log.messages.clear();
        fixture.advance_time(Duration::from_millis(duration_ms));
        fixture.log.messages.iter().filter(|(_, message)| matches!(message, PhoneMessage::Progress(_))).count()
    };
    assert_eq!((count_reports(500, 2000), count_reports(15_300, 1000)), (4, 5));
}

#[test]
fn epoch_of_a_clock_that_was_far_ahead_yields_to_the_corrected_one() {
    let mut fixture = Fixture::new();
    fixture.announce_epoch(CELL, Epoch { counter: 7_200_000, ..EPOCH });
    fixture.announce_epoch(CELL, NEXT_EPOCH);
    assert_eq!(fixture.phone.get_epoch(), Some(NEXT_EPOCH));
    fixture.announce_epoch(CELL, EPOCH);
    assert_eq!(fixture.phone.get_epoch(), Some(NEXT_EPOCH));
}

#[test]
fn planner_corrects_the_deadline_of_an_acceptance_but_not_that_of_the_phone() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 8));
    fixture.start_download(1, &clip);
    let mut acceptance = Box::new(clip.build_accepted(1).acceptance);
    acceptance.payload.deadline += DEADLINE;
    fixture.send_message(0, CoordinatorMessage::Rescheduled(acceptance.clone()));
    let mut expected = acceptance.clone();
    expected.payload.deadline = acceptance.payload.deadline - DEADLINE / 2;
    fixture.send_message(0, CoordinatorMessage::Rescheduled(expected.clone()));
    // Replica 1 is not the planner.
    fixture.send_message(1, CoordinatorMessage::Rescheduled(Box::new(clip.build_accepted(1).acceptance)));
    fixture.apply_input(|phone, now, outputs| phone.handle_replica_connected(now, ReplicaIndex(0), outputs));
    let is_expected = |message: &_| matches!(message, PhoneMessage::Resume { acceptance, time_left, .. } if *acceptance == expected && *time_left == 2 * DEADLINE);
    assert!(fixture.log.messages.iter().any(|(_, message)| is_expected(message)));
}

#[test]
fn former_planner_postpones_no_request() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 8));
    fixture.start_download(1, &clip);
    fixture.announce_epoch(CELL, NEXT_EPOCH);
    let mut postponed = Box::new(clip.build_accepted(1).acceptance);
    postponed.payload.deadline += DEADLINE;
    fixture.send_message(0, CoordinatorMessage::Rescheduled(postponed));
    fixture.log.messages.clear();
    fixture.apply_input(|phone, now, outputs| phone.handle_replica_connected(now, NEXT_EPOCH.replica, outputs));
    let is_expected = |message: &_| matches!(message, PhoneMessage::Resume { time_left, .. } if *time_left == DEADLINE);
    assert!(fixture.log.messages.iter().any(|(_, message)| is_expected(message)));
}

#[test]
fn forward_step_of_the_servers_clocks_is_no_postponement() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 8));
    fixture.start_download(1, &clip);
    let (replica, sent_at) = (NEXT_EPOCH.replica, Timestamp(3_600_000_000));
    fixture.send_message(replica.0, CoordinatorMessage::Announce { cell: CELL, epoch: NEXT_EPOCH, sent_at });
    let mut corrected = Box::new(clip.build_accepted(1).acceptance);
    corrected.payload.deadline = sent_at + DEADLINE;
    fixture.send_message(replica.0, CoordinatorMessage::Rescheduled(corrected.clone()));
    fixture.apply_input(|phone, now, outputs| phone.handle_replica_connected(now, replica, outputs));
    let is_expected = |message: &_| matches!(message, PhoneMessage::Resume { acceptance, time_left, .. } if *acceptance == corrected && *time_left == DEADLINE);
    assert!(fixture.log.messages.iter().any(|(_, message)| is_expected(message)));
}
