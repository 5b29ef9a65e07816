use xorcast_phone_core::{Battery, SharingPolicy};
use xorcast_proto::*;
use xorcast_radio_core::{RadioCommand, RadioEvent, TransmitOutcome};

use crate::fixture::*;

fn create_sender() -> (Fixture, Clip) {
    let (fixture, clip) = (Fixture::new(), Clip::new(1, 4));
    fixture.storage.store_pieces(&clip, [0, 5]);
    (fixture, clip)
}

fn list_order_results(fixture: &Fixture) -> Vec<OrderOutcome> {
    let results = fixture.log.messages.iter().filter_map(|(_, message)| match message {
        PhoneMessage::OrderResult { outcome, .. } => Some(*outcome),
        _ => None,
    });
    results.collect()
}

#[test]
fn order_sends_the_xor_of_the_intact_terms_and_reports_the_confirmation() {
    let (mut fixture, clip) = create_sender();
    fixture.storage.damage_piece(&clip, 1);
    let frames = fixture.order_transmission(EPOCH, &[(&clip, 1), (&clip, 0), (&clip, 2), (&clip, 5)]);
    assert_eq!(frames, Some(build_frames(1, &[(&clip, 0), (&clip, 5)])));
    assert_eq!(fixture.log.damaged_pieces, [clip.get_term(1)]);
    assert_eq!(list_order_results(&fixture), []);
    let [RadioCommand::Transmit { confirmation: Some(id), .. }] = fixture.log.radio_commands[..] else {
        panic!("no confirmation was requested");
    };
    fixture.send_radio_event(RadioEvent::Confirmation { id, outcome: TransmitOutcome::Sent });
    assert_eq!(list_order_results(&fixture), [OrderOutcome::Sent]);
}

#[test]
fn opt_out_purges_frames_cancels_relay_fetches_and_declines_orders() {
    let (mut fixture, clip) = create_sender();
    fixture.send_message(0, clip.build_fetch(1, Priority::Spare, vec![9]));
    fixture.order_transmission(EPOCH, &[(&clip, 0)]);
    fixture.set_consent(false);
    assert_eq!((fixture.log.radio_commands.last(), fixture.log.fetches.len()), (Some(&RadioCommand::Purge), 0));
    let status = PhoneStatus { is_sharing: false, ..fixture.phone.get_status() };
    assert!((0..3).all(|replica| fixture.has_sent(replica, PhoneMessage::Status(status.clone()))));
    assert_eq!(fixture.order_transmission(EPOCH, &[(&clip, 0)]), None);
    assert_eq!((list_order_results(&fixture), fixture.phone.next_timeout()), (vec![OrderOutcome::Declined; 2], None));
}

#[test]
fn sharer_has_no_timer_and_renews_a_lease_only_for_its_planner_while_it_consents() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.phone.next_timeout(), None);
    for (time, replica, has_consent, is_renewed) in [(7, 0, true, true), (8, 1, true, false), (9, 0, false, false)] {
        fixture.set_consent(has_consent);
        fixture.send_message(replica, CoordinatorMessage::RequestLease { sent_at: Timestamp(time), is_retry: false });
        let renewal = PhoneMessage::RenewLease { requested_at: Timestamp(time), has_placement_budget: true };
        assert_eq!((0..3).any(|replica| fixture.has_sent(replica, renewal.clone())), is_renewed);
    }
}

#[test]
fn low_battery_stops_sharing_unless_it_is_charging() {
    let (mut fixture, clip) = create_sender();
    let policy = SharingPolicy { has_consent: true, min_battery_percent: 20, upload_budget_bytes: None };
    fixture.apply_input(|phone, now, outputs| phone.set_sharing_policy(now, policy, outputs));
    for (percent, is_charging, is_sharing) in [(20, false, true), (19, false, false), (19, true, true)] {
        fixture.apply_input(|phone, now, outputs| phone.set_battery(now, Battery { percent, is_charging }, outputs));
        assert_eq!(fixture.phone.get_status().is_sharing, is_sharing);
        assert_eq!(fixture.order_transmission(EPOCH, &[(&clip, 0)]).is_some(), is_sharing);
    }
}

#[test]
fn upload_budget_is_never_exceeded() {
    let (mut fixture, clip) = create_sender();
    let policy =
        SharingPolicy { has_consent: true, min_battery_percent: 0, upload_budget_bytes: Some(3 * PIECE_BYTES) };
    fixture.apply_input(|phone, now, outputs| phone.set_sharing_policy(now, policy, outputs));
    assert_eq!((0..5).filter_map(|_| fixture.order_transmission(EPOCH, &[(&clip, 0)])).count(), 2);
    assert!((2 * PIECE_BYTES..3 * PIECE_BYTES).contains(&fixture.phone.get_uploaded_bytes()));
    assert!(fixture.has_sent(0, PhoneMessage::Status(PhoneStatus { is_sharing: false, ..fixture.phone.get_status() })));
    fixture.apply_input(|phone, now, outputs| phone.set_uploaded_bytes(now, 0, outputs));
    assert!(fixture.phone.is_sharing());
}

#[test]
fn second_half_of_the_upload_budget_is_kept_for_requests() {
    let (mut fixture, clip) = create_sender();
    let policy =
        SharingPolicy { has_consent: true, min_battery_percent: 0, upload_budget_bytes: Some(100 * PIECE_BYTES) };
    fixture.apply_input(|phone, now, outputs| phone.set_sharing_policy(now, policy, outputs));
    let transmissions = vec![Transmission { terms: [clip.get_term(0)].into_iter().collect(), addressee: None }; 90];
    let order = Order { cell: CELL, epoch: EPOCH, is_placement: true, transmissions, ..Order::default() };
    (0..2).for_each(|_| fixture.send_message(0, CoordinatorMessage::Order(order.clone())));
    assert!((48 * PIECE_BYTES..=50 * PIECE_BYTES).contains(&fixture.phone.get_uploaded_bytes()));
    assert!(fixture.has_sent(0, PhoneMessage::RenewLease { requested_at: Timestamp(0), has_placement_budget: false }));
    assert!(fixture.order_transmission(EPOCH, &[(&clip, 0)]).is_some());
}

#[test]
fn requester_sends_granted_pieces_at_once_and_peer_pieces_only_after_verification() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 4));
    let can_send = |fixture: &mut Fixture, piece| {
        let frames = fixture.order_transmission(EPOCH, &[(&clip, piece)]);
        frames.inspect(|frames| assert_eq!(*frames, build_frames(1, &[(&clip, piece)]))).is_some()
    };
    fixture.start_download(1, &clip);
    fixture.deliver_pieces(PEER, &clip, [3, 30]);
    fixture.deliver_pieces(MALICIOUS_PEER, &clip, [40]);
    fixture.send_message(0, clip.build_fetch(1, Priority::Rescue, vec![40]));
    fixture.serve_fetch(&clip);
    assert_eq!([3, 7, 30, 40].map(|piece| can_send(&mut fixture, piece)), [false, false, false, true]);
    fixture.deliver_pieces(PEER, &clip, [1]);
    assert_eq!([3, 7, 30, 40].map(|piece| can_send(&mut fixture, piece)), [true, true, false, true]);
    fixture.apply_input(|phone, _, outputs| phone.remove_clip(clip.content, outputs));
    assert_eq!([3, 7, 30, 40].map(|piece| can_send(&mut fixture, piece)), [false; 4]);
}

#[test]
fn relay_buffer_keeps_the_newest_pieces() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 60));
    fixture.send_message(0, clip.build_fetch(1, Priority::Rescue, (0..=RELAY_BUFFER_PIECES as PieceIndex).collect()));
    fixture.serve_fetch(&clip);
    assert_eq!(fixture.order_transmission(EPOCH, &[(&clip, 0), (&clip, 1)]), Some(build_frames(1, &[(&clip, 1)])));
}

#[test]
fn newest_clips_are_offered_and_encoded_only_with_consent() {
    let mut fixture = Fixture::new();
    fixture.set_consent(false);
    for content in 0..=MAX_OFFERS_PER_PHONE as u32 {
        let clip = Clip::new(content, 2);
        fixture.start_download(content.into(), &clip);
        fixture.deliver_pieces(PEER, &clip, 0..2);
    }
    fixture.set_consent(true);
    for piece_count in [2, 4] {
        let offers = (1..=MAX_OFFERS_PER_PHONE as u32).map(|content| ClipOffer {
            content: ContentId(content),
            piece_count,
            is_withdrawn: false,
        });
        let status =
            PhoneStatus { offers: offers.collect(), is_sharing: piece_count == 4, ..fixture.phone.get_status() };
        assert!(fixture.has_sent(2, PhoneMessage::Status(status)));
    }
}

#[test]
fn order_result_tells_whether_the_radio_delayed_it() {
    let (mut fixture, clip) = create_sender();
    for delay in [timing::MAX_RADIO_DELAY, 2 * timing::MAX_RADIO_DELAY] {
        fixture.order_transmission(EPOCH, &[(&clip, 0)]);
        let [RadioCommand::Transmit { confirmation: Some(id), .. }] = fixture.log.radio_commands[..] else {
            panic!("no confirmation was requested");
        };
        fixture.advance_time(delay);
        fixture.send_radio_event(RadioEvent::Confirmation { id, outcome: TransmitOutcome::Sent });
    }
    assert_eq!(list_order_results(&fixture), [OrderOutcome::Sent, OrderOutcome::Delayed]);
}

#[test]
fn delayed_order_is_sent_at_its_time_unless_consent_cell_or_epoch_has_changed() {
    let changes: [fn(&mut Fixture); 4] = [
        |_| {},
        |fixture| fixture.set_consent(false),
        |fixture| fixture.move_to_cell(Some(CellId(CELL.0 + 1))),
        |fixture| fixture.announce_epoch(CELL, Epoch { counter: EPOCH.counter + 1, ..EPOCH }),
    ];
    let has_transmitted = |fixture: &Fixture| {
        fixture.log.radio_commands.iter().any(|command| matches!(command, RadioCommand::Transmit { .. }))
    };
    for (index, apply_change) in changes.into_iter().enumerate() {
        let (mut fixture, clip) = create_sender();
        let transmissions = vec![Transmission { terms: [clip.get_term(0)].into_iter().collect(), addressee: None }];
        let order = Order { cell: CELL, epoch: EPOCH, transmissions, ..Order::default() };
        fixture.send_message(0, CoordinatorMessage::DelayedOrder { order, delay: timing::MAX_ORDER_DELAY });
        fixture.advance_time(timing::MAX_ORDER_DELAY * 9 / 10);
        assert!(!has_transmitted(&fixture));
        apply_change(&mut fixture);
        fixture.advance_time(timing::MAX_ORDER_DELAY / 5);
        assert_eq!(has_transmitted(&fixture), index == 0, "index = {index}");
    }
}

/// journal/bugs/resumed-sharer-transmits-after-peering-off.md
#[test]
fn order_that_has_waited_in_the_socket_during_a_suspension_is_declined() {
    let (mut fixture, clip) = create_sender();
    let sent_at = Timestamp(7);
    fixture.send_message(0, CoordinatorMessage::RequestLease { sent_at, is_retry: false });
    let transmissions = vec![Transmission { terms: [clip.get_term(0)].into_iter().collect(), addressee: None }];
    let order = Order {
        cell: CELL,
        epoch: EPOCH,
        sent_at,
        lease_requested_at: Some(sent_at),
        transmissions,
        ..Order::default()
    };
    fixture.advance_time(5 * timing::LEASE_DURATION);
    fixture.send_message(0, CoordinatorMessage::Order(order));
    assert_eq!(fixture.phone.get_uploaded_bytes(), 0, "an order was executed after the end of its lease");
}

fn request_lease(fixture: &mut Fixture, sent_at_s: u64) {
    let sent_at = Timestamp(sent_at_s * 1_000_000);
    fixture.send_message(0, CoordinatorMessage::RequestLease { sent_at, is_retry: false });
}

fn is_order_executed(fixture: &mut Fixture, clip: &Clip, epoch: Epoch, sent_at_s: u64) -> bool {
    let transmissions = vec![Transmission { terms: [clip.get_term(0)].into_iter().collect(), addressee: None }];
    let (sent_at, previous_bytes) = (Timestamp(sent_at_s * 1_000_000), fixture.phone.get_uploaded_bytes());
    let order = Order { cell: CELL, epoch, sent_at, transmissions, ..Order::default() };
    fixture.send_message(epoch.replica.0, CoordinatorMessage::Order(order));
    fixture.phone.get_uploaded_bytes() > previous_bytes
}

/// The planner repeats a lease request on the connection, which the phone can read before its datagrams.
#[test]
fn lease_request_after_a_suspension_does_not_validate_earlier_orders() {
    for request_times_s in [&[4, 10][..], &[24], &[24, 3]] {
        let (mut fixture, clip) = create_sender();
        fixture.advance_time(5 * timing::LEASE_DURATION);
        request_times_s.iter().for_each(|&time_s| request_lease(&mut fixture, time_s));
        assert_eq!(
            [1, 4, 25].map(|time_s| is_order_executed(&mut fixture, &clip, EPOCH, time_s)),
            [false, false, true]
        );
    }
}

#[test]
fn orders_are_executed_after_the_clock_of_the_planner_has_stopped_or_been_set_back() {
    let (mut fixture, clip) = create_sender();
    fixture.advance_time(100 * timing::LEASE_DURATION);
    request_lease(&mut fixture, 60);
    assert_eq!([60, 61].map(|time_s| is_order_executed(&mut fixture, &clip, EPOCH, time_s)), [true; 2]);
    fixture.announce_epoch(CELL, NEXT_EPOCH);
    assert!(is_order_executed(&mut fixture, &clip, NEXT_EPOCH, 1));
}

#[test]
fn announced_suspension_ends_the_lease_and_declines_orders_until_the_resumption() {
    let (mut fixture, clip) = create_sender();
    for is_suspended in [true, false] {
        fixture.log.messages.clear();
        fixture.apply_input(|phone, now, outputs| phone.set_suspended(now, is_suspended, outputs));
        let status = PhoneStatus { is_sharing: !is_suspended, ..fixture.phone.get_status() };
        assert!((0..3).all(|replica| fixture.has_sent(replica, PhoneMessage::Status(status.clone()))));
        assert_eq!(fixture.has_sent(0, PhoneMessage::EndLease), is_suspended);
        assert_eq!(is_order_executed(&mut fixture, &clip, EPOCH, 1), !is_suspended);
    }
}

#[test]
fn suspension_notice_reaches_the_planner_and_its_successor() {
    let (mut fixture, _) = create_sender();
    fixture.apply_input(|phone, now, outputs| phone.set_suspended(now, true, outputs));
    fixture.announce_epoch(CELL, NEXT_EPOCH);
    for epoch in [EPOCH, NEXT_EPOCH] {
        assert!(fixture.has_sent(epoch.replica.0, PhoneMessage::SetSuspended { is_suspended: true }));
    }
}

/// `xorcast peering off` waits for this expiry (journal/bugs/short-suspension-outlasts-peering.md).
#[test]
fn order_that_has_waited_during_a_short_suspension_expires_with_its_lease() {
    for (suspension, is_expected) in [(timing::LEASE_DURATION * 4 / 5, true), (timing::LEASE_DURATION * 51 / 50, false)]
    {
        let (mut fixture, clip) = create_sender();
        request_lease(&mut fixture, 1);
        fixture.advance_time(suspension);
        assert_eq!(is_order_executed(&mut fixture, &clip, EPOCH, 1), is_expected, "{suspension:?}");
    }
}

/// journal/bugs/evicted-clips-exceed-limits.md
#[test]
fn burst_of_completions_keeps_the_earlier_clips_within_twice_the_size_limit() {
    let geometry = Geometry { symbol_bytes: 2, stripe_count: 1 };
    let mut fixture = Fixture::with_geometry(geometry);
    let complete_and_list_offers = |fixture: &mut Fixture, content: u32| {
        let clip = Clip::with_geometry(content, 2 * TYPICAL_SOURCE_PIECES, geometry, None);
        fixture.start_download(content.into(), &clip);
        fixture.deliver_pieces(PEER, &clip, 0..TYPICAL_SOURCE_PIECES as PieceIndex);
        fixture.verify_completion(content.into(), &clip);
        Vec::from_iter(fixture.phone.get_status().offers.iter().map(|offer| offer.content.0))
    };
    for content in 0..18 {
        assert_eq!(complete_and_list_offers(&mut fixture, content), Vec::from_iter(0..=content.min(15)));
    }
    fixture.release_copies(EPOCH.replica.0, fixture.list_withdrawn_contents());
    assert_eq!(complete_and_list_offers(&mut fixture, 18), Vec::from_iter((8..16).chain([18])));
}
