//! One replica's report of a revocation ends a phone's requests. The expiry of its token does not.

use xorcast_harness::{NodeId, wait_until};
use xorcast_phone::{Phone, RequestError};

use super::*;

#[tokio::test]
async fn revocation_ends_requests_while_a_paused_replica_keeps_its_connection() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let mut cluster = start_cluster(1).await?;
    let options = cluster.build_app_options(PHONE, 0);
    let token_id = options.token.read_unverified_claims()?.id;
    let phone = Phone::start(options).await?;
    wait_until("the connections", TIMEOUT, || async { Ok(phone.get_status().connected_replica_count == 3) }).await?;
    cluster.pause_node(NodeId::Origin(0));
    let request = phone.request_clip("0");
    request.wait_for_acceptance().await?;
    let follower = if cluster.operator.find_leader().await == Some(2) { 1 } else { 2 };
    cluster.pause_node(NodeId::Coordinator(follower));
    cluster.operator.api.revoke_token(token_id).await?;
    let result = tokio::time::timeout(Duration::from_secs(10), request.wait_for_clip()).await?;
    assert!(matches!(result, Err(RequestError::Unauthorized(_))), "{result:?}");
    assert!(matches!(phone.request_clip("0").wait_for_clip().await, Err(RequestError::Unauthorized(_))));
    let head = xorcast_net::build_loopback_client().head(format!("{}/clips/0", phone.get_gateway_url()));
    assert_eq!(head.send().await?.status(), 502);

    cluster.recover_node(NodeId::Coordinator(follower)).await?;
    cluster.recover_node(NodeId::Origin(0)).await?;
    let options = cluster.build_app_options(PHONE, 0);
    phone.update_credentials(options.cluster, options.token)?;
    phone.fetch_clip("0", TIMEOUT).await?;
    let head = xorcast_net::build_loopback_client().head(format!("{}/clips/0", phone.get_gateway_url()));
    assert_ne!(head.send().await?.status(), 502);
    Ok(())
}

/// See journal/bugs/token-expiry-stalls-request.md. The link to the origins is down until the token has expired.
#[tokio::test]
async fn accepted_request_outlasts_its_token_and_no_new_one_is_accepted() -> Result<()> {
    use xorcast_net::{Claims, Scope, Token, get_timestamp};

    let _permit = acquire_cluster_permit().await;
    let venue = VenueParameters { cell_count: 1, deadline_s: 120.0, ..VenueParameters::reference(50) };
    let venue = VenueParameters { tolerated_cell_outages: 0, ..venue };
    let cluster = LocalCluster::start(ClusterOptions::new(XORCAST, venue)).await?;
    cluster.operator.publish_clips([generate_clip("0", 0), generate_clip("1", 1)]).await?;
    let (phone, is_link_up) = super::streams::start_app_without_origin(&cluster).await?;
    let request = phone.request_clip("0");
    request.wait_for_acceptance().await?;
    let claims = Claims::new(Scope::Phone(PHONE), Duration::from_secs(2));
    let token = Token::issue(claims, &cluster.setup.coordinator.token_key);
    phone.update_credentials(cluster.setup.config.clone(), token)?;
    tokio::time::sleep(claims.expires_at + Duration::from_secs(2) - get_timestamp()).await;

    let result = phone.request_clip("1").wait_for_acceptance().await;
    assert!(matches!(result, Err(RequestError::Unauthorized(_))), "{result:?}");
    is_link_up.send_replace(true);
    tokio::time::timeout(TIMEOUT, request.wait_for_clip()).await??;
    wait_until("the disconnection", TIMEOUT, || async { Ok(phone.get_status().connected_replica_count == 0) }).await
}
