//! Every request, booking and read ends, after any sequence of an app's calls, refusals, takedowns and outages.

use std::collections::BTreeSet;
use std::mem::take;
use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use xorcast_phone_core::{BookingState, RequestCall, RequestEvent, RequestKind};
use xorcast_proto::*;

use crate::fixture::*;

const PIECE_COUNTS: [u32; 5] = [2, 3, 3, 4, 4];
const CLIP_DURATION: Duration = Duration::from_secs(20);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(8);
const STEP_DURATION: Duration = Duration::from_millis(250);

/// A player's read, which repeats its call under the same condition as `RequestHandle::read_bytes`.
#[derive(Debug)]
struct Read {
    stream_range: Range<u64>,
    /// The stream's `booking_revision` before the last call.
    revision: Option<usize>,
}

#[derive(Debug)]
struct Stream {
    id: RequestSerial,
    is_play: bool,
    is_paused: bool,
    resumption_count: usize,
    reads: Vec<Read>,
}

#[derive(Default)]
struct Counts {
    served_reads: usize,
    refused_reads: usize,
    bookings: usize,
}

struct Scenario<'a> {
    fixture: Fixture,
    clip: &'a Clip,
    rng: Rng,
    counts: &'a mut Counts,
    streams: Vec<Stream>,
    /// The admissions that the planner has received and not decided.
    undecided: Vec<(RequestSerial, Option<Box<PlayRequest>>)>,
    /// The admissions for which the planner holds capacity.
    booked_serials: BTreeSet<RequestSerial>,
    is_partitioned: bool,
    is_taken_down: bool,
    has_spare_capacity: bool,
}

fn list_bookings(fixture: &Fixture, id: RequestSerial) -> Vec<BookingState> {
    let events = fixture.log.events.iter().filter(|(serial, _)| *serial == id.0);
    events.filter_map(|(_, event)| if let RequestEvent::Booking(state) = event { Some(*state) } else { None }).collect()
}

fn has_ended(fixture: &Fixture, id: RequestSerial) -> bool {
    use RequestEvent::{Completed, Failed, Refused};
    matches!(fixture.get_last_event(id.0), Some(Completed(_) | Failed(_) | Refused { .. }))
}

impl Scenario<'_> {
    fn get_planner(&self) -> u8 {
        self.fixture.phone.get_epoch().unwrap().replica.0
    }

    fn receive_messages(&mut self) {
        for (_, message) in take(&mut self.fixture.log.messages).into_iter().filter(|_| !self.is_partitioned) {
            match message {
                PhoneMessage::Request { serial, play, .. } => {
                    self.undecided.retain(|(other, _)| *other != serial);
                    self.undecided.push((serial, play));
                }
                PhoneMessage::Close { serial } => _ = self.booked_serials.remove(&serial),
                _ => {}
            }
        }
    }

    fn decide_admissions(&mut self, is_overloaded: bool) {
        for (serial, play) in if self.is_partitioned { Vec::new() } else { take(&mut self.undecided) } {
            let is_unknown = self.is_taken_down && play.as_ref().is_none_or(|play| play.resumed.is_none());
            if is_unknown || is_overloaded {
                let reason = if is_unknown { RefusalReason::UnknownClip } else { RefusalReason::Overloaded };
                let retry_after = MAX_RETRY_DELAY.mul_f64(self.rng.f64());
                self.fixture
                    .send_message(self.get_planner(), CoordinatorMessage::Refused { serial, reason, retry_after });
                continue;
            }
            let mut accepted = self.clip.build_accepted(serial.0);
            let play = play.map(|play| PlayTerms::new(&self.clip.manifest.payload.list_segments(), play.position));
            accepted.acceptance = KEY.sign(Acceptance { play, ..accepted.acceptance.payload });
            self.booked_serials.insert(serial);
            self.counts.bookings += 1;
            self.fixture.send_accepted(self.get_planner(), accepted);
        }
    }

    fn serve_fetches(&mut self) {
        let is_served = |fetch: &mut OpenFetch| !self.is_partitioned && (self.has_spare_capacity || !fetch.is_for_seek);
        for fetch in Vec::from_iter(self.fixture.log.fetches.extract_if(.., is_served)) {
            self.clip
                .build_chunks(&fetch)
                .into_iter()
                .for_each(|chunk| self.fixture.send_response(fetch.origin, chunk));
        }
    }

    fn set_partitioned(&mut self, is_partitioned: bool) {
        let was_partitioned = std::mem::replace(&mut self.is_partitioned, is_partitioned);
        self.fixture.is_planner_responsive = !is_partitioned;
        if was_partitioned && !is_partitioned {
            self.fixture.connect_replica(self.get_planner());
        }
    }

    /// Ends the reads that have their bytes or an error, and lets the others call the phone.
    fn poll_reads(&mut self) {
        let (fixture, manifest) = (&mut self.fixture, &self.clip.manifest.payload);
        self.streams.retain(|stream| !has_ended(fixture, stream.id));
        if fixture.phone.count_open_requests() == 0 {
            fixture.log.readable_ranges.clear();
        }
        for Stream { id, resumption_count, reads, .. } in &mut self.streams {
            reads.retain_mut(|Read { stream_range, revision }| {
                let is_readable = stream_range.start < fixture.log.count_readable_bytes(id.0)
                    || fixture.log.readable_ranges.iter().any(|range| range.contains(&stream_range.start));
                if is_readable {
                    self.counts.served_reads += 1;
                    return false;
                }
                let bookings = list_bookings(fixture, *id);
                let current_revision = Some(bookings.len() + *resumption_count);
                if revision.is_none()
                    || bookings.last() == Some(&BookingState::Released) && *revision != current_revision
                {
                    *revision = current_revision;
                    let range = manifest.list_file_ranges(stream_range.clone()).remove(0);
                    fixture.apply_input(|phone, now, outputs| phone.request_range(now, *id, range, outputs));
                }
                let is_refused = matches!(list_bookings(fixture, *id).last(), Some(BookingState::Refused { .. }));
                self.counts.refused_reads += usize::from(is_refused);
                !is_refused
            });
        }
    }

    fn resume_play(&mut self, index: usize) {
        let (stream, position) = (&mut self.streams[index], CLIP_DURATION.mul_f64(self.rng.f64()));
        stream.is_paused = false;
        stream.resumption_count += 1;
        self.fixture.apply_input(|phone, now, outputs| phone.resume_play(now, stream.id, position, outputs));
    }

    fn apply_stream_call(&mut self, index: usize) {
        let (fixture, rng, stream) = (&mut self.fixture, &mut self.rng, &mut self.streams[index]);
        let (id, size_bytes) = (stream.id, self.clip.manifest.payload.size_bytes);
        match rng.u32(..24) {
            0 => _ = fixture.cancel_request(self.streams.remove(index).id.0),
            _ if fixture.log.get_accepted_clip(id.0).is_none() => {}
            1..=3 => {
                stream.is_paused = stream.is_play;
                fixture.phone.pause_play(fixture.now, id);
            }
            4..=8 => self.resume_play(index),
            9..=14 => {
                let position = CLIP_DURATION.mul_f64(rng.f64());
                fixture.apply_input(|phone, now, outputs| phone.seek_request(now, id, position, outputs));
            }
            _ => {
                let start = rng.u64(..size_bytes);
                stream.reads.push(Read { stream_range: start..rng.u64(start + 1..=size_bytes), revision: None });
            }
        }
    }

    fn apply_random_input(&mut self, step: u64) {
        match self.rng.u32(..100) {
            choice if self.streams.is_empty() || choice == 0 => {
                let is_play = self.rng.u8(..5) > 0;
                let kind = if is_play { RequestKind::Play } else { RequestKind::Download };
                let call = RequestCall { kind, clip_id: "clip".into(), allows_low_rendition: false };
                let id = self.fixture.phone.allocate_serial(self.fixture.now);
                self.fixture.apply_input(|phone, now, outputs| phone.open_request(now, id, call, outputs));
                self.streams.push(Stream { id, is_play, is_paused: false, resumption_count: 0, reads: Vec::new() });
            }
            1..=2 => self.set_partitioned(!self.is_partitioned),
            3 if !self.is_partitioned => {
                let replica = ReplicaIndex(self.rng.u8(..3));
                self.fixture.announce_epoch(CELL, Epoch { counter: NEXT_EPOCH.counter + step, replica });
            }
            4 => {
                self.is_taken_down = self.rng.u8(..4) == 0;
                let contents = self.is_taken_down.then_some(self.clip.content..ContentId(self.clip.content.0 + 1));
                self.fixture.apply_input(|phone, _, outputs| phone.set_retired_contents(contents.as_slice(), outputs));
            }
            // An offline play has no other effect on the state machine.
            5 => self.fixture.apply_input(|phone, _, outputs| phone.delete_copies_while(|| true, outputs)),
            // The servers end the bookings of a killed app.
            6 if self.rng.u8(..4) == 0 => {
                self.fixture = Fixture { now: self.fixture.now + STEP_DURATION, ..Fixture::new() };
                self.streams.clear();
                self.undecided.clear();
                self.booked_serials.clear();
                self.is_partitioned = false;
            }
            7..=25 => {
                let is_overloaded = self.rng.bool();
                self.decide_admissions(is_overloaded);
            }
            26..=30 => self.serve_fetches(),
            31..=40 => {
                let segment = self.rng.usize(..PIECE_COUNTS.len());
                let pieces = self.clip.list_pieces(segment, 0..PIECE_COUNTS[segment] as PieceIndex);
                self.fixture.deliver_pieces(PEER, self.clip, pieces);
            }
            41..=55 => self.fixture.advance_time(Duration::from_secs(4).mul_f64(self.rng.f64().powi(3))),
            _ => {
                let index = self.rng.usize(..self.streams.len());
                self.apply_stream_call(index);
            }
        }
    }

    fn is_waiting(&self) -> bool {
        self.streams.iter().any(|stream| {
            let is_undecided = self.fixture.log.get_accepted_clip(stream.id.0).is_none()
                || list_bookings(&self.fixture, stream.id).last() == Some(&BookingState::Pending);
            is_undecided || !stream.is_play || !stream.reads.is_empty()
        })
    }

    /// Runs a healthy cluster without further calls of the app.
    fn assert_waits_end(&mut self) {
        self.set_partitioned(false);
        // A paused player's read waits for the resumption.
        for index in Vec::from_iter((0..self.streams.len()).filter(|&index| self.streams[index].is_paused)) {
            self.resume_play(index);
        }
        // Each booking covers the segments from one position on, and a refusal can precede the first.
        let end = self.fixture.now + MAX_RETRY_DELAY + (DEADLINE + CLIP_DURATION) * PIECE_COUNTS.len() as u32;
        while self.is_waiting() {
            assert!(self.fixture.now < end, "these still wait: {:?}", self.streams);
            self.receive_messages();
            self.decide_admissions(false);
            self.serve_fetches();
            self.poll_reads();
            self.fixture.advance_time(STEP_DURATION);
        }
        take(&mut self.streams).into_iter().for_each(|stream| _ = self.fixture.cancel_request(stream.id.0));
        self.receive_messages();
        assert_eq!((self.fixture.phone.count_open_requests(), &self.booked_serials), (0, &BTreeSet::new()));
        assert!(!self.fixture.log.events.iter().any(|(_, event)| matches!(event, RequestEvent::Failed(_))));
    }
}

#[test]
fn every_request_booking_and_read_ends_and_the_planner_keeps_no_booking() {
    let (clip, mut counts) = (Clip::with_segments(1, &PIECE_COUNTS), Counts::default());
    for seed in 0..2000 {
        println!("seed {seed}");
        let mut rng = Rng::with_seed(seed);
        let (step_count, has_spare_capacity) = (rng.u64(10..200), rng.bool());
        let mut scenario = Scenario {
            fixture: Fixture::new(),
            clip: &clip,
            rng,
            counts: &mut counts,
            streams: Vec::new(),
            undecided: Vec::new(),
            booked_serials: BTreeSet::new(),
            is_partitioned: false,
            is_taken_down: false,
            has_spare_capacity,
        };
        for step in 0..step_count {
            scenario.apply_random_input(step);
            scenario.poll_reads();
            scenario.receive_messages();
        }
        scenario.assert_waits_end();
    }
    let Counts { served_reads, refused_reads, bookings } = counts;
    assert!(served_reads.min(refused_reads).min(bookings) > 500, "{served_reads}, {refused_reads}, {bookings}");
}
