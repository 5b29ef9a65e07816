//! Which clip versions each route serves to phones and to a CDN (journal/bugs/origin-serves-withdrawn-clips.md).

use std::time::{Duration, Instant};

use xorcast_coding::format_hash;
use xorcast_net::{Scope, get_timestamp};
use xorcast_origin_client::fill_objects::*;
use xorcast_origin_client::protocol::{MANIFESTS_PATH, OFFLINE_PLAY_HEADER};

use crate::cluster::*;

/// Returns the statuses of the routes of a fill, and of those of an offline play. `clip` has the content ID 0.
async fn fetch_statuses(cluster: &Cluster, clip: &TestClip) -> (Vec<u16>, Vec<u16>) {
    let client = cluster.create_http_client(Scope::Phone(PHONE));
    let signing_key = &cluster.setup.origin.signing_key;
    let authorization = FillAuthorization::new(clip.hash, get_timestamp().0 / 1_000_000).sign(signing_key);
    let hash = format_hash(&clip.hash);
    let object = ObjectPart { encoding_hash: &clip.hash, object_pieces: &[0], needed: 0..1 };
    let fill_paths = [
        format!("/v1/clips/{hash}/pieces/AAA"),
        format!("/v1/clips/{hash}/digests/AAA"),
        format!("/v1/clips/{hash}/signature/AAA"),
        object.format_path(&format_key_id(signing_key)),
        format!("{PERMISSIONS_PATH}/{hash}"),
    ];
    let mut fill_statuses = Vec::new();
    for path in &fill_paths {
        let request = client.get(cluster.format_url(0, path)).header(AUTHORIZATION_HEADER, &authorization);
        fill_statuses.push(request.send().await.unwrap().status().as_u16());
    }
    let mut offline_statuses = Vec::new();
    for path in [&format!("{MANIFESTS_PATH}/0"), &fill_paths[0]] {
        let request = client.get(cluster.format_url(0, path)).header(OFFLINE_PLAY_HEADER, "true");
        offline_statuses.push(request.send().await.unwrap().status().as_u16());
    }
    (fill_statuses, offline_statuses)
}

async fn wait_for_statuses(cluster: &Cluster, clip: &TestClip, fill_statuses: [u16; 5], offline_status: u16) {
    let expected = (fill_statuses.to_vec(), vec![offline_status; 2]);
    wait_until(async || fetch_statuses(cluster, clip).await == expected).await;
}

#[tokio::test]
async fn fill_needs_a_published_version_and_an_offline_play_an_available_one() {
    let cluster = Cluster::start(1).await;
    let clip = cluster.publish_clip(1000).await;
    assert_eq!(fetch_statuses(&cluster, &clip).await, (vec![200; 5], vec![200; 2]));
    cluster.state.lock().unwrap().catalog[0].is_embargoed = true;
    wait_for_statuses(&cluster, &clip, [200; 5], 404).await;
    cluster.set_catalog(&[]);
    wait_for_statuses(&cluster, &clip, [404, 404, 404, 403, 403], 404).await;
}

#[tokio::test]
async fn origin_without_a_majority_ends_fills_within_15_s_and_offline_plays_at_the_expiry() {
    let cluster = Cluster::start(1).await;
    let clip = cluster.publish_clip(1000).await;
    let expiring_clip = cluster.publish_clip(1001).await;
    cluster.state.lock().unwrap().catalog[1].expires_at = Some(get_timestamp());
    let mut client = cluster.create_fill_client().with_offline_purpose(&Default::default());
    // With a majority, only the coordinator's clock counts.
    client.download_pieces(&expiring_clip.hash, &[0], None).await.unwrap();
    {
        let mut state = cluster.state.lock().unwrap();
        state.is_partitioned.fill(true);
        state.policies.fill(None);
    }
    let isolated_at = Instant::now();

    let http_client = cluster.create_http_client(Scope::Phone(PHONE));
    let authorization = FillAuthorization::new(clip.hash, get_timestamp().0 / 1_000_000);
    let authorization = authorization.sign(&cluster.setup.origin.signing_key);
    let url = cluster.format_url(0, &format!("{PERMISSIONS_PATH}/{}", format_hash(&clip.hash)));
    wait_until(async || {
        let elapsed = isolated_at.elapsed();
        let response = http_client.get(&url).header(AUTHORIZATION_HEADER, &authorization).send().await.unwrap();
        if response.status() == 200 {
            let max_age = response.headers()["cache-control"].to_str().unwrap().strip_prefix("max-age=").unwrap();
            assert!(elapsed + Duration::from_secs(max_age.parse().unwrap()) <= Duration::from_secs(15));
        }
        response.status() == 503
    })
    .await;
    wait_for_statuses(&cluster, &clip, [503; 5], 200).await;
    let error = client.download_pieces(&expiring_clip.hash, &[0], None).await.unwrap_err();
    assert!(error.to_string().contains("status 404"), "{error}");
}

/// See journal/bugs/replacement-ends-offline-play.md.
#[tokio::test]
async fn replaced_version_is_served_only_to_an_offline_play_that_has_its_manifest() {
    let cluster = Cluster::start(1).await;
    let clip = cluster.publish_clip(1000).await;
    cluster.publish_clip(1001).await;
    {
        let catalog = &mut cluster.state.lock().unwrap().catalog;
        catalog.remove(0);
        catalog[0].replaced_hashes = vec![format_hash(&clip.hash)];
    }
    let expected = (vec![404, 404, 404, 403, 403], vec![404, 200]);
    wait_until(async || fetch_statuses(&cluster, &clip).await == expected).await;
    cluster.state.lock().unwrap().catalog[0].replaced_hashes.clear();
    wait_for_statuses(&cluster, &clip, [404, 404, 404, 403, 403], 404).await;
}

/// See journal/bugs/restarted-origin-forgets-kickoff.md. No read of the catalog follows the kickoff.
#[tokio::test]
async fn origin_that_restarts_without_replicas_refuses_offline_plays_after_a_kickoff_that_it_knew() {
    let mut cluster = Cluster::start(1).await;
    cluster.publish_clip(1000).await;
    let (client, url) = (cluster.create_http_client(Scope::Phone(PHONE)), cluster.format_url(0, MANIFESTS_PATH));
    let has_status = async |expected_status: u16| {
        let response = client.get(format!("{url}/0")).header(OFFLINE_PLAY_HEADER, "true").send().await;
        response.is_ok_and(|response| response.status() == expected_status)
    };
    let path = cluster.get_path(0, "last-catalog.json");
    let is_stored = |text: &str| std::fs::read_to_string(&path).is_ok_and(|record| record.contains(text));
    wait_until(async || has_status(200).await && is_stored("clip-0") && is_stored("placement")).await;

    cluster.state.lock().unwrap().is_partitioned.fill(true);
    cluster.state.lock().unwrap().policies.fill(create_policy(2, xorcast_api::Phase::Live));
    wait_until(async || is_stored("live")).await;
    cluster.state.lock().unwrap().policies.fill(None);
    cluster.stop_origin(0).await;
    cluster.launch_origin(0);
    wait_until(async || has_status(403).await).await;
}
