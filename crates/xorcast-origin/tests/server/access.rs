//! Tokens, fill grants and the match phase.

use std::time::Duration;

use reqwest::Method;
use xorcast_api::Phase;
use xorcast_coding::SigningKey;
use xorcast_net::{Claims, Scope, Token, TokenError, get_timestamp};
use xorcast_origin_client::protocol::format_clip_path;
use xorcast_origin_client::{FetchClient, FetchEvent, FillClient, Publisher};
use xorcast_origin_core::ShareRequest;
use xorcast_proto::{FetchRejection, FillGrant, OriginResponse, PhoneId};

use crate::cluster::*;

fn assert_error_names<T: std::fmt::Debug>(result: Result<T, impl ToString>, expected_cause: impl ToString) {
    let (message, expected_cause) =
        (result.map_err(|error| error.to_string()).unwrap_err(), expected_cause.to_string());
    assert!(message.contains(&expected_cause), "{message:?} does not contain {expected_cause:?}");
}

async fn is_fetch_served(cluster: &Cluster, client: &mut FetchClient, clip: &TestClip) -> bool {
    client.send_request(0, cluster.build_fetch(clip, &[0]));
    loop {
        match client.receive_event().await {
            FetchEvent::Response { response: OriginResponse::Keepalive, .. } => {}
            event => return matches!(event, FetchEvent::Response { response: OriginResponse::Symbols { .. }, .. }),
        }
    }
}

fn list_invalid_tokens(cluster: &Cluster, scope: Scope) -> [(Token, TokenError); 4] {
    [
        ("text".into(), TokenError::Malformed),
        (Token::issue(Claims::new(scope, TIMEOUT), &SigningKey::generate()), TokenError::InvalidSignature),
        (Token::issue(Claims::new(scope, Duration::ZERO), &cluster.setup.coordinator.token_key), TokenError::Expired),
        (cluster.setup.issue_token(Scope::Origin), TokenError::WrongScope),
    ]
}

#[tokio::test]
async fn invalid_tokens_cannot_fill_fetch_or_upload() {
    let cluster = Cluster::start(1).await;
    let (clip, config) = (cluster.publish_clip(5_000_000).await, &cluster.setup.config);
    for (token, cause) in list_invalid_tokens(&cluster, Scope::Phone(PHONE)) {
        assert_error_names(
            FillClient::new(config, &token).unwrap().download_pieces(&clip.hash, &[0], None).await,
            cause,
        );
        // A valid grant outlasts the token, so that an accepted request can finish.
        let is_served = is_fetch_served(&cluster, &mut FetchClient::new(config, token).unwrap(), &clip).await;
        assert_eq!(is_served, cause == TokenError::Expired, "{cause}");
    }
    let claims = Claims::new(Scope::Phone(PHONE), Duration::ZERO);
    let expires_at = claims.expires_at - xorcast_proto::timing::TOKEN_GRACE_PERIOD;
    let token = Token::issue(Claims { expires_at, ..claims }, &cluster.setup.coordinator.token_key);
    assert!(!is_fetch_served(&cluster, &mut FetchClient::new(config, token).unwrap(), &clip).await);
    for (token, cause) in list_invalid_tokens(&cluster, Scope::Editor) {
        assert_error_names(
            Publisher::new(config, &token).unwrap().upload_clip(&clip.content.clone().into(), None).await,
            cause,
        );
    }
}

#[tokio::test]
async fn phone_token_reaches_no_other_endpoint() {
    let cluster = Cluster::start(1).await;
    let clip_path = &format_clip_path(&cluster.upload_clip(1).await.hash)[..];
    for (method, path) in [
        (Method::GET, clip_path),
        (Method::PUT, clip_path),
        (Method::POST, "/v1/origin-shares"),
        (Method::GET, "/metrics"),
    ] {
        let request = cluster.create_http_client(Scope::Phone(PHONE)).request(method, cluster.format_url(0, path));
        let response = request.json(&ShareRequest::default()).send().await;
        assert_eq!(response.unwrap().status(), 403, "{path}");
    }
}

#[tokio::test]
async fn revocation_applies_to_open_and_new_connections() {
    let cluster = Cluster::start(1).await;
    let (clip, token) = (cluster.publish_clip(1).await, cluster.setup.issue_token(Scope::Phone(PHONE)));
    let mut fill_client = FillClient::new(&cluster.setup.config, &token).unwrap();
    let mut fetch_client = FetchClient::new(&cluster.setup.config, token.clone()).unwrap();
    fill_client.download_pieces(&clip.hash, &[0], None).await.unwrap();
    assert!(is_fetch_served(&cluster, &mut fetch_client, &clip).await);
    let mut policy = create_policy(2, Phase::Placement);
    policy.as_mut().unwrap().revoked_token_ids.push(token.read_unverified_claims().unwrap().id);
    cluster.state.lock().unwrap().policies.fill(policy);
    wait_until(async || fill_client.download_pieces(&clip.hash, &[0], None).await.is_err()).await;
    assert_error_names(fill_client.download_pieces(&clip.hash, &[0], None).await, TokenError::Revoked);
    for _ in 0..2 {
        assert!(!is_fetch_served(&cluster, &mut fetch_client, &clip).await);
    }
}

#[tokio::test]
async fn live_fill_needs_a_valid_grant() {
    let cluster = Cluster::start(1).await;
    let (clip, mut client) = (cluster.publish_clip(1).await, cluster.create_fill_client());
    cluster.set_live_phase().await;
    assert_error_names(client.download_pieces(&clip.hash, &[0], None).await, "needs a grant");
    let key = &cluster.setup.coordinator.signing_key;
    let valid = FillGrant { phone: PHONE, byte_count: 384, expires_at: get_timestamp() + TIMEOUT };
    for (grant, cause) in [
        (SigningKey::generate().sign(valid.clone()), FetchRejection::Unauthorized),
        (key.sign(FillGrant { phone: PhoneId(8), ..valid }), FetchRejection::Unauthorized),
        (key.sign(FillGrant { expires_at: get_timestamp(), ..valid }), FetchRejection::Expired),
        (key.sign(FillGrant { byte_count: 383, ..valid }), FetchRejection::AllowanceExceeded),
    ] {
        assert_error_names(client.download_pieces(&clip.hash, &[0], Some(&grant)).await, cause);
    }
    client.download_pieces(&clip.hash, &[0], Some(&key.sign(valid))).await.unwrap();
}

#[tokio::test]
async fn stale_replica_cannot_keep_fills_free() {
    let cluster = Cluster::start(1).await;
    let (clip, mut client) = (cluster.publish_clip(1).await, cluster.create_fill_client());
    cluster.state.lock().unwrap().policies[1..].fill(None);
    wait_until(async || cluster.get_phase(0).await.is_none()).await;
    assert_error_names(client.download_pieces(&clip.hash, &[0], None).await, "coordinator majority");
    cluster.assert_pieces_are_served(0, &clip, &[0]).await;
    cluster.state.lock().unwrap().policies[1] = create_policy(2, Phase::Live);
    wait_until(async || cluster.get_phase(0).await.is_some()).await;
    for _ in 0..20 {
        assert_error_names(client.download_pieces(&clip.hash, &[0], None).await, "needs a grant");
        tokio::time::sleep(Duration::from_millis(25)).await;
    }
}
