//! Fills and fetches over loopback TLS. The origin and the client share one thread, so each time is their joint CPU
//! cost.

#[allow(dead_code)]
#[path = "../tests/server/cluster.rs"]
mod cluster;

use std::time::Duration;

use cluster::{Cluster, TestClip};
use divan::Bencher;
use divan::counter::BytesCount;
use tokio::runtime::Runtime;
use xorcast_origin_client::{FetchClient, FetchEvent};
use xorcast_proto::{OriginResponse, PieceIndex, Playback, VenueParameters};

fn main() {
    divan::main();
}

struct Fixture {
    cluster: Cluster,
    clip: TestClip,
    pieces: Vec<PieceIndex>,
    byte_count: usize,
    runtime: Runtime,
}

impl Fixture {
    fn new(scale: u64, piece_count: u16) -> Self {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let venue = VenueParameters { origin_mbit_s: 1e7, ..VenueParameters::reference(scale) };
        Self::with_runtime(runtime, venue, scale, piece_count)
    }

    fn with_runtime(runtime: Runtime, venue: VenueParameters, scale: u64, piece_count: u16) -> Self {
        let byte_count = usize::from(piece_count) * venue.geometry.piece_bytes() as usize;
        let cluster = runtime.block_on(Cluster::start_venue(venue, 1));
        let clip = runtime.block_on(cluster.upload_clip(150_000_000 / scale as usize));
        let pieces: Vec<_> = (0..piece_count).map(|index| index * (2800 / piece_count)).collect();
        runtime.block_on(cluster.assert_pieces_are_served(0, &clip, &pieces));
        Self { cluster, clip, pieces, byte_count, runtime }
    }
}

#[divan::bench(consts = [50, 1], args = [11, 37, 750], max_time = 2)]
fn fill_pieces<const SCALE: u64>(bencher: Bencher, piece_count: u16) {
    let Fixture { cluster, clip, pieces, byte_count, runtime } = &Fixture::new(SCALE, piece_count);
    let mut client = cluster.create_fill_client();
    let download = || runtime.block_on(client.download_pieces(&clip.hash, pieces, None)).unwrap().len();
    bencher.counter(BytesCount::new(*byte_count)).bench_local(download);
}

#[divan::bench(consts = [50, 1], args = [37, 750], max_time = 2)]
fn fetch_pieces<const SCALE: u64>(bencher: Bencher, piece_count: u16) {
    let Fixture { cluster, clip, pieces, byte_count, runtime } = &Fixture::new(SCALE, piece_count);
    let mut client = cluster.create_fetch_client();
    let bencher = bencher.counter(BytesCount::new(*byte_count)).with_inputs(|| cluster.build_fetch(clip, pieces));
    bencher.bench_local_values(|request| {
        runtime.block_on(async {
            client.send_request(0, request);
            receive_symbols(&mut client, *byte_count).await;
        });
    });
}

/// The first fetch from a block of recovery pieces, which the origin encodes on `RAYON_NUM_THREADS` threads.
#[divan::bench(consts = [50, 1], sample_count = 10, sample_size = 1)]
fn fetch_from_new_block<const SCALE: u64>(bencher: Bencher) {
    let Fixture { cluster, clip, runtime, .. } = &Fixture::new(SCALE, 1);
    let mut pieces = (3000..).step_by(600);
    bencher.bench_local(|| runtime.block_on(cluster.fetch_pieces(0, clip, pieces.next().as_slice())).unwrap());
}

/// The same for the first segment of a 60 s clip.
#[divan::bench(consts = [50, 1], sample_count = 10, sample_size = 1)]
fn fetch_from_new_block_of_first_segment<const SCALE: u64>(bencher: Bencher) {
    let Fixture { cluster, clip, runtime, .. } = &Fixture::new(SCALE, 1);
    let (geometry, size_bytes) = (clip.manifest.geometry, clip.manifest.size_bytes);
    let playback = Playback::at_constant_rate(geometry, size_bytes, Duration::from_secs(60));
    let source_piece_count = playback.segments[0].source_piece_count as u16;
    let clip = runtime.block_on(cluster.upload_playable_clip(size_bytes as usize, Some(playback)));
    let local_pieces = (source_piece_count..).step_by(source_piece_count.div_ceil(4).max(16).into());
    let mut pieces = local_pieces.map(|piece| clip.manifest.build_piece_map().get_piece(0, piece));
    bencher.bench_local(|| runtime.block_on(cluster.fetch_pieces(0, &clip, pieces.next().as_slice())).unwrap());
}

/// 32 phones fetch 50 MB each under the reference cap of 10 Gbit/s, with 8 threads for the origin and the phones.
#[divan::bench(sample_count = 5, sample_size = 1)]
fn fetch_at_reference_cap(bencher: Bencher) {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(8).enable_all().build().unwrap();
    let fixture = Fixture::with_runtime(runtime, VenueParameters::reference(1), 1, 750);
    let _runtime_guard = fixture.runtime.enter();
    let spawn_fetch = |_| {
        let (mut client, byte_count) = (fixture.cluster.create_fetch_client(), fixture.byte_count);
        client.send_request(0, fixture.cluster.build_fetch(&fixture.clip, &fixture.pieces));
        fixture.runtime.spawn(async move { receive_symbols(&mut client, byte_count).await })
    };
    let fetch_all = || fixture.runtime.block_on(futures_util::future::try_join_all((0..32).map(spawn_fetch))).unwrap();
    bencher.counter(BytesCount::new(32 * fixture.byte_count)).bench_local(fetch_all);
}

async fn receive_symbols(client: &mut FetchClient, mut missing_bytes: usize) {
    while missing_bytes > 0 {
        match client.receive_event().await {
            FetchEvent::Response { response: OriginResponse::Symbols { data, .. }, .. } => missing_bytes -= data.len(),
            event => assert_eq!(event, FetchEvent::Response { origin_index: 0, response: OriginResponse::Keepalive }),
        }
    }
}
