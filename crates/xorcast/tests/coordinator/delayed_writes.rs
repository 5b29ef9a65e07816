//! An API write that a fault delays does not override the writes that its client has made since.

mod every_route;

use std::time::Duration;

use anyhow::Result;
use serde_json::json;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use xorcast_api::{Forecast, Phase, Publication};
use xorcast_config::ServerRole;
use xorcast_harness::{LocalCluster, NodeId};
use xorcast_net::{Scope, build_https_client};
use xorcast_proto::CellId;
use xorcast_workload::PartitionDirection;

use crate::scripted_phone::{create_publication, create_stored_publication};
use crate::{CLIP_COUNT, TIMEOUT, connect_to_replica, find_leader, start_cluster};

/// Time for a signal or a request to arrive.
const DELIVERY_TIME: Duration = Duration::from_millis(200);
/// A file of these bytes is an MPEG-TS video, which one of `OPAQUE_BYTE` may not replace. So the delayed replacement
/// is invalid for the later version, which its client has not seen.
const SYNC_BYTE: u8 = 0x47;
const OPAQUE_BYTE: u8 = 1;

/// Where the writes wait.
#[derive(Clone, Copy, PartialEq)]
enum Delay {
    SocketOfPausedLeader,
    BacklogOfPausedFollower,
    PartitionedFollower,
}

/// `cluster` must have one replica.
pub async fn wait_for_command_level(cluster: &LocalCluster) -> Result<()> {
    let log_path = cluster.get_data_directory(NodeId::Coordinator(0)).with_extension("log");
    let has_level = || async { Ok(std::fs::read_to_string(&log_path)?.contains("raising the command level")) };
    xorcast_harness::wait_until("the command level", TIMEOUT, has_level).await?;
    // This read follows the commit that the log has announced.
    Ok(cluster.operator.api.get_config().await.map(drop)?)
}

/// A replica compares a replacement with the current version, so an origin must have its bytes.
async fn upload_replacement(cluster: &LocalCluster, index: usize, fill_byte: u8) -> Result<Publication> {
    let publication = create_publication(&cluster.setup, index);
    let content = vec![fill_byte; publication.manifest.payload.size_bytes as usize].into();
    let manifest = cluster.operator.upload_file(&publication.clip_id, content, None).await?;
    Ok(Publication { manifest, ..publication })
}

async fn check_delayed_writes(delay: Delay) -> Result<()> {
    let mut cluster = start_cluster(3).await?;
    let (setup, leader) = (cluster.setup.clone(), find_leader(&cluster).await?);
    let replica = if delay == Delay::SocketOfPausedLeader { leader } else { (leader + 1) % 3 };
    let (address, token) = (&setup.config.coordinators[replica].api_address, setup.issue_token(Scope::Operator));
    connect_to_replica(&cluster, replica)?.list_clips().await?;
    let mut requests = Vec::new();
    for (method, path, body) in [
        ("POST", "/v1/takedowns", json!(["3", "0"]).to_string()),
        ("POST", "/v1/clips", json!([upload_replacement(&cluster, 1, OPAQUE_BYTE).await?]).to_string()),
        ("POST", "/v1/clips", json!([create_stored_publication(&cluster, CLIP_COUNT)]).to_string()),
        ("PATCH", "/v1/forecast", json!([{"clip_id": "2", "forecast_weight": 5}]).to_string()),
        ("PUT", "/v1/phase", json!("closed").to_string()),
        ("PUT", "/v1/peering", "false".to_owned()),
        ("PUT", "/v1/seats", "seat,cell\nA,0\n".to_owned()),
    ] {
        let client = build_https_client(&setup.config, ServerRole::Coordinator, Some(&token))?;
        if delay != Delay::BacklogOfPausedFollower {
            client.get(address.format_url("/healthz")).send().await?.text().await?;
        }
        let request = client.request(method.parse()?, address.format_url(path));
        requests.push((path, request.header("content-type", "application/json").body(body)));
    }

    let replacements =
        [upload_replacement(&cluster, 0, OPAQUE_BYTE + 1).await?, upload_replacement(&cluster, 1, SYNC_BYTE).await?];
    match delay {
        Delay::PartitionedFollower => cluster.partition_replica(replica, PartitionDirection::Both)?,
        _ => cluster.pause_node(NodeId::Coordinator(replica)),
    }
    sleep(DELIVERY_TIME).await;
    let responses: JoinSet<_> =
        requests.into_iter().map(|(path, request)| async move { (path, request.send().await) }).collect();
    sleep(DELIVERY_TIME).await;

    // Three of these writes leave the state unchanged, and must still supersede the delayed ones.
    let api = connect_to_replica(&cluster, (leader + 2) % 3)?;
    api.publish_clips(&replacements).await?;
    assert!(api.take_down_clips(&[CLIP_COUNT.to_string()]).await.unwrap_err().to_string().contains("404"));
    api.set_forecast(&[Forecast { clip_id: "2".into(), forecast_weight: 7.0 }]).await?;
    api.set_phase(Phase::Placement).await?;
    api.set_peering(true).await?;
    api.import_seats(b"seat,cell\nA,1\n").await?;
    let list_versions = async || {
        let clips = api.list_clips().await?.into_iter();
        anyhow::Ok(clips.map(|clip| (clip.clip_id, clip.version, clip.forecast_weight)).collect::<Vec<_>>())
    };
    let expected_versions = list_versions().await?;

    cluster.heal_partitions();
    cluster.recover_node(NodeId::Coordinator(replica)).await?;
    let mut statuses = Vec::new();
    for (path, response) in timeout(TIMEOUT, responses.join_all()).await? {
        statuses.push((path, response?.status().as_u16()));
    }
    assert!(statuses.iter().all(|&(_, status)| status == 503), "{statuses:?}");
    assert_eq!(list_versions().await?, expected_versions);
    assert_eq!(api.list_seats().await?, [("A".to_owned(), CellId(1))].into());
    let status = api.get_status().await?;
    assert_eq!((status.phase, status.is_peering_enabled), (Phase::Placement, true));

    // A write that is sent after the fault takes effect.
    connect_to_replica(&cluster, replica)?.take_down_clips(&["3".into(), "0".into()]).await?;
    assert_eq!(api.list_clips().await?.len(), CLIP_COUNT - 2);
    Ok(())
}

#[tokio::test]
async fn write_in_the_socket_of_a_paused_leader_does_not_override_a_later_write() -> Result<()> {
    check_delayed_writes(Delay::SocketOfPausedLeader).await
}

#[tokio::test]
async fn write_in_the_listen_backlog_of_a_paused_follower_does_not_override_a_later_write() -> Result<()> {
    check_delayed_writes(Delay::BacklogOfPausedFollower).await
}

#[tokio::test]
async fn write_that_a_partitioned_follower_has_read_does_not_override_a_later_write() -> Result<()> {
    check_delayed_writes(Delay::PartitionedFollower).await
}

#[tokio::test]
async fn consecutive_writes_to_one_replica_need_no_retry() -> Result<()> {
    let cluster = start_cluster(3).await?;
    let (config, token) = (&cluster.setup.config, cluster.setup.issue_token(Scope::Operator));
    let url = config.coordinators[0].api_address.format_url("/v1/peering");
    for _ in 0..20 {
        let client = build_https_client(config, ServerRole::Coordinator, Some(&token))?;
        for is_enabled in [false, true] {
            assert_eq!(client.put(&url).json(&is_enabled).send().await?.text().await?, "null");
        }
    }
    Ok(())
}
