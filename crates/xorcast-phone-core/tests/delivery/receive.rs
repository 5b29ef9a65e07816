use xorcast_proto::timing::PROGRESS_INTERVAL;
use xorcast_proto::*;
use xorcast_radio_core::{FrameBatchBuilder, RadioEvent};

use crate::fixture::*;

#[test]
fn xor_decodes_with_cached_completed_relayed_and_downloading_pieces() {
    let mut fixture = Fixture::new();
    let [target, cached, completed, relayed, downloading] = [1, 2, 3, 4, 5].map(|content| Clip::new(content, 4));
    fixture.storage.store_pieces(&cached, [7]);
    fixture.storage.store_pieces(&target, [0]);
    fixture.start_download(1, &completed);
    fixture.deliver_pieces(PEER, &completed, 0..4);
    fixture.send_message(0, relayed.build_fetch(1, Priority::Spare, vec![9]));
    fixture.serve_fetch(&relayed);
    fixture.start_download(2, &downloading);
    fixture.deliver_pieces(PEER, &downloading, [2]);

    fixture.start_download(3, &target);
    let operands = [(&cached, 7), (&target, 5), (&completed, 3), (&completed, 7), (&relayed, 9), (&downloading, 2)];
    fixture.deliver_frames(PEER, &build_frames(1, &operands));
    fixture.deliver_frames(PEER, &build_frames(1, &[(&target, 6), (&cached, 7)]));
    fixture.deliver_frames(PEER, &build_frames(1, &[(&target, 7), (&target, 0)]));
    assert_eq!(fixture.verify_completion(3, &target), [1.0, 0.0, 2.0, 1.0]);
}

#[test]
fn own_frames_count_as_the_source_of_their_piece() {
    let (mut fixture, clip, cached) = (Fixture::new(), Clip::new(1, 5), Clip::new(2, 4));
    fixture.storage.store_pieces(&cached, [0]);
    fixture.send_message(0, clip.build_fetch(1, Priority::Spare, vec![0, 1]));
    fixture.serve_fetch(&clip);
    fixture.start_download(1, &clip);
    fixture.storage.store_pieces(&clip, [2, 3]);
    fixture.deliver_pieces(PHONE, &clip, [0, 2]);
    for piece in [1, 3] {
        fixture.deliver_frames(PHONE, &build_frames(1, &[(&clip, piece), (&cached, 0)]));
    }
    fixture.deliver_pieces(PEER, &clip, [4]);
    assert_eq!(fixture.verify_completion(1, &clip), [4.0, 0.0, 0.0, 1.0]);
}

#[test]
fn progress_counts_undecodable_frames_and_first_appearances_of_rounds() {
    let (mut fixture, clip, unknown) = (Fixture::new(), Clip::new(1, 10), Clip::new(2, 4));
    fixture.start_download(1, &clip);
    fixture.deliver_frames(PEER, &build_frames(65_535, &[(&clip, 0)]));
    fixture.deliver_frames(PEER, &build_frames(0, &[(&clip, 1), (&unknown, 0)]));
    fixture.deliver_frames(PEER, &build_frames(1, &[(&unknown, 0)]));
    for (piece, frame_count) in [(2, 2), (3, 1)] {
        for frame in build_frames(65_535, &[(&clip, piece)]).iter().take(frame_count) {
            fixture.send_radio_event(RadioEvent::Frame { sender: PEER, frame: frame.bytes });
        }
    }
    let serial = RequestSerial(1);
    fixture.send_message(
        0,
        CoordinatorMessage::ProgressAck { epoch: EPOCH, serial, is_piece_set_requested: true, ack_interval: None },
    );
    fixture.advance_time(timing::URGENT_PROGRESS_INTERVAL);
    let (latest_round, pieces) = (Some((RoundTag(0), 3)), Some(PieceSet::from_iter([0, 2])));
    let expected = Progress {
        stalled_ms: 0,
        serial,
        segments: [xorcast_proto::SegmentProgress { deficit: 9, open_fetch_piece_count: 0 }].into_iter().collect(),
        frame_count: 9,
        latest_round,
        overlapping_rounds: Some(vec![(RoundTag(65_535), 6)]),
        pieces,
        ..Progress::default()
    };
    assert_eq!(*fixture.get_last_progress(), expected);
    fixture.advance_time(PROGRESS_INTERVAL);
    assert_eq!(*fixture.get_last_progress(), Progress { pieces: None, ..expected });
}

#[test]
fn zero_deficit_is_reported_before_decoding() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 120));
    fixture.are_jobs_deferred = true;
    fixture.start_download(1, &clip);
    fixture.deliver_pieces(PEER, &clip, 30..150);
    assert_eq!((fixture.get_last_progress().sum_deficits(), fixture.phone.count_open_requests()), (0, 1));
    fixture.are_jobs_deferred = false;
    fixture.run_jobs();
    assert_eq!(fixture.verify_completion(1, &clip), [0.0, 0.0, 0.0, 120.0]);
}

#[test]
fn frames_with_invalid_indexes_or_lengths_are_ignored() {
    let (mut fixture, clip) = (Fixture::new(), Clip::new(1, 1));
    fixture.start_download(1, &clip);
    let mut builder = FrameBatchBuilder::default();
    for (piece, stripe, payload_bytes) in [(64, 0, 1344), (0, 3, 1344), (0, 0, 1343), (0, 0, 1345), (0, 0, 0)] {
        let header = FrameHeader { round: RoundTag(1), stripe, terms: Terms::from_iter([clip.get_term(piece)]) };
        builder.push_frame(None, &header, &vec![0; payload_bytes]);
    }
    fixture.deliver_frames(MALICIOUS_PEER, &builder.build());
    fixture.deliver_pieces(PEER, &clip, [0]);
    assert_eq!(fixture.verify_completion(1, &clip), [0.0, 0.0, 0.0, 1.0]);
}
