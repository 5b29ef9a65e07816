//! A phone with an in-memory cache, and a record of what it has output.

use std::any::Any;
use std::collections::BTreeMap;
use std::io;
use std::mem::take;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock, Mutex, Weak};
use std::time::Duration;

use xorcast_coding::{
    Coder, SigningKey, build_manifest, generate_clip, get_stripe_range, hash_blocks, hash_encoding, hash_symbol,
    read_segment, xor_into,
};
use xorcast_phone_core::*;
use xorcast_proto::*;
use xorcast_radio_core::{FrameBatch, FrameBatchBuilder, RadioCommand, RadioEvent};

pub const PHONE: PhoneId = PhoneId(7);
pub const PEER: PhoneId = PhoneId(100);
pub const MALICIOUS_PEER: PhoneId = PhoneId(101);
pub const SECOND_MALICIOUS_PEER: PhoneId = PhoneId(102);
pub const CELL: CellId = CellId(3);
pub const EPOCH: Epoch = Epoch { counter: 10, replica: ReplicaIndex(0) };
pub const NEXT_EPOCH: Epoch = Epoch { counter: 11, replica: ReplicaIndex(1) };
pub const DEADLINE: Duration = Duration::from_secs(20);
pub const GEOMETRY: Geometry = Geometry { symbol_bytes: 1344, stripe_count: 3 };
pub const PIECE_BYTES: u64 = 3 * 1344;
pub const MICROSECOND: Duration = Duration::from_micros(1);
pub const DECODE_MB_S: u32 = 300;
pub const SEGMENT_DURATION: Duration = Duration::from_secs(4);
const START_TIME: Timestamp = Timestamp(1 << 40);
const ORIGIN_MBIT_S: f64 = 200.0;
pub static KEY: LazyLock<SigningKey> = LazyLock::new(|| SigningKey::from_secret_bytes([1; 32]));

pub struct Clip {
    pub content: ContentId,
    pub bytes: Vec<u8>,
    pub manifest: Arc<Signed<Manifest>>,
    pieces: Vec<u8>,
}

impl Clip {
    /// The last symbol is partly padding.
    pub fn new(content: u32, source_piece_count: u64) -> Self {
        Self::with_size(content, source_piece_count * PIECE_BYTES - 100)
    }

    pub fn with_size(content: u32, size_bytes: u64) -> Self {
        Self::with_playback(content, size_bytes, None)
    }

    /// Returns a clip whose segment `i` starts at `4 * i` seconds. Its stream has the file's last 1,000 bytes early.
    pub fn with_segments(content: u32, source_piece_counts: &[u32]) -> Self {
        let size_bytes = u64::from(source_piece_counts.iter().sum::<u32>()) * PIECE_BYTES - 100;
        let extents = vec![0..32, size_bytes - 1000..size_bytes, 32..size_bytes - 1000];
        Self::with_playback(content, size_bytes, Some(build_playback(source_piece_counts, extents)))
    }

    pub fn with_playback(content: u32, size_bytes: u64, playback: Option<Playback>) -> Self {
        Self::with_geometry(content, size_bytes, GEOMETRY, playback)
    }

    pub fn with_geometry(content: u32, size_bytes: u64, geometry: Geometry, playback: Option<Playback>) -> Self {
        let bytes = generate_clip(0, "clip", content, size_bytes as usize);
        let manifest = build_manifest(&bytes, geometry, playback).unwrap();
        let pieces = Coder::default().encode_pieces(&manifest, &bytes, 0..manifest.code_piece_count);
        Self { content: ContentId(content), bytes, manifest: Arc::new(KEY.sign(manifest)), pieces }
    }

    /// Converts indexes of the codeword of `segment` to the version's.
    pub fn list_pieces(&self, segment: usize, local_pieces: Range<PieceIndex>) -> Vec<PieceIndex> {
        let map = self.manifest.payload.build_piece_map();
        local_pieces.map(|piece| map.get_piece(segment, piece)).collect()
    }

    pub fn get_term(&self, piece: PieceIndex) -> Term {
        Term { content: self.content, piece }
    }

    pub fn get_piece(&self, piece: PieceIndex) -> &[u8] {
        self.pieces.chunks(self.manifest.payload.geometry.piece_bytes() as usize).nth(piece.into()).unwrap()
    }

    pub fn get_symbol(&self, piece: PieceIndex, stripe: StripeIndex) -> &[u8] {
        self.get_piece(piece).chunks(self.manifest.payload.geometry.symbol_bytes as usize).nth(stripe.into()).unwrap()
    }

    pub fn build_accepted(&self, serial: u64) -> Accepted {
        let source_piece_count = self.manifest.payload.source_piece_count;
        let request = RequestId { phone: PHONE, serial: RequestSerial(serial) };
        // The coordinator's clock is unrelated to the phone's.
        let acceptance = Acceptance {
            request,
            content: self.content,
            version: 1,
            rendition: Default::default(),
            encoding_hash: hash_encoding(&self.manifest.payload),
            deadline: Timestamp(1) + DEADLINE,
            has_peering: true,
            play: None,
        };
        let offer_piece_count = 2 * source_piece_count;
        Accepted {
            acceptance: KEY.sign(acceptance),
            manifest: self.manifest.clone(),
            media_type: Default::default(),
            offer_piece_count,
            admitted_deficit: self.manifest.payload.source_piece_count,
        }
    }

    pub fn build_fetch(&self, serial: u64, priority: Priority, pieces: Vec<PieceIndex>) -> CoordinatorMessage {
        let grant = Grant {
            phone: PHONE,
            serial: GrantSerial(serial),
            content: self.content,
            encoding_hash: hash_encoding(&self.manifest.payload),
            piece_count: pieces.len() as u32,
            priority,
            deadline: Timestamp(1),
        };
        CoordinatorMessage::Fetch { grant: Box::new(KEY.sign(grant)), pieces }
    }

    /// Returns an origin's answer, in chunks of four pieces.
    pub fn build_chunks(&self, fetch: &OpenFetch) -> Vec<OriginResponse> {
        let (pieces, stripes) = (fetch.query.pieces(), fetch.query.get_stripes());
        let build_chunk = |(offset, pieces): (u32, &[PieceIndex])| {
            let list_symbols = |&piece| stripes.clone().map(move |stripe| self.get_symbol(piece, stripe));
            let (id, symbols) = (fetch.id, Vec::from_iter(pieces.iter().flat_map(list_symbols)));
            match &fetch.query {
                FetchQuery::Symbols { .. } => OriginResponse::Symbols { id, offset, data: symbols.concat().into() },
                FetchQuery::SymbolHashes { key, .. } => {
                    let hashes = symbols.iter().map(|symbol| hash_symbol(key, symbol)).collect();
                    OriginResponse::SymbolHashes { id, offset, hashes }
                }
                &FetchQuery::BlockHashes { first_piece, stripe } => {
                    let manifest = &self.manifest.payload;
                    let segment = manifest.build_piece_map().locate_piece(first_piece).0;
                    let range = get_stripe_range(&manifest.extract_segment(segment), stripe);
                    let hashes = hash_blocks(&read_segment(manifest, &self.bytes, segment)[range]);
                    OriginResponse::BlockHashes { id, hashes }
                }
            }
        };
        (0..).step_by(4).zip(pieces.chunks(4)).map(build_chunk).collect()
    }
}

pub fn build_playback(source_piece_counts: &[u32], extents: Vec<Range<u64>>) -> Playback {
    let build_segment =
        |(index, &source_piece_count)| Segment { source_piece_count, start_time: SEGMENT_DURATION * index };
    let segments = (0..).zip(source_piece_counts).map(build_segment).collect();
    Playback { duration: Duration::from_secs(60), extents, segments }
}

/// Returns the frames of the XOR of `operands`.
pub fn build_frames(round: u16, operands: &[(&Clip, PieceIndex)]) -> FrameBatch {
    let (mut builder, geometry) = (FrameBatchBuilder::default(), operands[0].0.manifest.payload.geometry);
    for stripe in 0..geometry.stripe_count {
        let mut payload = vec![0; geometry.symbol_bytes as usize];
        operands.iter().for_each(|(clip, piece)| xor_into(&mut payload, clip.get_symbol(*piece, stripe)));
        let terms = operands.iter().map(|(clip, piece)| clip.get_term(*piece)).collect();
        builder.push_frame(None, &FrameHeader { round: RoundTag(round), stripe, terms }, &payload);
    }
    builder.build()
}

/// A buffer that records the range of each write.
#[derive(Debug, Default)]
pub struct TestBuffer {
    pub bytes: MemoryBuffer,
    pub read_error: Mutex<Option<io::ErrorKind>>,
    writes: Mutex<Vec<Range<u64>>>,
    /// A checked read of the byte at this offset fails.
    damaged_offset: Mutex<Option<u64>>,
}

impl TestBuffer {
    pub fn downcast(buffer: &Arc<dyn Buffer>) -> &Self {
        (&**buffer as &dyn Any).downcast_ref().unwrap()
    }

    /// Inverts one byte, as a disk would under a checksum.
    pub fn damage_byte(&self, offset: u64) {
        let mut byte = [0];
        self.bytes.read_at(offset, &mut byte).unwrap();
        self.bytes.write_at(offset, &[!byte[0]]).unwrap();
        *self.damaged_offset.lock().unwrap() = Some(offset);
    }
}

impl Buffer for TestBuffer {
    fn read_at(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        let range = offset..offset + output.len() as u64;
        match self.damaged_offset.lock().unwrap().is_some_and(|damaged| range.contains(&damaged)) {
            true => Err(io::ErrorKind::InvalidData.into()),
            false => self.read_unchecked_at(offset, output),
        }
    }

    fn read_unchecked_at(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        self.read_error.lock().unwrap().map_or_else(|| self.bytes.read_at(offset, output), |kind| Err(kind.into()))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.writes.lock().unwrap().push(offset..offset + bytes.len() as u64);
        self.bytes.write_at(offset, bytes)
    }
}

/// The bytes that a [`RequestEvent::Readable`] has added, as they were at that time.
struct ReadablePart {
    serial: u64,
    buffer: Arc<dyn Buffer>,
    file_range: Range<u64>,
    bytes: Vec<u8>,
    write_count: usize,
}

#[derive(Default)]
pub struct TestStorage {
    /// `None` is a damaged piece.
    pieces: Mutex<BTreeMap<(ContentId, PieceIndex), StoredPiece>>,
    pub is_full: AtomicBool,
    /// The references that [`Storage::release_clip`] drops.
    pub releasable_clips: Mutex<Vec<Arc<dyn Buffer>>>,
    /// Limits the total expected size of the buffers that exist at one time.
    pub max_buffer_bytes: Mutex<Option<u64>>,
    buffer_sizes: Mutex<Vec<(Weak<TestBuffer>, u64)>>,
}

type StoredPiece = Option<Vec<u8>>;

impl TestStorage {
    pub fn store_pieces(&self, clip: &Clip, pieces: impl IntoIterator<Item = PieceIndex>) {
        let entries = pieces.into_iter().map(|piece| ((clip.content, piece), Some(clip.get_piece(piece).to_vec())));
        self.pieces.lock().unwrap().extend(entries);
    }

    pub fn damage_piece(&self, clip: &Clip, piece: PieceIndex) {
        self.pieces.lock().unwrap().insert((clip.content, piece), None);
    }

    /// Returns the buffers that exist, in the order of their creation.
    pub fn list_buffers(&self) -> Vec<Arc<TestBuffer>> {
        self.buffer_sizes.lock().unwrap().iter().filter_map(|(buffer, _)| buffer.upgrade()).collect()
    }
}

impl Storage for TestStorage {
    fn list_pieces(&self, content: ContentId, pieces: &mut Vec<PieceIndex>) {
        pieces.extend(self.pieces.lock().unwrap().keys().rev().filter(|key| key.0 == content).map(|key| key.1));
    }

    fn read_piece(&self, term: Term, output: &mut [u8]) -> PieceRead {
        match self.pieces.lock().unwrap().get(&(term.content, term.piece)) {
            None => PieceRead::Absent,
            Some(None) => {
                output.fill(0xdd);
                PieceRead::Damaged
            }
            Some(Some(bytes)) => {
                output.copy_from_slice(bytes);
                PieceRead::Intact
            }
        }
    }

    fn create_buffer(&self, expected_bytes: u64) -> io::Result<Arc<dyn Buffer>> {
        let mut buffer_sizes = self.buffer_sizes.lock().unwrap();
        buffer_sizes.retain(|(buffer, _)| buffer.strong_count() > 0);
        let total_bytes = expected_bytes + buffer_sizes.iter().map(|(_, byte_count)| byte_count).sum::<u64>();
        let exceeds_limit = self.max_buffer_bytes.lock().unwrap().is_some_and(|max_bytes| total_bytes > max_bytes);
        if exceeds_limit || self.is_full.load(Ordering::Relaxed) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let buffer = Arc::new(TestBuffer::default());
        buffer_sizes.push((Arc::downgrade(&buffer), expected_bytes));
        Ok(buffer)
    }

    fn release_clip(&self) -> bool {
        self.releasable_clips.lock().unwrap().pop().is_some()
    }
}

#[derive(Clone, Debug)]
pub struct OpenFetch {
    pub origin: OriginIndex,
    pub id: FetchId,
    pub content: ContentId,
    pub query: FetchQuery,
    pub is_for_seek: bool,
    pub authorization: Box<FetchAuthorization>,
}

pub fn build_symbol_query(pieces: impl IntoIterator<Item = PieceIndex>) -> FetchQuery {
    FetchQuery::Symbols { pieces: pieces.into_iter().collect(), stripes: 0..GEOMETRY.stripe_count }
}

#[derive(Default)]
pub struct OutputLog {
    pub messages: Vec<(u8, PhoneMessage)>,
    /// The fetches that are neither answered nor cancelled.
    pub fetches: Vec<OpenFetch>,
    pub radio_commands: Vec<RadioCommand>,
    pub events: Vec<(u64, RequestEvent)>,
    pub damaged_pieces: Vec<Term>,
    pub jobs: Vec<Job>,
    /// The value of the last [`RequestEvent::ReadableRanges`].
    pub readable_ranges: Vec<Range<u64>>,
    readable_parts: Vec<ReadablePart>,
}

impl OutputLog {
    pub fn get_accepted_clip(&self, serial: u64) -> Option<&AcceptedClip> {
        self.events.iter().find_map(|event| match event {
            (other, RequestEvent::Accepted(accepted)) if *other == serial => Some(accepted),
            _ => None,
        })
    }

    pub fn count_readable_bytes(&self, serial: u64) -> u64 {
        self.readable_parts.iter().filter(|part| part.serial == serial).map(|part| part.bytes.len() as u64).sum()
    }

    fn record_readable_parts(&mut self, serial: u64, stream_bytes: u64) {
        let AcceptedClip { manifest, buffer, .. } = self.get_accepted_clip(serial).expect("no acceptance").clone();
        let stream_range = self.count_readable_bytes(serial)..stream_bytes;
        assert!(!stream_range.is_empty(), "the readable prefix must grow: {stream_range:?}");
        for file_range in manifest.payload.list_file_ranges(stream_range) {
            let mut bytes = vec![0; (file_range.end - file_range.start) as usize];
            buffer.read_at(file_range.start, &mut bytes).unwrap();
            let write_count = TestBuffer::downcast(&buffer).writes.lock().unwrap().len();
            self.readable_parts.push(ReadablePart { serial, buffer: buffer.clone(), file_range, bytes, write_count });
        }
    }

    /// Checks that each byte that the request has announced was that of `clip`, and has not been written since.
    pub fn verify_readable_bytes(&self, serial: u64, clip: &Clip) {
        for part in self.readable_parts.iter().filter(|part| part.serial == serial) {
            let Range { start, end } = part.file_range;
            assert!(part.bytes == clip.bytes[start as usize..end as usize], "bytes {start}..{end} were wrong");
            let writes = TestBuffer::downcast(&part.buffer).writes.lock().unwrap();
            let is_rewritten = writes[part.write_count..].iter().any(|write| write.start < end && start < write.end);
            assert!(!is_rewritten, "bytes {start}..{end} were written again");
        }
    }
}

pub struct Fixture {
    pub phone: Phone,
    pub storage: Arc<TestStorage>,
    pub now: Timestamp,
    pub log: OutputLog,
    /// Whether each `Progress` is acknowledged at once.
    pub is_planner_responsive: bool,
    /// The field of each `ProgressAck`.
    pub ack_interval: Option<Duration>,
    /// Whether jobs go to the log instead of running at once.
    pub are_jobs_deferred: bool,
}

impl Fixture {
    /// Returns a consenting phone in [`CELL`], connected to three replicas, that knows [`EPOCH`].
    pub fn new() -> Self {
        Self::with_origin_cap(ORIGIN_MBIT_S)
    }

    pub fn with_origin_cap(origin_mbit_s: f64) -> Self {
        Self::create_connected(GEOMETRY, origin_mbit_s)
    }

    pub fn with_geometry(geometry: Geometry) -> Self {
        Self::create_connected(geometry, ORIGIN_MBIT_S)
    }

    fn create_connected(geometry: Geometry, origin_mbit_s: f64) -> Self {
        let mut fixture = Self::create_disconnected(geometry, origin_mbit_s);
        fixture.move_to_cell(Some(CELL));
        fixture.set_consent(true);
        (0..3).for_each(|replica| fixture.connect_replica(replica));
        fixture.announce_epoch(CELL, EPOCH);
        Self { log: OutputLog::default(), ..fixture }
    }

    pub fn new_disconnected() -> Self {
        Self::create_disconnected(GEOMETRY, ORIGIN_MBIT_S)
    }

    fn create_disconnected(geometry: Geometry, origin_mbit_s: f64) -> Self {
        let config = PhoneConfig {
            phone: PHONE,
            ticket_cell: CellId(0),
            geometry,
            nominal_symbol_bytes: geometry.symbol_bytes,
            deadline: DEADLINE,
            control_rtt: VenueParameters::reference(1).control_rtt(),
            tolerated_stall: Duration::from_secs_f64(VenueParameters::reference(1).tolerated_stall_s),
            origin_count: 2,
            origin_mbit_s,
            decode_mb_s: DECODE_MB_S,
            origin_key: Arc::new(KEY.verifying_key()),
            secret: [2; 32],
        };
        let (storage, log) = (Arc::new(TestStorage::default()), OutputLog::default());
        let (phone, now) = (Phone::new(config, storage.clone()), START_TIME);
        Self { phone, storage, now, log, is_planner_responsive: true, ack_interval: None, are_jobs_deferred: false }
    }

    pub fn apply_input<T>(&mut self, input: impl FnOnce(&mut Phone, Timestamp, &mut Vec<Output>) -> T) -> T {
        let (mut outputs, mut acknowledged_serials) = (Vec::new(), Vec::new());
        let result = input(&mut self.phone, self.now, &mut outputs);
        for output in outputs {
            match output {
                Output::SendToReplica { replica, message } => {
                    if let PhoneMessage::Progress(progress) = &message {
                        let is_acknowledged = self.is_planner_responsive && !progress.is_ack_optional;
                        acknowledged_serials.extend(is_acknowledged.then_some(progress.serial));
                    }
                    self.log.messages.push((replica.0, message));
                }
                Output::SendToOrigin { origin, request: OriginRequest::Fetch { id, query, authorization, .. } } => {
                    let is_for_seek = matches!(*authorization, FetchAuthorization::Seek(_));
                    let content = authorization.get_content();
                    self.log.fetches.push(OpenFetch { origin, id, content, query, is_for_seek, authorization });
                }
                Output::SendToOrigin { request: OriginRequest::Cancel { id }, .. } => {
                    self.log.fetches.retain(|fetch| fetch.id != id);
                }
                Output::SendToOrigin { request: OriginRequest::ReportTransfer(_), .. } => {}
                Output::Radio(command) => self.log.radio_commands.push(command),
                Output::RunJob(job) => self.log.jobs.push(job),
                Output::Request { serial, event: RequestEvent::Readable { stream_bytes } } => {
                    self.log.record_readable_parts(serial.0, stream_bytes);
                }
                Output::Request { event: RequestEvent::ReadableRanges { stream_ranges }, .. } => {
                    self.log.readable_ranges = stream_ranges;
                }
                Output::Request { serial, event } => self.log.events.push((serial.0, event)),
                Output::PieceDamaged(term) => self.log.damaged_pieces.push(term),
            }
        }
        for serial in acknowledged_serials {
            let (epoch, is_piece_set_requested) = (self.phone.get_epoch().unwrap(), false);
            self.send_message(
                epoch.replica.0,
                CoordinatorMessage::ProgressAck {
                    epoch,
                    serial,
                    is_piece_set_requested,
                    ack_interval: self.ack_interval,
                },
            );
        }
        if !self.are_jobs_deferred {
            self.run_jobs();
        }
        result
    }

    pub fn run_jobs(&mut self) {
        for job in take(&mut self.log.jobs) {
            let result = job.run(&mut JobWorkspace::default());
            self.apply_input(|phone, now, outputs| phone.handle_job_result(now, result, outputs));
        }
    }

    pub fn advance_time(&mut self, duration: Duration) {
        let end = self.now + duration;
        while let Some(timeout) = self.phone.next_timeout().filter(|&timeout| timeout <= end) {
            self.now = self.now.max(timeout);
            self.apply_input(Phone::handle_timeout);
            assert!(self.phone.next_timeout().is_none_or(|next| next > self.now), "the timeout must advance");
        }
        self.now = end;
    }

    pub fn connect_replica(&mut self, replica: u8) {
        self.apply_input(|phone, now, outputs| phone.handle_replica_connected(now, ReplicaIndex(replica), outputs));
    }

    pub fn send_message(&mut self, replica: u8, message: CoordinatorMessage) {
        let replica = ReplicaIndex(replica);
        self.apply_input(|phone, now, outputs| phone.handle_coordinator_message(now, replica, message, outputs));
    }

    pub fn announce_epoch(&mut self, cell: CellId, epoch: Epoch) {
        self.send_message(epoch.replica.0, CoordinatorMessage::Announce { cell, epoch, sent_at: Timestamp(1) });
    }

    pub fn send_radio_event(&mut self, event: RadioEvent<'_>) {
        self.apply_input(|phone, now, outputs| phone.handle_radio_event(now, event, outputs));
    }

    pub fn move_to_cell(&mut self, cell: Option<CellId>) {
        self.send_radio_event(RadioEvent::Cell(cell));
    }

    pub fn set_consent(&mut self, has_consent: bool) {
        self.apply_input(|phone, now, outputs| phone.set_consent(now, has_consent, outputs));
    }

    pub fn request_clip(&mut self, serial: u64) {
        self.apply_input(|phone, now, outputs| {
            phone.request_clip(now, RequestSerial(serial), "clip".into(), false, outputs)
        });
    }

    pub fn cancel_request(&mut self, serial: u64) -> bool {
        self.apply_input(|phone, now, outputs| phone.cancel_request(now, RequestSerial(serial), outputs))
    }

    pub fn send_accepted(&mut self, replica: u8, accepted: Accepted) {
        self.send_message(replica, CoordinatorMessage::Accepted(Box::new(accepted)));
    }

    pub fn start_download(&mut self, serial: u64, clip: &Clip) {
        self.request_clip(serial);
        self.send_accepted(0, clip.build_accepted(serial));
    }

    pub fn deliver_frames(&mut self, sender: PhoneId, frames: &FrameBatch) {
        frames.iter().for_each(|frame| self.send_radio_event(RadioEvent::Frame { sender, frame: frame.bytes }));
    }

    /// The frames of [`MALICIOUS_PEER`] and [`SECOND_MALICIOUS_PEER`] have wrong payloads.
    pub fn deliver_pieces(&mut self, sender: PhoneId, clip: &Clip, pieces: impl IntoIterator<Item = PieceIndex>) {
        let is_malicious = [MALICIOUS_PEER, SECOND_MALICIOUS_PEER].contains(&sender);
        for frames in pieces.into_iter().map(|piece| build_frames(1, &[(clip, piece)])) {
            self.deliver_frames(sender, &if is_malicious { frames.corrupt_payloads() } else { frames });
        }
    }

    /// Orders one transmission in round 1, and returns the frames that the phone has passed to its radio.
    pub fn order_transmission(&mut self, epoch: Epoch, operands: &[(&Clip, PieceIndex)]) -> Option<FrameBatch> {
        let terms = operands.iter().map(|(clip, piece)| clip.get_term(*piece)).collect();
        let transmissions = [Transmission { terms, addressee: None }].into_iter().collect();
        let order = Order {
            cell: CELL,
            epoch,
            round: RoundTag(1),
            is_result_requested: true,
            sent_at: Timestamp(1) + (self.now - START_TIME),
            transmissions,
            ..Order::default()
        };
        self.log.radio_commands.clear();
        self.send_message(epoch.replica.0, CoordinatorMessage::Order(order));
        self.log.radio_commands.iter().find_map(|command| match command {
            RadioCommand::Transmit { frames, .. } => Some(frames.clone()),
            _ => None,
        })
    }

    pub fn send_response(&mut self, origin: OriginIndex, response: OriginResponse) {
        self.apply_input(|phone, now, outputs| phone.handle_origin_response(now, origin, response, outputs));
    }

    /// Removes the only open fetch.
    pub fn take_fetch(&mut self) -> OpenFetch {
        assert_eq!(self.log.fetches.len(), 1, "open fetches: {:?}", self.log.fetches);
        self.log.fetches.remove(0)
    }

    /// Answers the only open fetch, and returns its query.
    pub fn serve_fetch(&mut self, clip: &Clip) -> FetchQuery {
        let fetch = self.take_fetch();
        clip.build_chunks(&fetch).into_iter().for_each(|chunk| self.send_response(fetch.origin, chunk));
        fetch.query
    }

    /// Answers the later of a fetch's attempts at both origins, which must cancel the other, and returns its query.
    pub fn serve_retried_fetch(&mut self, clip: &Clip) -> FetchQuery {
        let (fetch, earlier) = (self.log.fetches.pop().unwrap(), self.log.fetches[0].clone());
        assert!(self.log.fetches.len() == 1 && earlier.origin != fetch.origin, "open fetches: {:?}", self.log.fetches);
        clip.build_chunks(&fetch).into_iter().for_each(|chunk| self.send_response(fetch.origin, chunk));
        assert!(self.log.fetches.iter().all(|open| open.id != earlier.id), "attempt {} is still open", earlier.id);
        fetch.query
    }

    pub fn list_withdrawn_contents(&self) -> Vec<ContentId> {
        self.phone.get_status().offers.iter().filter(|offer| offer.is_withdrawn).map(|offer| offer.content).collect()
    }

    pub fn release_copies(&mut self, replica: u8, contents: Vec<ContentId>) {
        let message = CoordinatorMessage::ReleaseCopies { contents };
        self.apply_input(|phone, now, outputs| {
            phone.handle_coordinator_message(now, ReplicaIndex(replica), message, outputs)
        });
    }

    pub fn has_sent(&self, replica: u8, message: PhoneMessage) -> bool {
        self.log.messages.contains(&(replica, message))
    }

    pub fn has_sent_close(&self, replica: u8, serial: u64) -> bool {
        self.has_sent(replica, PhoneMessage::Close { serial: RequestSerial(serial) })
    }

    pub fn list_reported_senders(&self) -> Vec<PhoneId> {
        let reports = self.log.messages.iter().filter_map(|(_, message)| match message {
            PhoneMessage::ReportSenders { senders, .. } => Some(senders.clone()),
            _ => None,
        });
        reports.flatten().collect()
    }

    pub fn get_last_progress(&self) -> &Progress {
        let mut reports = self.log.messages.iter().filter_map(|(_, message)| match message {
            PhoneMessage::Progress(progress) | PhoneMessage::Resume { progress, .. } => Some(progress),
            _ => None,
        });
        reports.next_back().unwrap()
    }

    pub fn get_last_event(&self, serial: u64) -> Option<&RequestEvent> {
        self.log.events.iter().rfind(|event| event.0 == serial).map(|event| &event.1)
    }

    /// Checks that the request has completed with the bytes of `clip`, and returns its cache, origin, XOR and plain
    /// bytes in units of pieces.
    pub fn verify_completion(&self, serial: u64, clip: &Clip) -> [f64; 4] {
        let Some(RequestEvent::Completed(completed)) = self.get_last_event(serial) else {
            panic!("request {serial} has not completed: {:?}", self.log.events);
        };
        let mut bytes = vec![0; completed.clip.size_bytes as usize];
        completed.buffer.read_at(0, &mut bytes).unwrap();
        assert!(bytes == clip.bytes, "request {serial} has wrong bytes");
        self.log.verify_readable_bytes(serial, clip);
        assert_eq!(self.log.count_readable_bytes(serial), completed.clip.size_bytes);
        let SourceBytes { cache, origin, xor, plain } = completed.source_bytes;
        assert_eq!(cache + origin + xor + plain, bytes.len() as u64);
        let stripe_count = f64::from(GEOMETRY.stripe_count);
        let symbols_per_byte = f64::from(clip.manifest.payload.source_piece_count) * stripe_count / bytes.len() as f64;
        [cache, origin, xor, plain].map(|byte_count| (byte_count as f64 * symbols_per_byte).round() / stripe_count)
    }
}
