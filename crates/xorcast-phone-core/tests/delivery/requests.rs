use std::sync::Arc;
use std::sync::atomic::Ordering;

use xorcast_phone_core::{DownloadError, RequestEvent};
use xorcast_proto::timing::*;
use xorcast_proto::*;
use xorcast_radio::RadioCommand;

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
    assert!(fixture.has_sent_cancellation(0, 1) && fixture.has_sent_cancellation(2, 1));
}

#[test]
fn requests_beyond_the_limits_are_refused_at_once() {
    let mut fixture = Fixture::new();
    let clip_id = "x".repeat(MAX_CLIP_ID_BYTES + 1);
    fixture.apply_input(|phone, now, outputs| phone.request_clip(now, RequestSerial(0), clip_id, outputs));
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
fn requests_of_one_clip_share_a_download_that_outlives_a_cancellation() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 6));
    fixture.start_download(1, &clip);
    fixture.deliver_pieces(PEER, &clip, 0..3);
    fixture.start_download(2, &clip);
    fixture.start_download(3, &clip);
    assert_eq!(fixture.get_last_progress().deficit, 3);
    assert!(fixture.cancel_request(1));
    assert_eq!(fixture.phone.get_received_share(RequestSerial(2)), Some(0.5));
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
    assert!(fixture.has_sent_cancellation(0, 1));
    assert!(fixture.has_sent(0, PhoneMessage::FetchResult { grant: GrantSerial(5), fetched_count: 0 }));
    assert_eq!(fixture.log.radio_commands.last(), Some(&RadioCommand::Subscribe(Vec::new())));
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
    completed.buffer.write_at(100, b"damage").unwrap();
    fixture.start_download(3, &clip);
    assert_eq!((fixture.get_last_progress().deficit, fixture.phone.get_status().seeds.len()), (4, 0));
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
    assert!(fixture.has_sent_cancellation(0, 1) && fixture.has_sent_cancellation(0, 2));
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
