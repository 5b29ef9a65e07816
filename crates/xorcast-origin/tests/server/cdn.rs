//! Fill objects, their authorizations, and a client whose CDN fails or lies.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use axum::Router;
use axum::http::{HeaderMap, StatusCode, Uri, header};
use xorcast_api::Phase;
use xorcast_coding::format_hash;
use xorcast_config::{Address, ClusterConfig, ServerRole};
use xorcast_net::*;
use xorcast_origin_client::fill_objects::*;
use xorcast_origin_client::{CdnBackoff, FillClient};

use crate::cluster::*;

const PIECES: [u16; 8] = [3, 900, 17, 260, 0, 1000, 5, 44];

async fn request_authorizations(cluster: &Cluster, token: &Token, clip: &TestClip) -> Result<Authorizations, u16> {
    let url = cluster.format_url(0, &format!("{AUTHORIZATIONS_PATH}/{}", format_hash(&clip.hash)));
    let client = build_https_client(&cluster.setup.config, ServerRole::Origin, Some(token)).unwrap();
    let response = client.get(url).send().await.unwrap();
    if response.status().is_success() { Ok(response.json().await.unwrap()) } else { Err(response.status().as_u16()) }
}

async fn get_path(cluster: &Cluster, path: &str, authorization: &str, range: &str) -> reqwest::Response {
    let client = build_https_client(&cluster.setup.config, ServerRole::Origin, None).unwrap();
    let request = client.get(cluster.format_url(0, path)).header(AUTHORIZATION_HEADER, authorization);
    request.header(header::RANGE, range).send().await.unwrap()
}

#[tokio::test]
async fn authorization_opens_one_clip_version_until_it_expires_or_the_clip_is_taken_down() {
    let cluster = Cluster::start(1).await;
    let (clip, other_clip) = (cluster.upload_clip(100_000).await, cluster.upload_clip(100_001).await);
    cluster.set_catalog(&[&clip, &other_clip]);
    let token = cluster.setup.issue_token(Scope::Phone(PHONE));
    let Authorizations { key_id, authorizations } = request_authorizations(&cluster, &token, &clip).await.unwrap();
    let authorization = &authorizations[&format_hash(&clip.hash)];
    let now_s = get_timestamp().0 / 1_000_000;
    let lifetime_s = authorization.split_once('.').unwrap().0.parse::<u64>().unwrap() - now_s;
    assert!((200..=300).contains(&lifetime_s), "{lifetime_s} s");
    let format_path = |clip: &TestClip, key_id: &str| {
        ObjectPart { encoding_hash: &clip.hash, object_pieces: &PIECES, needed: 0..8 }.format_path(key_id)
    };
    let get_statuses = async |clip: &TestClip, authorization: &str| {
        let object = get_path(&cluster, &format_path(clip, &key_id), authorization, "").await;
        let path = format!("{PERMISSIONS_PATH}/{}", format_hash(&clip.hash));
        [object, get_path(&cluster, &path, authorization, "").await].map(|response| response.status().as_u16())
    };
    assert_eq!(get_statuses(&clip, authorization).await, [200; 2]);
    assert_eq!(get_statuses(&other_clip, authorization).await, [403; 2]);
    let expired =
        FillAuthorization { encoding_hash: clip.hash, expires_at_s: now_s }.sign(&cluster.setup.origin.signing_key);
    for invalid in ["", &expired, &format!("9{authorization}")] {
        assert_eq!(get_statuses(&clip, invalid).await, [403; 2], "{invalid}");
    }
    assert_eq!(get_path(&cluster, &format_path(&clip, "00000000"), authorization, "").await.status(), 404);

    let path = format_path(&clip, &key_id);
    let object = get_path(&cluster, &path, authorization, "").await.bytes().await.unwrap();
    assert!(object[64 + 8 * 32..] == clip.encode_pieces(&PIECES));
    for (range, expected) in
        [("bytes=0-9", 0..10), ("bytes=700-", 700..object.len()), ("bytes=5-99999", 5..object.len())]
    {
        let response = get_path(&cluster, &path, authorization, range).await;
        assert_eq!((response.status().as_u16(), response.bytes().await.unwrap()), (206, object.slice(expected)));
    }
    assert_eq!(get_path(&cluster, &path, authorization, "bytes=99999-").await.status(), 416);

    cluster.set_catalog(&[&other_clip]);
    assert!(request_authorizations(&cluster, &token, &clip).await.unwrap().authorizations.is_empty());
    assert_eq!(get_statuses(&clip, authorization).await, [403; 2]);
}

#[tokio::test]
async fn no_authorization_is_issued_to_a_revoked_phone_or_during_a_match() {
    let cluster = Cluster::start(1).await;
    let clip = cluster.upload_clip(1000).await;
    cluster.set_catalog(&[&clip]);
    let [token, revoked_token] = [(); 2].map(|()| cluster.setup.issue_token(Scope::Phone(PHONE)));
    assert!(request_authorizations(&cluster, &revoked_token, &clip).await.is_ok());
    let mut policy = create_policy(2, Phase::Placement);
    policy.as_mut().unwrap().revoked_token_ids.push(revoked_token.read_unverified_claims().unwrap().id);
    cluster.state.lock().unwrap().policies.fill(policy);
    wait_until(async || request_authorizations(&cluster, &revoked_token, &clip).await.err() == Some(401)).await;
    assert!(request_authorizations(&cluster, &token, &clip).await.is_ok());
    cluster.set_live_phase().await;
    assert_eq!(request_authorizations(&cluster, &token, &clip).await.err(), Some(403));
}

/// Changes a response of the origin.
type Fault = fn(&mut StatusCode, &mut Vec<u8>);

/// Forwards requests under `/venue` to the origin. Returns the configuration of its phones, and its request count.
fn start_proxy(cluster: &Cluster, forwards_range: bool, fault: Arc<Mutex<Fault>>) -> (ClusterConfig, Arc<AtomicUsize>) {
    let (config, request_count) = (cluster.setup.config.clone(), Arc::new(AtomicUsize::new(0)));
    let client = build_https_client(&config, ServerRole::Origin, None).unwrap();
    let (origin_url, counter) = (cluster.format_url(0, ""), request_count.clone());
    let forward = async move |uri: Uri, mut headers: HeaderMap| {
        counter.fetch_add(1, Ordering::Relaxed);
        assert!(!headers.contains_key(header::AUTHORIZATION), "the CDN has received the phone's token");
        if !forwards_range {
            headers.remove(header::RANGE);
        }
        let url = format!("{origin_url}{}", uri.path().strip_prefix("/venue").unwrap());
        let response = client.get(url).headers(headers).send().await.unwrap();
        let (mut status, mut body) = (response.status(), response.bytes().await.unwrap().to_vec());
        fault.lock().unwrap()(&mut status, &mut body);
        (status, body)
    };
    let listener = Address::new("127.0.0.1", 0).listen().unwrap();
    let fill_base_url = format!("https://{}/venue/", listener.local_addr().unwrap()).parse().ok();
    let listener = HttpsListener::new(listener, &cluster.setup.coordinator.tls).unwrap();
    tokio::spawn(axum::serve(listener, Router::new().fallback(forward)).into_future());
    let fill_ca_certificate = Some(config.trust.ca_certificate.clone());
    (ClusterConfig { fill_base_url, fill_ca_certificate, ..config }, request_count)
}

async fn count_direct_bytes(cluster: &Cluster) -> u64 {
    let request = cluster.create_http_client(Scope::Viewer).get(cluster.format_url(0, "/metrics"));
    let text = request.send().await.unwrap().text().await.unwrap();
    text.lines().find_map(|line| line.strip_prefix("xorcast_origin_free_fill_bytes_total ")).unwrap().parse().unwrap()
}

/// Checks the pieces, and returns whether they have come from the origin.
async fn download_part(cluster: &Cluster, client: &mut FillClient, clip: &TestClip, start: usize, end: usize) -> bool {
    let part = ObjectPart { encoding_hash: &clip.hash, object_pieces: &PIECES, needed: start..end };
    let previous_bytes = count_direct_bytes(cluster).await;
    // A hash can recur, and the origin authorizes no unknown one.
    let next_hashes = [[0; 32], clip.hash];
    assert!(client.download_objects(&[part], &next_hashes).await.unwrap() == clip.encode_pieces(&PIECES[start..end]));
    count_direct_bytes(cluster).await > previous_bytes
}

#[tokio::test]
async fn client_reads_any_part_of_an_object_with_or_without_range_support() {
    let cluster = Cluster::start(1).await;
    let (clip, token) = (cluster.upload_clip(100_000).await, cluster.setup.issue_token(Scope::Phone(PHONE)));
    cluster.set_catalog(&[&clip]);
    for forwards_range in [true, false] {
        let (config, _) = start_proxy(&cluster, forwards_range, Arc::new(Mutex::new(|_, _| {})));
        let mut client = FillClient::new(&config, &token).unwrap();
        for (start, end) in [(0, 8), (0, 3), (2, 3), (5, 8)] {
            assert!(!download_part(&cluster, &mut client, &clip, start, end).await, "pieces {start}..{end}");
        }
    }
}

#[tokio::test]
async fn client_uses_the_origin_while_the_cdn_fails_or_lies_and_returns_afterwards() {
    let cluster = Cluster::start(1).await;
    let (clip, token) = (cluster.upload_clip(100_000).await, cluster.setup.issue_token(Scope::Phone(PHONE)));
    cluster.set_catalog(&[&clip]);
    let faults: [Fault; _] = [
        |status, _| *status = StatusCode::BAD_GATEWAY,
        |_, body| body[0] ^= 1,
        |_, body| body[64 + 7 * 32] ^= 1,
        |_, body| *body.last_mut().unwrap() ^= 1,
        |_, body| body[64 + 8 * 32..].rotate_left(GEOMETRY.piece_bytes() as usize),
        |_, body| body.truncate(100),
        |_, body| body.resize(1 << 20, 0),
    ];
    let current_fault = Arc::new(Mutex::new(faults[0]));
    let (config, request_count) = start_proxy(&cluster, true, current_fault.clone());
    for (index, fault) in faults.into_iter().enumerate() {
        let mut client = FillClient::new(&config, &token).unwrap();
        *current_fault.lock().unwrap() = fault;
        assert!(download_part(&cluster, &mut client, &clip, 0, 3).await, "fault {index}");
        assert!(request_count.swap(0, Ordering::Relaxed) > 0);
        *current_fault.lock().unwrap() = |_, _| {};
        wait_until(async || !download_part(&cluster, &mut client, &clip, 0, 3).await).await;
        request_count.store(0, Ordering::Relaxed);
    }

    // No public authority has signed the proxy's certificate.
    let mut client = FillClient::new(&ClusterConfig { fill_ca_certificate: None, ..config }, &token).unwrap();
    assert!(download_part(&cluster, &mut client, &clip, 0, 8).await);
    assert_eq!(request_count.load(Ordering::Relaxed), 0);
}

/// See journal/bugs/offline-play-repeats-cdn-timeout.md.
#[tokio::test]
async fn offline_plays_share_the_backoff_after_a_cdn_has_hung() {
    let cluster = Cluster::start(1).await;
    let (clip, token) = (cluster.upload_clip(100_000).await, cluster.setup.issue_token(Scope::Phone(PHONE)));
    cluster.set_catalog(&[&clip]);
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let fill_base_url = format!("https://{}/", listener.local_addr().unwrap()).parse().ok();
    let fill_ca_certificate = Some(cluster.setup.config.trust.ca_certificate.clone());
    let config = ClusterConfig { fill_base_url, fill_ca_certificate, ..cluster.setup.config.clone() };
    let (backoff, connection_count) = (CdnBackoff::default(), Arc::new(AtomicUsize::new(0)));
    let counter = connection_count.clone();
    tokio::spawn(async move {
        while let Ok(_connection) = listener.accept().await {
            counter.fetch_add(1, Ordering::Relaxed);
            tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        }
    });
    let mut counts = Vec::new();
    for _ in 0..2 {
        let mut client = FillClient::new(&config, &token).unwrap().with_offline_purpose(&backoff);
        assert!(download_part(&cluster, &mut client, &clip, 0, 8).await);
        counts.push(connection_count.swap(0, Ordering::Relaxed).min(1));
    }
    assert_eq!(counts, [1, 0]);
}
