//! Downloads that are still open. The test publishes their events.

use std::time::Instant;

use tokio::time::timeout;
use xorcast_phone::gateway::{IDLE_DOWNLOAD_TIMEOUT, MAX_IDLE_DOWNLOADS, MAX_PAGE_STREAMS};
use xorcast_phone::{DownloadError, RequestError};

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
    let mut response = send_request(Method::GET, &url, &[]).await;
    assert_eq!(send_request(Method::HEAD, &url, &[]).await.headers()["content-length"], "1000000");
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
    download.publisher.publish_event(RequestEvent::Failed(DownloadError::RepeatedHashMismatch { attempt_count: 3 }));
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
        drop(get_clip(&gateway, &format!("slow{index}"), &[]).await);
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
async fn reader_continues_with_another_request_for_its_version_when_one_is_cancelled() {
    for cancelled_index in 0..2 {
        let ((_gateway, source), content) = (start_gateway(), generate_content());
        let (mut streams, mut downloads, mut responses) = (Vec::new(), Vec::new(), Vec::new());
        for index in 0..2 {
            streams.push(source.request_clip("slow", false).wait_for_stream().await.unwrap());
            downloads.push(source.take_download());
            publish_prefix(&downloads[index], TRAILER_BYTES + 5000);
            responses.push(send_request(Method::GET, &streams[index].url, &[]).await);
        }
        downloads.remove(cancelled_index).publisher.publish_error(RequestError::Cancelled);
        assert_eq!(send_request(Method::HEAD, &streams[1 - cancelled_index].url, &[]).await.status(), 200);
        publish_prefix(&downloads[0], CLIP_BYTES as u64);
        for response in responses {
            assert!(response.bytes().await.unwrap() == content);
        }
    }
}

/// journal/bugs/refused-play-ends-shared-response.md
#[tokio::test]
async fn reader_continues_with_another_request_for_its_version_when_a_play_loses_its_booking() {
    let (_gateway, source) = start_gateway();
    let stream = source.request_clip("slow", false).wait_for_stream().await.unwrap();
    let download = source.take_download();
    let _play_stream = source.play_clip("slow", false).wait_for_stream().await.unwrap();
    let play = source.take_download();
    let response = send_request(Method::GET, &stream.url, &[]).await;
    let (reason, retry_after) = (xorcast_phone::RefusalReason::UnknownClip, Duration::ZERO);
    play.publisher
        .publish_event(RequestEvent::Booking(xorcast_phone_core::BookingState::Refused { reason, retry_after }));
    publish_prefix(&download, CLIP_BYTES as u64);
    assert!(response.bytes().await.unwrap() == generate_content());
}

#[tokio::test]
async fn response_without_a_body_leaves_no_download() {
    let (gateway, source) = start_gateway();
    for (method, path, headers) in [
        (Method::HEAD, "clips/slow", &[][..]),
        (Method::HEAD, "streams/slow", &[]),
        (Method::GET, "clips/slow", &[("if-none-match", "*")]),
        (Method::GET, "clips/slow", &[("range", "bytes=2000000-")]),
    ] {
        let _response = send_request(method, &format!("{}/{path}", gateway.get_url()), headers).await;
        timeout(IDLE_DOWNLOAD_TIMEOUT / 2, source.take_download().publisher.wait_until_dropped()).await.unwrap();
    }
}

#[tokio::test]
async fn older_streams_of_a_page_end_and_stay_pinned_until_deleted() {
    let ((gateway, source), origin) = (start_gateway(), "https://app.example");
    gateway.allow_origin(origin).unwrap();
    let mut responses = Vec::new();
    for _ in 0..8 {
        let url = format!("{}/streams/slow", gateway.get_url());
        responses.push(send_request(Method::GET, &url, &[("origin", origin)]).await);
    }
    let mut urls = Vec::new();
    for response in responses.drain(..8 - MAX_PAGE_STREAMS) {
        let accepted: serde_json::Value = timeout(TIMEOUT, response.json()).await.unwrap().unwrap();
        urls.push(accepted["url"].as_str().unwrap().to_owned());
    }
    drop(responses);
    let downloads = std::mem::take(&mut *source.downloads.lock());
    for download in &downloads[8 - MAX_PAGE_STREAMS..] {
        timeout(TIMEOUT, download.publisher.wait_until_dropped()).await.unwrap();
    }
    // Neither the listed URL of the version nor a repetition releases another stream.
    let (url, listed_url) = (urls[0].clone(), urls[0].replace("/versions/", "/catalog/versions/"));
    for deleted_url in [&listed_url, &url].into_iter().chain(&urls) {
        assert_eq!(send_request(Method::HEAD, urls.last().unwrap(), &[]).await.status(), 200);
        assert_eq!(send_request(Method::DELETE, deleted_url, &[("origin", origin)]).await.status(), 204);
    }
    timeout(TIMEOUT, downloads[0].publisher.wait_until_dropped()).await.unwrap();
    assert_eq!(send_request(Method::HEAD, &url, &[]).await.status(), 404);
}

#[tokio::test]
async fn streams_of_one_version_hold_one_request_and_do_not_evict_each_other() {
    const STREAM_COUNT: usize = 40;
    let ((gateway, source), origin) = (start_gateway(), "https://app.example");
    gateway.allow_origin(origin).unwrap();
    let (url, mut responses, mut urls) = (format!("{}/streams/slow", gateway.get_url()), Vec::new(), Vec::new());
    for index in 0..STREAM_COUNT {
        responses.push(send_request(Method::GET, &url, &[("origin", origin)]).await);
        if index >= MAX_PAGE_STREAMS {
            let accepted: serde_json::Value = timeout(TIMEOUT, responses.remove(0).json()).await.unwrap().unwrap();
            urls.push(accepted["url"].as_str().unwrap().to_owned());
        }
    }
    drop(responses);
    let downloads = std::mem::take(&mut *source.downloads.lock());
    for download in &downloads[1..] {
        timeout(TIMEOUT, download.publisher.wait_until_dropped()).await.unwrap();
    }
    for url in urls.iter().rev() {
        assert_eq!(send_request(Method::HEAD, url, &[]).await.status(), 200);
        assert_eq!(send_request(Method::DELETE, url, &[]).await.status(), 204);
    }
    timeout(TIMEOUT, downloads[0].publisher.wait_until_dropped()).await.unwrap();
}

#[tokio::test]
async fn gateway_binds_its_port_again_after_losing_its_socket() {
    let (gateway, listener) = bind_gateway();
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

#[tokio::test]
async fn delete_releases_a_stream_whose_response_is_still_open() {
    let ((gateway, source), origin) = (start_gateway(), "https://app.example");
    gateway.allow_origin(origin).unwrap();
    let url = format!("{}/streams/slow", gateway.get_url());
    for headers in [&[("origin", origin)][..], &[]] {
        let mut responses = vec![send_request(Method::GET, &url, headers).await];
        let accepted: serde_json::Value = serde_json::from_slice(&read_until_silence(&mut responses[0]).await).unwrap();
        let download = source.take_download();
        assert_eq!(send_request(Method::DELETE, accepted["url"].as_str().unwrap(), headers).await.status(), 204);
        for _ in 0..MAX_PAGE_STREAMS {
            responses.push(send_request(Method::GET, &url, headers).await);
        }
        timeout(TIMEOUT, download.publisher.wait_until_dropped()).await.expect("the deleted stream is pinned");
    }
}

/// journal/bugs/repaired-stream-ends-at-takedown.md
#[tokio::test]
async fn open_stream_holds_the_copy_that_has_replaced_its_damaged_one() {
    for newer_stream_count in [0, MAX_PAGE_STREAMS] {
        let ((gateway, source), headers) = (start_gateway(), [("origin", "https://app.example")]);
        gateway.allow_origin(headers[0].1).unwrap();
        let stream_url = format!("{}/streams/slow", gateway.get_url());
        let mut response = send_request(Method::GET, &stream_url, &headers).await;
        let mut line = Vec::new();
        while !line.contains(&b'\n') {
            line.extend(response.chunk().await.unwrap().unwrap());
        }
        let accepted: serde_json::Value = serde_json::from_slice(&line).unwrap();
        let read_clip = async || send_request(Method::GET, accepted["url"].as_str().unwrap(), &[]).await.bytes().await;

        // The reader prefers the damaged copy, which is registered last.
        let intact_copy = gateway.get_registry().register_clip(build_clip(), Rendition::Original, None);
        let damaged_copy = CompletedClip { buffer: Arc::new(MemoryBuffer::default()), ..build_clip() };
        damaged_copy.buffer.write_at(0, &generate_content()[..CLIP_BYTES / 2]).unwrap();
        source.take_download().publisher.publish_event(RequestEvent::Completed(damaged_copy));
        assert!(read_clip().await.unwrap() == generate_content());
        drop(intact_copy);

        // The newer streams end the response. They cannot replace its copy, because their requests fail.
        let mut newer_responses = Vec::new();
        for _ in 0..newer_stream_count {
            newer_responses.push(send_request(Method::GET, &stream_url, &headers).await);
            source.take_download().publisher.publish_error(RequestError::Cancelled);
        }
        assert!(timeout(TIMEOUT, read_clip()).await.unwrap().unwrap() == generate_content());
    }
}
