//! The gateway's HTTP behavior, with a fixed clip source.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use reqwest::{Method, Response};
use tokio::net::TcpStream;
use xorcast_net::build_loopback_client;
use xorcast_phone::gateway::{ClipSource, Gateway, ResolvedClip};
use xorcast_phone::{ClipVersion, RefusalReason, RequestError, SourceBytes};
use xorcast_phone_core::{Buffer, CompletedClip, MemoryBuffer};
use xorcast_proto::ContentId;

const CLIP_BYTES: usize = 1_000_000;

fn generate_content() -> Vec<u8> {
    (0..CLIP_BYTES).map(|offset| (offset % 251) as u8).collect()
}

fn build_clip() -> CompletedClip {
    let buffer = Arc::new(MemoryBuffer::default());
    buffer.write_at(0, &generate_content()).unwrap();
    let clip = ClipVersion { content: ContentId(1), version: 3, clip_hash: [0xab; 32], size_bytes: CLIP_BYTES as u64 };
    CompletedClip { clip, buffer, source_bytes: SourceBytes::default() }
}

struct FixedSource {
    request_count: Arc<AtomicUsize>,
}

impl ClipSource for FixedSource {
    async fn resolve_clip(&self, clip_id: &str, is_content_required: bool) -> Result<ResolvedClip, RequestError> {
        self.request_count.fetch_add(1, Ordering::Relaxed);
        let CompletedClip { clip, buffer, .. } = build_clip();
        let refuse = |reason| Err(RequestError::Refused { reason, retry_after: Duration::from_millis(2100) });
        match clip_id {
            "goal" | "a/<b> 進球?%+" => Ok((clip, is_content_required.then_some(buffer))),
            "busy" => refuse(RefusalReason::Overloaded),
            _ => refuse(RefusalReason::UnknownClip),
        }
    }
}

fn start_gateway() -> (Arc<Gateway>, Arc<AtomicUsize>) {
    let ((gateway, listener), request_count) = (Gateway::bind(0).unwrap(), Arc::<AtomicUsize>::default());
    tokio::spawn(gateway.clone().serve(listener, FixedSource { request_count: request_count.clone() }));
    (gateway, request_count)
}

async fn send_request(method: Method, url: &str, headers: &[(&str, &str)]) -> Response {
    let request = build_loopback_client().request(method, url);
    headers.iter().fold(request, |request, &(name, value)| request.header(name, value)).send().await.unwrap()
}

async fn get_clip(gateway: &Gateway, encoded_id: &str, headers: &[(&str, &str)]) -> Response {
    send_request(Method::GET, &format!("{}/clips/{encoded_id}", gateway.get_url()), headers).await
}

#[tokio::test]
async fn head_has_the_headers_of_get_and_no_body() {
    let url = format!("{}/clips/goal", start_gateway().0.get_url());
    for (method, expected_body) in [(Method::GET, generate_content()), (Method::HEAD, Vec::new())] {
        let response = send_request(method, &url, &[]).await;
        assert_eq!(response.status(), 200);
        assert_eq!(response.headers()["content-length"], "1000000");
        assert_eq!(response.headers()["accept-ranges"], "bytes");
        assert_eq!(response.headers()["xorcast-version"], "3");
        assert_eq!(response.bytes().await.unwrap(), expected_body);
    }
}

#[tokio::test]
async fn ranges_follow_rfc_9110() {
    let ((gateway, _), content) = (start_gateway(), generate_content());
    let satisfiable = [
        ("bytes=0-0", 0..1),
        ("bytes=5-", 5..CLIP_BYTES),
        ("bytes=-7", CLIP_BYTES - 7..CLIP_BYTES),
        ("bytes=-5000000", 0..CLIP_BYTES),
        ("bytes=999999-5000000", CLIP_BYTES - 1..CLIP_BYTES),
        ("bytes=1-18446744073709551615", 1..CLIP_BYTES),
    ];
    for (header, range) in satisfiable {
        let response = get_clip(&gateway, "goal", &[("range", header)]).await;
        assert_eq!(response.status(), 206, "{header}");
        assert_eq!(response.headers()["content-range"], format!("bytes {}-{}/1000000", range.start, range.end - 1));
        assert_eq!(response.bytes().await.unwrap(), content[range]);
    }
    for header in ["bytes=1000000-", "bytes=-0"] {
        let response = get_clip(&gateway, "goal", &[("range", header)]).await;
        assert_eq!(response.status(), 416, "{header}");
        assert_eq!(response.headers()["content-range"], "bytes */1000000");
    }
    for header in ["", "bytes=", "bytes=9-2", "lines=1-2", "bytes=0-1,5-6", "bytes=x"] {
        assert_eq!(get_clip(&gateway, "goal", &[("range", header)]).await.bytes().await.unwrap(), content, "{header}");
    }
}

#[tokio::test]
async fn range_of_another_version_yields_the_whole_clip() {
    let (gateway, _) = start_gateway();
    for (hash_byte, expected_status) in [("ab", 206), ("cd", 200)] {
        let entity_tag = format!("\"{}\"", hash_byte.repeat(32));
        let response = get_clip(&gateway, "goal", &[("range", "bytes=5-"), ("if-range", &entity_tag)]).await;
        assert_eq!(response.status(), expected_status);
    }
}

#[tokio::test]
async fn clip_ids_are_percent_decoded_and_refusals_have_their_status() {
    let (gateway, _) = start_gateway();
    let encoded_tail = "%3Cb%3E%20%E9%80%B2%E7%90%83%3F%25+";
    let (with_slash, with_encoded_slash) = (format!("a/{encoded_tail}"), format!("a%2F{encoded_tail}"));
    for (encoded_id, status) in
        [(&*with_slash, 200), (&with_encoded_slash, 200), ("%FF", 400), ("other", 404), ("busy", 503)]
    {
        let response = get_clip(&gateway, encoded_id, &[]).await;
        assert_eq!(response.status(), status, "{encoded_id}");
        assert_eq!(response.headers().get("retry-after").is_some_and(|seconds| seconds == "3"), status == 503);
    }
}

#[tokio::test]
async fn version_url_works_while_the_clip_exists() {
    let (gateway, request_count) = start_gateway();
    let clip = gateway.register_clip(build_clip());
    let url = gateway.register_clip(build_clip()).url.clone();
    assert_eq!(send_request(Method::GET, &url, &[]).await.bytes().await.unwrap(), generate_content());
    drop(clip);
    assert_eq!(send_request(Method::GET, &url, &[]).await.status(), 404);
    assert_eq!(request_count.load(Ordering::Relaxed), 0);
}

#[tokio::test]
async fn other_apps_and_web_pages_cannot_request_clips() {
    let ((gateway, request_count), (other_gateway, _)) = (start_gateway(), start_gateway());
    let (root_url, secret) = gateway.get_url().rsplit_once('/').unwrap();
    let other_secret = other_gateway.get_url().rsplit_once('/').unwrap().1;
    let plain_url = format!("{root_url}/clips/goal");
    for url in [&plain_url, &format!("{root_url}/{other_secret}/clips/goal")] {
        for headers in [&[][..], &[("authorization", &*format!("Bearer {other_secret}"))]] {
            assert_eq!(send_request(Method::GET, url, headers).await.status(), 403);
        }
    }
    for header in [("origin", "null"), ("host", "page.example"), ("sec-fetch-site", "cross-site")] {
        assert_eq!(get_clip(&gateway, "goal", &[header]).await.status(), 403, "{header:?}");
    }
    assert_eq!(send_request(Method::PUT, &format!("{}/consent", gateway.get_url()), &[]).await.status(), 405);
    assert_eq!(request_count.load(Ordering::Relaxed), 0);
    assert_eq!(
        send_request(Method::GET, &plain_url, &[("authorization", &format!("Bearer {secret}"))]).await.status(),
        200
    );
}

#[tokio::test]
async fn idle_connections_of_another_app_do_not_block_the_player() {
    let (gateway, _) = start_gateway();
    let mut connections = Vec::new();
    for _ in 0..200 {
        connections.push(TcpStream::connect(gateway.get_url().split('/').nth(2).unwrap()).await.unwrap());
    }
    assert_eq!(get_clip(&gateway, "goal", &[]).await.status(), 200);
}
