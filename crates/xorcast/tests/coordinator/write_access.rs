//! A token is checked after its request's body has arrived, and against the committed keys.

use std::time::Duration;

use anyhow::Result;
use futures_util::stream::{self, StreamExt};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use xorcast_api::{ApiClient, Phase};
use xorcast_cluster::ClusterSetup;
use xorcast_config::{ClusterConfig, ServerRole};
use xorcast_harness::NodeId;
use xorcast_net::{Claims, Scope, Token, build_https_client};

use crate::{CLIP_COUNT, TIMEOUT, start_cluster};

/// Time for a request's headers to arrive. The test passes if they arrive later, too.
const DELIVERY_TIME: Duration = Duration::from_millis(500);
const SHORT_LIFETIME: Duration = Duration::from_secs(1);

#[tokio::test]
async fn write_whose_body_follows_the_revocation_or_the_expiry_changes_nothing() -> Result<()> {
    let cluster = start_cluster(1).await?;
    let (setup, api) = (&cluster.setup, &cluster.operator.api);
    let [revoked_token, valid_token] = [Scope::Operator, Scope::Editor].map(|scope| setup.issue_token(scope));
    let expiring_token = Token::issue(Claims::new(Scope::Operator, SHORT_LIFETIME), &setup.coordinator.token_key);
    let mut writes = vec![(&valid_token, "POST", "/v1/takedowns", r#"["1"]"#, 200)];
    for token in [&revoked_token, &expiring_token] {
        writes.extend([
            (token, "POST", "/v1/takedowns", r#"["0"]"#, 401),
            (token, "PUT", "/v1/phase", r#""closed""#, 401),
            (token, "POST", "/v1/tokens", r#"{"scope":"phone","lifetime_s":60,"phone_id":1}"#, 401),
        ]);
    }
    let (mut senders, mut responses) = (Vec::new(), JoinSet::new());
    for (token, method, path, body, expected_status) in writes {
        let (sender, receiver) = oneshot::channel();
        senders.push((sender, body));
        let client = build_https_client(&setup.config, ServerRole::Coordinator, Some(token))?;
        let request = client.request(method.parse()?, setup.config.coordinators[0].api_address.format_url(path));
        let body = reqwest::Body::wrap_stream(stream::iter([Ok(" ")]).chain(stream::once(receiver)));
        let request = request.header("content-type", "application/json").body(body);
        responses.spawn(async move { (path, request.send().await, expected_status) });
    }
    sleep(DELIVERY_TIME).await;
    api.revoke_token(revoked_token.read_unverified_claims()?.id).await?;
    sleep(SHORT_LIFETIME).await;
    senders.into_iter().for_each(|(sender, body)| _ = sender.send(body));
    for (path, response, expected_status) in timeout(TIMEOUT, responses.join_all()).await? {
        assert_eq!(response?.status(), expected_status, "{path}");
    }
    let status = api.get_status().await?;
    assert_eq!((status.clip_count, status.phase), (CLIP_COUNT - 1, Phase::Placement));
    Ok(())
}

/// The replica restarts only after it has surveyed the paused origin, so it still has its startup configuration.
#[tokio::test]
async fn replica_follows_the_committed_keys_and_cells_before_its_restart() -> Result<()> {
    let mut cluster = start_cluster(1).await?;
    let mut config = ClusterConfig { revision: 1, ..cluster.setup.config.clone() };
    config.venue.cell_count += 1;
    let successor = ClusterSetup::generate_successor(&config)?;
    let api = ApiClient::for_cluster(&config, &successor.issue_token(Scope::Operator))?.with_retry_timeout(TIMEOUT);
    cluster.operator.api.set_config(successor.config.to_toml()).await?;
    cluster.pause_node(NodeId::Origin(0));
    assert_eq!(api.import_seats(b"seat,cell\nA,3\n").await?.seat_counts, [0, 0, 0, 1]);
    Ok(())
}
