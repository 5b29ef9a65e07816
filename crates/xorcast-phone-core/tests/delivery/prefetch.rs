use std::time::Duration;

use xorcast_proto::*;

use crate::fixture::*;

const SEGMENT_PIECE_COUNTS: [u32; 3] = [6, 10, 30];

fn prefetch_clip(fixture: &mut Fixture, clip_id: &str) {
    fixture.apply_input(|phone, now, outputs| phone.prefetch_clip(now, clip_id.into(), outputs));
}

/// Content 9 is the low rendition.
fn send_grant(fixture: &mut Fixture, clip_id: &str, clip: &Clip) {
    let rendition = if clip.content == ContentId(9) { Rendition::Low } else { Rendition::Original };
    let CoordinatorMessage::Fetch { grant, .. } = clip.build_fetch(1, Priority::Spare, clip.list_pieces(0, 0..6))
    else {
        unreachable!()
    };
    let segment_piece_counts = SEGMENT_PIECE_COUNTS.into_iter().collect();
    let message = PrefetchGrant { clip_id: clip_id.into(), rendition, grant: *grant, segment_piece_counts };
    fixture.send_message(0, CoordinatorMessage::Prefetch(Box::new(message)));
}

fn complete_prefetch(fixture: &mut Fixture, clip_id: &str, clip: &Clip) -> FetchQuery {
    prefetch_clip(fixture, clip_id);
    send_grant(fixture, clip_id, clip);
    fixture.serve_fetch(clip)
}

#[test]
fn prefetched_segment_is_readable_at_the_acceptance_and_the_prefetch_is_no_request() {
    let (mut fixture, clip) = (Fixture::new(), Clip::with_segments(1, &SEGMENT_PIECE_COUNTS));
    fixture.storage.store_pieces(&clip, [clip.list_pieces(0, 0..1), clip.list_pieces(0, 9..10)].concat());
    assert_eq!(complete_prefetch(&mut fixture, "clip", &clip).pieces(), clip.list_pieces(0, 1..5));
    fixture.advance_time(Duration::from_secs(10));
    assert_eq!(fixture.log.messages, [(0, PhoneMessage::Prefetch { clip_id: "clip".into() })]);
    assert!(fixture.log.events.is_empty());

    fixture.start_download(1, &clip);
    assert_eq!(fixture.log.count_readable_bytes(1), 6 * PIECE_BYTES);
    fixture.deliver_pieces(PEER, &clip, [clip.list_pieces(1, 0..10), clip.list_pieces(2, 0..30)].concat());
    assert_eq!(fixture.verify_completion(1, &clip), [2.0, 4.0, 0.0, 40.0]);
}

#[test]
fn prefetched_pieces_do_not_count_for_another_hash_after_a_takedown_or_after_eviction() {
    let clip = Clip::with_segments(1, &SEGMENT_PIECE_COUNTS);
    let other_file = Clip::with_segments(1, &[6, 10, 31]);
    for case in ["other hash", "takedown", "eviction"] {
        let mut fixture = Fixture::new();
        complete_prefetch(&mut fixture, "clip", &clip);
        match case {
            "takedown" => fixture.apply_input(|phone, _, outputs| phone.remove_clip(clip.content, outputs)),
            "eviction" => (0..4).for_each(|index| prefetch_clip(&mut fixture, &index.to_string())),
            _ => {}
        }
        fixture.start_download(1, if case == "other hash" { &other_file } else { &clip });
        assert_eq!(fixture.get_last_progress().segments[0].deficit, 6, "{case}");
    }
}

#[test]
fn incomplete_prefetch_is_repeated_a_limited_number_of_times() {
    let (mut fixture, clip) = (Fixture::new(), Clip::with_segments(1, &SEGMENT_PIECE_COUNTS));
    prefetch_clip(&mut fixture, "clip");
    send_grant(&mut fixture, "clip", &clip);
    let fetch = fixture.take_fetch();
    fixture.send_response(0, clip.build_chunks(&fetch).remove(0));
    fixture.send_response(0, OriginResponse::Rejected { id: fetch.id, reason: FetchRejection::Expired });
    fixture.advance_time(Duration::from_secs(60));
    assert_eq!(fixture.log.messages.len(), 3);
    send_grant(&mut fixture, "clip", &clip);
    assert_eq!(fixture.take_fetch().query.pieces(), clip.list_pieces(0, 4..6));
}

#[test]
fn acceptance_cancels_an_open_prefetch_and_a_downloading_clip_is_not_prefetched() {
    let (mut fixture, clip) = (Fixture::new(), Clip::with_segments(1, &SEGMENT_PIECE_COUNTS));
    prefetch_clip(&mut fixture, "clip");
    send_grant(&mut fixture, "clip", &clip);
    fixture.start_download(1, &clip);
    prefetch_clip(&mut fixture, "clip");
    send_grant(&mut fixture, "clip", &clip);
    send_grant(&mut fixture, "unasked", &Clip::with_segments(2, &SEGMENT_PIECE_COUNTS));
    assert!(fixture.log.fetches.is_empty());
}

#[test]
fn either_rendition_is_readable_at_its_acceptance() {
    let (mut fixture, clips) =
        (Fixture::new(), [1, 9].map(|content| Clip::with_segments(content, &SEGMENT_PIECE_COUNTS)));
    prefetch_clip(&mut fixture, "clip");
    for clip in &clips {
        send_grant(&mut fixture, "clip", clip);
        fixture.serve_fetch(clip);
    }
    for (serial, clip) in (1..).zip(&clips) {
        fixture.start_download(serial, clip);
        assert_eq!(fixture.log.count_readable_bytes(serial), 6 * PIECE_BYTES);
    }
}
