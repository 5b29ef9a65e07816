//! One phone receives a typical clip from three-term XOR frames, with its download buffers in temporary files.
//! The argument is the scale. journal/phone-receive-path.md has the rooflines.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use divan::Bencher;
use divan::counter::{BytesCount, ItemsCount};
use xorcast_coding::{Coder, SigningKey, build_manifest, generate_clip, hash_encoding};
use xorcast_phone_core::*;
use xorcast_proto::*;
use xorcast_radio_core::{FrameBatch, FrameBatchBuilder, RadioEvent};

#[global_allocator]
static ALLOCATOR: divan::AllocProfiler = divan::AllocProfiler::system();

const TARGET: ContentId = ContentId(0);
const NOW: Timestamp = Timestamp(0);

#[derive(Debug)]
struct FileBuffer(File);

impl Buffer for FileBuffer {
    fn read_at(&self, offset: u64, output: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(output, offset)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }
}

/// Every piece of the other clips has the same bytes, so two of them cancel. Each read costs a file read and a hash.
struct UniformCache(FileBuffer);

impl UniformCache {
    fn new(geometry: Geometry) -> Self {
        let file = FileBuffer(tempfile::tempfile().unwrap());
        file.write_at(0, &vec![1; geometry.piece_bytes() as usize]).unwrap();
        Self(file)
    }
}

impl Storage for UniformCache {
    fn list_pieces(&self, _content: ContentId, _pieces: &mut Vec<PieceIndex>) {}

    fn read_piece(&self, _term: Term, output: &mut [u8]) -> PieceRead {
        self.0.read_at(0, output).unwrap();
        divan::black_box(crc32fast::hash(output));
        PieceRead::Intact
    }

    fn create_buffer(&self, _expected_bytes: u64) -> io::Result<Arc<dyn Buffer>> {
        Ok(Arc::new(FileBuffer(tempfile::tempfile()?)))
    }
}

struct Delivery {
    key: SigningKey,
    manifest: Arc<Signed<Manifest>>,
    /// A random `k` of the first `1.25 k` pieces of each segment.
    frames: FrameBatch,
}

impl Delivery {
    fn new(scale: u64, is_segmented: bool) -> Self {
        let (key, geometry) = (SigningKey::from_secret_bytes([0; 32]), VenueParameters::reference(scale).geometry);
        let clip = generate_clip(0, "clip", 1, 150_000_000 / scale as usize);
        let playback =
            is_segmented.then(|| Playback::at_constant_rate(geometry, clip.len() as u64, Duration::from_secs(60)));
        let manifest = build_manifest(&clip, geometry, playback).unwrap();
        let placed_count = manifest.source_piece_count * 5 / 4;
        let encoded = Coder::default().encode_pieces(&manifest, &clip, 0..placed_count);
        let mut pieces = Vec::from_iter((0..).zip(encoded.chunks(geometry.piece_bytes() as usize)));
        fastrand::Rng::with_seed(0).shuffle(&mut pieces);
        let mut frames = FrameBatchBuilder::default();
        let (map, mut segments) = (manifest.build_piece_map(), manifest.list_segments());
        for (piece, bytes) in pieces {
            let missing_count = &mut segments[map.locate_piece(piece).0].source_piece_count;
            let Some(remaining_count) = missing_count.checked_sub(1) else { continue };
            *missing_count = remaining_count;
            let terms = Terms::from_iter([TARGET, ContentId(1), ContentId(2)].map(|content| Term { content, piece }));
            for (stripe, symbol) in (0..).zip(bytes.chunks(geometry.symbol_bytes as usize)) {
                frames.push_frame(None, &FrameHeader { round: RoundTag(0), stripe, terms: terms.clone() }, symbol);
            }
        }
        Self { manifest: Arc::new(key.sign(manifest)), key, frames: frames.build() }
    }

    fn create_requester(&self) -> Phone {
        let geometry = self.manifest.payload.geometry;
        let (request, cell) = (RequestId { phone: PhoneId(0), serial: RequestSerial(0) }, CellId(0));
        let config = PhoneConfig {
            phone: request.phone,
            ticket_cell: cell,
            geometry,
            deadline: Duration::from_secs(20),
            control_rtt: Duration::ZERO,
            tolerated_stall: Duration::ZERO,
            origin_count: 1,
            origin_mbit_s: 10_000.0,
            nominal_symbol_bytes: geometry.symbol_bytes,
            decode_mb_s: 300,
            origin_key: Arc::new(self.key.verifying_key()),
            secret: [0; 32],
        };
        let mut phone = Phone::new(config, Arc::new(UniformCache::new(geometry)));
        let acceptance = self.key.sign(Acceptance {
            has_peering: true,
            play: None,
            request,
            content: TARGET,
            version: 1,
            rendition: Default::default(),
            encoding_hash: hash_encoding(&self.manifest.payload),
            deadline: NOW,
        });
        let accepted = Box::new(Accepted {
            acceptance,
            manifest: self.manifest.clone(),
            media_type: Default::default(),
            offer_piece_count: 0,
            admitted_deficit: u32::MAX,
        });
        phone.request_clip(NOW, request.serial, String::new(), false, &mut Vec::new());
        phone.handle_coordinator_message(NOW, ReplicaIndex(0), CoordinatorMessage::Accepted(accepted), &mut Vec::new());
        phone
    }

    fn deliver_frames(&self, mut phone: Phone) -> (Phone, Vec<Output>) {
        let mut outputs = Vec::new();
        for frame in self.frames.iter() {
            phone.handle_radio_event(NOW, RadioEvent::Frame { sender: PhoneId(1), frame: frame.bytes }, &mut outputs);
        }
        (phone, outputs)
    }
}

/// The event loop's work.
#[divan::bench(consts = [true, false], args = [50, 1], sample_count = 7, sample_size = 1)]
fn receive_frames<const IS_SEGMENTED: bool>(bencher: Bencher, scale: u64) {
    let delivery = Delivery::new(scale, IS_SEGMENTED);
    bencher
        .counter(ItemsCount::new(delivery.frames.iter().count()))
        .counter(BytesCount::new(delivery.manifest.payload.size_bytes))
        .with_inputs(|| delivery.create_requester())
        .bench_local_values(|phone| delivery.deliver_frames(phone));
}

/// The jobs between the last frame and the completion.
#[divan::bench(consts = [true, false], args = [50, 1], sample_count = 7, sample_size = 1)]
fn decode_and_verify<const IS_SEGMENTED: bool>(bencher: Bencher, scale: u64) {
    let delivery = Delivery::new(scale, IS_SEGMENTED);
    bencher
        .counter(BytesCount::new(delivery.manifest.payload.size_bytes))
        .with_inputs(|| delivery.deliver_frames(delivery.create_requester()))
        .bench_local_refs(|(phone, outputs)| {
            let mut workspace = JobWorkspace::default();
            loop {
                match outputs.pop().expect("the request completes") {
                    Output::RunJob(job) => phone.handle_job_result(NOW, job.run(&mut workspace), outputs),
                    Output::Request { event: RequestEvent::Completed(_), .. } => return,
                    _ => {}
                }
            }
        });
}

/// The operations that no design avoids, without the state machine.
mod roofline {
    use super::*;

    /// Each piece needs two verified reads and one write.
    #[divan::bench(args = [50, 1], sample_count = 7, sample_size = 1)]
    fn read_side_information_and_write(bencher: Bencher, scale: u64) {
        let (clip_bytes, geometry) = (150_000_000 / scale, VenueParameters::reference(scale).geometry);
        let (cache, block) = (UniformCache::new(geometry), vec![1; 64 << 10]);
        let mut piece = vec![0; geometry.piece_bytes() as usize];
        bencher.counter(BytesCount::new(clip_bytes)).bench_local(|| {
            for _ in 0..2 * clip_bytes / geometry.piece_bytes() {
                cache.read_piece(Term { content: TARGET, piece: 0 }, &mut piece);
            }
            let log = cache.create_buffer(clip_bytes).unwrap();
            (0..clip_bytes).step_by(block.len()).for_each(|offset| log.write_at(offset, &block).unwrap());
            log
        });
    }

    /// Decodes and hashes one stripe from memory to memory.
    #[divan::bench(sample_count = 50, sample_size = 1)]
    fn decode_stripe(bencher: Bencher) {
        let Delivery { manifest, frames, .. } = Delivery::new(50, false);
        let parsed_frames = frames.iter().map(|frame| FrameHeader::parse(frame.bytes).unwrap());
        let symbols = Vec::from_iter(parsed_frames.map(|(header, symbol)| (header.terms[0].piece, symbol)));
        let (mut coder, mut output) = (Coder::default(), vec![0; manifest.payload.size_bytes as usize]);
        bencher
            .counter(BytesCount::of_slice(&output))
            .bench_local(|| coder.decode_stripe(&manifest.payload, 0, symbols.iter().copied(), &mut output).unwrap());
    }
}

fn main() {
    divan::main();
}
