//! The gateway against its roofline, a loopback socket that sends from memory. journal/phone-process.md has the results.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};

use divan::Bencher;
use divan::counter::BytesCount;
use xorcast_phone::gateway::{ClipSource, Gateway};
use xorcast_phone::{ClipRequest, ClipVersion, Rendition, SourceBytes, create_buffer};
use xorcast_phone_core::CompletedClip;
use xorcast_proto::{ContentId, Geometry};

const CLIP_SIZES: [usize; 3] = [1000, 3_000_000, 150_000_000];

struct UnusedSource;

impl ClipSource for UnusedSource {
    fn request_clip(&self, _clip_id: &str, _allows_low_rendition: bool) -> ClipRequest {
        unreachable!("the URL names a version")
    }
}

fn main() {
    divan::main();
}

/// Returns `false` at the end of the stream.
fn skip_message_head(stream: &mut impl BufRead) -> bool {
    stream.lines().any(|line| line.unwrap().is_empty())
}

fn measure_requests(bencher: Bencher, url: &str, size_bytes: usize) {
    let (address, path) = url.strip_prefix("http://").unwrap().split_once('/').unwrap();
    let request = format!("GET /{path} HTTP/1.1\r\nHost: {address}\r\n\r\n");
    let (mut stream, mut chunk) =
        (BufReader::new(TcpStream::connect(address).unwrap()), vec![0; size_bytes.min(250_000)]);
    bencher.counter(BytesCount::new(size_bytes)).bench_local(|| {
        stream.get_mut().write_all(request.as_bytes()).unwrap();
        assert!(skip_message_head(&mut stream));
        (0..size_bytes / chunk.len()).for_each(|_| stream.read_exact(&mut chunk).unwrap());
        assert_eq!(chunk.last(), Some(&7));
    });
}

#[divan::bench(args = CLIP_SIZES, sample_count = 30)]
fn read_from_gateway(bencher: Bencher, size_bytes: usize) {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let (gateway, listener) =
        runtime.block_on(async { Gateway::bind(0, Geometry::for_clip_size(size_bytes as u64)) }).unwrap();
    runtime.spawn(gateway.clone().serve(listener, UnusedSource));
    let buffer = create_buffer(&std::env::temp_dir(), size_bytes as u64).unwrap();
    buffer.write_at(0, &vec![7; size_bytes]).unwrap();
    let clip = ClipVersion {
        content: ContentId(1),
        version: 1,
        clip_hash: [1; 32],
        size_bytes: size_bytes as u64,
        media_type: Default::default(),
    };
    let clip = gateway.get_registry().register_clip(
        CompletedClip { clip, buffer, source_bytes: SourceBytes::default() },
        Rendition::Original,
        None,
    );
    measure_requests(bencher, &clip.url, size_bytes);
}

#[divan::bench(args = CLIP_SIZES, sample_count = 30)]
fn read_from_plain_socket(bencher: Bencher, size_bytes: usize) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    let response = [&b"\r\n"[..], &vec![7; size_bytes]].concat();
    std::thread::spawn(move || {
        let mut stream = BufReader::new(listener.accept().unwrap().0);
        stream.get_ref().set_nodelay(true).unwrap();
        while skip_message_head(&mut stream) {
            stream.get_mut().write_all(&response).unwrap();
        }
    });
    measure_requests(bencher, &url, size_bytes);
}
