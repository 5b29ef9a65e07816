use std::time::Duration;

use xorcast_proto::*;

use crate::fixture::*;

/// Returns a phone that has received 40 pieces, of which `wrong_count` are wrong, and has checked their hashes.
fn check_download(wrong_count: PieceIndex, elapsed: Duration) -> (Fixture, Clip) {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 40));
    fixture.storage.store_pieces(&clip, 30..40);
    fixture.start_download(1, &clip);
    fixture.advance_time(elapsed);
    fixture.are_jobs_deferred = true;
    fixture.deliver_pieces(MALICIOUS_PEER, &clip, 0..wrong_count);
    fixture.deliver_pieces(PEER, &clip, wrong_count..30);
    fixture.are_jobs_deferred = false;
    fixture.run_jobs();
    let FetchQuery::SymbolHashes { pieces, stripes, .. } = fixture.serve_fetch(&clip) else { panic!("no hash query") };
    assert_eq!((pieces, stripes), (Vec::from_iter(0..30), 0..3));
    assert_eq!(fixture.list_reported_senders(), [MALICIOUS_PEER]);
    (fixture, clip)
}

#[test]
fn repair_near_the_deadline_takes_two_round_trips_although_the_malicious_sender_keeps_sending() {
    let (mut fixture, clip) = check_download(2, Duration::from_millis(18_800));
    fixture.deliver_pieces(MALICIOUS_PEER, &clip, 50..60);
    assert_eq!(fixture.serve_fetch(&clip), build_symbol_query([102, 103]));
    assert_eq!(fixture.verify_completion(1, &clip), [10.0, 2.0, 0.0, 28.0]);
}

#[test]
fn wrong_symbols_are_replaced_by_peers_if_time_permits() {
    let (mut fixture, clip) = check_download(20, Duration::from_secs(5));
    assert_eq!((fixture.get_last_progress().sum_deficits(), fixture.log.fetches.len()), (20, 0));
    fixture.deliver_pieces(PEER, &clip, 0..20);
    assert_eq!(fixture.verify_completion(1, &clip), [10.0, 0.0, 0.0, 30.0]);
}

#[test]
fn suspects_are_audited_at_once_and_only_malicious_senders_are_excluded() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 10));
    fixture.start_download(1, &clip);
    fixture.deliver_pieces(MALICIOUS_PEER, &clip, 0..3);
    fixture.deliver_pieces(PEER, &clip, 3..5);
    fixture.deliver_pieces(PhoneId(1), &clip, 5..7);
    fixture.send_message(0, CoordinatorMessage::SuspectSenders { senders: vec![MALICIOUS_PEER, PEER] });
    assert!(matches!(fixture.serve_fetch(&clip), FetchQuery::SymbolHashes { pieces, .. } if pieces == [0, 1, 2, 3, 4]));
    assert_eq!(
        (fixture.get_last_progress().sum_deficits(), fixture.list_reported_senders()),
        (6, vec![MALICIOUS_PEER])
    );
    fixture.advance_time(Duration::from_secs(1));
    fixture.deliver_pieces(MALICIOUS_PEER, &clip, 7..13);
    fixture.deliver_pieces(PEER, &clip, 7..13);
    assert_eq!((fixture.verify_completion(1, &clip), fixture.log.fetches.len()), ([0.0, 0.0, 0.0, 10.0], 0));
}

#[test]
fn malicious_offer_is_found_by_a_sample_before_the_download_is_complete() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 100));
    fixture.start_download(1, &clip);
    fixture.deliver_pieces(MALICIOUS_PEER, &clip, 0..70);
    fixture.advance_time(timing::PROGRESS_INTERVAL);
    assert!(matches!(fixture.serve_fetch(&clip), FetchQuery::SymbolHashes { pieces, .. } if pieces.len() == 1));
    fixture.serve_fetch(&clip);
    assert_eq!(
        (fixture.get_last_progress().sum_deficits(), fixture.list_reported_senders()),
        (100, vec![MALICIOUS_PEER])
    );
}

#[test]
fn unanswered_audit_does_not_delay_completion() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 80));
    fixture.start_download(1, &clip);
    fixture.deliver_pieces(PEER, &clip, 0..70);
    fixture.advance_time(timing::PROGRESS_INTERVAL);
    assert_eq!(fixture.log.fetches.len(), 1);
    fixture.deliver_pieces(PEER, &clip, 70..80);
    assert_eq!((fixture.verify_completion(1, &clip), fixture.log.fetches.len()), ([0.0, 0.0, 0.0, 80.0], 0));
}

#[test]
fn sender_is_not_reported_for_wrong_side_information() {
    let (mut fixture, clip, other) = (Fixture::new(), Clip::new(1, 16), Clip::new(2, 16));
    fixture.start_download(1, &clip);
    fixture.start_download(2, &other);
    fixture.deliver_pieces(MALICIOUS_PEER, &other, [0]);
    fixture.deliver_frames(PEER, &build_frames(1, &[(&clip, 0), (&other, 0)]));
    fixture.deliver_pieces(PEER, &clip, 1..16);
    fixture.serve_fetch(&clip);
    fixture.deliver_pieces(PEER, &clip, [0]);
    assert_eq!(fixture.verify_completion(1, &clip), [0.0, 0.0, 0.0, 16.0]);
    assert_eq!(fixture.list_reported_senders(), []);
}

#[test]
fn damaged_cache_pieces_are_found_at_the_start_and_never_used() {
    let (mut fixture, clip, other) = (Fixture::new(), Clip::new(1, 8), Clip::new(2, 4));
    fixture.storage.store_pieces(&clip, 0..8);
    fixture.storage.damage_piece(&clip, 5);
    fixture.storage.damage_piece(&other, 1);
    fixture.start_download(1, &clip);
    assert_eq!(fixture.get_last_progress().sum_deficits(), 1);
    fixture.deliver_frames(PEER, &build_frames(1, &[(&clip, 8), (&other, 1)]));
    fixture.deliver_pieces(PEER, &clip, [5]);
    assert_eq!(fixture.verify_completion(1, &clip), [7.0, 0.0, 0.0, 1.0]);
    fixture.log.damaged_pieces.dedup();
    assert_eq!(fixture.log.damaged_pieces, [clip.get_term(5), other.get_term(1)]);
}

#[test]
fn excluded_senders_are_reported_again_to_a_new_planner() {
    let (mut fixture, _) = check_download(20, Duration::ZERO);
    fixture.announce_epoch(CELL, NEXT_EPOCH);
    assert_eq!(fixture.list_reported_senders(), [MALICIOUS_PEER, MALICIOUS_PEER]);
}

#[test]
fn slow_job_is_not_taken_for_an_overdue_origin() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 100));
    fixture.start_download(1, &clip);
    fixture.deliver_pieces(MALICIOUS_PEER, &clip, 0..2);
    fixture.are_jobs_deferred = true;
    fixture.deliver_pieces(PEER, &clip, 2..100);
    fixture.send_message(0, CoordinatorMessage::SuspectSenders { senders: vec![MALICIOUS_PEER] });
    fixture.serve_fetch(&clip);
    fixture.advance_time(Duration::from_secs(1));
    fixture.run_jobs();
    assert_eq!(fixture.log.jobs[0].count_decoded_symbols(), 0, "expected hashing, not a correction");
    fixture.run_jobs();
    fixture.serve_fetch(&clip);
    assert_eq!(fixture.get_last_progress().sum_deficits(), 2);
}
