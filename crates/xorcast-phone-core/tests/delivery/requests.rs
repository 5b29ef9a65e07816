use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use xorcast_phone_core::{Buffer, DownloadError, RequestEvent};
use xorcast_proto::timing::*;
use xorcast_proto::*;
use xorcast_radio_core::RadioCommand;

use crate::fixture::*;

fn get_refusal(fixture: &Fixture, serial: u64) -> Option<RefusalReason> {
    match fixture.get_last_event(serial)? {
        RequestEvent::Refused { reason, .. } => Some(*reason),
        _ => None,
    }
}

#[test]
fn undecided_request_is_refused_at_the_timeout_and_a_late_acceptance_is_closed() {
    let mut fixture = Fixture::new();
    fixture.request_clip(1);
    fixture.advance_time(DECISION_TIMEOUT - MICROSECOND);
    assert_eq!(get_refusal(&fixture, 1), None);
    fixture.advance_time(MICROSECOND);
    fixture.send_accepted(2, Clip::new(1, 4).build_accepted(1));
    assert_eq!(get_refusal(&fixture, 1), Some(RefusalReason::Unavailable));
    assert!(fixture.has_sent_close(0, 1) && fixture.has_sent_close(2, 1));
}

#[test]
fn requests_beyond_the_limits_are_refused_at_once() {
    let mut fixture = Fixture::new();
    let clip_id = "x".repeat(MAX_CLIP_ID_BYTES + 1);
    fixture.apply_input(|phone, now, outputs| phone.request_clip(now, RequestSerial(0), clip_id, false, outputs));
    let last_serial = MAX_OPEN_REQUESTS_PER_PHONE as u64 + 1;
    (1..=last_serial).for_each(|serial| fixture.request_clip(serial));
    assert_eq!(
        [0, last_serial - 1, last_serial].map(|serial| get_refusal(&fixture, serial)),
        [Some(RefusalReason::UnknownClip), None, Some(RefusalReason::TooManyRequests)]
    );
}

#[test]
fn full_cache_hit_completes_on_acceptance() {
    for (clip, pieces) in [(Clip::new(1, 60), 0..60), (Clip::new(1, 60), 15..80), (Clip::with_size(1, 1), 5..6)] {
        let mut fixture = Fixture::new();
        fixture.storage.store_pieces(&clip, pieces);
        fixture.start_download(1, &clip);
        assert_eq!(fixture.verify_completion(1, &clip)[1..], [0.0; 3]);
    }
}

#[test]
fn requests_of_one_clip_use_one_download_that_outlives_a_cancellation() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 6));
    fixture.start_download(1, &clip);
    fixture.deliver_pieces(PEER, &clip, 0..3);
    fixture.start_download(2, &clip);
    fixture.start_download(3, &clip);
    assert_eq!(fixture.get_last_progress().sum_deficits(), 3);
    assert!(fixture.cancel_request(1));
    assert_eq!(fixture.phone.get_received_fraction(RequestSerial(2)), Some(0.5));
    fixture.deliver_pieces(PEER, &clip, 7..10);
    assert!(matches!(fixture.get_last_event(1), Some(RequestEvent::Accepted(_))));
    assert_eq!(fixture.verify_completion(2, &clip), [0.0, 0.0, 0.0, 6.0]);
    assert_eq!(fixture.verify_completion(3, &clip), [6.0, 0.0, 0.0, 0.0]);
}

#[test]
fn cancellation_releases_fetches_subscriptions_and_timers() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 6));
    fixture.set_consent(false);
    fixture.start_download(1, &clip);
    fixture.send_message(0, clip.build_fetch(5, Priority::Rescue, vec![1, 2]));
    assert!(fixture.cancel_request(1) && !fixture.cancel_request(1));
    assert!(fixture.has_sent_close(0, 1));
    assert!(fixture.has_sent(0, PhoneMessage::FetchResult { grant: GrantSerial(5), fetched_count: 0 }));
    assert_eq!(fixture.log.radio_commands.last(), Some(&RadioCommand::Subscribe(Vec::new())));
    fixture.send_message(0, CoordinatorMessage::RequestsRecorded { sequence: 2 });
    assert_eq!((fixture.log.fetches.len(), fixture.phone.next_timeout()), (0, None));
}

#[test]
fn repeated_request_uses_the_completed_clip_unless_it_is_damaged() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 4));
    fixture.start_download(1, &clip);
    fixture.deliver_pieces(PEER, &clip, 2..6);
    fixture.start_download(2, &clip);
    assert_eq!(fixture.verify_completion(2, &clip), [4.0, 0.0, 0.0, 0.0]);

    let Some(RequestEvent::Completed(completed)) = fixture.get_last_event(2) else { unreachable!() };
    TestBuffer::downcast(&completed.buffer).bytes.write_at(100, b"damage").unwrap();
    fixture.start_download(3, &clip);
    assert_eq!((fixture.get_last_progress().sum_deficits(), fixture.phone.get_status().offers.len()), (4, 0));
    fixture.deliver_pieces(PEER, &clip, 0..4);
    assert_eq!(fixture.verify_completion(3, &clip), [0.0, 0.0, 0.0, 4.0]);
}

#[test]
fn altered_manifest_and_full_disk_fail_without_an_acceptance() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 4));
    let mut accepted = clip.build_accepted(1);
    Arc::make_mut(&mut accepted.manifest).payload.stripe_hashes[0][0] ^= 1;
    fixture.request_clip(1);
    fixture.send_accepted(0, accepted);
    fixture.storage.is_full.store(true, Ordering::Relaxed);
    fixture.start_download(2, &clip);
    use {DownloadError::*, RequestEvent::Failed};
    assert!(matches!(fixture.log.events[..], [(1, Failed(InvalidManifest(_))), (2, Failed(Storage(_)))]));
    assert!(fixture.has_sent_close(0, 1) && fixture.has_sent_close(0, 2));
}

#[test]
fn reused_content_id_never_delivers_the_earlier_clip() {
    let (mut fixture, earlier, later) = (Fixture::new(), Clip::new(1, 4), Clip::new(1, 3));
    fixture.start_download(1, &earlier);
    fixture.start_download(2, &later);
    fixture.deliver_pieces(PEER, &earlier, 0..4);
    assert_eq!(get_refusal(&fixture, 2), Some(RefusalReason::Unavailable));
    fixture.start_download(3, &later);
    fixture.deliver_pieces(PEER, &later, 0..3);
    assert_eq!(fixture.verify_completion(3, &later), [0.0, 0.0, 0.0, 3.0]);
}

/// Returns a phone that has been admitted as a cache hit, although piece 5 of its 8 is damaged. No job has run.
fn admit_damaged_cache_hit() -> (Fixture, Clip) {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 8));
    fixture.storage.store_pieces(&clip, 0..8);
    fixture.storage.damage_piece(&clip, 5);
    fixture.are_jobs_deferred = true;
    fixture.request_clip(1);
    fixture.send_accepted(0, Accepted { admitted_deficit: 0, ..clip.build_accepted(1) });
    (fixture, clip)
}

#[test]
fn damaged_cache_is_admitted_again_before_the_app_hears_of_an_acceptance() {
    let (mut fixture, clip) = admit_damaged_cache_hit();
    fixture.run_jobs();
    assert!(fixture.log.events.is_empty());
    let Some((0, PhoneMessage::Request { intact_pieces: Some(intact), .. })) = fixture.log.messages.pop() else {
        panic!("the last message is no repeated request");
    };
    assert_eq!(*intact, IntactPieces { content: clip.content, pieces: PieceSet::from_iter([0, 1, 2, 3, 4, 6, 7]) });

    fixture.send_accepted(0, Accepted { admitted_deficit: 1, ..clip.build_accepted(1) });
    fixture.run_jobs();
    assert!(matches!(fixture.log.events[..], [(1, RequestEvent::Accepted(_))]));
    fixture.are_jobs_deferred = false;
    fixture.deliver_pieces(PEER, &clip, [9]);
    assert_eq!(fixture.verify_completion(1, &clip), [7.0, 0.0, 0.0, 1.0]);
}

#[test]
fn damaged_cache_can_turn_an_admission_into_a_refusal() {
    let (mut fixture, _) = admit_damaged_cache_hit();
    fixture.run_jobs();
    let (serial, reason) = (RequestSerial(1), RefusalReason::Overloaded);
    fixture.send_message(0, CoordinatorMessage::Refused { serial, reason, retry_after: DEADLINE });
    assert!(matches!(fixture.log.events[..], [(1, RequestEvent::Refused { reason: RefusalReason::Overloaded, .. })]));
    assert_eq!(fixture.phone.count_open_requests(), 0);
}

#[test]
fn slow_cache_delays_the_decision_only_until_its_timeout() {
    let (mut fixture, _) = admit_damaged_cache_hit();
    fixture.advance_time(timing::DECISION_TIMEOUT - MICROSECOND);
    assert!(fixture.log.events.is_empty());
    fixture.advance_time(MICROSECOND);
    assert!(matches!(fixture.log.events[..], [(1, RequestEvent::Accepted(_))]));
}

#[test]
#[should_panic(expected = "known bug: a damaged cache was accepted as a hit")]
fn slow_and_damaged_cache_is_not_accepted_as_a_hit() {
    let (mut fixture, _) = admit_damaged_cache_hit();
    fixture.advance_time(timing::DECISION_TIMEOUT);
    fixture.run_jobs();
    let is_accepted = matches!(fixture.log.events.first(), Some((1, RequestEvent::Accepted(_))));
    let is_repeated = |(_, message): &(_, _)| matches!(message, PhoneMessage::Request { intact_pieces: Some(_), .. });
    assert!(
        !is_accepted || fixture.log.messages.iter().any(is_repeated),
        "known bug: a damaged cache was accepted as a hit"
    );
}

/// Returns whether the app has heard of the acceptance of `serial` although no second admission was requested.
fn is_accepted_without_readmission(fixture: &Fixture, serial: u64) -> bool {
    let is_repeated = |(_, message): &(_, _)| matches!(message, PhoneMessage::Request { intact_pieces: Some(_), .. });
    fixture.log.get_accepted_clip(serial).is_some() && !fixture.log.messages.iter().any(is_repeated)
}

#[test]
#[should_panic(expected = "known bug: an unverified cache was accepted as a hit")]
fn slow_and_damaged_cache_is_not_accepted_as_a_hit_after_a_slow_admission() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 8));
    let admission_duration = Duration::from_millis(1600);
    fixture.storage.store_pieces(&clip, 0..8);
    fixture.storage.damage_piece(&clip, 5);
    fixture.are_jobs_deferred = true;
    fixture.request_clip(1);
    fixture.advance_time(admission_duration);
    fixture.send_accepted(0, Accepted { admitted_deficit: 0, ..clip.build_accepted(1) });
    fixture.advance_time(DECISION_TIMEOUT - admission_duration);
    assert!(!is_accepted_without_readmission(&fixture, 1), "known bug: an unverified cache was accepted as a hit");
}

#[test]
#[should_panic(expected = "known bug: an unverified clip was accepted as a hit")]
fn slow_and_damaged_completed_clip_is_not_accepted_as_a_hit() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 4));
    fixture.start_download(1, &clip);
    fixture.deliver_pieces(PEER, &clip, 0..4);
    TestBuffer::downcast(&fixture.log.get_accepted_clip(1).unwrap().buffer).bytes.write_at(100, b"damage").unwrap();
    fixture.are_jobs_deferred = true;
    fixture.request_clip(2);
    fixture.send_accepted(0, Accepted { admitted_deficit: 0, ..clip.build_accepted(2) });
    fixture.advance_time(DECISION_TIMEOUT);
    assert!(!is_accepted_without_readmission(&fixture, 2), "known bug: an unverified clip was accepted as a hit");
}

#[test]
fn suspended_phone_leaves_the_origin_alone_until_its_new_deadline() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 8));
    fixture.start_download(1, &clip);
    fixture.send_message(0, CoordinatorMessage::RequestsRecorded { sequence: 1 });
    fixture.now = fixture.now + DEADLINE - MICROSECOND;
    fixture.apply_input(|phone, now, outputs| phone.handle_timeout(now, outputs));
    assert!(matches!(fixture.log.messages.last(), Some((0, PhoneMessage::Resume { was_suspended: true, .. }))));

    let mut acceptance = Box::new(clip.build_accepted(1).acceptance);
    acceptance.payload.deadline += DEADLINE;
    fixture.send_message(0, CoordinatorMessage::Rescheduled(acceptance));
    fixture.advance_time(DEADLINE - 2 * timing::FINAL_FETCH_MARGIN);
    assert!(fixture.log.fetches.is_empty());
    fixture.advance_time(timing::FINAL_FETCH_MARGIN);
    fixture.serve_fetch(&clip);
    assert_eq!(fixture.verify_completion(1, &clip), [0.0, 8.0, 0.0, 0.0]);
}

#[test]
fn limits_count_bytes_so_small_files_are_neither_refused_nor_evict_a_clip() {
    let geometry = Geometry { symbol_bytes: 2, stripe_count: 1 };
    let create_clip = |content, piece_count| Clip::with_geometry(content, 2 * piece_count, geometry, None);
    let clips = Vec::from_iter((0..9).map(|content| create_clip(content, TYPICAL_SOURCE_PIECES)));
    let posters = Vec::from_iter((9..109).map(|content| create_clip(content, 3)));
    let mut fixture = Fixture::with_geometry(geometry);
    let start_downloads = |fixture: &mut Fixture, clips: &[Clip]| {
        clips.iter().for_each(|clip| fixture.start_download(clip.content.0.into(), clip));
    };
    start_downloads(&mut fixture, &clips);
    start_downloads(&mut fixture, &posters[..20]);
    assert_eq!(
        (fixture.phone.count_open_requests(), get_refusal(&fixture, 8)),
        (28, Some(RefusalReason::TooManyRequests))
    );

    let finish_downloads = |fixture: &mut Fixture, clips: &[Clip]| {
        for clip in clips {
            fixture.deliver_pieces(PEER, clip, 0..clip.manifest.payload.source_piece_count as PieceIndex);
        }
    };
    let list_offers =
        |fixture: &Fixture| Vec::from_iter(fixture.phone.get_status().offers.iter().map(|offer| offer.content.0));
    let list_lasting_offers = |fixture: &mut Fixture| {
        fixture.release_copies(EPOCH.replica.0, fixture.list_withdrawn_contents());
        list_offers(fixture)
    };
    finish_downloads(&mut fixture, &clips[..8]);
    finish_downloads(&mut fixture, &posters[..20]);
    for group in posters[20..].chunks(20) {
        start_downloads(&mut fixture, group);
        finish_downloads(&mut fixture, group);
    }
    assert_eq!(list_offers(&fixture), Vec::from_iter((0..8).chain(9..109)));
    assert_eq!(list_lasting_offers(&mut fixture), Vec::from_iter((0..8).chain(53..109)));
    fixture.start_download(109, &clips[8]);
    finish_downloads(&mut fixture, &clips[8..]);
    assert_eq!(list_offers(&fixture), Vec::from_iter((0..8).chain(53..109).chain([8])));
    assert_eq!(list_lasting_offers(&mut fixture), Vec::from_iter((1..8).chain(53..109).chain([8])));
}

#[test]
fn changed_tolerated_stall_decides_whether_a_stall_is_a_suspension() {
    for (tolerated_stall_s, is_suspension) in [(5.0, false), (1.0, true)] {
        let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 8));
        let venue = VenueParameters { tolerated_stall_s, ..VenueParameters::reference(1) };
        fixture.start_download(1, &clip);
        fixture.phone.set_venue(&venue, 2, xorcast_coding::SigningKey::generate().verifying_key());
        fixture.now += Duration::from_secs(4);
        fixture.apply_input(|phone, now, outputs| phone.handle_timeout(now, outputs));
        let reports_suspension = |(_, message): &_| matches!(message, PhoneMessage::Resume { was_suspended: true, .. });
        assert_eq!(fixture.log.messages.iter().any(reports_suspension), is_suspension);
    }
}

#[test]
fn manifest_under_a_retired_key_is_valid_only_for_a_request_from_before_the_retirement() {
    let (mut fixture, clips) = (Fixture::new(), [Clip::new(1, 4), Clip::new(2, 4)]);
    fixture.request_clip(1);
    fixture.phone.set_venue(&VenueParameters::reference(1), 2, xorcast_coding::SigningKey::generate().verifying_key());
    fixture.request_clip(2);
    fixture.send_accepted(0, clips[0].build_accepted(1));
    fixture.send_accepted(0, clips[1].build_accepted(2));
    assert!(matches!(fixture.get_last_event(1), Some(RequestEvent::Accepted(_))));
    assert!(matches!(fixture.get_last_event(2), Some(RequestEvent::Failed(DownloadError::InvalidManifest(_)))));
}

/// The driver runs the jobs of all downloads in one queue, so a cache check can wait although the storage is fast.
#[test]
fn intact_cache_is_served_although_its_check_starts_after_the_decision_timeout() {
    for cached_count in [1, 8] {
        let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 8));
        fixture.storage.store_pieces(&clip, 0..cached_count);
        fixture.are_jobs_deferred = true;
        fixture.request_clip(1);
        let admitted_deficit = (cached_count..8).len() as u32;
        fixture.send_accepted(0, Accepted { admitted_deficit, ..clip.build_accepted(1) });
        fixture.advance_time(timing::DECISION_TIMEOUT + MICROSECOND);
        fixture.are_jobs_deferred = false;
        fixture.run_jobs();
        let is_accepted = matches!(fixture.log.events.first(), Some((1, RequestEvent::Accepted(_))));
        assert!(is_accepted, "cached_count is {cached_count}");
        fixture.deliver_pieces(PEER, &clip, cached_count..8);
        assert_eq!(fixture.verify_completion(1, &clip), [cached_count.into(), 0.0, 0.0, admitted_deficit.into()]);
    }
}

#[test]
fn slow_cache_reports_only_the_admitted_deficit() {
    let (mut fixture, _) = admit_damaged_cache_hit();
    fixture.advance_time(DECISION_TIMEOUT + PROGRESS_INTERVAL);
    assert_eq!(fixture.get_last_progress().sum_deficits(), 0);
}

#[test]
#[should_panic(expected = "known bug: the request waits for its cache")]
fn received_pieces_replace_a_cache_that_is_too_slow() {
    let (mut fixture, clip) = admit_damaged_cache_hit();
    // The job that loads the cache never returns.
    fixture.log.jobs.clear();
    fixture.are_jobs_deferred = false;
    fixture.advance_time(DEADLINE / 2);
    fixture.deliver_pieces(PEER, &clip, 0..8);
    assert_eq!(fixture.phone.count_open_requests(), 0, "known bug: the request waits for its cache");
    fixture.verify_completion(1, &clip);
}

#[test]
fn refusal_of_a_second_admission_closes_the_first() {
    let (mut fixture, _) = admit_damaged_cache_hit();
    fixture.run_jobs();
    let (serial, reason) = (RequestSerial(1), RefusalReason::Overloaded);
    fixture.send_message(0, CoordinatorMessage::Refused { serial, reason, retry_after: DEADLINE });
    assert!(fixture.has_sent_close(0, 1));
}
