use std::io;
use std::time::Duration;

use xorcast_phone_core::{Buffer, DownloadError, JobWorkspace, RequestEvent};
use xorcast_proto::timing::*;
use xorcast_proto::*;
use xorcast_radio_core::RadioEvent;

use crate::fixture::*;

const SEGMENT_PIECE_COUNTS: [u32; 3] = [4, 10, 30];

fn create_clip() -> Clip {
    Clip::with_segments(1, &SEGMENT_PIECE_COUNTS)
}

fn start_download() -> (Fixture, Clip) {
    let (mut fixture, clip) = (Fixture::new(), create_clip());
    fixture.start_download(1, &clip);
    (fixture, clip)
}

fn list_deficits(fixture: &Fixture) -> Vec<u32> {
    fixture.get_last_progress().segments.iter().map(|segment| segment.deficit).collect()
}

/// Runs deferred jobs one at a time until `is_reached`, and returns their number.
fn run_jobs_until(fixture: &mut Fixture, is_reached: impl Fn(&OutputLog) -> bool) -> usize {
    let mut job_count = 0;
    while !is_reached(&fixture.log) {
        fixture.run_jobs();
        job_count += 1;
        assert!(job_count < 100, "the jobs have not reached the expected state");
    }
    job_count
}

#[test]
fn each_verified_stripe_is_readable_at_once_and_each_complete_segment_is_reported() {
    let (mut fixture, clip) = start_download();
    fixture.deliver_pieces(PEER, &clip, clip.list_pieces(1, 5..15));
    assert_eq!((list_deficits(&fixture), fixture.log.count_readable_bytes(1)), (vec![4, 0, 30], 0));
    fixture.deliver_pieces(PEER, &clip, clip.list_pieces(0, 3..6));
    let (frames, mut prefixes) = (build_frames(1, &[(&clip, clip.list_pieces(0, 6..7)[0])]), Vec::new());
    for frame in frames.iter() {
        fixture.send_radio_event(RadioEvent::Frame { sender: PEER, frame: frame.bytes });
        prefixes.push(fixture.log.count_readable_bytes(1));
    }
    assert_eq!(prefixes, [4 * 1344, 8 * 1344, 14 * PIECE_BYTES]);
    assert_eq!(list_deficits(&fixture), [0, 0, 30]);

    fixture.start_download(2, &clip);
    assert_eq!(fixture.log.count_readable_bytes(2), 14 * PIECE_BYTES);
    fixture.deliver_pieces(PEER, &clip, clip.list_pieces(2, 20..50));
    assert_eq!(fixture.verify_completion(1, &clip), [0.0, 0.0, 0.0, 44.0]);
}

#[test]
fn reports_use_the_piece_indexes_of_the_version() {
    let (mut fixture, clip) = start_download();
    let granted = [clip.list_pieces(0, 0..1), clip.list_pieces(2, 40..44)].concat();
    fixture.send_message(0, clip.build_fetch(1, Priority::Rescue, granted.clone()));
    let fetch = fixture.take_fetch();
    fixture.send_response(0, clip.build_chunks(&fetch).remove(0));
    fixture.announce_epoch(CELL, EPOCH);
    let Progress { segments, pieces, .. } = fixture.get_last_progress();
    let counts = Vec::from_iter(segments.iter().map(|segment| (segment.deficit, segment.open_fetch_piece_count)));
    assert_eq!(counts, [(3, 1), (10, 0), (27, 3)]);
    assert_eq!(*pieces, Some(PieceSet::from_iter(granted[..4].iter().copied())));
}

#[test]
fn reports_are_frequent_only_while_a_player_is_about_to_need_an_incomplete_segment() {
    let (mut fixture, clip) = start_download();
    let count_reports = |fixture: &mut Fixture, duration| {
        fixture.log.messages.clear();
        fixture.advance_time(duration);
        fixture.log.messages.iter().filter(|(_, message)| matches!(message, PhoneMessage::Progress(_))).count()
    };
    assert_eq!(count_reports(&mut fixture, Duration::from_secs(1)), 20);
    fixture.deliver_pieces(PEER, &clip, clip.list_pieces(0, 0..4));
    assert_eq!(count_reports(&mut fixture, SEGMENT_DURATION - 2 * PROGRESS_INTERVAL), 18);
    assert_eq!(count_reports(&mut fixture, Duration::from_secs(1)), 20);
}

#[test]
fn cache_hit_is_readable_after_two_jobs_unless_the_origin_could_not_replace_the_rest() {
    for (origin_mbit_s, expected_job_count) in [(200.0, 2), (0.0, 4)] {
        let (mut fixture, clip) = (Fixture::with_origin_cap(origin_mbit_s), create_clip());
        fixture.storage.store_pieces(&clip, 44..88);
        fixture.are_jobs_deferred = true;
        fixture.start_download(1, &clip);
        assert_eq!(run_jobs_until(&mut fixture, |log| log.count_readable_bytes(1) > 0), expected_job_count);
        assert_eq!(fixture.log.count_readable_bytes(1), 4 * PIECE_BYTES);
        run_jobs_until(&mut fixture, |log| log.events.len() == 2);
        assert_eq!(fixture.verify_completion(1, &clip), [44.0, 0.0, 0.0, 0.0]);
    }
}

/// Returns a phone that has been admitted as a cache hit, although the first piece of `segments` is damaged.
fn admit_damaged_cache(origin_mbit_s: f64, segments: &[usize]) -> (Fixture, Clip) {
    let (mut fixture, clip) = (Fixture::with_origin_cap(origin_mbit_s), create_clip());
    fixture.storage.store_pieces(&clip, 0..44);
    segments.iter().for_each(|&segment| fixture.storage.damage_piece(&clip, clip.list_pieces(segment, 0..1)[0]));
    fixture.request_clip(1);
    fixture.send_accepted(0, Accepted { admitted_deficit: 0, ..clip.build_accepted(1) });
    (fixture, clip)
}

#[test]
fn damage_in_the_first_segment_or_without_an_origin_is_admitted_again_with_all_of_it_known() {
    for (origin_mbit_s, segments) in [(200.0, &[0, 2][..]), (0.0, &[2])] {
        let (mut fixture, _) = admit_damaged_cache(origin_mbit_s, segments);
        let Some((0, PhoneMessage::Request { intact_pieces: Some(intact), .. })) = fixture.log.messages.pop() else {
            panic!("the last message is no repeated request");
        };
        assert_eq!((intact.pieces.count_pieces() as usize, fixture.log.events.len()), (44 - segments.len(), 0));
    }
}

#[test]
fn damage_in_a_later_segment_is_replaced_during_playback() {
    let (mut fixture, clip) = admit_damaged_cache(200.0, &[2]);
    assert_eq!((list_deficits(&fixture), fixture.log.count_readable_bytes(1)), (vec![0, 0, 1], 14 * PIECE_BYTES));
    fixture.deliver_pieces(PEER, &clip, clip.list_pieces(2, 30..31));
    assert_eq!(fixture.verify_completion(1, &clip), [43.0, 0.0, 0.0, 1.0]);
}

#[test]
fn first_segment_with_a_wrong_symbol_is_repaired_in_two_round_trips() {
    let (mut fixture, clip) = start_download();
    fixture.deliver_pieces(MALICIOUS_PEER, &clip, [clip.list_pieces(0, 0..1), clip.list_pieces(2, 0..2)].concat());
    fixture.deliver_pieces(PEER, &clip, clip.list_pieces(0, 1..4));
    assert_eq!(fixture.log.count_readable_bytes(1), 0);
    assert_eq!(fixture.serve_fetch(&clip).pieces(), clip.list_pieces(0, 0..4));
    let audit = fixture.log.fetches.pop().unwrap();
    assert_eq!(fixture.serve_fetch(&clip).pieces().len(), 1);
    assert_eq!(fixture.log.count_readable_bytes(1), 4 * PIECE_BYTES);
    fixture.log.verify_readable_bytes(1, &clip);

    fixture.log.fetches.push(audit);
    assert_eq!(fixture.serve_fetch(&clip).pieces(), clip.list_pieces(2, 0..2));
    assert_eq!((list_deficits(&fixture), fixture.list_reported_senders()), (vec![0, 10, 30], vec![MALICIOUS_PEER]));
    assert!(fixture.log.fetches.is_empty());
}

#[test]
fn silent_planner_makes_the_phone_fetch_only_the_overdue_segment() {
    let (mut fixture, clip) = start_download();
    fixture.is_planner_responsive = false;
    fixture.advance_time(PLANNER_TIMEOUT);
    assert!(fixture.log.fetches.is_empty());
    fixture.advance_time(2 * PROGRESS_INTERVAL);
    fixture.serve_fetch(&clip);
    fixture.advance_time(Duration::from_secs(1));
    assert_eq!((fixture.log.count_readable_bytes(1), fixture.log.fetches.len()), (4 * PIECE_BYTES, 0));
}

#[test]
fn final_fetch_asks_for_the_earliest_segment_first() {
    let (mut fixture, clip) = start_download();
    fixture.advance_time(DEADLINE - FINAL_FETCH_MARGIN);
    let mut prefixes = Vec::new();
    for fetch in std::mem::take(&mut fixture.log.fetches) {
        clip.build_chunks(&fetch).into_iter().for_each(|chunk| fixture.send_response(0, chunk));
        prefixes.push(fixture.log.count_readable_bytes(1));
    }
    assert_eq!(prefixes, [4 * PIECE_BYTES, 14 * PIECE_BYTES, clip.bytes.len() as u64]);
    assert_eq!(fixture.verify_completion(1, &clip), [0.0, 44.0, 0.0, 0.0]);
}

#[test]
fn completed_clip_sends_the_pieces_of_every_segment() {
    let (mut fixture, clip) = start_download();
    fixture.deliver_pieces(PEER, &clip, 88..132);
    assert_eq!(
        fixture.phone.get_status().offers,
        [ClipOffer { content: clip.content, piece_count: 88, is_withdrawn: false }]
    );
    for piece in 0..88 {
        assert!(fixture.order_transmission(EPOCH, &[(&clip, piece)]) == Some(build_frames(1, &[(&clip, piece)])));
    }
}

#[test]
fn damaged_segment_of_a_completed_clip_is_downloaded_again_before_it_is_readable() {
    let (mut fixture, clip) = start_download();
    fixture.deliver_pieces(PEER, &clip, 0..44);
    let buffer = fixture.log.get_accepted_clip(1).unwrap().buffer.clone();
    TestBuffer::downcast(&buffer).bytes.write_at(15 * PIECE_BYTES, b"damage").unwrap();
    fixture.start_download(2, &clip);
    assert_eq!((list_deficits(&fixture), fixture.log.count_readable_bytes(2)), (vec![0, 0, 30], 14 * PIECE_BYTES));
    fixture.deliver_pieces(PEER, &clip, clip.list_pieces(2, 0..30));
    assert_eq!(fixture.verify_completion(2, &clip), [14.0, 0.0, 0.0, 30.0]);
}

#[test]
fn file_that_changes_during_the_download_completes_in_a_new_buffer() {
    let (mut fixture, clip) = start_download();
    fixture.deliver_pieces(PEER, &clip, clip.list_pieces(0, 0..4));
    let buffer = fixture.log.get_accepted_clip(1).unwrap().buffer.clone();
    TestBuffer::downcast(&buffer).bytes.write_at(100, b"damage").unwrap();
    fixture.deliver_pieces(PEER, &clip, 0..44);
    assert_eq!(fixture.verify_completion(1, &clip), [0.0, 0.0, 0.0, 44.0]);
    let Some(RequestEvent::Completed(completed)) = fixture.get_last_event(1) else { unreachable!() };
    assert!(!std::sync::Arc::ptr_eq(&completed.buffer, &buffer));
}

/// Receives `pieces` from the origin, so that their symbols count as verified.
fn fetch_pieces(fixture: &mut Fixture, clip: &Clip, grant_id: u64, pieces: Vec<PieceIndex>) {
    fixture.send_message(0, clip.build_fetch(grant_id, Priority::Rescue, pieces));
    let fetch = fixture.take_fetch();
    clip.build_chunks(&fetch).into_iter().for_each(|chunk| fixture.send_response(0, chunk));
}

/// journal/bugs/damaged-download-is-late.md
#[test]
fn damage_in_a_symbol_log_costs_only_its_symbols() {
    let (mut fixture, clip) = start_download();
    fixture.deliver_pieces(PEER, &clip, [clip.list_pieces(0, 0..4), clip.list_pieces(1, 0..10)].concat());
    fixture.are_jobs_deferred = true;
    fetch_pieces(&mut fixture, &clip, 1, clip.list_pieces(2, 0..30));
    fixture.storage.list_buffers().last().unwrap().damage_byte(100);
    fixture.are_jobs_deferred = false;
    fixture.run_jobs();
    assert_eq!(list_deficits(&fixture), [0, 0, 1]);
    fetch_pieces(&mut fixture, &clip, 2, clip.list_pieces(2, 30..31));
    assert_eq!(fixture.verify_completion(1, &clip), [0.0, 30.0, 0.0, 14.0]);
}

/// journal/bugs/damaged-download-is-late.md
#[test]
fn damage_in_both_the_file_and_its_symbol_log_costs_only_the_damaged_symbols() {
    let (mut fixture, clip) = start_download();
    fetch_pieces(&mut fixture, &clip, 1, clip.list_pieces(0, 0..4));
    let buffers = fixture.storage.list_buffers();
    buffers[0].damage_byte(100);
    fixture.are_jobs_deferred = true;
    fixture.deliver_pieces(PEER, &clip, [clip.list_pieces(1, 0..10), clip.list_pieces(2, 0..30)].concat());
    while fixture.storage.list_buffers().len() == buffers.len() {
        assert!(!fixture.log.jobs.is_empty(), "the damaged file has not been replaced");
        fixture.run_jobs();
    }
    // The job that decodes the first segment again has not read its log yet.
    buffers[1].damage_byte(100);
    fixture.are_jobs_deferred = false;
    fixture.run_jobs();
    assert_eq!(list_deficits(&fixture), [1, 0, 0]);
    fetch_pieces(&mut fixture, &clip, 2, clip.list_pieces(0, 4..5));
    assert_eq!(fixture.verify_completion(1, &clip), [0.0, 4.0, 0.0, 40.0]);
}

/// journal/bugs/unreadable-symbol-log-fails-request.md
#[test]
fn unreadable_log_of_a_decoded_segment_is_collected_again_for_the_second_decoding() {
    let (mut fixture, clip) = start_download();
    fixture.deliver_pieces(PEER, &clip, clip.list_pieces(0, 0..4));
    let buffers = fixture.storage.list_buffers();
    buffers[0].damage_byte(100);
    *buffers[1].read_error.lock().unwrap() = Some(io::ErrorKind::UnexpectedEof);
    fixture.deliver_pieces(PEER, &clip, [clip.list_pieces(1, 0..10), clip.list_pieces(2, 0..30)].concat());
    let event = fixture.get_last_event(1);
    assert!(!matches!(event, Some(RequestEvent::Failed(_))), "{event:?}");
    assert_eq!(list_deficits(&fixture), [4, 0, 0]);
    fixture.deliver_pieces(PEER, &clip, clip.list_pieces(0, 0..4));
    assert_eq!(fixture.verify_completion(1, &clip), [0.0, 0.0, 0.0, 44.0]);
}

/// journal/bugs/damage-on-full-disk-fails-request.md
#[test]
fn damaged_file_and_log_are_replaced_on_a_full_disk() {
    let (mut fixture, clip) = start_download();
    fixture.deliver_pieces(PEER, &clip, clip.list_pieces(0, 0..4));
    let buffers = fixture.storage.list_buffers();
    buffers[0].damage_byte(100);
    *buffers[1].read_error.lock().unwrap() = Some(io::ErrorKind::UnexpectedEof);
    fixture.storage.is_full.store(true, std::sync::atomic::Ordering::Relaxed);
    fixture.deliver_pieces(PEER, &clip, [clip.list_pieces(1, 0..10), clip.list_pieces(2, 0..30)].concat());
    fixture.deliver_pieces(PEER, &clip, clip.list_pieces(0, 0..4));
    let Some(RequestEvent::Completed(completed)) = fixture.get_last_event(1) else {
        panic!("expected Completed; the last event is {:?}", fixture.get_last_event(1));
    };
    let mut bytes = vec![0; clip.bytes.len()];
    completed.buffer.read_at(0, &mut bytes).unwrap();
    assert!(bytes == clip.bytes);
}

/// journal/bugs/unreadable-symbol-log-fails-request.md
#[test]
fn unreadable_log_fails_the_request_after_two_restarts_or_on_a_full_disk() {
    for (kind, attempt_count) in [(io::ErrorKind::UnexpectedEof, 3), (io::ErrorKind::StorageFull, 1)] {
        let (mut fixture, clip) = start_download();
        fixture.deliver_pieces(PEER, &clip, [clip.list_pieces(0, 0..4), clip.list_pieces(1, 0..10)].concat());
        for _ in 0..attempt_count {
            assert!(!matches!(fixture.get_last_event(1), Some(RequestEvent::Failed(_))));
            *fixture.storage.list_buffers().last().unwrap().read_error.lock().unwrap() = Some(kind);
            fixture.deliver_pieces(PEER, &clip, clip.list_pieces(2, 0..30));
        }
        let Some(RequestEvent::Failed(DownloadError::Storage(error))) = fixture.get_last_event(1) else {
            panic!("expected a storage error; the last event is {:?}", fixture.get_last_event(1));
        };
        assert_eq!(error.kind(), kind);
    }
}

#[test]
fn slow_jobs_lower_the_reported_rate_and_advance_the_final_fetch() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 1600));
    fixture.storage.store_pieces(&clip, 100..1700);
    fixture.are_jobs_deferred = true;
    fixture.start_download(1, &clip);
    while let Some(job) = fixture.log.jobs.pop() {
        let duration = estimate_decode_time(job.count_decoded_symbols() as u64 * 1344, 10);
        let mut result = job.run(&mut JobWorkspace::default());
        result.duration = duration;
        fixture.apply_input(|phone, now, outputs| phone.handle_job_result(now, result, outputs));
    }
    let status = fixture.phone.get_status();
    assert!((10..25).contains(&status.decode_mb_s), "{status:?}");
    let decode_time = estimate_decode_time(1600 * PIECE_BYTES, status.decode_mb_s);
    assert!(fixture.has_sent(0, PhoneMessage::Status(status)));

    fixture.start_download(2, &Clip::with_size(2, 1600 * PIECE_BYTES));
    fixture.advance_time(DEADLINE - FINAL_FETCH_MARGIN - decode_time - MICROSECOND);
    assert!(fixture.log.fetches.is_empty());
    fixture.advance_time(MICROSECOND);
    assert_eq!(fixture.take_fetch().query.pieces().len(), 1600);
}

#[test]
fn slow_check_of_an_intact_sample_delays_the_acceptance_only_until_its_timeout() {
    let (mut fixture, clip) = (Fixture::with_origin_cap(0.0), create_clip());
    fixture.storage.store_pieces(&clip, 0..44);
    fixture.are_jobs_deferred = true;
    fixture.request_clip(1);
    fixture.send_accepted(0, Accepted { admitted_deficit: 0, ..clip.build_accepted(1) });
    fixture.run_jobs();
    fixture.advance_time(xorcast_proto::timing::DECISION_TIMEOUT - MICROSECOND);
    assert!(fixture.log.events.is_empty());
    fixture.advance_time(MICROSECOND);
    assert!(matches!(fixture.log.events[..], [(1, RequestEvent::Accepted(_))]));
}
