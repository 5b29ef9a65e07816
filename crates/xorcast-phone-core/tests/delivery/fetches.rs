use std::time::Duration;

use xorcast_proto::timing::*;
use xorcast_proto::*;

use crate::fixture::*;

#[test]
fn grant_reports_open_pieces_and_continues_at_the_next_origin() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 20));
    fixture.start_download(1, &clip);
    fixture.send_message(0, clip.build_fetch(5, Priority::Rescue, (25..35).collect()));
    let fetch = fixture.log.fetches[0].clone();
    fixture.send_response(0, clip.build_chunks(&fetch).remove(0));
    for _ in 0..10 {
        fixture.advance_time(ORIGIN_KEEPALIVE_INTERVAL);
        fixture.send_response(0, OriginResponse::Keepalive);
    }
    assert!(matches!(
        fixture.get_last_progress().segments[0],
        xorcast_proto::SegmentProgress { deficit: 16, open_fetch_piece_count: 4 }
    ));
    assert_eq!(fixture.log.fetches[0].id, fetch.id);

    fixture.advance_time(ORIGIN_TIMEOUT);
    let retried = fixture.log.fetches.pop().unwrap();
    assert_eq!((retried.origin, &retried.query), (1, &build_symbol_query(29..35)));
    fixture.log.messages.clear();
    fixture.send_response(1, clip.build_chunks(&retried).remove(0));
    assert!(fixture.log.fetches.is_empty());
    fixture.send_response(0, clip.build_chunks(&fetch).remove(1));
    fixture.send_response(1, clip.build_chunks(&retried).remove(1));
    assert_eq!(fixture.log.messages[0], (0, PhoneMessage::FetchResult { grant: GrantSerial(5), fetched_count: 10 }));
    assert!(matches!(
        fixture.get_last_progress().segments[0],
        xorcast_proto::SegmentProgress { deficit: 10, open_fetch_piece_count: 0 }
    ));
}

#[test]
fn phone_without_a_radio_is_served_by_grants_and_does_not_relay() {
    let (mut fixture, clip) = (Fixture::new_disconnected(), Clip::new(1, 9));
    fixture.set_consent(true);
    fixture.connect_replica(0);
    fixture.announce_epoch(CellId(0), EPOCH);
    fixture.send_message(0, clip.build_fetch(4, Priority::Rescue, vec![1]));
    assert!(fixture.has_sent(0, PhoneMessage::FetchResult { grant: GrantSerial(4), fetched_count: 0 }));
    fixture.start_download(1, &clip);
    fixture.send_message(0, clip.build_fetch(5, Priority::Rescue, (0..9).collect()));
    fixture.serve_fetch(&clip);
    assert_eq!(fixture.verify_completion(1, &clip), [0.0, 9.0, 0.0, 0.0]);
}

#[test]
fn grants_of_a_former_planner_are_cancelled_and_refused() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 4));
    fixture.start_download(1, &clip);
    fixture.send_message(0, clip.build_fetch(1, Priority::Rescue, vec![1]));
    fixture.announce_epoch(CELL, NEXT_EPOCH);
    fixture.send_message(0, clip.build_fetch(2, Priority::Rescue, vec![2]));
    assert!(fixture.log.fetches.is_empty());
    for grant in [1, 2].map(GrantSerial) {
        assert!(fixture.has_sent(0, PhoneMessage::FetchResult { grant, fetched_count: 0 }));
    }
}

#[test]
fn expired_grant_ends_without_a_retry() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 4));
    fixture.send_message(0, clip.build_fetch(5, Priority::Spare, vec![1]));
    let id = fixture.take_fetch().id;
    fixture.send_response(0, OriginResponse::Rejected { id, reason: FetchRejection::Expired });
    assert!(fixture.has_sent(0, PhoneMessage::FetchResult { grant: GrantSerial(5), fetched_count: 0 }));
    assert!(fixture.log.fetches.is_empty());
}

#[test]
fn final_fetch_covers_what_rescue_grants_do_not() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 10));
    fixture.start_download(1, &clip);
    fixture.deliver_pieces(PEER, &clip, [0, 1, 2, 3, 24]);
    fixture.advance_time(
        DEADLINE - FINAL_FETCH_MARGIN - estimate_decode_time(clip.bytes.len() as u64, DECODE_MB_S) - MICROSECOND,
    );
    fixture.send_message(0, clip.build_fetch(1, Priority::Spare, vec![10, 11]));
    fixture.take_fetch();
    fixture.send_message(0, clip.build_fetch(2, Priority::Rescue, vec![3, 12, 13]));
    let granted = fixture.take_fetch();
    fixture.advance_time(MICROSECOND);
    assert_eq!(fixture.serve_fetch(&clip), build_symbol_query([22, 23, 25]));
    fixture.send_response(0, clip.build_chunks(&granted).remove(0));
    assert_eq!(fixture.verify_completion(1, &clip), [0.0, 5.0, 0.0, 5.0]);
}

#[test]
fn phone_without_a_planner_fetches_by_itself_until_one_returns() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 300));
    fixture.is_planner_responsive = false;
    fixture.start_download(1, &clip);
    fixture.advance_time(FALLBACK_TIMEOUT);
    assert!(fixture.log.fetches.is_empty());
    fixture.advance_time(PROGRESS_INTERVAL);
    fixture.announce_epoch(CELL, NEXT_EPOCH);
    fixture.serve_fetch(&clip);
    assert!(fixture.log.fetches.is_empty());
    fixture.deliver_pieces(PEER, &clip, 0..44);
    assert_eq!(fixture.verify_completion(1, &clip), [0.0, 256.0, 0.0, 44.0]);
}

#[test]
fn accepted_request_finishes_after_an_outage_of_every_server() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 8));
    fixture.is_planner_responsive = false;
    fixture.start_download(1, &clip);
    let mut attempt_count = 0;
    for _ in 0..6000 {
        fixture.advance_time(Duration::from_millis(10));
        while let Some(OpenFetch { origin, .. }) = fixture.log.fetches.pop() {
            attempt_count += 1;
            fixture.apply_input(|phone, now, outputs| phone.handle_origin_disconnected(now, origin, outputs));
        }
    }
    assert!((60..3000).contains(&attempt_count), "{attempt_count} attempts in 60 s");
    fixture.advance_time(PROGRESS_INTERVAL);
    fixture.serve_fetch(&clip);
    assert_eq!(fixture.verify_completion(1, &clip), [0.0, 8.0, 0.0, 0.0]);
}

#[test]
fn request_with_an_expired_or_retired_acceptance_completes_with_the_renewed_one() {
    use xorcast_proto::{Acceptance, CoordinatorMessage, PhoneMessage, RefusalReason};
    for reason in [FetchRejection::Expired, FetchRejection::Unauthorized] {
        let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 4));
        fixture.start_download(1, &clip);
        fixture.advance_time(DEADLINE - FINAL_FETCH_MARGIN);
        for _ in 0..3 {
            let id = fixture.take_fetch().id;
            fixture.log.messages.clear();
            fixture.send_response(0, OriginResponse::Rejected { id, reason });
            fixture.advance_time(PROGRESS_INTERVAL);
            assert!(fixture.log.messages.iter().any(|(_, message)| matches!(message, PhoneMessage::Resume { .. })));
        }
        fixture.log.fetches.clear();
        let acceptance = clip.build_accepted(1).acceptance.payload;
        let renewed = Acceptance { deadline: acceptance.deadline + DEADLINE, ..acceptance };
        let renewed = xorcast_coding::SigningKey::generate().sign(renewed);
        fixture.send_message(0, CoordinatorMessage::Rescheduled(Box::new(renewed.clone())));
        fixture.advance_time(DEADLINE);
        let is_renewed =
            |message: &_| matches!(message, PhoneMessage::Resume { acceptance, .. } if **acceptance == renewed);
        fixture.send_message(
            0,
            CoordinatorMessage::Refused {
                serial: acceptance.request.serial,
                reason: RefusalReason::Unavailable,
                retry_after: DEADLINE,
            },
        );
        assert!(fixture.log.messages.iter().any(|(_, message)| is_renewed(message)));
        assert_eq!(*fixture.log.fetches.last().unwrap().authorization, FetchAuthorization::Acceptance(renewed));
        fixture.serve_retried_fetch(&clip);
        assert_eq!(fixture.verify_completion(1, &clip), [0.0, 4.0, 0.0, 0.0]);
    }
}

#[test]
fn own_fetch_presents_the_acceptance_with_its_new_signature() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 4));
    fixture.start_download(1, &clip);
    let expected = xorcast_coding::SigningKey::generate().sign(clip.build_accepted(1).acceptance.payload);
    fixture.send_message(0, CoordinatorMessage::Rescheduled(Box::new(expected.clone())));
    fixture.advance_time(DEADLINE - FINAL_FETCH_MARGIN);
    assert_eq!(*fixture.take_fetch().authorization, FetchAuthorization::Acceptance(expected));
}

#[test]
fn phone_presents_the_acceptance_with_its_new_signature() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 4));
    fixture.start_download(1, &clip);
    let expected = Box::new(xorcast_coding::SigningKey::generate().sign(clip.build_accepted(1).acceptance.payload));
    fixture.send_message(0, xorcast_proto::CoordinatorMessage::Rescheduled(expected.clone()));
    fixture.now += DEADLINE / 2;
    fixture.apply_input(|phone, now, outputs| phone.handle_timeout(now, outputs));
    let is_expected = |message: &_| matches!(message, xorcast_proto::PhoneMessage::Resume { acceptance, .. } if *acceptance == expected);
    assert!(fixture.log.messages.iter().any(|(_, message)| is_expected(message)));
}

#[test]
fn distant_phone_leaves_only_an_origin_whose_first_keepalive_is_overdue() {
    for control_rtt_ms in [40.0, 300.0, 600.0] {
        let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 20));
        let venue = VenueParameters { control_rtt_ms, ..VenueParameters::reference(1) };
        fixture.start_download(1, &clip);
        fixture.phone.set_venue(&venue, 2, xorcast_coding::SigningKey::generate().verifying_key());
        fixture.send_message(0, clip.build_fetch(5, Priority::Rescue, (25..35).collect()));
        // This keepalive was sent before the fetch arrived.
        fixture.send_response(0, OriginResponse::Keepalive);
        fixture.advance_time(venue.control_rtt() + ORIGIN_KEEPALIVE_INTERVAL + Duration::from_millis(100));
        assert!(fixture.log.fetches.iter().all(|fetch| fetch.origin == 0), "control_rtt_ms is {control_rtt_ms}");
        fixture.advance_time(Duration::from_millis(200));
        assert!(fixture.log.fetches.iter().any(|fetch| fetch.origin == 1), "control_rtt_ms is {control_rtt_ms}");
    }
}

/// journal/bugs/phones-never-return-to-origin.md
#[test]
fn phone_returns_to_its_first_origin_after_its_idle_connection_has_closed() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 4));
    let start_fetch = |fixture: &mut Fixture, serial| {
        let message = clip.build_fetch(serial, Priority::Rescue, vec![1]);
        fixture.send_message(0, message);
        fixture.log.fetches[0].origin
    };
    assert_eq!(start_fetch(&mut fixture, 1), 0);
    fixture.log.fetches.clear();
    fixture.apply_input(|phone, now, outputs| phone.handle_origin_disconnected(now, 0, outputs));
    fixture.serve_fetch(&clip);
    assert_eq!(start_fetch(&mut fixture, 2), 1);
    fixture.serve_fetch(&clip);
    fixture.advance_time(ORIGIN_IDLE_TIMEOUT);
    fixture.apply_input(|phone, now, outputs| phone.handle_origin_disconnected(now, 1, outputs));
    assert_eq!(start_fetch(&mut fixture, 3), 0);
}

/// journal/bugs/two-origins-serve-one-channel.md
#[test]
fn open_fetch_returns_to_the_origin_of_its_channel() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 20));
    fixture.apply_input(|phone, now, outputs| {
        phone.enable_channels(now, true, outputs);
        phone.set_channel(now, Some(ChannelId(7)), outputs);
    });
    fixture.start_download(1, &clip);
    fixture.send_message(0, clip.build_fetch(5, Priority::Rescue, (25..35).collect()));
    let first = fixture.take_fetch();
    fixture.apply_input(|phone, now, outputs| phone.handle_origin_disconnected(now, first.origin, outputs));
    let second = fixture.log.fetches[0].clone();
    assert_ne!(second.origin, first.origin);
    fixture.send_response(second.origin, clip.build_chunks(&second).remove(0));
    fixture.send_response(first.origin, OriginResponse::Keepalive);
    let open_fetches = Vec::from_iter(fixture.log.fetches.iter().map(|fetch| (fetch.origin, &fetch.query)));
    assert_eq!(open_fetches, [(first.origin, &build_symbol_query(29..35))]);
}

/// journal/bugs/posters-bypass-channel.md
#[test]
#[should_panic(expected = "posters have taken")]
fn posters_take_only_a_part_of_a_shared_channel() {
    let mut fixture = Fixture::new();
    let venue = VenueParameters { channel_mbit_s: 12.0, ..VenueParameters::reference(1) };
    fixture.apply_input(|phone, now, outputs| {
        phone.set_venue(&venue, 2, xorcast_coding::SigningKey::generate().verifying_key());
        phone.enable_channels(now, true, outputs);
        phone.set_channel(now, Some(ChannelId(7)), outputs);
        phone.record_transfer(now, 1_500_000, Duration::from_secs(1), outputs);
    });
    let reserve_next = |_: &u32| {
        fixture.advance_time(Duration::from_millis(50));
        fixture.apply_input(|phone, now, _| phone.try_reserve_downlink(now, 47_000))
    };
    let mbit_s = (0..200).filter(reserve_next).count() as f64 * 47_000.0 * 8e-6 / 10.0;
    assert!(mbit_s <= venue.channel_mbit_s / 2.0, "one phone's posters have taken {mbit_s} Mbit/s of the channel");
}
