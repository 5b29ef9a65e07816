//! Several origins under one cap.

use std::fs;
use std::time::Duration;

use tokio::net::TcpListener;
use tokio::time::{sleep, timeout};
use xorcast_config::Address;

use crate::cluster::*;

/// Tries the origins in turn, as a phone does.
async fn assert_some_origin_serves(cluster: &Cluster, clip: &TestClip) {
    let fetch = async {
        for origin_index in (0..2).cycle() {
            match cluster.fetch_pieces(origin_index, clip, &[0, 50]).await {
                Ok(data) => return assert!(data == clip.encode_pieces(&[0, 50])),
                Err(_) => sleep(Duration::from_millis(40)).await,
            }
        }
    };
    timeout(Duration::from_secs(10), fetch).await.expect("no origin has served the fetch");
}

#[tokio::test]
async fn origins_that_cannot_copy_from_each_other_serve_their_own_clips() {
    let mut cluster = Cluster::start(2).await;
    let clips = [cluster.upload_clip(10_000).await, cluster.upload_clip(20_000).await];
    // It accepts connections, and never answers.
    let silent_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let silent_address: Address = silent_listener.local_addr().unwrap().to_string().parse().unwrap();
    for (index, clip) in clips.iter().enumerate() {
        cluster.stop_origin(index).await;
        fs::remove_file(cluster.get_clip_path(index, clip)).unwrap();
    }
    let _origins = [0, 1].map(|index| {
        let mut options = cluster.build_options(index);
        options.config.origins[1 - index].http_address = silent_address.clone();
        xorcast_origin::OriginServer::start(options).unwrap()
    });
    for clip in clips.iter().cycle().take(4) {
        assert_some_origin_serves(&cluster, clip).await;
    }
}

#[tokio::test]
async fn share_request_does_not_wait_for_the_previous_vote() {
    let mut cluster = Cluster::start(2).await;
    cluster.stop_origin(1).await;
    cluster.state.lock().unwrap().vote_delay = Duration::from_millis(700);
    wait_until(async || cluster.state.lock().unwrap().pending_vote_counts.iter().any(|&count| count >= 4)).await;
}

/// Each origin has a backlog, and a link of a third of the cap.
#[tokio::test(flavor = "multi_thread")]
async fn origins_send_at_once_and_survivors_take_over() {
    let mut cluster = Cluster::start(4).await;
    let clip = cluster.upload_clip(4_000_000).await;
    for index in 0..4 {
        cluster.stop_origin(index).await;
    }
    let start_origin = |index| {
        let options = xorcast_origin::OriginOptions { link_mbit_s: Some(8.0 / 3.0), ..cluster.build_options(index) };
        xorcast_origin::OriginServer::start(options).unwrap()
    };
    let mut origins = Vec::from_iter((0..4).map(start_origin));
    let get_share_count = async |index| {
        let request = cluster.create_http_client(xorcast_net::Scope::Viewer).get(cluster.format_url(index, "/metrics"));
        let text = request.send().await.unwrap().text().await.unwrap();
        text.lines().find_map(|line| line.strip_prefix("xorcast_origin_cap_shares ")?.parse::<usize>().ok()).unwrap()
    };
    let wait_for_shares = async |origin_count, expected: std::ops::RangeInclusive<usize>| {
        for index in 0..origin_count {
            wait_until(async || expected.contains(&get_share_count(index).await)).await;
        }
    };
    wait_for_shares(4, 16..=16).await;
    let pieces = Vec::from_iter(0..5000);
    let fetches =
        futures_util::future::join_all((0..3).map(|index| cluster.assert_pieces_are_served(index, &clip, &pieces)));
    let stop_origin = async {
        origins.pop().unwrap().shut_down().await;
        wait_for_shares(3, 20..=22).await;
    };
    tokio::join!(fetches, stop_origin);
}
