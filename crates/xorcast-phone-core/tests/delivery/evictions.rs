//! Admission counts on offered clips, so a sharer sends a withdrawn one until the planner releases it.

use xorcast_proto::*;

use crate::fixture::*;

const SMALL_GEOMETRY: Geometry = Geometry { symbol_bytes: 2, stripe_count: 1 };

fn complete_clip(fixture: &mut Fixture, content: u32, piece_count: u64) -> Clip {
    let clip = Clip::with_geometry(content, 2 * piece_count, SMALL_GEOMETRY, None);
    fixture.start_download(content.into(), &clip);
    fixture.deliver_pieces(PEER, &clip, 0..piece_count as PieceIndex);
    clip
}

/// Returns a sharer that has completed `clip_count` clips, and the first of them.
fn create_sharer(clip_count: u32, piece_count: u64) -> (Fixture, Clip) {
    let mut fixture = Fixture::with_geometry(SMALL_GEOMETRY);
    let first_clip = complete_clip(&mut fixture, 0, piece_count);
    (1..clip_count).for_each(|content| _ = complete_clip(&mut fixture, content, piece_count));
    (fixture, first_clip)
}

fn withdraw_small_clip() -> (Fixture, Clip) {
    create_sharer(MAX_OFFERS_PER_PHONE as u32 + 1, 3)
}

fn list_offered_counts(fixture: &Fixture, clip: &Clip) -> Vec<u32> {
    let offers = fixture.phone.get_status().offers.into_iter();
    offers.filter(|offer| offer.content == clip.content).map(|offer| offer.piece_count).collect()
}

fn can_send_clip(fixture: &mut Fixture, clip: &Clip) -> bool {
    fixture.order_transmission(EPOCH, &[(clip, 1)]).is_some()
}

#[test]
fn withdrawn_clip_offers_its_pieces_until_the_planner_releases_it() {
    for (mut fixture, clip) in [create_sharer(9, TYPICAL_SOURCE_PIECES), withdraw_small_clip()] {
        fixture.advance_time(3 * DEADLINE);
        fixture.release_copies(EPOCH.replica.0 + 1, vec![clip.content]);
        assert_eq!(list_offered_counts(&fixture, &clip), [clip.build_accepted(0).offer_piece_count]);
        assert_eq!(fixture.list_withdrawn_contents(), [clip.content]);
        assert_eq!(fixture.order_transmission(EPOCH, &[(&clip, 1)]), Some(build_frames(1, &[(&clip, 1)])));
        fixture.log.messages.clear();
        fixture.release_copies(EPOCH.replica.0, vec![clip.content]);
        assert!(list_offered_counts(&fixture, &clip).is_empty());
        assert!(fixture.has_sent(0, PhoneMessage::Status(fixture.phone.get_status())));
        assert!(!can_send_clip(&mut fixture, &clip));
    }
}

#[test]
fn withdrawn_clip_answers_a_repeated_request_and_is_offered_again() {
    let (mut fixture, clip) = withdraw_small_clip();
    fixture.start_download(1000, &clip);
    assert_eq!(fixture.verify_completion(1000, &clip)[1..], [0.0; 3]);
    let expected_counts = [clip.build_accepted(1000).offer_piece_count];
    assert_eq!(list_offered_counts(&fixture, &clip), expected_counts);
    fixture.release_copies(EPOCH.replica.0, vec![clip.content]);
    assert_eq!(list_offered_counts(&fixture, &clip), expected_counts);
}

#[test]
fn withdrawn_clip_is_deleted_when_its_version_is_retired() {
    let (mut fixture, clip) = withdraw_small_clip();
    assert!(can_send_clip(&mut fixture, &clip));
    fixture.apply_input(|phone, _, outputs| phone.set_retired_contents(&[ContentId(0)..ContentId(1)], outputs));
    assert!(fixture.has_sent(0, PhoneMessage::Status(fixture.phone.get_status())));
    assert!(!can_send_clip(&mut fixture, &clip));
}

#[test]
fn withdrawn_clip_outlasts_a_burst_of_completions() {
    let (mut fixture, clip) = create_sharer(17, TYPICAL_SOURCE_PIECES);
    assert!(can_send_clip(&mut fixture, &clip), "a clip was deleted before its release");
}

#[test]
fn withdrawn_clip_sends_its_recovery_pieces() {
    let (mut fixture, clip) = create_sharer(MAX_OFFERS_PER_PHONE as u32, 3);
    assert!(fixture.order_transmission(EPOCH, &[(&clip, 4)]).is_some());
    complete_clip(&mut fixture, 1000, 3);
    let frames = fixture.order_transmission(EPOCH, &[(&clip, 4)]);
    assert!(frames.is_some(), "an eviction deleted the recovery pieces");
}

/// journal/bugs/replay-serves-damaged-clip.md
#[test]
fn damaged_copy_is_no_longer_offered_but_a_slow_one_is() {
    let (mut fixture, clip) = create_sharer(1, 3);
    let buffer = fixture.log.get_accepted_clip(0).unwrap().buffer.clone();
    for (kind, offer_count) in [(std::io::ErrorKind::TimedOut, 1), (std::io::ErrorKind::InvalidData, 0)] {
        *TestBuffer::downcast(&buffer).read_error.lock().unwrap() = Some(kind);
        assert!(!can_send_clip(&mut fixture, &clip));
        assert_eq!(list_offered_counts(&fixture, &clip).len(), offer_count);
    }
}

/// journal/bugs/watched-clips-exhaust-disk-reserve.md
#[test]
fn disk_reserve_of_three_clips_suffices_for_consecutive_requests() {
    let mut fixture = Fixture::new();
    *fixture.storage.max_buffer_bytes.lock().unwrap() = Some(3 * 10 * PIECE_BYTES);
    for content in 0..5 {
        let clip = Clip::new(content, 10);
        fixture.start_download(content.into(), &clip);
        fixture.deliver_pieces(PEER, &clip, 0..10);
        let is_accepted = fixture.log.get_accepted_clip(content.into()).is_some();
        assert!(content == 0 || is_accepted, "ended downloads occupy the disk reserve: {:?}", fixture.log.events);
        fixture.verify_completion(content.into(), &clip);
        // The events hold references to the clip's buffer.
        fixture.log = OutputLog::default();
        fixture.advance_time(2 * DEADLINE);
    }
}

/// Returns a sharer whose storage holds `clip_count` clips of 100 pieces.
fn create_sharer_with_space(clip_count: u64) -> Fixture {
    let fixture = Fixture::with_geometry(SMALL_GEOMETRY);
    *fixture.storage.max_buffer_bytes.lock().unwrap() = Some(clip_count * 100 * SMALL_GEOMETRY.piece_bytes());
    fixture
}

#[test]
fn full_disk_deletes_only_the_oldest_clip_that_the_app_does_not_hold() {
    let mut fixture = create_sharer_with_space(4);
    complete_clip(&mut fixture, 0, 100);
    let _held_events = std::mem::take(&mut fixture.log);
    (1..3).for_each(|content| _ = complete_clip(&mut fixture, content, 100));
    fixture.log = OutputLog::default();
    fixture.start_download(3, &Clip::with_geometry(3, 200, SMALL_GEOMETRY, None));
    assert!(fixture.log.get_accepted_clip(3).is_some(), "{:?}", fixture.log.events);
    let status = fixture.phone.get_status();
    assert_eq!(Vec::from_iter(status.offers.iter().map(|offer| offer.content.0)), [0, 2]);
    assert!(fixture.has_sent(0, PhoneMessage::Status(status)));
}

/// journal/bugs/console-clips-exhaust-disk-reserve.md
#[test]
fn full_disk_makes_the_driver_release_only_the_necessary_clips() {
    let mut fixture = create_sharer_with_space(4);
    for content in 0..3 {
        complete_clip(&mut fixture, content, 100);
        let buffer = fixture.log.get_accepted_clip(content.into()).unwrap().buffer.clone();
        fixture.storage.releasable_clips.lock().unwrap().push(buffer);
    }
    fixture.log = OutputLog::default();
    complete_clip(&mut fixture, 3, 100);
    assert!(fixture.log.get_accepted_clip(3).is_some(), "{:?}", fixture.log.events);
    assert_eq!(fixture.storage.releasable_clips.lock().unwrap().len(), 2);
}

#[test]
fn copy_has_no_recovery_pieces_without_space_for_the_next_download() {
    for (clip_count, expected_piece_count) in [(3, 100), (4, 200)] {
        let mut fixture = create_sharer_with_space(clip_count);
        let clip = complete_clip(&mut fixture, 0, 100);
        assert_eq!(list_offered_counts(&fixture, &clip), [expected_piece_count]);
    }
}

/// journal/bugs/many-evictions-delete-early.md
#[test]
fn withdrawn_clip_outlasts_many_completions_of_small_files() {
    let (mut fixture, clip) = create_sharer(MAX_OFFERS_PER_STATUS as u32 + 1, 3);
    assert!(can_send_clip(&mut fixture, &clip), "a clip was deleted before its release");
}

/// Completes three clips, of which the second has cached pieces, and starts a fourth download before any release.
#[test]
fn full_disk_deletes_the_copy_of_a_cached_clip_first() {
    let mut fixture = create_sharer_with_space(4);
    let clips = [0, 1, 2].map(|content| complete_clip(&mut fixture, content, 100));
    fixture.storage.store_pieces(&clips[1], 0..30);
    assert!(can_send_clip(&mut fixture, &clips[0]));
    fixture.log = OutputLog::default();
    fixture.start_download(3, &Clip::with_geometry(3, 200, SMALL_GEOMETRY, None));
    assert!(fixture.log.get_accepted_clip(3).is_some(), "{:?}", fixture.log.events);
    assert!(can_send_clip(&mut fixture, &clips[0]));
}

/// journal/bugs/full-sharers-delete-requested-copies.md
#[test]
fn full_disk_keeps_a_requested_copy_among_uncached_ones() {
    let mut fixture = create_sharer_with_space(4);
    let requested_clip = complete_clip(&mut fixture, 0, 100);
    for content in 1..6 {
        // No order has named the requested clip yet, and it is the oldest.
        let released = fixture.list_withdrawn_contents().into_iter().filter(|&other| other != requested_clip.content);
        fixture.release_copies(EPOCH.replica.0, released.collect());
        fixture.log = OutputLog::default();
        fixture.advance_time(2 * DEADLINE);
        complete_clip(&mut fixture, content, 100);
        assert!(fixture.log.get_accepted_clip(content.into()).is_some(), "{:?}", fixture.log.events);
    }
    assert!(can_send_clip(&mut fixture, &requested_clip), "a full disk has deleted a requested copy");
}

#[test]
fn full_disk_deletes_the_least_recently_used_of_equally_cached_copies() {
    let mut fixture = create_sharer_with_space(4);
    let clips = [0, 1, 2].map(|content| complete_clip(&mut fixture, content, 100));
    fixture.advance_time(MICROSECOND);
    assert!(can_send_clip(&mut fixture, &clips[0]));
    fixture.log = OutputLog::default();
    fixture.start_download(3, &Clip::with_geometry(3, 200, SMALL_GEOMETRY, None));
    assert_eq!(clips.map(|clip| can_send_clip(&mut fixture, &clip)), [true, false, true]);
}
