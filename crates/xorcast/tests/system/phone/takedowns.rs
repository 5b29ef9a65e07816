//! Offline downloads and released URLs around a takedown (journal/bugs/plays-around-a-takedown.md).

use xorcast_api::Phase;
use xorcast_harness::{NodeId, ProcessKind, wait_until};
use xorcast_net::build_loopback_client;
use xorcast_phone::{ClipStream, OfflineRefusal, Phone, RequestError};

use super::*;

const CLIP_ID: &str = "0";

/// The origin needs 6 s for the clip.
async fn start_venue(phase: Phase) -> Result<(LocalCluster, Phone)> {
    let venue = VenueParameters {
        cell_count: 1,
        origin_mbit_s: 4.0,
        deadline_s: 90.0,
        tolerated_cell_outages: 0,
        ..VenueParameters::reference(50)
    };
    let cluster = LocalCluster::start(ClusterOptions::new(XORCAST, venue)).await?;
    cluster.operator.publish_clips([generate_clip(CLIP_ID, 0)]).await?;
    cluster.operator.start_match().await?;
    cluster.operator.api.set_phase(phase).await?;
    let phone = Phone::start(cluster.build_app_options(PHONE, 0)).await?;
    assert!(phone.get_catalog().wait_until_synchronized(TIMEOUT).await);
    Ok((cluster, phone))
}

/// The origin learns of the phase a moment after the replicas.
async fn start_offline_play(phone: &Phone) -> Result<ClipStream> {
    let stream = std::cell::OnceCell::new();
    let is_accepted = async || {
        let result = phone.play_offline_clip(CLIP_ID, false).wait_for_stream().await;
        Ok(result.is_ok_and(|accepted| stream.set(accepted).is_ok()))
    };
    wait_until("the offline play", TIMEOUT, is_accepted).await?;
    Ok(stream.into_inner().unwrap())
}

#[tokio::test]
async fn known_takedown_ends_an_offline_download_without_the_refusal_of_an_origin() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let (mut cluster, phone) = start_venue(Phase::Closed).await?;
    let stream = start_offline_play(&phone).await?;
    cluster.pause_node(NodeId::Origin(0));
    let _events = phone.get_catalog().subscribe();
    cluster.operator.api.take_down_clips(&[CLIP_ID.to_owned()]).await?;
    let result = stream.wait_for_clip().await;
    let Err(RequestError::Offline(OfflineRefusal::Incomplete { cause })) = result else { panic!("{result:?}") };
    assert!(cause.contains("taken down"), "{cause}");
    Ok(())
}

#[tokio::test]
async fn open_read_outlasts_the_release_and_the_takedown_of_its_stream_but_admits_no_other_read() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let (mut cluster, phone) = start_venue(Phase::Live).await?;
    let stream = phone.request_clip(CLIP_ID).wait_for_stream().await?;
    cluster.pause_node(NodeId::Origin(0));
    let (client, url) = (build_loopback_client(), stream.url.clone());
    let open_read = client.get(&url).send().await?;
    cluster.operator.api.take_down_clips(&[CLIP_ID.to_owned()]).await?;
    assert_eq!(client.head(&url).send().await?.status(), 200);
    drop(stream);
    assert_eq!(client.get(&url).send().await?.status(), 404);
    cluster.recover_node(NodeId::Origin(0)).await?;
    assert!(open_read.bytes().await? == generate_clip("", 0).content);
    Ok(())
}

#[tokio::test]
async fn offline_download_outlasts_a_restart_of_the_origin_while_no_replica_runs() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let (mut cluster, phone) = start_venue(Phase::Closed).await?;
    let stream = start_offline_play(&phone).await?;
    cluster.pause_node(NodeId::Origin(0));
    for node in cluster.list_nodes(ProcessKind::Coordinator) {
        cluster.kill_node(node).await;
    }
    cluster.kill_node(NodeId::Origin(0)).await;
    cluster.recover_node(NodeId::Origin(0)).await?;
    stream.wait_for_clip().await?;
    Ok(())
}
