//! Fills and fetches over loopback TLS. The origin and the client share one thread, so each time is their joint CPU
//! cost.

#[allow(dead_code)]
#[path = "../tests/server/cluster.rs"]
mod cluster;

use cluster::{Cluster, TestClip};
use divan::Bencher;
use divan::counter::BytesCount;
use tokio::runtime::Runtime;
use xorcast_origin_client::FetchEvent;
use xorcast_proto::{OriginResponse, PieceIndex, VenueParameters};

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
    let download = || runtime.block_on(client.download_pieces(&clip.hash, pieces, None)).unwrap().hashes.len();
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
            let mut missing_bytes = *byte_count;
            while missing_bytes > 0 {
                if let FetchEvent::Response { response: OriginResponse::Symbols { data, .. }, .. } =
                    client.receive_event().await
                {
                    missing_bytes -= data.len();
                }
            }
        });
    });
}

/// The first fetch from a segment of recovery pieces, which the origin encodes on `RAYON_NUM_THREADS` threads.
#[divan::bench(consts = [50, 1], sample_count = 10, sample_size = 1)]
fn fetch_from_new_segment<const SCALE: u64>(bencher: Bencher) {
    let Fixture { cluster, clip, runtime, .. } = &Fixture::new(SCALE, 1);
    let mut pieces = (3000..).step_by(600);
    bencher.bench_local(|| runtime.block_on(cluster.fetch_pieces(0, clip, pieces.next().as_slice())).unwrap());
}
