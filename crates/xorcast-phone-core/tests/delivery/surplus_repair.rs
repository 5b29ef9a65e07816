//! Repairs in which no origin answers.

use std::time::Duration;

use xorcast_proto::*;
use xorcast_radio_core::RadioEvent;

use crate::fixture::*;

const SOURCE_COUNT: PieceIndex = 160;
const ROUND: Duration = timing::PROGRESS_INTERVAL;

fn start_download(mut fixture: Fixture) -> (Fixture, Clip) {
    let clip = Clip::new(1, SOURCE_COUNT.into());
    fixture.start_download(1, &clip);
    (fixture, clip)
}

/// Sends the reported deficit from the first `supply_count` pieces until the request completes.
/// Returns the number of transmissions.
fn serve_deficit(
    fixture: &mut Fixture,
    clip: &Clip,
    supply_count: PieceIndex,
    mut choose_sender: impl FnMut(PieceIndex) -> PhoneId,
) -> u16 {
    let mut transmission_count = 0;
    for _ in 0..50 {
        let ack = CoordinatorMessage::ProgressAck {
            epoch: EPOCH,
            serial: RequestSerial(1),
            is_piece_set_requested: true,
            ack_interval: None,
        };
        fixture.send_message(0, ack);
        fixture.advance_time(ROUND);
        if fixture.phone.count_open_requests() == 0 {
            break;
        }
        let (deficit, pieces) =
            (fixture.get_last_progress().sum_deficits(), fixture.get_last_progress().pieces.clone());
        let Some(held_pieces) = pieces else { continue };
        for piece in (0..supply_count).filter(|&piece| !held_pieces.contains(piece)).take(deficit as usize) {
            fixture.deliver_pieces(choose_sender(piece), clip, [piece]);
            transmission_count += 1;
        }
    }
    assert_eq!(fixture.verify_completion(1, clip), [0.0, 0.0, 0.0, SOURCE_COUNT.into()]);
    transmission_count
}

fn choose_malicious_peer_below(wrong_count: PieceIndex) -> impl Fn(PieceIndex) -> PhoneId {
    move |piece| if piece < wrong_count { MALICIOUS_PEER } else { PhoneId(200 + u64::from(piece % 4)) }
}

#[test]
fn surplus_grows_with_the_number_of_wrong_symbols() {
    // In the last case the malicious sender is the largest sender, so each of its symbols costs one surplus symbol instead of two.
    for (wrong_count, expected_surplus_count) in [(0, 0), (5, 10), (6, 21), (21, 43), (43, 43)] {
        let (mut fixture, clip) = start_download(Fixture::with_origin_cap(0.0));
        let transmission_count = serve_deficit(&mut fixture, &clip, 800, choose_malicious_peer_below(wrong_count));
        assert_eq!(transmission_count - SOURCE_COUNT, expected_surplus_count, "{wrong_count} wrong pieces");
        assert_eq!(fixture.list_reported_senders(), Vec::from_iter((wrong_count > 0).then_some(MALICIOUS_PEER)));
    }
}

#[test]
fn surplus_is_requested_only_when_the_hashes_are_overdue() {
    let (mut fixture, clip) = start_download(Fixture::new());
    fixture.deliver_pieces(MALICIOUS_PEER, &clip, 0..3);
    fixture.deliver_pieces(PEER, &clip, 3..SOURCE_COUNT);
    fixture.advance_time(2 * ROUND);
    assert_eq!(fixture.get_last_progress().sum_deficits(), 0);
    fixture.advance_time(ROUND);
    assert_eq!(fixture.get_last_progress().sum_deficits(), 10);
    serve_deficit(&mut fixture, &clip, 800, |_| PEER);
    assert_eq!((fixture.list_reported_senders(), fixture.log.fetches.len()), (vec![MALICIOUS_PEER], 0));
}

#[test]
fn late_hashes_end_the_request_for_a_surplus() {
    let (mut fixture, clip) = start_download(Fixture::new());
    fixture.deliver_pieces(MALICIOUS_PEER, &clip, 0..3);
    fixture.deliver_pieces(PEER, &clip, 3..SOURCE_COUNT);
    fixture.advance_time(3 * ROUND);
    fixture.serve_retried_fetch(&clip);
    assert_eq!(fixture.get_last_progress().sum_deficits(), 3);
    assert_eq!(serve_deficit(&mut fixture, &clip, 800, |_| PEER), 3);
}

#[test]
fn partial_surplus_is_used_when_peers_have_no_more_pieces() {
    let (mut fixture, clip) = start_download(Fixture::with_origin_cap(0.0));
    assert_eq!(serve_deficit(&mut fixture, &clip, SOURCE_COUNT + 4, choose_malicious_peer_below(2)), SOURCE_COUNT + 4);
}

#[test]
fn download_whose_only_sender_is_malicious_is_repeated_by_an_honest_holder() {
    for (supply_count, expected_count) in [(SOURCE_COUNT, SOURCE_COUNT), (2 * SOURCE_COUNT, SOURCE_COUNT + 10)] {
        let (mut fixture, clip) = start_download(Fixture::with_origin_cap(0.0));
        fixture.deliver_pieces(MALICIOUS_PEER, &clip, 0..SOURCE_COUNT);
        assert_eq!(serve_deficit(&mut fixture, &clip, supply_count, |_| PEER), expected_count);
        assert_eq!(fixture.list_reported_senders(), [MALICIOUS_PEER]);
    }
}

#[test]
fn withheld_honest_sender_is_restored_and_not_reported() {
    let (mut fixture, clip) = start_download(Fixture::with_origin_cap(0.0));
    fixture.deliver_pieces(MALICIOUS_PEER, &clip, 0..30);
    fixture.deliver_pieces(PEER, &clip, 30..SOURCE_COUNT);
    // Only the malicious sender's pieces have a second holder.
    assert_eq!(serve_deficit(&mut fixture, &clip, 30, |_| PhoneId(1)), 30);
    assert_eq!(fixture.list_reported_senders(), [MALICIOUS_PEER]);
}

#[test]
fn conflicting_copies_identify_two_malicious_senders_among_six_holders_of_the_same_pieces() {
    for seed in 0..8 {
        let (mut fixture, clip) = start_download(Fixture::with_origin_cap(0.0));
        let senders = [PhoneId(1), PhoneId(2), PhoneId(3), PEER, MALICIOUS_PEER, SECOND_MALICIOUS_PEER];
        let mut rng = fastrand::Rng::with_seed(seed);
        let transmission_count = serve_deficit(&mut fixture, &clip, SOURCE_COUNT, |_| rng.choice(senders).unwrap());
        assert!(transmission_count < SOURCE_COUNT * 5 / 2, "seed {seed}: {transmission_count} transmissions");
        assert_eq!(fixture.list_reported_senders(), senders[4..]);
    }
}

#[test]
fn symbols_of_suspects_are_replaced_early_and_only_malicious_senders_are_reported() {
    let (mut fixture, clip) = start_download(Fixture::with_origin_cap(0.0));
    fixture.deliver_pieces(MALICIOUS_PEER, &clip, 0..12);
    fixture.deliver_pieces(PEER, &clip, 12..17);
    fixture.send_message(0, CoordinatorMessage::SuspectSenders { senders: vec![MALICIOUS_PEER, PEER] });
    assert_eq!(fixture.get_last_progress().sum_deficits(), u32::from(SOURCE_COUNT));
    assert_eq!(serve_deficit(&mut fixture, &clip, 800, choose_malicious_peer_below(0)), SOURCE_COUNT);
    assert_eq!(fixture.list_reported_senders(), [MALICIOUS_PEER]);
}

#[test]
fn false_suspicion_costs_at_most_an_eighth_of_a_clip_and_does_not_delay_decoding() {
    let (mut fixture, clip) = start_download(Fixture::with_origin_cap(0.0));
    fixture.deliver_pieces(PEER, &clip, 0..150);
    fixture.send_message(0, CoordinatorMessage::SuspectSenders { senders: vec![PEER] });
    assert_eq!(fixture.get_last_progress().sum_deficits(), 10 + 20);
    fixture.deliver_pieces(PEER, &clip, 150..SOURCE_COUNT);
    fixture.advance_time(ROUND);
    fixture.verify_completion(1, &clip);
    assert_eq!(fixture.list_reported_senders(), []);
}

#[test]
fn consistent_symbols_of_another_clip_do_not_get_the_honest_minority_reported() {
    let (mut fixture, clip) = start_download(Fixture::with_origin_cap(0.0));
    let mut forged_clip = Clip::new(2, SOURCE_COUNT.into());
    forged_clip.content = clip.content;
    fixture.deliver_pieces(PEER, &clip, 0..2);
    for piece in 2..SOURCE_COUNT + 10 {
        fixture.deliver_frames(MALICIOUS_PEER, &build_frames(1, &[(&forged_clip, piece)]));
    }
    serve_deficit(&mut fixture, &clip, 800, |_| PEER);
    assert_eq!(fixture.list_reported_senders(), [MALICIOUS_PEER]);
}

#[test]
fn partial_pieces_are_repeated_by_peers() {
    let (mut fixture, clip) = start_download(Fixture::with_origin_cap(0.0));
    for piece in 0..3 {
        let frames = build_frames(1, &[(&clip, piece)]);
        for (_, frame) in (0..).zip(frames.iter()).filter(|(stripe, _)| *stripe != piece) {
            fixture.send_radio_event(RadioEvent::Frame { sender: PEER, frame: frame.bytes });
        }
    }
    fixture.deliver_pieces(PEER, &clip, 3..SOURCE_COUNT);
    assert_eq!(serve_deficit(&mut fixture, &clip, SOURCE_COUNT, |_| PEER), 3);
}
