//! A revocation ends the transfers that are in progress.

use bytes::Bytes;
use futures_util::stream::{self, StreamExt};
use tokio::time::timeout;
use xorcast_api::Phase;
use xorcast_config::ServerRole;
use xorcast_net::{Scope, Token, build_https_client, get_timestamp};
use xorcast_origin_client::protocol::{format_clip_path, send_request};
use xorcast_origin_client::{FetchClient, FetchEvent, FillClient};
use xorcast_proto::{FillGrant, OriginResponse, VenueParameters};

use crate::cluster::*;

/// Under this cap, the clip of 300 kB takes 24 s.
async fn start_slow_cluster() -> (Cluster, TestClip) {
    let venue = VenueParameters { geometry: GEOMETRY, origin_mbit_s: 0.1, ..VenueParameters::reference(50) };
    let cluster = Cluster::start_venue(venue, 1).await;
    let clip = cluster.publish_clip(300_000).await;
    cluster.set_live_phase().await;
    (cluster, clip)
}

fn revoke_token(cluster: &Cluster, token: &Token) {
    let mut policy = create_policy(3, Phase::Live);
    policy.as_mut().unwrap().revoked_token_ids.push(token.read_unverified_claims().unwrap().id);
    cluster.state.lock().unwrap().policies.fill(policy);
}

#[tokio::test]
async fn revocation_closes_a_fetch_connection_without_a_further_request() {
    let (cluster, clip) = start_slow_cluster().await;
    let token = cluster.setup.issue_token(Scope::Phone(PHONE));
    let mut client = FetchClient::new(&cluster.setup.config, token.clone()).unwrap();
    client.send_request(0, cluster.build_fetch(&clip, &Vec::from_iter(0..700)));
    let mut received_bytes = 0;
    loop {
        match timeout(TIMEOUT, client.receive_event()).await.unwrap() {
            FetchEvent::Response { response: OriginResponse::Symbols { data, .. }, .. } => {
                received_bytes += data.len();
                revoke_token(&cluster, &token);
            }
            FetchEvent::Disconnected { .. } => break,
            _ => {}
        }
        assert!(received_bytes < 100_000, "the origin still sends after the revocation");
    }
    assert!(received_bytes > 0);
    cluster.assert_pieces_are_served(0, &clip, &[0]).await;
}

#[tokio::test]
async fn revocation_aborts_a_capped_fill() {
    let (cluster, clip) = start_slow_cluster().await;
    let token = cluster.setup.issue_token(Scope::Phone(PHONE));
    let mut client = FillClient::new(&cluster.setup.config, &token).unwrap();
    let grant = FillGrant { phone: PHONE, byte_count: 300_000, expires_at: get_timestamp() + TIMEOUT };
    let (grant, pieces) = (cluster.setup.coordinator.signing_key.sign(grant), Vec::from_iter(0..300));
    let revoke_during_transfer = async {
        wait_until(async || !cluster.read_egress_log(0).is_empty()).await;
        revoke_token(&cluster, &token);
    };
    let (result, ()) = tokio::join!(client.download_pieces(&clip.hash, &pieces, Some(&grant)), revoke_during_transfer);
    assert!(result.is_err(), "the fill has completed after the revocation");
}

#[tokio::test]
async fn revocation_aborts_an_upload() {
    let cluster = Cluster::start(1).await;
    let token = cluster.setup.issue_token(Scope::Editor);
    let client = build_https_client(&cluster.setup.config, ServerRole::Origin, Some(&token)).unwrap();
    let body = stream::iter([std::io::Result::Ok(Bytes::from_static(b"a"))]).chain(stream::pending());
    let request = client.put(cluster.format_url(0, &format_clip_path(&[0; 32]))).header("content-length", 2);
    let upload = timeout(TIMEOUT / 2, send_request(request.body(reqwest::Body::wrap_stream(body))));
    let revoke_later = async {
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        revoke_token(&cluster, &token);
    };
    let (result, ()) = tokio::join!(upload, revoke_later);
    assert!(result.expect("the upload is still open after the revocation").is_err());
}
