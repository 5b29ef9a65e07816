use std::ops::Range;
use std::time::Duration;

use xorcast_phone_core::RequestEvent;
use xorcast_proto::*;

use crate::fixture::*;

const SERIAL: RequestSerial = RequestSerial(1);
const BYTES_PER_SECOND: u64 = 10_000;
const SIZE_BYTES: u64 = 60 * BYTES_PER_SECOND;
/// Its last segment has one stripe of 42 s, with blocks of 4 kB.
const ONE_STRIPE: Geometry = Geometry { symbol_bytes: 640, stripe_count: 1 };
/// Stripes of 14 s, and of 0.8 s.
const LONG_STRIPES: Geometry = Geometry { symbol_bytes: 640, stripe_count: 3 };
const SHORT_STRIPES: Geometry = Geometry { symbol_bytes: 640, stripe_count: 50 };

/// The fifth segment has everything after 18.2 s, as in a clip that release 0.4.0 has stored.
fn create_clip(geometry: Geometry) -> Clip {
    let mut playback = Playback::at_constant_rate(geometry, SIZE_BYTES, Duration::from_secs(60));
    let later_count: u32 = playback.segments.drain(5..).map(|segment| segment.source_piece_count).sum();
    playback.segments[4].source_piece_count += later_count;
    Clip::with_geometry(1, SIZE_BYTES, geometry, Some(playback))
}

fn start_download(geometry: Geometry) -> (Fixture, Clip) {
    let (mut fixture, clip) = (Fixture::with_geometry(geometry), create_clip(geometry));
    fixture.start_download(1, &clip);
    (fixture, clip)
}

fn seek_to(fixture: &mut Fixture, position_s: u64) {
    fixture
        .apply_input(|phone, now, outputs| phone.seek_request(now, SERIAL, Duration::from_secs(position_s), outputs));
}

fn request_range(fixture: &mut Fixture, file_range: Range<u64>) {
    fixture.apply_input(|phone, now, outputs| phone.request_range(now, SERIAL, file_range, outputs));
}

/// Answers fetches until none is open, and returns the bytes of their symbols.
fn serve_fetches(fixture: &mut Fixture, clip: &Clip) -> u64 {
    let mut byte_count = 0;
    while let Some(fetch) = fixture.log.fetches.pop() {
        for chunk in clip.build_chunks(&fetch) {
            byte_count += if let OriginResponse::Symbols { data, .. } = &chunk { data.len() as u64 } else { 0 };
            fixture.send_response(fetch.origin, chunk);
        }
    }
    byte_count
}

/// Checks all readable ranges, and returns the end of the one that has the stream's byte at `offset`, or else `offset`.
fn find_readable_end(fixture: &Fixture, clip: &Clip, offset: u64) -> u64 {
    let (buffer, ranges) = (&fixture.log.get_accepted_clip(1).unwrap().buffer, &fixture.log.readable_ranges);
    for Range { start, end } in ranges.iter().flat_map(|range| clip.manifest.payload.list_file_ranges(range.clone())) {
        let mut bytes = vec![0; (end - start) as usize];
        buffer.read_at(start, &mut bytes).unwrap();
        assert!(bytes == clip.bytes[start as usize..end as usize], "bytes {start}..{end} are wrong");
    }
    ranges.iter().find(|range| range.contains(&offset)).map_or(offset, |range| range.end)
}

#[test]
fn seek_stays_ahead_of_the_player_and_fetches_little_more() {
    for geometry in [ONE_STRIPE, LONG_STRIPES, SHORT_STRIPES] {
        let ((mut fixture, clip), mut fetched_bytes) = (start_download(geometry), 0);
        seek_to(&mut fixture, 14);
        for elapsed_s in 0..12 {
            fetched_bytes += serve_fetches(&mut fixture, &clip);
            let end = find_readable_end(&fixture, &clip, 14 * BYTES_PER_SECOND);
            assert!(end >= (15 + elapsed_s) * BYTES_PER_SECOND, "{geometry:?} has {end} bytes after {elapsed_s} s");
            fixture.advance_time(Duration::from_secs(1));
        }
        assert!(fetched_bytes <= 18 * BYTES_PER_SECOND, "{geometry:?} has fetched {fetched_bytes} bytes");
    }
}

#[test]
fn pieces_of_a_seek_are_reported_and_count_toward_decoding() {
    let (mut fixture, clip) = start_download(ONE_STRIPE);
    let source_piece_count = clip.manifest.payload.source_piece_count;
    seek_to(&mut fixture, 30);
    let fetched_count = (serve_fetches(&mut fixture, &clip) / ONE_STRIPE.piece_bytes()) as u32;
    fixture.advance_time(timing::URGENT_PROGRESS_INTERVAL);
    let progress = fixture.get_last_progress().clone();
    assert_eq!(progress.sum_deficits(), source_piece_count - fetched_count);
    let held_pieces = progress.pieces.unwrap();
    assert_eq!(held_pieces.count_pieces(), fetched_count);
    let missing_pieces = (0..source_piece_count as PieceIndex).filter(|&piece| !held_pieces.contains(piece));
    fixture.deliver_pieces(PEER, &clip, missing_pieces);
    fixture.verify_completion(1, &clip);
}

#[test]
fn stripes_that_a_seek_has_completed_do_not_change_the_reported_pieces() {
    let (mut fixture, clip) = start_download(SHORT_STRIPES);
    seek_to(&mut fixture, 7);
    for _ in 0..14 {
        fixture.advance_time(Duration::from_secs(1));
        serve_fetches(&mut fixture, &clip);
    }
    let received = clip.list_pieces(4, 20..22);
    fixture.deliver_pieces(PEER, &clip, received.clone());
    fixture.announce_epoch(CELL, EPOCH);
    let held_pieces = fixture.get_last_progress().pieces.clone().unwrap();
    let held = clip.list_pieces(4, 0..30).into_iter().filter(|&piece| held_pieces.contains(piece));
    assert_eq!(Vec::from_iter(held), received);
}

#[test]
fn cached_and_received_symbols_are_not_fetched_and_wrong_ones_are_replaced() {
    let (mut fixture, clip) = (Fixture::with_geometry(ONE_STRIPE), create_clip(ONE_STRIPE));
    fixture.storage.store_pieces(&clip, clip.list_pieces(4, 0..195));
    fixture.start_download(1, &clip);
    fixture.deliver_pieces(MALICIOUS_PEER, &clip, clip.list_pieces(4, 195..196));
    fixture.deliver_pieces(PEER, &clip, clip.list_pieces(4, 196..250));
    seek_to(&mut fixture, 30);
    assert!(matches!(fixture.serve_fetch(&clip), FetchQuery::BlockHashes { .. }));
    assert!(find_readable_end(&fixture, &clip, 30 * BYTES_PER_SECOND) < 31 * BYTES_PER_SECOND);
    assert_eq!(fixture.serve_fetch(&clip).pieces(), clip.list_pieces(4, 195..199));
    assert!(find_readable_end(&fixture, &clip, 30 * BYTES_PER_SECOND) >= 32 * BYTES_PER_SECOND);
}

#[test]
fn wrong_block_hashes_move_the_fetch_to_the_next_origin() {
    let (mut fixture, clip) = start_download(ONE_STRIPE);
    seek_to(&mut fixture, 30);
    let fetch = fixture.log.fetches.remove(0);
    let OriginResponse::BlockHashes { id, mut hashes } = clip.build_chunks(&fetch).remove(0) else {
        panic!("{fetch:?}")
    };
    hashes[0][0] ^= 1;
    fixture.send_response(0, OriginResponse::BlockHashes { id, hashes });
    let repeated = fixture.log.fetches.last().unwrap();
    assert_eq!((repeated.origin, &repeated.query), (1, &fetch.query));
}

#[test]
fn damaged_symbols_from_the_origin_are_never_readable_and_the_request_completes() {
    for geometry in [LONG_STRIPES, SHORT_STRIPES] {
        let (mut fixture, clip) = start_download(geometry);
        seek_to(&mut fixture, 30);
        for _ in 0..40 {
            let Some(index) = fixture.log.fetches.iter().position(|fetch| fetch.is_for_seek) else { break };
            let fetch = fixture.log.fetches.remove(index);
            for mut chunk in clip.build_chunks(&fetch) {
                if let OriginResponse::Symbols { data, .. } = &mut chunk {
                    *data = data.iter().map(|byte| !byte).collect();
                }
                fixture.send_response(fetch.origin, chunk);
            }
        }
        assert_eq!(fixture.log.readable_ranges, []);
        for _ in 0..20 {
            fixture.advance_time(Duration::from_secs(1));
            fixture.log.fetches.retain(|fetch| !fetch.is_for_seek);
            serve_fetches(&mut fixture, &clip);
        }
        fixture.verify_completion(1, &clip);
        assert_eq!(fixture.list_reported_senders(), []);
    }
}

#[test]
fn unanswered_or_expired_seek_neither_reduces_the_final_fetch_nor_fails_the_request() {
    let (mut fixture, clip) = start_download(ONE_STRIPE);
    seek_to(&mut fixture, 30);
    let id = fixture.log.fetches.pop().unwrap().id;
    fixture.send_response(0, OriginResponse::Rejected { id, reason: FetchRejection::Expired });
    assert!(matches!(fixture.get_last_event(1), Some(RequestEvent::Accepted(_))));
    while fixture.log.fetches.iter().all(|fetch| fetch.is_for_seek) {
        fixture.advance_time(Duration::from_millis(100));
        fixture.send_response(0, OriginResponse::Keepalive);
    }
    fixture.log.fetches.retain(|fetch| !fetch.is_for_seek);
    assert_eq!(serve_fetches(&mut fixture, &clip), SIZE_BYTES.next_multiple_of(ONE_STRIPE.piece_bytes()));
    fixture.verify_completion(1, &clip);
}

#[test]
fn reads_at_the_end_of_the_prefix_or_in_the_first_segment_fetch_nothing() {
    let (mut fixture, clip) = start_download(ONE_STRIPE);
    request_range(&mut fixture, 5000..SIZE_BYTES);
    fixture.deliver_pieces(PEER, &clip, clip.list_pieces(0, 0..18));
    let prefix_bytes = fixture.log.count_readable_bytes(1);
    assert!(prefix_bytes > 0);
    request_range(&mut fixture, prefix_bytes..SIZE_BYTES);
    request_range(&mut fixture, SIZE_BYTES..SIZE_BYTES + 1);
    assert!(fixture.log.fetches.is_empty());
}

#[test]
fn greedy_reader_is_paced_and_its_fetches_stop_after_its_last_read() {
    let (mut fixture, clip) = start_download(ONE_STRIPE);
    let mut offset = 20 * BYTES_PER_SECOND;
    for _ in 0..50 {
        request_range(&mut fixture, offset..SIZE_BYTES);
        serve_fetches(&mut fixture, &clip);
        offset = find_readable_end(&fixture, &clip, offset);
        fixture.advance_time(Duration::from_millis(100));
    }
    assert!((29..31).contains(&(offset / BYTES_PER_SECOND)), "{offset} bytes after 5 s");
    let mut further_bytes = 0;
    for _ in 0..12 {
        fixture.advance_time(Duration::from_secs(1));
        further_bytes += serve_fetches(&mut fixture, &clip);
    }
    assert!(further_bytes <= 6 * BYTES_PER_SECOND, "{further_bytes} bytes without a reader");
}

#[test]
fn bounded_read_of_a_reordered_file_fetches_only_its_blocks() {
    let (mut fixture, clip) = (Fixture::new(), Clip::with_segments(1, &[4, 10, 100]));
    fixture.start_download(1, &clip);
    request_range(&mut fixture, 300_000..301_000);
    assert!(serve_fetches(&mut fixture, &clip) <= 6000);
    assert!(find_readable_end(&fixture, &clip, 301_000) >= 302_000);
}

#[test]
fn read_from_the_keyframe_before_a_reported_position_is_due_at_once() {
    for is_read_first in [false, true] {
        let (mut fixture, clip) = start_download(ONE_STRIPE);
        for is_read in [is_read_first, !is_read_first] {
            match is_read {
                true => request_range(&mut fixture, 31 * BYTES_PER_SECOND..SIZE_BYTES),
                false => seek_to(&mut fixture, 40),
            }
        }
        serve_fetches(&mut fixture, &clip);
        assert!(find_readable_end(&fixture, &clip, 31 * BYTES_PER_SECOND) >= 42 * BYTES_PER_SECOND);
    }
}

#[test]
fn reported_jump_also_finishes_a_short_waiting_read_or_the_start_of_a_long_one() {
    for (read_end, readable_s) in [(4 * BYTES_PER_SECOND, 4), (SIZE_BYTES, 1)] {
        let (mut fixture, clip) = start_download(ONE_STRIPE);
        request_range(&mut fixture, 0..read_end);
        seek_to(&mut fixture, 30);
        serve_fetches(&mut fixture, &clip);
        assert_eq!(find_readable_end(&fixture, &clip, 0) / BYTES_PER_SECOND, readable_s);
    }
}
