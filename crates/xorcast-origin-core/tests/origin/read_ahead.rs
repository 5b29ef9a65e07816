//! A source whose reads block, on a virtual disk.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use xorcast_origin_core::*;
use xorcast_proto::*;

use crate::fixture::*;

type Reads = Rc<RefCell<Vec<ChunkRead<MemoryClip>>>>;

struct Source(Reads);

impl PieceSource for Source {
    type Clip = MemoryClip;

    const IS_BLOCKING: bool = true;

    fn start_read(&mut self, read: ChunkRead<MemoryClip>) {
        self.0.borrow_mut().push(read);
    }

    fn poll_clip(&mut self, _: &Hash, _: &[PieceIndex]) -> Poll<Result<Arc<MemoryClip>, FetchRejection>> {
        Poll::Ready(Ok(CLIP.clone()))
    }
}

struct Fixture {
    origin: Origin<Source>,
    now: Timestamp,
    new_reads: Reads,
    running_reads: VecDeque<(Timestamp, ChunkRead<MemoryClip>)>,
    voters: [ShareVoter; 3],
    /// Each response but the keepalives, with its time and its phone.
    responses: Vec<(Timestamp, u64, OriginResponse)>,
    charges: Vec<(Timestamp, u64)>,
}

impl Fixture {
    fn new(config: OriginConfig) -> Self {
        let new_reads = Reads::default();
        let origin =
            Origin::new(START, OriginConfig { connection_window_bytes: None, ..config }, Source(new_reads.clone()));
        let (running_reads, responses, charges) = Default::default();
        let voters = [(); 3].map(|()| ShareVoter::new(START));
        let mut fixture = Self { origin, now: START, new_reads, running_reads, voters, responses, charges };
        fixture.run_until(get_time(3000), None);
        fixture
    }

    fn request_pieces(&mut self, phone: u64, piece_count: u16, priority: Priority) {
        let grant = sign_grant(create_grant(phone, piece_count, priority, get_time(60_000)));
        let (request, mut outputs) = (verify_fetch(phone, grant, query_pieces(0..piece_count)), Vec::new());
        self.origin.handle_request(self.now, ConnectionId(phone), request, &mut outputs);
        self.record_outputs(outputs);
    }

    fn record_outputs(&mut self, mut outputs: Vec<OriginOutput>) {
        while !outputs.is_empty() {
            for output in std::mem::take(&mut outputs) {
                self.charges.push((self.now, output.charged_bytes()));
                match output {
                    OriginOutput::Send { connection, response, .. } if response != OriginResponse::Keepalive => {
                        self.responses.push((self.now, connection.0, response));
                    }
                    OriginOutput::RequestShares { voter: voter @ Voter::Replica(index), request } => {
                        if let Some(vote) = self.voters[usize::from(index.0)].handle_request(self.now, request) {
                            self.origin.handle_share_vote(self.now, (voter, request), vote, &mut outputs);
                        }
                    }
                    _ => {}
                }
            }
        }
    }

    /// The reads that start meanwhile take `latency`, or never end.
    fn run_until(&mut self, end: Timestamp, latency: Option<Duration>) {
        while self.now < end {
            let reads = self.new_reads.take().into_iter();
            self.running_reads.extend(reads.filter_map(|read| Some((self.now + latency?, read))));
            self.now += Duration::from_millis(1);
            while let Some((_, read)) = self.running_reads.pop_front_if(|(time, _)| *time <= self.now) {
                read.run();
            }
            let mut outputs = Vec::new();
            self.origin.handle_timeout(self.now, &mut outputs);
            self.record_outputs(outputs);
        }
    }

    /// Checks that the phone has received the first `piece_count` pieces in order, and returns when.
    fn get_completion_time(&self, phone: u64, piece_count: u16) -> Timestamp {
        let (mut received, mut time) = (Vec::new(), START);
        for (sent_at, _, response) in self.responses.iter().filter(|(_, receiver, _)| *receiver == phone) {
            let OriginResponse::Symbols { offset, data, .. } = response else { panic!("{response:?}") };
            assert_eq!(*offset as usize * 8, received.len());
            received.extend_from_slice(data);
            time = *sent_at;
        }
        assert_eq!(received, Vec::from_iter((0..piece_count).flat_map(|piece| CLIP.get_piece(piece)).copied()));
        time
    }
}

#[test]
fn slow_reads_cost_none_of_the_cap_and_a_rescue_preempts_after_its_first_read() {
    let mut fixture = Fixture::new(create_config(0, 1));
    let latency = Some(Duration::from_millis(50));
    (1..=100).for_each(|phone| fixture.request_pieces(phone, 30, Priority::Spare));
    fixture.run_until(get_time(4000), latency);
    fixture.request_pieces(200, 500, Priority::Rescue);
    fixture.run_until(get_time(8000), latency);
    assert!(fixture.get_completion_time(200, 500) < get_time(4000 + 50 + 550));
    let end = (1..=100).map(|phone| fixture.get_completion_time(phone, 30)).max().unwrap();
    assert!(end < get_time(3000 + 50 + 3600), "3.5 MB at 1 MB/s have ended at {end:?}");
    assert!(find_peak_bytes(&fixture.charges) <= CAP_BYTES_PER_SECOND);
}

#[test]
fn stalled_read_delays_no_other_fetch_and_is_rejected_if_another_origin_exists() {
    for origin_count in [1, 2] {
        let mut fixture = Fixture::new(create_config(0, origin_count));
        fixture.request_pieces(1, 1, Priority::Rescue);
        fixture.run_until(get_time(3200), None);
        fixture.request_pieces(2, 100, Priority::Spare);
        fixture.run_until(get_time(5000), Some(Duration::from_millis(1)));
        assert!(fixture.get_completion_time(2, 100) < get_time(3600));
        let rejection = OriginResponse::Rejected { id: 1, reason: FetchRejection::Unavailable };
        let rejected_at =
            fixture.responses.iter().find(|(.., response)| *response == rejection).map(|(time, ..)| *time);
        assert_eq!(rejected_at.map(|time| time < get_time(3700)), (origin_count > 1).then_some(true));
    }
}
