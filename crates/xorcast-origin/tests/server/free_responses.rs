//! Fills in the placement phase, beside fetches and at the end of that phase.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use tokio::time::error::Elapsed;
use xorcast_config::ServerRole;
use xorcast_net::{Connector, Scope};
use xorcast_origin_client::FillError;
use xorcast_origin_client::protocol::MAX_RESPONSE_BYTES;

use crate::cluster::*;
use crate::delivery::format_fill_path;

/// Starts 24 free fills of 960 kB, and awaits `end_placement` before it reads them. Returns whether the complete
/// responses have exceeded the cap.
async fn is_cap_exceeded_after(end_placement: impl AsyncFnOnce(&Cluster)) -> bool {
    let cluster = Cluster::start(1).await;
    let (clip, pieces) = (cluster.publish_clip(1_000_000).await, Vec::from_iter(0..2500));
    let url = cluster.format_url(0, &format_fill_path(&clip.hash, &pieces));
    let mut responses = Vec::new();
    for _ in 0..24 {
        let response = cluster.create_http_client(Scope::Phone(PHONE)).get(&url).send().await.unwrap();
        responses.push(response.error_for_status().unwrap());
    }
    end_placement(&cluster).await;
    let start = Instant::now();
    let bodies = join_all(responses.into_iter().map(reqwest::Response::bytes)).await;
    let received_bytes: usize = bodies.iter().flatten().map(|body| body.len()).sum();
    // The cap is 1 MB/s, and the phones' own sockets hold less than 8 MB in total.
    let max_bytes = 8e6 + 1e6 * start.elapsed().as_secs_f64();
    received_bytes as f64 > max_bytes
}

#[tokio::test]
async fn fills_from_the_placement_end_or_stay_under_the_cap_in_a_match() {
    assert!(!is_cap_exceeded_after(Cluster::set_live_phase).await, "fills from the placement exceed the cap");
}

#[tokio::test]
async fn fills_from_the_placement_end_or_stay_under_the_cap_without_the_replicas() {
    let stop_replicas = async |cluster: &Cluster| {
        cluster.state.lock().unwrap().policies.fill(None);
        wait_until(async || cluster.get_phase(0).await.is_none()).await;
    };
    assert!(!is_cap_exceeded_after(stop_replicas).await, "fills exceed the cap of an origin without replicas");
}

#[tokio::test]
async fn fills_in_the_placement_keep_to_the_link_rate_outside_the_cap() {
    let mut cluster = Cluster::start(1).await;
    let (clip, pieces) = (cluster.publish_clip(1_000_000).await, Vec::from_iter(0..2500));
    cluster.stop_origin(0).await;
    let options = xorcast_origin::OriginOptions { link_mbit_s: Some(16.0), ..cluster.build_options(0) };
    let _origin = xorcast_origin::OriginServer::start(options).unwrap();
    wait_until(async || cluster.get_phase(0).await.is_some()).await;
    let start = Instant::now();
    let download = async |_| cluster.create_fill_client().download_pieces(&clip.hash, &pieces, None).await.unwrap();
    let bodies = join_all((0..4).map(download)).await;
    assert!(start.elapsed().as_secs_f64() > 4.0 * 960e3 / 2e6, "the fills have taken only {:?}", start.elapsed());
    assert!(bodies.iter().all(|body| *body == clip.encode_pieces(&pieces)));
    assert!(cluster.read_egress_log(0).is_empty());
}

#[tokio::test]
async fn open_fill_completes_without_the_replicas() {
    let cluster = Cluster::start(1).await;
    let (clip, pieces) = (cluster.publish_clip(1_000_000).await, Vec::from_iter(0..2500));
    let url = cluster.format_url(0, &format_fill_path(&clip.hash, &pieces));
    let response = cluster.create_http_client(Scope::Phone(PHONE)).get(url).send().await.unwrap();
    cluster.state.lock().unwrap().policies[1..].fill(None);
    wait_until(async || cluster.get_phase(0).await.is_none()).await;
    assert!(response.bytes().await.unwrap().ends_with(&clip.encode_pieces(&pieces)));
}

#[tokio::test]
async fn fills_in_the_placement_yield_to_rescues() {
    let cluster = Cluster::start(1).await;
    let (clip, pieces) = (cluster.publish_clip(1_000_000).await, Vec::from_iter(0..2500));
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
        () = fills => panic!("fills do not yield to rescues"),
    }
}

/// The client's read timeout is 30 s. A phone repeats a failed download after a backoff.
#[tokio::test]
async fn fill_that_rescues_starve_times_out_and_succeeds_after_them() {
    let cluster = Cluster::start(1).await;
    let (clip, pieces) = (cluster.publish_clip(1_000_000).await, Vec::from_iter(0..2500));
    let mut client = cluster.create_fill_client();
    let repeat_rescue = async |_| loop {
        cluster.fetch_pieces(0, &clip, &pieces).await.unwrap();
    };
    let find_error = async {
        loop {
            if let Err(error) = client.download_pieces(&clip.hash, &pieces, None).await {
                break error;
            }
        }
    };
    tokio::select! {
        _ = join_all((0..8).map(repeat_rescue)) => unreachable!("the rescues never end"),
        error = tokio::time::timeout(Duration::from_secs(300), find_error) => {
            let error = error.expect("the rescues do not starve the fill");
            assert!(matches!(&error, FillError::Transport { cause, .. } if cause.is::<Elapsed>()), "{error}");
        }
    }
    assert!(client.download_pieces(&clip.hash, &pieces, None).await.unwrap() == clip.encode_pieces(&pieces));
}

#[tokio::test]
async fn fill_completes_beside_a_rescue_that_is_not_read() {
    let cluster = Cluster::start(1).await;
    let (clip, pieces) = (cluster.publish_clip(1_000_000).await, Vec::from_iter(0..2500));
    let (config, token) = (&cluster.setup.config, cluster.setup.issue_token(Scope::Phone(PHONE)));
    let connector = Connector::for_phone(config, ServerRole::Origin, token).unwrap();
    let (_reader, mut writer) = connector.connect(&config.origins[0].fetch_address, MAX_RESPONSE_BYTES).await.unwrap();
    writer.send(&cluster.build_fetch(&clip, &pieces)).await.unwrap();
    wait_until(async || !cluster.read_egress_log(0).is_empty()).await;
    let mut client = cluster.create_fill_client();
    let download = tokio::time::timeout(TIMEOUT / 2, client.download_pieces(&clip.hash, &pieces, None));
    assert!(download.await.unwrap().unwrap() == clip.encode_pieces(&pieces));
}

#[tokio::test]
async fn editor_downloads_in_the_placement_yield_to_rescues() {
    let cluster = Cluster::start(1).await;
    let (clip, pieces) = (cluster.upload_clip(1_000_000).await, Vec::from_iter(0..2500));
    let (publisher, path) = (cluster.create_publisher(), cluster.get_path(0, "download"));
    // These take the whole cap of 1 MB/s for 6 s.
    let rescues = join_all((0..6).map(|_| cluster.fetch_pieces(0, &clip, &pieces)));
    let downloads = async {
        wait_until(async || !cluster.read_egress_log(0).is_empty()).await;
        for _ in 0..20 {
            publisher.download_clip(&clip.to_catalog_entry(), &path).await.unwrap();
        }
    };
    tokio::select! {
        results = rescues => assert!(results.iter().all(Result::is_ok)),
        () = downloads => panic!("editors' downloads do not yield to rescues"),
    }
}
