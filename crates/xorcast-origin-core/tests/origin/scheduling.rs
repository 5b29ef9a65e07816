//! One origin: order, pacing and authorization.

use xorcast_coding::{SigningKey, hash_symbol, verify_block_hashes};
use xorcast_origin_core::*;
use xorcast_proto::timing::{ORIGIN_KEEPALIVE_INTERVAL, ORIGIN_TIMEOUT};
use xorcast_proto::*;

use crate::fixture::*;

struct Driver {
    origin: Origin<MemorySource>,
    now: Timestamp,
    outputs: Vec<OriginOutput>,
    log: Vec<(Timestamp, u64, OriginOutput)>,
    stalled_phone: Option<u64>,
}

impl Driver {
    fn new() -> Self {
        Self {
            origin: create_origin(START, 0, 1),
            now: START,
            outputs: Vec::new(),
            log: Vec::new(),
            stalled_phone: None,
        }
    }

    fn send_fetch(&mut self, phone: u64, authorization: FetchAuthorization, query: FetchQuery) {
        let request = verify_fetch(phone, authorization, query);
        self.origin.handle_request(self.now, ConnectionId(phone), request, &mut self.outputs);
    }

    fn fetch_pieces(&mut self, phone: u64, piece_count: u16, priority: Priority, deadline_ms: u64) {
        let grant = create_grant(phone, piece_count, priority, get_time(deadline_ms));
        self.send_fetch(phone, sign_grant(grant), query_pieces(0..piece_count));
    }

    fn request_fill(&mut self, phone: u64, byte_count: u64) {
        let grant = FillGrant { phone: PhoneId(phone), byte_count: 50_000, expires_at: get_time(9000) };
        let fill = verify_fill(&COORDINATOR_KEY.verifying_key(), grant.phone, &COORDINATOR_KEY.sign(grant)).unwrap();
        self.origin.handle_fill(self.now, ConnectionId(phone), fill, byte_count, 200, &mut self.outputs);
    }

    fn run_until(&mut self, end: Timestamp) {
        loop {
            while !self.outputs.is_empty() {
                let output = self.outputs.remove(0);
                let (OriginOutput::Send { connection, .. } | OriginOutput::SendFill { connection, .. }) = output else {
                    panic!("a single origin needs no vote");
                };
                if self.stalled_phone != Some(connection.0) {
                    self.origin.handle_flush(self.now, connection, output.charged_bytes(), &mut self.outputs);
                }
                self.log.push((self.now, connection.0, output));
            }
            let Some(timeout) = self.origin.next_timeout().filter(|&timeout| timeout <= end) else { return };
            self.now = timeout;
            self.origin.handle_timeout(self.now, &mut self.outputs);
        }
    }

    fn run_until_idle(&mut self) {
        self.run_until(Timestamp(u64::MAX));
    }

    fn list_responses(&self, phone: u64) -> impl Iterator<Item = &OriginResponse> {
        self.log.iter().filter_map(move |(_, receiver, output)| match output {
            OriginOutput::Send { response, .. } if *receiver == phone => Some(response),
            _ => None,
        })
    }

    fn collect_symbols(&self, phone: u64) -> Vec<u8> {
        let get_data = |response: &OriginResponse| match response {
            OriginResponse::Symbols { data, .. } => data.to_vec(),
            _ => Vec::new(),
        };
        self.list_responses(phone).flat_map(get_data).collect()
    }

    fn find_rejection(&self, phone: u64) -> Option<FetchRejection> {
        match self.list_responses(phone).last() {
            Some(&OriginResponse::Rejected { reason, .. }) => Some(reason),
            _ => None,
        }
    }

    /// Runs a fetch of phone 1 to its end, and returns its rejection.
    fn try_fetch(&mut self, authorization: &FetchAuthorization, query: FetchQuery) -> Option<FetchRejection> {
        self.send_fetch(1, authorization.clone(), query);
        self.run_until_idle();
        self.find_rejection(1)
    }
}

/// For phone 1.
fn sign_acceptance() -> FetchAuthorization {
    FetchAuthorization::Acceptance(create_acceptance(START))
}

/// For phone 1.
fn create_acceptance(deadline: Timestamp) -> Signed<Acceptance> {
    COORDINATOR_KEY.sign(Acceptance {
        request: RequestId { phone: PhoneId(1), serial: RequestSerial(1) },
        content: ContentId(1),
        version: 1,
        rendition: Default::default(),
        encoding_hash: CLIP.get_manifest().clip_hash,
        deadline,
        has_peering: true,
        play: None,
    })
}

#[test]
fn repair_goes_before_a_grant_with_the_same_deadline() {
    let mut driver = Driver::new();
    driver.fetch_pieces(2, 1000, Priority::Rescue, 0);
    driver.send_fetch(1, sign_acceptance(), query_pieces(0..5));
    driver.run_until(get_time(100));
    assert_eq!(driver.collect_symbols(1).len(), 40);
}

/// journal/bugs/overdue-request-blocks-admission.md
#[test]
fn overdue_request_waits_for_the_other_rescues() {
    // The acceptance is due at 0 ms. Its fetch is either open when it becomes overdue, or starts later.
    for start_ms in [900, 1200] {
        let mut driver = Driver::new();
        driver.run_until(get_time(start_ms));
        driver.now = get_time(start_ms);
        driver.send_fetch(1, sign_acceptance(), query_pieces(0..SOURCE_PIECE_COUNT));
        driver.run_until(get_time(1200));
        driver.fetch_pieces(2, 50, Priority::Rescue, 20_000);
        driver.fetch_pieces(3, 50, Priority::Playback, 9000);
        driver.run_until_idle();
        let get_end = |phone| driver.log.iter().rposition(|&(_, receiver, _)| receiver == phone);
        assert!(get_end(2) < get_end(1) && get_end(1) < get_end(3), "start_ms {start_ms}");
        assert_eq!(driver.collect_symbols(1).len(), 8 * usize::from(SOURCE_PIECE_COUNT));
    }
}

#[test]
fn transfers_are_served_by_priority_then_deadline() {
    let mut driver = Driver::new();
    driver.fetch_pieces(1, 300, Priority::Spare, 1000);
    driver.run_until(get_time(100));
    driver.request_fill(2, 50_000);
    driver.fetch_pieces(3, 50, Priority::Rescue, 9000);
    driver.fetch_pieces(4, 50, Priority::Rescue, 8000);
    driver.run_until_idle();
    driver
        .log
        .retain(|(_, _, output)| !matches!(output, OriginOutput::Send { response: OriginResponse::Keepalive, .. }));
    let mut phones: Vec<_> = driver.log.iter().map(|(_, phone, _)| *phone).collect();
    phones.dedup();
    assert_eq!(phones, [1, 4, 3, 1, 2]);
}

#[test]
fn backlog_uses_the_cap_without_exceeding_it_and_waiting_phones_get_keepalives() {
    let mut driver = Driver::new();
    (0..20).for_each(|phone| driver.fetch_pieces(phone, 500, Priority::Rescue, 20_000));
    driver.run_until_idle();
    let charges: Vec<_> = driver.log.iter().map(|(time, _, output)| (*time, output.charged_bytes())).collect();
    assert!(find_peak_bytes(&charges) <= CAP_BYTES_PER_SECOND);
    assert!(driver.now < get_time(10_300), "10 s of payload took {:?}", driver.now - START);
    let times: Vec<_> = driver.log.iter().filter(|(_, phone, _)| *phone == 19).map(|(time, ..)| *time).collect();
    assert!(times[0] <= START + ORIGIN_KEEPALIVE_INTERVAL);
    assert!(times.windows(2).all(|pair| pair[1] - pair[0] < ORIGIN_TIMEOUT / 2));
}

#[test]
fn handshake_bytes_are_charged() {
    let count_charged_bytes = |handshake_bytes| {
        let mut driver = Driver::new();
        driver.origin.handle_handshake(START, handshake_bytes);
        driver.fetch_pieces(1, 100, Priority::Rescue, 0);
        driver.run_until_idle();
        driver.log.iter().map(|(_, _, output)| output.charged_bytes()).sum::<u64>()
    };
    assert_eq!(count_charged_bytes(9000), count_charged_bytes(0) + 9000);
}

#[test]
fn handshakes_leave_room_for_a_piece_that_nearly_fills_the_cap() {
    let mut source = MemorySource::default();
    source.insert_clip(CLIP.clone());
    let config = OriginConfig::new(&VenueParameters { origin_mbit_s: 0.6, ..VenueParameters::reference(1) }, 0, 1, 3);
    let charged_geometry = Geometry { symbol_bytes: 33_600, stripe_count: 2 };
    let origin = Origin::new(START, OriginConfig { charged_geometry, ..config }, source);
    let mut driver = Driver { origin, ..Driver::new() };
    driver.origin.handle_handshake(START, 40_000);
    driver.fetch_pieces(1, 3, Priority::Rescue, 0);
    driver.run_until(get_time(8000));
    assert_eq!(driver.collect_symbols(1).len(), 3 * 8);
}

#[test]
fn responses_hold_the_queried_stripes_in_piece_order() {
    let mut driver = Driver::new();
    let (grant, pieces, key) = (sign_grant(create_grant(1, 3, Priority::Rescue, START)), vec![4999, 3, 1000], [9; 16]);
    let symbols: Vec<_> = pieces.iter().map(|&piece| &CLIP.get_piece(piece)[4..]).collect();
    driver.try_fetch(&grant, FetchQuery::Symbols { pieces: pieces.clone(), stripes: 1..2 });
    assert_eq!(driver.collect_symbols(1), symbols.concat());
    driver.try_fetch(&grant, FetchQuery::SymbolHashes { pieces, stripes: 1..2, key });
    let hashes = symbols.iter().map(|symbol| hash_symbol(&key, symbol)).collect();
    assert_eq!(driver.list_responses(1).last(), Some(&OriginResponse::SymbolHashes { id: 1, offset: 0, hashes }));
}

#[test]
fn forged_altered_and_borrowed_grants_are_unauthorized() {
    let grant = create_grant(1, 10, Priority::Spare, get_time(9000));
    let forged = SigningKey::from_secret_bytes([2; 32]).sign(grant.clone());
    let borrowed = COORDINATOR_KEY.sign(Grant { phone: PhoneId(2), ..grant.clone() });
    let altered =
        Signed::new(Grant { priority: Priority::Rescue, ..grant.clone() }, COORDINATOR_KEY.sign(grant).signature);
    for signed in [forged, borrowed, altered] {
        let rejection = Driver::new().try_fetch(&FetchAuthorization::Grant(signed), query_pieces(0..1));
        assert_eq!(rejection, Some(FetchRejection::Unauthorized));
    }
}

#[test]
fn queries_outside_the_clip_are_rejected() {
    let grant = create_grant(1, 10, Priority::Rescue, START);
    let query_stripes = |start, end| FetchQuery::Symbols { pieces: vec![0], stripes: start..end };
    for query in [query_pieces(0..0), query_pieces(4999..5001), query_stripes(0, 3), query_stripes(2, 1)] {
        assert_eq!(Driver::new().try_fetch(&sign_grant(grant.clone()), query), Some(FetchRejection::InvalidQuery));
    }
    let other_clip = sign_grant(Grant { encoding_hash: [0; 32], ..grant });
    assert_eq!(Driver::new().try_fetch(&other_clip, query_pieces(0..1)), Some(FetchRejection::UnknownClip));
}

#[test]
fn acceptance_covers_one_copy_and_one_retry_and_unsent_pieces_are_refunded() {
    let mut driver = Driver::new();
    let acceptance = sign_acceptance();
    let (whole_clip, exceeded) = (query_pieces(0..SOURCE_PIECE_COUNT), Some(FetchRejection::AllowanceExceeded));
    assert_eq!(driver.try_fetch(&acceptance, query_pieces(0..SOURCE_PIECE_COUNT + 1)), exceeded);
    driver.send_fetch(1, acceptance.clone(), whole_clip.clone());
    driver.origin.handle_disconnect(ConnectionId(1));
    driver.send_fetch(1, acceptance.clone(), whole_clip.clone());
    let cancel = verify_request(&COORDINATOR_KEY.verifying_key(), PhoneId(1), OriginRequest::Cancel { id: 1 });
    driver.origin.handle_request(driver.now, ConnectionId(1), cancel, &mut driver.outputs);
    driver.run_until_idle();
    assert_eq!(driver.collect_symbols(1), [0u8; 0]);
    assert_eq!(driver.try_fetch(&acceptance, whole_clip.clone()), None);
    assert_eq!(driver.try_fetch(&acceptance, whole_clip), None);
    assert_eq!(driver.try_fetch(&acceptance, query_pieces(0..1)), exceeded);
}

#[test]
fn exhausted_acceptance_gets_one_spare_copy_per_interval() {
    let (mut driver, acceptance) = (Driver::new(), sign_acceptance());
    let (whole_clip, exceeded) = (query_pieces(0..SOURCE_PIECE_COUNT), Some(FetchRejection::AllowanceExceeded));
    (0..2).for_each(|_| assert_eq!(driver.try_fetch(&acceptance, whole_clip.clone()), None));
    for elapsed_ms in [10_000, 20_000, 600_000] {
        driver.now = get_time(elapsed_ms);
        driver.log.clear();
        driver.fetch_pieces(elapsed_ms, 100, Priority::Spare, elapsed_ms + 1200);
        assert_eq!(driver.try_fetch(&acceptance, whole_clip.clone()), None);
        assert_eq!(driver.collect_symbols(1).len(), 8 * usize::from(SOURCE_PIECE_COUNT));
        let is_data =
            |output: &_| matches!(output, OriginOutput::Send { response: OriginResponse::Symbols { .. }, .. });
        let mut phones: Vec<_> = driver.log.iter().filter(|entry| is_data(&entry.2)).map(|entry| entry.1).collect();
        phones.dedup();
        assert_eq!(phones, [elapsed_ms, 1]);
        assert_eq!(driver.try_fetch(&acceptance, query_pieces(0..1)), exceeded);
    }
}

#[test]
fn signature_precedes_the_pieces_of_an_earlier_fill() {
    let mut driver = Driver::new();
    driver.request_fill(1, 50_000);
    driver.request_fill(2, 0);
    driver.run_until_idle();
    let mut phones: Vec<_> = driver.log.iter().map(|(_, phone, _)| *phone).collect();
    phones.dedup();
    assert!(phones.ends_with(&[2, 1]), "{phones:?}");
}

#[test]
fn fill_above_its_grant_is_rejected() {
    let mut driver = Driver::new();
    driver.request_fill(1, 50_001);
    driver.run_until_idle();
    assert_eq!(driver.find_rejection(1), Some(FetchRejection::AllowanceExceeded));
}

#[test]
fn late_rescue_is_served_and_unstarted_spare_expires_at_its_deadline() {
    let mut driver = Driver::new();
    driver.fetch_pieces(1, 1000, Priority::Rescue, 0);
    driver.fetch_pieces(2, 10, Priority::Spare, 300);
    driver.run_until(get_time(400));
    assert_eq!(driver.find_rejection(2), Some(FetchRejection::Expired));
    driver.fetch_pieces(3, 10, Priority::Rescue, 100);
    driver.run_until_idle();
    assert_eq!(driver.collect_symbols(3).len(), 80);
}

#[test]
fn phone_that_does_not_read_delays_no_other_phone() {
    let mut driver = Driver { stalled_phone: Some(1), ..Driver::new() };
    driver.fetch_pieces(1, 1000, Priority::Rescue, 1000);
    driver.fetch_pieces(2, 100, Priority::Rescue, 2000);
    driver.run_until(get_time(300));
    assert_eq!((driver.collect_symbols(1).len(), driver.collect_symbols(2).len()), (800, 800));
    driver.stalled_phone = None;
    driver.origin.handle_flush(driver.now, ConnectionId(1), 200_000, &mut driver.outputs);
    driver.run_until_idle();
    assert_eq!(driver.collect_symbols(1).len(), 8000);
}

#[test]
fn invalid_requests_do_not_delay_a_rescue() {
    let mut driver = Driver::new();
    let borrowed = verify_fetch(1, sign_grant(create_grant(2, 1, Priority::Rescue, START)), query_pieces(0..1));
    (0..50_000)
        .for_each(|_| driver.origin.handle_request(START, ConnectionId(1), borrowed.clone(), &mut driver.outputs));
    driver.fetch_pieces(2, 200, Priority::Rescue, 1000);
    driver.run_until(get_time(300));
    assert_eq!(driver.collect_symbols(2).len(), 1600);
}

#[test]
fn seek_preempts_spare_grants_and_is_preempted_by_a_rescue() {
    let mut driver = Driver::new();
    driver.fetch_pieces(2, 300, Priority::Spare, 1000);
    driver.run_until(get_time(100));
    driver.send_fetch(1, FetchAuthorization::Seek(create_acceptance(get_time(9000))), query_pieces(0..200));
    driver.run_until(get_time(150));
    driver.fetch_pieces(3, 50, Priority::Rescue, 20_000);
    driver.run_until_idle();
    driver
        .log
        .retain(|(.., output)| matches!(output, OriginOutput::Send { response: OriginResponse::Symbols { .. }, .. }));
    let mut phones: Vec<_> = driver.log.iter().map(|(_, phone, _)| *phone).collect();
    phones.dedup();
    assert_eq!(phones, [2, 1, 3, 1, 2]);
}

#[test]
fn seeks_have_a_separate_allowance_that_ends_at_the_deadline() {
    let (mut driver, acceptance) = (Driver::new(), create_acceptance(get_time(9000)));
    let (seek, whole_clip) = (FetchAuthorization::Seek(acceptance.clone()), query_pieces(0..SOURCE_PIECE_COUNT));
    (0..2).for_each(|_| assert_eq!(driver.try_fetch(&seek, whole_clip.clone()), None));
    assert_eq!(driver.try_fetch(&seek, query_pieces(0..1)), Some(FetchRejection::AllowanceExceeded));
    assert_eq!(driver.try_fetch(&FetchAuthorization::Acceptance(acceptance), whole_clip), None);

    let mut driver = Driver { now: get_time(9001), ..Driver::new() };
    assert_eq!(driver.try_fetch(&seek, query_pieces(0..1)), Some(FetchRejection::Expired));
}

#[test]
fn block_hashes_match_the_manifest_and_have_a_limit() {
    let (mut driver, seek) = (Driver::new(), FetchAuthorization::Seek(create_acceptance(get_time(9000))));
    let query = FetchQuery::BlockHashes { first_piece: 0, stripe: 1 };
    driver.try_fetch(&seek, query.clone());
    let Some(OriginResponse::BlockHashes { hashes, .. }) = driver.list_responses(1).last() else { panic!("no hashes") };
    assert!(verify_block_hashes(hashes, 4000, &CLIP.get_manifest().stripe_hashes[1]));
    for (first_piece, stripe) in [(1, 0), (0, 2), (0, StripeIndex::MAX), (PieceIndex::MAX, 0)] {
        let rejection = driver.try_fetch(&seek, FetchQuery::BlockHashes { first_piece, stripe });
        assert_eq!(rejection, Some(FetchRejection::InvalidQuery));
    }
    let rejection = (0..200).find_map(|_| driver.try_fetch(&seek, query.clone()));
    assert_eq!(rejection, Some(FetchRejection::AllowanceExceeded));
}

#[test]
fn raised_cap_applies_to_the_fetches_in_progress() {
    let mut driver = Driver::new();
    (1..=100).for_each(|phone| driver.fetch_pieces(phone, SOURCE_PIECE_COUNT, Priority::Rescue, 60_000));
    let count_bytes_until = |driver: &mut Driver, end_ms| {
        driver.run_until(get_time(end_ms));
        driver.log.drain(..).map(|(.., output)| output.charged_bytes() as f64).sum::<f64>()
    };
    assert!(count_bytes_until(&mut driver, 999) <= CAP_BYTES_PER_SECOND as f64);
    driver.origin.raise_cap(driver.now, 2.0 * CAP_BYTES_PER_SECOND as f64, 1);
    let cap_share = count_bytes_until(&mut driver, 1990) / (2.0 * CAP_BYTES_PER_SECOND as f64);
    assert!((0.9..=1.0).contains(&cap_share), "{cap_share}");
}
