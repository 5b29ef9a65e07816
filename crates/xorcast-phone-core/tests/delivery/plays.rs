use std::ops::Range;
use std::time::Duration;

use xorcast_phone_core::{BookingState, LONG_PAUSE, RequestCall, RequestEvent, RequestKind};
use xorcast_proto::timing::*;
use xorcast_proto::*;

use crate::fixture::*;

const ID: RequestSerial = RequestSerial(1);
const PIECE_COUNTS: [u32; 4] = [4, 10, 10, 10];
const RETRY_AFTER: Duration = Duration::from_secs(2);

fn accept_play(fixture: &mut Fixture, clip: &Clip, serial: u64, position: Duration) {
    let mut accepted = clip.build_accepted(serial);
    let play = Some(PlayTerms::new(&clip.manifest.payload.list_segments(), position));
    accepted.acceptance = KEY.sign(Acceptance { play, ..accepted.acceptance.payload });
    fixture.send_accepted(0, accepted);
}

fn deliver_segment(fixture: &mut Fixture, clip: &Clip, segment: usize) {
    fixture.deliver_pieces(PEER, clip, clip.list_pieces(segment, 0..PIECE_COUNTS[segment] as PieceIndex));
}

/// Returns an accepted play that has its first `segment_count` segments.
fn start_play(segment_count: usize) -> (Fixture, Clip) {
    let (mut fixture, clip) = (Fixture::new(), Clip::with_segments(1, &PIECE_COUNTS));
    let call = RequestCall { kind: RequestKind::Play, clip_id: "clip".into(), allows_low_rendition: true };
    fixture.apply_input(|phone, now, outputs| phone.open_request(now, ID, call, outputs));
    accept_play(&mut fixture, &clip, ID.0, Duration::ZERO);
    (0..segment_count).for_each(|segment| deliver_segment(&mut fixture, &clip, segment));
    (fixture, clip)
}

fn start_released_play() -> (Fixture, Clip) {
    let (mut fixture, clip) = start_play(1);
    fixture.phone.pause_play(fixture.now, ID);
    fixture.advance_time(LONG_PAUSE);
    assert_eq!(get_booking(&fixture), BookingState::Released);
    (fixture, clip)
}

fn resume_play(fixture: &mut Fixture, position: Duration) {
    fixture.apply_input(|phone, now, outputs| phone.resume_play(now, ID, position, outputs));
}

fn read_segment(fixture: &mut Fixture, clip: &Clip, segment: usize) {
    let manifest = &clip.manifest.payload;
    let range = manifest.list_file_ranges(manifest.get_segment_range(segment)).remove(0);
    fixture.apply_input(|phone, now, outputs| phone.request_range(now, ID, range, outputs));
}

fn get_booking(fixture: &Fixture) -> BookingState {
    let mut events = fixture.log.events.iter().rev();
    let booking =
        events.find_map(|event| if let (1, RequestEvent::Booking(booking)) = event { Some(*booking) } else { None });
    booking.unwrap_or_default()
}

/// Returns the serial and the terms of each admission after the first.
fn list_readmissions(fixture: &Fixture) -> Vec<(u64, PlayRequest)> {
    let requests = fixture.log.messages.iter().filter_map(|(_, message)| match message {
        PhoneMessage::Request { serial, play: Some(play), .. } if *serial != ID => Some((serial.0, (**play).clone())),
        _ => None,
    });
    requests.collect()
}

fn list_stages(fixture: &Fixture) -> Vec<RequestStage> {
    let mut messages = fixture.log.messages.iter().rev();
    let reports = messages.find_map(|(_, message)| match message {
        PhoneMessage::ReportRequests { reports, .. } => Some(reports.iter().map(|report| report.stage).collect()),
        _ => None,
    });
    reports.unwrap_or_default()
}

#[test]
fn each_segment_has_its_own_final_fetch() {
    let (mut fixture, clip) = start_play(0);
    fixture.advance_time(DEADLINE - FINAL_FETCH_MARGIN - SEGMENT_DURATION);
    for (segment, piece_count) in PIECE_COUNTS.into_iter().enumerate() {
        fixture.advance_time(SEGMENT_DURATION - PROGRESS_INTERVAL);
        assert!(fixture.log.fetches.is_empty(), "segment {segment}: {:?}", fixture.log.fetches);
        fixture.advance_time(PROGRESS_INTERVAL);
        let delay = match *fixture.log.fetches[0].authorization {
            FetchAuthorization::Delayed { delay, .. } => delay,
            _ => Duration::ZERO,
        };
        assert_eq!(delay, SEGMENT_DURATION * segment as u32);
        assert_eq!(fixture.serve_fetch(&clip).pieces().len() as u32, piece_count);
    }
    assert_eq!(fixture.verify_completion(1, &clip), [0.0, 34.0, 0.0, 0.0]);
    fixture.advance_time(DEADLINE);
    assert!(!list_stages(&fixture).contains(&RequestStage::Late));
}

#[test]
fn play_is_reported_as_late_at_its_first_late_segment_and_as_played_when_its_fan_leaves() {
    let (mut fixture, _) = start_play(1);
    fixture.advance_time(2 * DEADLINE);
    assert_eq!(list_stages(&fixture).last(), Some(&RequestStage::Late));

    let (mut fixture, _) = start_play(1);
    fixture.advance_time(DEADLINE + SEGMENT_DURATION);
    assert_eq!(fixture.phone.get_source_bytes(ID), Some(SourceBytes { plain: 4 * PIECE_BYTES, ..Default::default() }));
    assert!(fixture.cancel_request(1) && fixture.has_sent_close(0, 1));
    fixture.advance_time(DEADLINE);
    let stages = list_stages(&fixture);
    assert!(matches!(stages[1..], [RequestStage::Completed(Completion { startup: Some(_), .. })]), "{stages:?}");
}

#[test]
fn short_pause_and_backward_jump_keep_the_booking() {
    let (mut fixture, _) = start_play(2);
    fixture.advance_time(Duration::from_secs(2));
    fixture.phone.pause_play(fixture.now, ID);
    fixture.advance_time(LONG_PAUSE - MICROSECOND);
    resume_play(&mut fixture, Duration::from_secs(2));
    fixture.apply_input(|phone, now, outputs| phone.seek_request(now, ID, Duration::ZERO, outputs));
    fixture.advance_time(2 * LONG_PAUSE);
    assert!(!fixture.has_sent_close(0, 1) && list_readmissions(&fixture).is_empty() && fixture.log.fetches.is_empty());
}

#[test]
fn long_pause_releases_the_booking_and_a_resumption_admits_the_same_download() {
    let (mut fixture, clip) = start_released_play();
    assert!(fixture.has_sent_close(0, 1));
    fixture.log.messages.clear();
    // A paused player still reads ahead.
    read_segment(&mut fixture, &clip, 1);
    fixture.announce_epoch(CELL, EPOCH);
    fixture.advance_time(3 * DEADLINE);
    let is_for_request = |message: &_| {
        matches!(message, PhoneMessage::Request { .. } | PhoneMessage::Progress(_) | PhoneMessage::Resume { .. })
    };
    assert!(!fixture.log.messages.iter().any(|(_, message)| is_for_request(message)) && fixture.log.fetches.is_empty());

    let position = Duration::from_secs(1);
    resume_play(&mut fixture, position);
    let (serial, play) = list_readmissions(&fixture).remove(0);
    let resumed = play.resumed.unwrap();
    assert_eq!((play.position, resumed.content, &resumed.deficits[..]), (position, clip.content, &[0, 10, 10, 10][..]));
    assert_eq!(get_booking(&fixture), BookingState::Pending);
    accept_play(&mut fixture, &clip, serial, position);
    assert_eq!(get_booking(&fixture), BookingState::Booked);
    assert!(fixture.get_last_progress().serial.0 == serial && fixture.get_last_progress().pieces.is_some());
    (1..4).for_each(|segment| deliver_segment(&mut fixture, &clip, segment));
    assert_eq!(fixture.verify_completion(1, &clip), [0.0, 0.0, 0.0, 34.0]);
    assert!(fixture.has_sent_close(0, serial));
}

#[test]
fn refused_resumption_keeps_the_play_and_a_read_repeats_it_after_the_retry_delay() {
    let (mut fixture, clip) = start_released_play();
    resume_play(&mut fixture, Duration::ZERO);
    let (serial, reason) = (RequestSerial(list_readmissions(&fixture)[0].0), RefusalReason::Overloaded);
    fixture.send_message(0, CoordinatorMessage::Refused { serial, reason, retry_after: RETRY_AFTER });
    read_segment(&mut fixture, &clip, 1);
    assert_eq!(get_booking(&fixture), BookingState::Refused { reason, retry_after: RETRY_AFTER });
    fixture.advance_time(RETRY_AFTER);
    assert_eq!(list_readmissions(&fixture).len(), 1);

    read_segment(&mut fixture, &clip, 1);
    assert_eq!(list_readmissions(&fixture)[1].1.position, SEGMENT_DURATION);
    fixture.advance_time(DECISION_TIMEOUT);
    assert!(matches!(get_booking(&fixture), BookingState::Refused { reason: RefusalReason::Unavailable, .. }));
    assert!(fixture.has_sent_close(0, list_readmissions(&fixture)[1].0));
    assert!(fixture.cancel_request(1) && fixture.phone.count_open_requests() == 0);
}

#[test]
fn resumption_never_continues_with_another_version() {
    let (mut fixture, _) = start_released_play();
    resume_play(&mut fixture, Duration::ZERO);
    let serial = list_readmissions(&fixture)[0].0;
    accept_play(&mut fixture, &Clip::with_segments(2, &PIECE_COUNTS), serial, Duration::ZERO);
    assert!(matches!(get_booking(&fixture), BookingState::Refused { reason: RefusalReason::UnknownClip, .. }));
    assert!(fixture.has_sent_close(0, serial));
}

#[test]
fn jump_waits_for_the_first_segment_and_books_only_the_segments_from_its_position() {
    let (mut fixture, clip) = start_play(0);
    let position = 3 * SEGMENT_DURATION;
    resume_play(&mut fixture, position);
    assert!(get_booking(&fixture) == BookingState::Pending && !fixture.has_sent_close(0, 1));
    deliver_segment(&mut fixture, &clip, 0);
    let (serial, play) = list_readmissions(&fixture).remove(0);
    assert!(play.position == position && fixture.has_sent_close(0, 1));
    accept_play(&mut fixture, &clip, serial, position);
    fixture.advance_time(DEADLINE - FINAL_FETCH_MARGIN);
    fixture.log.fetches.retain(|fetch| !fetch.is_for_seek);
    let map = clip.manifest.payload.build_piece_map();
    assert!(
        fixture.log.fetches.iter().flat_map(|fetch| fetch.query.pieces()).all(|&piece| map.locate_piece(piece).0 == 3)
    );
    fixture.serve_fetch(&clip);
    assert!(get_booking(&fixture) == BookingState::Released && fixture.has_sent_close(0, serial));

    read_segment(&mut fixture, &clip, 1);
    let (serial, play) = list_readmissions(&fixture).remove(1);
    accept_play(&mut fixture, &clip, serial, play.position);
    (1..3).for_each(|segment| deliver_segment(&mut fixture, &clip, segment));
    fixture.verify_completion(1, &clip);
}

#[test]
fn request_for_the_same_clip_completes_a_play_that_waits_for_its_admission() {
    let (mut fixture, clip) = start_released_play();
    fixture.start_download(2, &clip);
    resume_play(&mut fixture, Duration::ZERO);
    (1..4).for_each(|segment| deliver_segment(&mut fixture, &clip, segment));
    fixture.verify_completion(1, &clip);
    assert!(fixture.has_sent_close(0, list_readmissions(&fixture)[0].0) && fixture.phone.count_open_requests() == 0);
}

/// See journal/bugs/read-hangs-after-refused-booking.md.
#[test]
fn read_of_a_released_play_within_the_retry_delay_books_when_that_ends() {
    let (mut fixture, clip) = start_released_play();
    deliver_segment_by_jump(&mut fixture, &clip, 3);
    resume_play(&mut fixture, SEGMENT_DURATION);
    let (serial, reason) = (RequestSerial(list_readmissions(&fixture)[1].0), RefusalReason::Overloaded);
    fixture.send_message(0, CoordinatorMessage::Refused { serial, reason, retry_after: RETRY_AFTER });
    resume_play(&mut fixture, 3 * SEGMENT_DURATION);
    assert_eq!(get_booking(&fixture), BookingState::Released);

    read_segment(&mut fixture, &clip, 2);
    fixture.advance_time(RETRY_AFTER - MICROSECOND);
    assert_eq!(list_readmissions(&fixture).len(), 2);
    fixture.advance_time(MICROSECOND);
    assert_eq!(list_readmissions(&fixture)[2].1.position, 2 * SEGMENT_DURATION);
}

fn deliver_segment_by_jump(fixture: &mut Fixture, clip: &Clip, segment: usize) {
    let position = SEGMENT_DURATION * segment as u32;
    resume_play(fixture, position);
    accept_play(fixture, clip, list_readmissions(fixture).last().unwrap().0, position);
    deliver_segment(fixture, clip, segment);
}

/// See journal/bugs/jump-back-freezes-player.md.
#[test]
fn jump_back_to_a_decoded_segment_finishes_the_waiting_read_of_the_previous_jump() {
    let (mut fixture, clip) = start_play(2);
    resume_play(&mut fixture, 3 * SEGMENT_DURATION);
    read_segment(&mut fixture, &clip, 3);
    resume_play(&mut fixture, Duration::ZERO);
    for index in 0..2 {
        let (serial, play) = list_readmissions(&fixture).remove(index);
        accept_play(&mut fixture, &clip, serial, play.position);
    }
    while let Some(fetch) = fixture.log.fetches.pop() {
        clip.build_chunks(&fetch).into_iter().for_each(|chunk| fixture.send_response(fetch.origin, chunk));
    }
    let Range { start, end } = clip.manifest.payload.get_segment_range(3);
    let readable = fixture.log.readable_ranges.iter().find(|range| range.contains(&start));
    assert!(readable.is_some_and(|range| range.end < end), "{:?}", fixture.log.readable_ranges);
}
