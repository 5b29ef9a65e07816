//! Each test shows a known issue of the README, and fails once that is fixed.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use xorcast_net::{Connector, Scope, ServerRole};
use xorcast_origin_client::protocol::MAX_RESPONSE_BYTES;
use xorcast_proto::{OriginResponse, PieceIndex};

use crate::cluster::*;
use crate::delivery::format_fill_path;

#[tokio::test]
#[should_panic(expected = "known bug: stalled readers exceed the cap")]
async fn stalled_readers_stay_under_the_cap_when_they_resume() {
    let cluster = Cluster::start(1).await;
    let (clip, config) = (cluster.upload_clip(1_000_000).await, &cluster.setup.config);
    let pieces = Vec::from_iter(0..clip.manifest.source_piece_count as PieceIndex);
    let connector = Connector::for_phone(config, ServerRole::Origin, cluster.setup.issue_token(Scope::Phone(PHONE)));
    let (connector, mut connections) = (connector.unwrap(), Vec::new());
    for _ in 0..6 {
        let (reader, mut writer) =
            connector.connect(&config.origins[0].fetch_address, MAX_RESPONSE_BYTES).await.unwrap();
        writer.send(&cluster.build_fetch(&clip, &pieces)).await.unwrap();
        connections.push((reader, writer));
    }
    tokio::time::sleep(Duration::from_secs(8)).await;
    let start = Instant::now();
    for (reader, _) in &mut connections {
        let mut received_bytes = 0;
        while received_bytes < clip.content.len() {
            if let OriginResponse::Symbols { data, .. } = reader.receive().await.unwrap() {
                received_bytes += data.len();
            }
        }
    }
    // The cap is 1 MB/s, and the phones' own sockets hold less than 2 MB in total.
    assert!(start.elapsed() > Duration::from_secs(4), "known bug: stalled readers exceed the cap");
}

/// journal/bug-free-fills-outlast-kickoff.md
#[tokio::test]
#[should_panic(expected = "known bug: fills from the placement exceed the cap")]
async fn fills_from_the_placement_end_or_stay_under_the_cap_in_a_match() {
    let cluster = Cluster::start(1).await;
    let (clip, pieces) = (cluster.upload_clip(1_000_000).await, Vec::from_iter(0..2500));
    let url = cluster.format_url(0, &format_fill_path(&clip.hash, &pieces));
    let mut responses = Vec::new();
    for _ in 0..24 {
        let response = cluster.create_http_client(Scope::Phone(PHONE)).get(&url).send().await.unwrap();
        responses.push(response.error_for_status().unwrap());
    }
    cluster.set_live_phase().await;
    let start = Instant::now();
    let bodies = join_all(responses.into_iter().map(reqwest::Response::bytes)).await;
    let received_bytes: usize = bodies.iter().flatten().map(|body| body.len()).sum();
    // The cap is 1 MB/s, and the phones' own sockets hold less than 8 MB in total.
    let max_bytes = 8e6 + 1e6 * start.elapsed().as_secs_f64();
    assert!(received_bytes as f64 <= max_bytes, "known bug: fills from the placement exceed the cap");
}

/// journal/bug-fills-delay-accepted-requests.md
#[tokio::test]
#[should_panic(expected = "known bug: fills do not yield to rescues")]
async fn fills_in_the_placement_yield_to_rescues() {
    let cluster = Cluster::start(1).await;
    let (clip, pieces) = (cluster.upload_clip(1_000_000).await, Vec::from_iter(0..2500));
    // These take the whole cap of 1 MB/s for 15 s.
    let rescues = join_all((0..16).map(|_| cluster.fetch_pieces(0, &clip, &pieces)));
    let fills = async {
        wait_until(async || !cluster.read_egress_log(0).is_empty()).await;
        for _ in 0..5 {
            cluster.create_fill_client().download_pieces(&clip.hash, &pieces, None).await.unwrap();
        }
    };
    tokio::select! {
        results = rescues => assert!(results.iter().all(Result::is_ok)),
        () = fills => panic!("known bug: fills do not yield to rescues"),
    }
}
