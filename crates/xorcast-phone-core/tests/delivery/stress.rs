//! Random interleavings of every kind of input.

use std::collections::BTreeSet;
use std::time::Duration;

use fastrand::Rng;
use xorcast_phone_core::RequestEvent;
use xorcast_proto::*;
use xorcast_radio_core::RadioEvent;

use crate::fixture::*;

struct Scenario<'a> {
    fixture: Fixture,
    clips: &'a [Clip],
    rng: Rng,
    /// The clip of each request, by serial, and whether the request has been cancelled.
    requests: Vec<(&'a Clip, bool)>,
}

impl<'a> Scenario<'a> {
    fn draw_operands(&mut self) -> Vec<(&'a Clip, PieceIndex)> {
        let term_count = self.rng.usize(1..=2);
        let clips = self.rng.choose_multiple(self.clips, term_count);
        clips.into_iter().map(|clip| (clip, self.rng.u16(..30))).collect()
    }

    /// Answers up to `chunk_count` chunks of the oldest fetch, and leaves the rest unanswered.
    fn serve_chunks(&mut self, chunk_count: usize) {
        if !self.fixture.log.fetches.is_empty() {
            let fetch = self.fixture.log.fetches.remove(0);
            for chunk in self.clips[fetch.content.0 as usize].build_chunks(&fetch).into_iter().take(chunk_count) {
                self.fixture.send_response(fetch.origin, chunk);
            }
        }
    }

    fn apply_random_input(&mut self, step: u64) {
        let operands = self.draw_operands();
        let (fixture, rng, (clip, piece)) = (&mut self.fixture, &mut self.rng, operands[0]);
        let planner = fixture.phone.get_epoch().unwrap_or(EPOCH).replica.0;
        match rng.u32(..40) {
            0 => {
                fixture.start_download(self.requests.len() as u64, clip);
                self.requests.push((clip, false));
            }
            1 => {
                let serial = rng.usize(..=self.requests.len());
                if fixture.cancel_request(serial as u64) {
                    self.requests[serial].1 = true;
                }
            }
            2 => fixture.set_consent(rng.u8(..4) > 0),
            3 => fixture.move_to_cell([None, Some(CellId(0)), Some(CELL), Some(CELL)][rng.usize(..4)]),
            4 => fixture.announce_epoch(CELL, Epoch { counter: step, replica: ReplicaIndex(rng.u8(..3)) }),
            5 => fixture.is_planner_responsive = rng.bool(),
            6 => fixture.storage.damage_piece(clip, piece),
            23 => fixture
                .send_message(planner, CoordinatorMessage::SuspectSenders { senders: vec![MALICIOUS_PEER, PEER] }),
            7 => fixture.send_message(planner, clip.build_fetch(step, Priority::Rescue, (piece..piece + 5).collect())),
            8 => fixture.apply_input(|phone, now, outputs| phone.handle_origin_disconnected(now, 0, outputs)),
            9..=11 => fixture.run_jobs(),
            12..=14 => fixture.advance_time(Duration::from_millis(rng.u64(..800))),
            15..=17 => {
                let chunk_count = rng.usize(..8);
                self.serve_chunks(chunk_count);
            }
            18..=21 => {
                let epoch = fixture.phone.get_epoch().unwrap_or(EPOCH);
                if let Some(frames) = fixture.order_transmission(epoch, &operands[..1]) {
                    assert!(fixture.phone.is_sharing() && frames == build_frames(1, &operands[..1]));
                }
            }
            choice => {
                let frames = build_frames(step as u16, &operands);
                let (sender, frames) =
                    if choice == 22 { (MALICIOUS_PEER, frames.corrupt_payloads()) } else { (PEER, frames) };
                for frame in frames.iter().filter(|_| rng.u8(..10) > 0) {
                    fixture.send_radio_event(RadioEvent::Frame { sender, frame: frame.bytes });
                }
            }
        }
    }
}

#[test]
fn every_accepted_request_completes_correctly_and_only_malicious_senders_are_reported() {
    run_scenarios(Fixture::new);
}

#[test]
fn surplus_repairs_and_hash_checks_can_overlap() {
    run_scenarios(|| Fixture::with_origin_cap(0.0));
}

fn run_scenarios(create_fixture: fn() -> Fixture) {
    run_clip_scenarios(create_fixture, |_| [Clip::new(0, 20), Clip::new(1, 12), Clip::new(2, 2)]);
    run_clip_scenarios(create_fixture, |rng| {
        [(0, 20), (1, 12), (2, 2)].map(|(content, count)| draw_clip(rng, content, count))
    });
}

/// Returns a clip with random segment boundaries, extents and padding.
fn draw_clip(rng: &mut Rng, content: u32, source_piece_count: u32) -> Clip {
    let size_bytes = u64::from(source_piece_count) * PIECE_BYTES - rng.u64(..PIECE_BYTES);
    let mut draw_partition = |length: u64, max_count: usize| {
        let cuts = Vec::from_iter((0..rng.usize(..max_count)).map(|_| rng.u64(..length)));
        let bounds = Vec::from_iter(BTreeSet::from_iter(cuts.into_iter().chain([0, length])));
        Vec::from_iter(bounds.windows(2).map(|pair| pair[0]..pair[1]))
    };
    let segments = draw_partition(source_piece_count.into(), MAX_SEGMENTS);
    let mut extents = draw_partition(size_bytes, 40);
    rng.shuffle(&mut extents);
    let counts = Vec::from_iter(segments.into_iter().map(|pieces| pieces.count() as u32));
    Clip::with_playback(content, size_bytes, Some(build_playback(&counts, extents)))
}

fn run_clip_scenarios(create_fixture: fn() -> Fixture, draw_clips: fn(&mut Rng) -> [Clip; 3]) {
    let (mut completion_count, mut report_count) = (0, 0);
    for seed in 0..200 {
        println!("seed {seed}");
        let mut rng = Rng::with_seed(seed);
        let clips = draw_clips(&mut rng);
        let fixture = Fixture { are_jobs_deferred: true, ..create_fixture() };
        clips[..2].iter().for_each(|clip| fixture.storage.store_pieces(clip, rng.choose_multiple(0..30, 7)));
        let mut scenario = Scenario { fixture, clips: &clips, rng, requests: Vec::new() };
        (0..600).for_each(|step| scenario.apply_random_input(step));
        for _ in 0..250 {
            scenario.fixture.advance_time(Duration::from_millis(100));
            scenario.fixture.run_jobs();
            (0..8).for_each(|_| scenario.serve_chunks(usize::MAX));
        }

        let Scenario { fixture, requests, .. } = scenario;
        for (serial, (clip, is_cancelled)) in (0..).zip(requests) {
            fixture.log.verify_readable_bytes(serial, clip);
            if !is_cancelled && !matches!(fixture.get_last_event(serial), Some(RequestEvent::Refused { .. })) {
                fixture.verify_completion(serial, clip);
                completion_count += 1;
            }
        }
        for (_, message) in &fixture.log.messages {
            if let PhoneMessage::ReportSenders { senders, .. } = message {
                assert_eq!(*senders, [MALICIOUS_PEER]);
                report_count += 1;
            }
        }
    }
    assert!(completion_count > 1000 && report_count > 30, "{completion_count} completions, {report_count} reports");
}
