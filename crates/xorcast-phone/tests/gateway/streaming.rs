//! Downloads that are still open. The test publishes their events.

use std::time::Instant;

use tokio::time::timeout;
use xorcast_phone::DownloadError;
use xorcast_phone::gateway::{IDLE_DOWNLOAD_TIMEOUT, MAX_IDLE_DOWNLOADS};

use super::*;

const TIMEOUT: Duration = Duration::from_secs(30);
/// The time after which a test concludes that a read waits.
const SILENCE_DURATION: Duration = Duration::from_millis(200);

/// Writes the stream's first `stream_bytes` over the buffer's wrong bytes.
fn publish_prefix(download: &OpenDownload, stream_bytes: u64) {
    let content = generate_content();
    for range in download.accepted.manifest.payload.list_file_ranges(0..stream_bytes) {
        download.accepted.buffer.write_at(range.start, &content[range.start as usize..range.end as usize]).unwrap();
    }
    download.publisher.publish_event(RequestEvent::Readable { stream_bytes });
}

async fn read_until_silence(response: &mut Response) -> Vec<u8> {
    let mut bytes = timeout(TIMEOUT, response.chunk()).await.unwrap().unwrap().unwrap().to_vec();
    while let Ok(chunk) = timeout(SILENCE_DURATION, response.chunk()).await {
        bytes.extend(chunk.unwrap().unwrap());
    }
    bytes
}

#[tokio::test]
async fn probes_ranges_and_reconnections_share_one_download_and_get_only_verified_bytes() {
    let ((gateway, source), content) = (start_gateway(), generate_content());
    let url = format!("{}/clips/slow", gateway.get_url());
    assert_eq!(send_request(Method::HEAD, &url, &[]).await.headers()["content-length"], "1000000");
    let mut response = send_request(Method::GET, &url, &[]).await;
    assert!(timeout(SILENCE_DURATION, response.chunk()).await.is_err());

    let download = source.take_download();
    publish_prefix(&download, TRAILER_BYTES + 5000);
    assert_eq!(read_until_silence(&mut response).await, content[..5000]);
    drop(response);
    let trailer = send_request(Method::GET, &url, &[("range", &format!("bytes=-{TRAILER_BYTES}"))]).await;
    assert_eq!(trailer.bytes().await.unwrap(), content[CLIP_BYTES - TRAILER_BYTES as usize..]);

    let response = send_request(Method::GET, &url, &[("range", "bytes=5000-")]).await;
    download.publisher.publish_event(RequestEvent::Completed(build_clip()));
    assert!(response.bytes().await.unwrap() == content[5000..]);
    assert_eq!(source.count_requests(), 1);
}

#[tokio::test]
async fn failed_download_ends_each_reader_with_an_error() {
    let (gateway, source) = start_gateway();
    let stream = source.request_clip("slow", false).wait_for_stream().await.unwrap();
    let (response, download) = (send_request(Method::GET, &stream.url, &[]).await, source.take_download());
    publish_prefix(&download, TRAILER_BYTES + 5000);
    assert_eq!(stream.read_bytes(4000, 2000).await.unwrap(), generate_content()[4000..5000]);
    download.publisher.publish_event(RequestEvent::Failed(DownloadError::AcceptanceExpired));
    assert!(response.bytes().await.is_err());
    assert!(stream.read_bytes(5000, 1).await.is_err());
    assert_eq!(send_request(Method::GET, &stream.url, &[]).await.status(), 502);
    assert_eq!(get_clip(&gateway, "slow", &[]).await.status(), 200);
}

#[tokio::test]
async fn stream_url_is_valid_until_its_holder_and_its_readers_have_left() {
    let (_gateway, source) = start_gateway();
    let stream = source.request_clip("slow", false).wait_for_stream().await.unwrap();
    let (url, download) = (stream.url.clone(), source.take_download());
    let mut response = send_request(Method::GET, &url, &[]).await;
    drop(stream);
    publish_prefix(&download, TRAILER_BYTES + 100);
    assert_eq!(read_until_silence(&mut response).await, generate_content()[..100]);
    drop(response);
    timeout(TIMEOUT, download.publisher.wait_until_dropped()).await.unwrap();
    assert_eq!(send_request(Method::GET, &url, &[]).await.status(), 404);
}

#[tokio::test]
async fn downloads_without_a_reader_are_cancelled() {
    let (gateway, source) = start_gateway();
    let (mut downloads, mut released_at) = (Vec::new(), Instant::now());
    for index in 0..=MAX_IDLE_DOWNLOADS {
        released_at = Instant::now();
        send_request(Method::HEAD, &format!("{}/clips/slow{index}", gateway.get_url()), &[]).await;
        downloads.push(source.take_download());
    }
    timeout(IDLE_DOWNLOAD_TIMEOUT / 2, downloads[0].publisher.wait_until_dropped()).await.unwrap();
    timeout(TIMEOUT, downloads[MAX_IDLE_DOWNLOADS].publisher.wait_until_dropped()).await.unwrap();
    assert!(released_at.elapsed() >= IDLE_DOWNLOAD_TIMEOUT);
}

#[tokio::test]
async fn event_stream_holds_its_request_until_the_client_disconnects() {
    let (gateway, source) = start_gateway();
    let build_url = |path: &str| format!("{}/streams/{path}", gateway.get_url());
    assert_eq!(send_request(Method::GET, &build_url("busy"), &[]).await.status(), 503);
    assert_eq!(send_request(Method::GET, &build_url("slow?low"), &[]).await.status(), 400);
    let mut response = send_request(Method::GET, &build_url("slow?allows_low_rendition=true"), &[]).await;
    let accepted: serde_json::Value = serde_json::from_slice(&read_until_silence(&mut response).await).unwrap();
    assert_eq!(accepted["rendition"], "low");

    let download = source.take_download();
    download.publisher.publish_event(RequestEvent::Completed(build_clip()));
    let completed: serde_json::Value = serde_json::from_slice(&read_until_silence(&mut response).await).unwrap();
    assert_eq!(completed["event"], "completed");
    let body = send_request(Method::GET, accepted["url"].as_str().unwrap(), &[]).await.bytes().await.unwrap();
    assert!(body == generate_content());
    drop(response);
    timeout(TIMEOUT, download.publisher.wait_until_dropped()).await.unwrap();
}

#[tokio::test]
async fn gateway_binds_its_port_again_after_losing_its_socket() {
    let (gateway, listener) = Gateway::bind(0).unwrap();
    let socket = rustix::io::dup(listener.get_socket().unwrap()).unwrap();
    tokio::spawn(gateway.clone().serve(listener, FixedSource::new(&gateway)));
    assert_eq!(get_clip(&gateway, "goal", &[]).await.status(), 200);
    rustix::net::shutdown(&socket, rustix::net::Shutdown::Read).unwrap();
    let wait_for_response = async {
        while build_loopback_client().get(format!("{}/clips/goal", gateway.get_url())).send().await.is_err() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(TIMEOUT, wait_for_response).await.unwrap();
}
