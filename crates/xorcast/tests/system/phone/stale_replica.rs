//! A restarted phone takes neither its assignment nor its catalog from a replica that has missed writes.

use xorcast_cluster::reserve_loopback_address;
use xorcast_harness::wait_until;
use xorcast_phone::Phone;
use xorcast_workload::PartitionDirection;

use super::*;

/// The time for which something that must not happen is awaited.
const OBSERVATION_TIME: Duration = Duration::from_secs(2);

#[tokio::test]
async fn phone_that_reaches_only_a_partitioned_replica_keeps_its_pieces_and_its_catalog() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let venue = VenueParameters { cell_count: 1, tolerated_cell_outages: 0, ..VenueParameters::reference(50) };
    let cluster =
        LocalCluster::start(ClusterOptions { enable_partitions: true, ..ClusterOptions::new(XORCAST, venue) }).await?;
    cluster.operator.publish_clips([generate_clip("removed", 0)]).await?;
    let mut options = cluster.build_app_options(PHONE, 2_000_000);
    let phone = Phone::start(options.clone()).await?;
    phone.set_fill_allowed(true);
    let wait_for_fill = async |phone: &Phone| {
        cluster.operator.wait_for_allocation().await?;
        let revision = cluster.operator.api.get_placement_progress().await?.allocation_revision;
        let is_complete = || phone.get_status().fill.is_complete && phone.get_status().fill.revision >= revision;
        wait_until("the fill", TIMEOUT, || async { Ok(is_complete()) }).await
    };
    let list_clip_ids =
        |phone: &Phone| Vec::from_iter(phone.get_catalog().list_clips().into_iter().map(|clip| clip.clip_id));
    wait_for_fill(&phone).await?;

    cluster.partition_replica(2, PartitionDirection::Both)?;
    cluster.operator.publish_clips([generate_clip("added", 1)]).await?;
    cluster.operator.api.take_down_clips(&["removed".to_owned()]).await?;
    wait_for_fill(&phone).await?;
    wait_until("the listing", TIMEOUT, || async { Ok(list_clip_ids(&phone) == ["added"]) }).await?;
    let (stored_bytes, holdings) = (phone.get_status().fill.stored_bytes, get_recorded_holdings(&cluster).await?);
    phone.stop().await?;

    for replica in &mut options.cluster.coordinators[..2] {
        replica.phone_address = reserve_loopback_address()?;
    }
    let phone = Phone::start(options).await?;
    tokio::time::sleep(OBSERVATION_TIME).await;
    assert_eq!((list_clip_ids(&phone), phone.get_status().fill.stored_bytes), (vec!["added".to_owned()], stored_bytes));

    cluster.heal_partitions();
    wait_for_fill(&phone).await?;
    assert!(phone.get_catalog().wait_until_synchronized(TIMEOUT).await);
    assert_eq!((list_clip_ids(&phone), get_recorded_holdings(&cluster).await?), (vec!["added".to_owned()], holdings));
    Ok(())
}
