//! Fills, fetches, the cap and failover.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use xorcast_net::{Scope, get_timestamp};
use xorcast_origin_client::FetchEvent;
use xorcast_origin_client::protocol::{FillPart, FillResource, MAX_FILL_PARTS, format_resource_path};
use xorcast_proto::{FillGrant, Hash, PieceIndex};

use crate::cluster::*;

fn format_parts_path(parts: &[FillPart]) -> String {
    format_resource_path(parts, FillResource::Pieces)
}

pub fn format_fill_path(encoding_hash: &Hash, pieces: &[PieceIndex]) -> String {
    format_parts_path(&[FillPart { encoding_hash, pieces }])
}

#[tokio::test]
async fn fill_returns_every_piece_of_the_code_outside_the_cap() {
    let cluster = Cluster::start(1).await;
    for size_bytes in [1, 384, 385, 400_000] {
        let clip = cluster.publish_clip(size_bytes).await;
        let pieces: Vec<_> = (0..clip.manifest.code_piece_count as PieceIndex).rev().collect();
        let verified = cluster.create_fill_client().download_pieces(&clip.hash, &pieces, None).await.unwrap();
        assert!(verified == clip.encode_pieces(&pieces), "size_bytes {size_bytes}");
    }
    assert!(cluster.read_egress_log(0).is_empty());
}

/// journal/bugs/own-fill-delays-request.md
#[tokio::test]
async fn fill_pauses_within_a_response_and_resumes() {
    let cluster = Cluster::start(1).await;
    let (clip, pieces) = (cluster.publish_clip(400_000).await, Vec::from_iter(0..1000));
    let (is_paused, has_started) = (Arc::new(AtomicBool::new(true)), AtomicBool::new(false));
    let flag = is_paused.clone();
    let condition = move || has_started.swap(true, Ordering::Relaxed) && flag.load(Ordering::Relaxed);
    let mut client = cluster.create_fill_client().with_pause_condition(condition);
    let mut download = std::pin::pin!(client.download_pieces(&clip.hash, &pieces, None));
    assert!(tokio::time::timeout(Duration::from_secs(1), &mut download).await.is_err(), "the fill has not paused");
    is_paused.store(false, Ordering::Relaxed);
    assert!(download.await.unwrap() == clip.encode_pieces(&pieces));
}

/// journal/bugs/own-fill-delays-request.md
#[tokio::test]
async fn fill_that_is_always_paused_still_completes() {
    let cluster = Cluster::start(1).await;
    let (clip, mut client) =
        (cluster.publish_clip(5000).await, cluster.create_fill_client().with_pause_condition(|| true));
    let download = tokio::time::timeout(Duration::from_secs(60), client.download_pieces(&clip.hash, &[3], None));
    assert!(download.await.expect("the fill starves").unwrap() == clip.encode_pieces(&[3]));
}

/// journal/bugs/own-fill-delays-request.md
#[tokio::test]
#[should_panic(expected = "known bug: the open response of a paused fill still takes the link")]
async fn origin_sends_nothing_further_to_a_paused_fill() {
    let cluster = Cluster::start(1).await;
    let (clip, pieces) = (cluster.publish_clip(100_000).await, Vec::from_iter(0..100));
    cluster.set_live_phase().await;
    let grant = FillGrant { phone: PHONE, byte_count: 100 * 384, expires_at: get_timestamp() + 2 * TIMEOUT };
    let grant = cluster.setup.coordinator.signing_key.sign(grant);
    let mut client = cluster.create_fill_client().with_pause_condition(|| true);
    let wait_for_whole_response = async {
        while cluster.read_egress_log(0).iter().sum::<u64>() < 100 * 384 {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let is_sent = tokio::select! {
        () = wait_for_whole_response => true,
        result = client.download_pieces(&clip.hash, &pieces, Some(&grant)) => result.is_ok(),
        () = tokio::time::sleep(Duration::from_secs(30)) => false,
    };
    assert!(!is_sent, "known bug: the open response of a paused fill still takes the link");
}

#[tokio::test]
async fn fill_response_is_immutable_and_equal_at_every_origin() {
    let cluster = Cluster::start(2).await;
    let (clip, mut bodies) = (cluster.publish_clip(5000).await, Vec::new());
    for origin_index in 0..2 {
        let url = cluster.format_url(origin_index, &format_fill_path(&clip.hash, &[3, 40]));
        let response = cluster.create_http_client(Scope::Phone(PHONE)).get(url).send().await.unwrap();
        assert_eq!(response.headers()["cache-control"], "private, max-age=31536000, immutable");
        bodies.push(response.bytes().await.unwrap());
    }
    assert_eq!(bodies[0], bodies[1]);
}

#[tokio::test]
async fn one_fill_has_pieces_of_several_clips() {
    let cluster = Cluster::start(1).await;
    let clips = [cluster.publish_clip(5000).await, cluster.publish_clip(6000).await];
    let parts = [
        FillPart { encoding_hash: &clips[0].hash, pieces: &[3, 40] },
        FillPart { encoding_hash: &clips[1].hash, pieces: &[7] },
    ];
    let verified = cluster.create_fill_client().download_parts(&parts, None).await.unwrap();
    assert!(verified == [clips[0].encode_pieces(&[3, 40]), clips[1].encode_pieces(&[7])].concat());
}

#[tokio::test]
async fn malformed_fill_paths_get_client_errors() {
    let cluster = Cluster::start(1).await;
    let (clip, client) = (cluster.publish_clip(1).await, cluster.create_http_client(Scope::Phone(PHONE)));
    let part = FillPart { encoding_hash: &clip.hash, pieces: &[0] };
    for (path, expected_status) in [
        (format_parts_path(&[part; MAX_FILL_PARTS + 1]), 400),
        (format_parts_path(&[part, FillPart { pieces: &[0; 2560], ..part }]), 400),
        (format_parts_path(&[part, FillPart { pieces: &[], ..part }]), 400),
        (format_parts_path(&[part, FillPart { pieces: &[64], ..part }]), 400),
        (format_parts_path(&[part, FillPart { encoding_hash: &[0; 32], ..part }]), 404),
        (format_parts_path(&[part]) + ",AAA", 400),
        (format_fill_path(&clip.hash, &[64]), 400),
        (format_fill_path(&clip.hash, &[u16::MAX]), 400),
        (format_fill_path(&clip.hash, &[0; 2561]), 400),
        (format_fill_path(&clip.hash, &[]) + "AA", 400),
        ("/v1/clips/..%2Fformat/pieces/AAA".to_owned(), 400),
        (format_fill_path(&[0; 32], &[0]), 404),
    ] {
        assert_eq!(client.get(cluster.format_url(0, &path)).send().await.unwrap().status(), expected_status, "{path}");
    }
}

#[tokio::test]
async fn live_fills_and_fetches_share_the_cap() {
    let cluster = Cluster::start(1).await;
    let (clip, pieces) = (cluster.publish_clip(1_000_000).await, Vec::from_iter(1000..4000));
    cluster.set_live_phase().await;
    let grant = FillGrant { phone: PHONE, byte_count: 3000 * 384, expires_at: get_timestamp() + TIMEOUT };
    let (grant, mut client) = (cluster.setup.coordinator.signing_key.sign(grant), cluster.create_fill_client());
    let start = std::time::Instant::now();
    let (filled, fetched) = tokio::join!(
        client.download_pieces(&clip.hash, &pieces, Some(&grant)),
        cluster.fetch_pieces(0, &clip, &pieces)
    );
    assert!(start.elapsed().as_secs_f64() > 2.2, "2.3 MB arrived in {:?}", start.elapsed());
    let expected = clip.encode_pieces(&pieces);
    assert!(filled.unwrap() == expected && fetched.unwrap() == expected);
    let rows = cluster.read_egress_log(0);
    let total_bytes: u64 = rows.iter().sum();
    assert!(total_bytes > 2 * 3000 * 384 && rows.iter().all(|&byte_count| byte_count <= 1_000_000), "{rows:?}");
    let metrics = cluster.create_http_client(Scope::Operator).get(cluster.format_url(0, "/metrics")).send().await;
    assert!(
        metrics.unwrap().text().await.unwrap().contains(&format!("xorcast_origin_capped_bytes_total {total_bytes}\n"))
    );
}

#[tokio::test]
async fn live_fill_of_a_phone_that_reaches_only_one_origin_completes() {
    let cluster = Cluster::start(2).await;
    let (clip, pieces) = (cluster.publish_clip(100_000).await, [1, 300, 900]);
    cluster.set_live_phase().await;
    cluster.assert_pieces_are_served(0, &clip, &pieces).await;
    let grant = FillGrant { phone: PHONE, byte_count: 100_000, expires_at: get_timestamp() + 2 * TIMEOUT };
    let grant = cluster.setup.coordinator.signing_key.sign(grant);
    // This socket does not listen, so it refuses connections.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let create_client = |unreachable_index: usize| {
        let mut config = cluster.setup.config.clone();
        config.origins[unreachable_index].http_address = socket.local_addr().unwrap().into();
        xorcast_origin_client::FillClient::new(&config, &cluster.setup.issue_token(Scope::Phone(PHONE))).unwrap()
    };
    let data = create_client(0).download_pieces(&clip.hash, &pieces, Some(&grant)).await.unwrap();
    assert!(data == clip.encode_pieces(&pieces));
    let parts = [FillPart { encoding_hash: &clip.hash, pieces: &pieces }];
    assert!(create_client(1).find_wrong_pieces(&parts, &data, Some(&grant)).await.unwrap().is_empty());
}

#[tokio::test]
async fn second_origin_serves_while_the_first_is_down_and_after_its_restart() {
    let mut cluster = Cluster::start(2).await;
    let (clip, pieces) = (cluster.publish_clip(100_000).await, [1, 300, 900]);
    cluster.assert_pieces_are_served(0, &clip, &pieces).await;
    cluster.stop_origin(0).await;
    let mut client = cluster.create_fetch_client();
    client.send_request(0, cluster.build_fetch(&clip, &pieces));
    assert_eq!(client.receive_event().await, FetchEvent::Disconnected { origin_index: 0 });
    cluster.assert_pieces_are_served(1, &clip, &pieces).await;
    for _ in 0..8 {
        cluster.create_fill_client().download_pieces(&clip.hash, &pieces, None).await.unwrap();
    }
    cluster.start_origin(0).await;
    client.send_request(0, cluster.build_fetch(&clip, &pieces));
    assert!(matches!(client.receive_event().await, FetchEvent::Response { origin_index: 0, .. }));
    cluster.assert_pieces_are_served(0, &clip, &pieces).await;
    cluster.assert_pieces_are_served(1, &clip, &pieces).await;
}

/// journal/bugs/fast-link-never-measured.md
#[tokio::test]
async fn response_that_arrives_in_one_socket_read_measures_the_link() {
    let cluster = Cluster::start(1).await;
    let (clip, mut client) = (cluster.upload_clip(400_000).await, cluster.create_fetch_client());
    // More than the reader takes out of TLS at once, and less than the socket's first read.
    client.send_request(0, cluster.build_fetch(&clip, &Vec::from_iter(0..8)));
    let is_data = |event: &FetchEvent| {
        matches!(event, FetchEvent::Response { response: xorcast_proto::OriginResponse::Symbols { .. }, .. })
    };
    tokio::time::timeout(TIMEOUT, async { while !is_data(&client.receive_event().await) {} }).await.unwrap();
    assert!(client.take_transfer_totals().is_some(), "the client has timed no byte");
}
