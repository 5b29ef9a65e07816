//! The gateway's HTTP behavior, with a fixed clip source.

mod playlists;
mod streaming;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use reqwest::{Method, Response};
use tokio::net::TcpStream;
use xorcast_coding::build_manifest;
use xorcast_net::build_loopback_client;
use xorcast_phone::gateway::{ClipSource, Gateway, Listener, RequestPublisher};
use xorcast_phone::{ClipRequest, ClipVersion, RefusalReason, Rendition, SourceBytes};
use xorcast_phone_core::{AcceptedClip, Buffer, CompletedClip, MemoryBuffer, RequestEvent};
use xorcast_proto::{ContentId, Geometry, Playback, RequestSerial, Signed};

const CLIP_BYTES: usize = 1_000_000;
/// A player reads the end of the file first.
const TRAILER_BYTES: u64 = 1000;

fn generate_content() -> Vec<u8> {
    (0..CLIP_BYTES).map(|offset| (offset % 251) as u8).collect()
}

fn build_clip() -> CompletedClip {
    let buffer = Arc::new(MemoryBuffer::default());
    buffer.write_at(0, &generate_content()).unwrap();
    let clip = ClipVersion {
        content: ContentId(1),
        version: 3,
        clip_hash: [0xab; 32],
        size_bytes: CLIP_BYTES as u64,
        media_type: Default::default(),
    };
    CompletedClip { clip, buffer, source_bytes: SourceBytes::default() }
}

/// The buffer has only wrong bytes.
fn build_acceptance(rendition: Rendition) -> AcceptedClip {
    let (geometry, size_bytes) = (Geometry::for_clip_size(CLIP_BYTES as u64), CLIP_BYTES as u64);
    let extents = vec![size_bytes - TRAILER_BYTES..size_bytes, 0..size_bytes - TRAILER_BYTES];
    let playback = Playback::new(geometry, Duration::from_secs(50), extents, |time| time.as_millis() as u64 * 20);
    let payload = build_manifest(&generate_content(), geometry, Some(playback)).unwrap();
    let CompletedClip { clip, buffer, .. } = build_clip();
    buffer.write_at(0, &vec![255; CLIP_BYTES]).unwrap();
    AcceptedClip { clip, rendition, manifest: Arc::new(Signed::new(payload, Default::default())), buffer }
}

struct OpenDownload {
    publisher: RequestPublisher,
    accepted: AcceptedClip,
}

/// A request for an ID that starts with `slow` stays open.
#[derive(Clone)]
struct FixedSource {
    gateway: Arc<Gateway>,
    request_count: Arc<AtomicUsize>,
    downloads: Arc<Mutex<Vec<OpenDownload>>>,
}

impl FixedSource {
    fn new(gateway: &Arc<Gateway>) -> Self {
        Self { gateway: gateway.clone(), request_count: Arc::default(), downloads: Arc::default() }
    }

    fn count_requests(&self) -> usize {
        self.request_count.load(Ordering::Relaxed)
    }

    fn take_download(&self) -> OpenDownload {
        self.downloads.lock().pop().unwrap()
    }
}

impl ClipSource for FixedSource {
    fn request_clip(&self, clip_id: &str, allows_low_rendition: bool) -> ClipRequest {
        self.request_count.fetch_add(1, Ordering::Relaxed);
        let (publisher, request) = RequestPublisher::new(self.gateway.get_registry().clone(), RequestSerial(0), None);
        let accepted = build_acceptance(if allows_low_rendition { Rendition::Low } else { Rendition::Original });
        let build_refusal = |reason| RequestEvent::Refused { reason, retry_after: Duration::from_millis(2100) };
        let events = match clip_id {
            "goal" | "a/<b> 進球?%+" => {
                vec![RequestEvent::Accepted(accepted.clone()), RequestEvent::Completed(build_clip())]
            }
            _ if clip_id.starts_with("slow") => vec![RequestEvent::Accepted(accepted.clone())],
            "busy" => vec![build_refusal(RefusalReason::Overloaded)],
            _ => vec![build_refusal(RefusalReason::UnknownClip)],
        };
        if !events.into_iter().any(|event| publisher.publish_event(event)) {
            self.downloads.lock().push(OpenDownload { publisher, accepted });
        }
        request
    }
}

fn bind_gateway() -> (Arc<Gateway>, Listener) {
    Gateway::bind(0, Geometry::for_clip_size(CLIP_BYTES as u64)).unwrap()
}

fn start_gateway() -> (Arc<Gateway>, FixedSource) {
    let (gateway, listener) = bind_gateway();
    let source = FixedSource::new(&gateway);
    tokio::spawn(gateway.clone().serve(listener, source.clone()));
    (gateway, source)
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

/// journal/bugs/repaired-clip-serves-damaged-copy.md
#[tokio::test]
async fn version_url_serves_the_intact_one_of_two_copies() {
    for damaged_index in 0..2 {
        let (gateway, mut copies) = (start_gateway().0, [build_clip(), build_clip()]);
        copies[damaged_index].buffer = Arc::new(MemoryBuffer::default());
        copies[damaged_index].buffer.write_at(0, &generate_content()[..CLIP_BYTES / 2]).unwrap();
        let clips = copies.map(|copy| gateway.get_registry().register_clip(copy, Rendition::Original, None));
        let response = send_request(Method::GET, &clips[1].url, &[]).await;
        assert!(response.bytes().await.unwrap() == generate_content());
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
    let (gateway, source) = start_gateway();
    let clip = gateway.get_registry().register_clip(build_clip(), Rendition::Original, None);
    let url = gateway.get_registry().register_clip(build_clip(), Rendition::Original, None).url.clone();
    assert_eq!(send_request(Method::GET, &url, &[]).await.bytes().await.unwrap(), generate_content());
    drop(clip);
    assert_eq!(send_request(Method::GET, &url, &[]).await.status(), 404);
    assert_eq!(source.count_requests(), 0);
}

#[tokio::test]
async fn one_file_under_two_ids_has_two_urls_with_their_own_versions() {
    let (gateway, _) = start_gateway();
    let clips = [1, 2].map(|number| {
        let mut clip = build_clip();
        (clip.clip.content, clip.clip.version) = (ContentId(number), number);
        gateway.get_registry().register_clip(clip, Rendition::Original, None)
    });
    for (clip, expected_version) in clips.iter().zip(["1", "2"]) {
        assert_eq!(send_request(Method::GET, &clip.url, &[]).await.headers()["xorcast-version"], expected_version);
    }
    let hash_url = format!("{}/versions/{}.mp4", gateway.get_url(), "ab".repeat(32));
    assert_eq!(send_request(Method::GET, &hash_url, &[]).await.bytes().await.unwrap(), generate_content());
}

#[tokio::test]
async fn media_element_of_an_https_page_needs_no_referer() {
    let (gateway, _) = start_gateway();
    let get_status = async |destination, referer: Option<&str>| {
        let mut headers = vec![("sec-fetch-site", "cross-site"), ("sec-fetch-dest", destination)];
        headers.extend(referer.map(|referer| ("referer", referer)));
        get_clip(&gateway, "goal", &headers).await.status()
    };
    assert_eq!(get_status("video", None).await, 403);
    gateway.allow_origin("https://app.example").unwrap();
    for (destination, expected_status) in
        [("video", 200), ("audio", 200), ("image", 200), ("script", 403), ("iframe", 403)]
    {
        assert_eq!(get_status(destination, None).await, expected_status, "{destination}");
    }
    assert_eq!(get_status("video", Some("http://other.example/")).await, 403);
}

#[tokio::test]
async fn other_apps_and_web_pages_cannot_request_clips() {
    let ((gateway, source), (other_gateway, _)) = (start_gateway(), start_gateway());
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
    assert_eq!(source.count_requests(), 0);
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

#[tokio::test]
async fn conditional_requests_follow_rfc_9110() {
    let (gateway, _) = start_gateway();
    let [current, other] = ["ab", "cd"].map(|hash_byte| format!("\"{}\"", hash_byte.repeat(32)));
    let (weak, list, date) = (format!("W/{current}"), format!("{other}, {current}"), "Sat, 29 Oct 1994 19:43:31 GMT");
    let cases: [(&[(&str, &str)], u16); _] = [
        (&[("if-match", &current)], 206),
        (&[("if-match", &list)], 206),
        (&[("if-match", &other), ("if-match", &current)], 206),
        (&[("if-match", "*")], 206),
        (&[("if-match", &other)], 412),
        (&[("if-match", &weak)], 412),
        (&[("if-match", "unquoted")], 412),
        (&[("if-match", &other), ("if-none-match", &current)], 412),
        (&[("if-none-match", &weak)], 304),
        (&[("if-none-match", &list)], 304),
        (&[("if-none-match", "*")], 304),
        (&[("if-none-match", &other)], 206),
        (&[("if-range", &weak)], 200),
        (&[("if-range", date)], 200),
        (&[("if-unmodified-since", date)], 206),
    ];
    for (conditions, expected_status) in cases {
        let response = get_clip(&gateway, "goal", &[conditions, &[("range", "bytes=5-")]].concat()).await;
        assert_eq!(response.status(), expected_status, "{conditions:?}");
    }
}

#[tokio::test]
async fn only_pages_of_an_allowed_origin_can_use_the_gateway() {
    let (gateway, _) = start_gateway();
    for origin in ["null", "*", "app.example", "https://app.example/page", "file:///"] {
        assert!(gateway.allow_origin(origin).is_err(), "{origin}");
    }
    gateway.allow_origin("HTTPS://App.example:443/").unwrap();
    gateway.allow_origin("capacitor://localhost").unwrap();
    for origin in ["https://app.example", "capacitor://localhost"] {
        let response = get_clip(&gateway, "goal", &[("origin", origin)]).await;
        assert_eq!(response.status(), 200);
        assert_eq!(response.headers()["access-control-allow-origin"], origin);
        assert_eq!(send_request(Method::OPTIONS, gateway.get_url(), &[("origin", origin)]).await.status(), 204);
    }
    for (page, expected_status) in
        [("https://app.example/feed", 200), ("http://app.example/", 403), ("https://app.example.other.example/", 403)]
    {
        let response = get_clip(&gateway, "goal", &[("sec-fetch-site", "cross-site"), ("referer", page)]).await;
        assert_eq!(response.status(), expected_status, "{page}");
    }
    let headers = [("origin", "https://other.example"), ("referer", "https://app.example/")];
    assert_eq!(get_clip(&gateway, "goal", &headers).await.status(), 403);
    let url_without_secret = format!("{}/clips/goal", gateway.get_url().rsplit_once('/').unwrap().0);
    assert_eq!(
        send_request(Method::GET, &url_without_secret, &[("origin", "https://app.example")]).await.status(),
        403
    );
}
