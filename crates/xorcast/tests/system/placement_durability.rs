//! Acknowledged placement survives SIGKILL of all replicas during placement.

use std::collections::BTreeMap;

use anyhow::Result;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use xorcast_harness::{ClipContent, ClusterOptions, LocalCluster, PhoneOptions, ProcessKind};
use xorcast_phone::console::{ClientEvent, Event};
use xorcast_proto::{ContentId, Geometry, Holding, PhoneId, VenueParameters};

use crate::{XORCAST, acquire_cluster_permit};

const ROUND_COUNT: u64 = 3;
const PHONES_PER_ROUND: u64 = 20;
const QUOTA_BYTES: u64 = 2_000_000;

#[tokio::test(flavor = "multi_thread")]
async fn acknowledged_placement_survives_crash_of_all_replicas() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let venue = VenueParameters {
        cell_count: 1,
        phones_per_cell: (ROUND_COUNT * PHONES_PER_ROUND) as u32,
        typical_quota_bytes: QUOTA_BYTES,
        tolerated_cell_outages: 0,
        geometry: Geometry::for_clip_size(300_000),
        ..VenueParameters::reference(50)
    };
    let mut cluster = LocalCluster::start(ClusterOptions::new(XORCAST, venue)).await?;
    let create_clip = |index: u8| ClipContent {
        clip_id: index.to_string(),
        content: vec![index; 300_000].into(),
        forecast_weight: 1.0,
    };
    cluster.operator.publish_clips((0..30).map(create_clip)).await?;

    let mut acknowledged: BTreeMap<PhoneId, BTreeMap<ContentId, Holding>> = BTreeMap::new();
    for round in 0..ROUND_COUNT {
        let (sender, mut acknowledgments) = mpsc::unbounded_channel();
        let mut phones: JoinSet<Result<()>> = JoinSet::new();
        for id in (round * PHONES_PER_ROUND..(round + 1) * PHONES_PER_ROUND).map(PhoneId) {
            let (launcher, sender) = (cluster.phone_launcher.clone(), sender.clone());
            phones.spawn(async move {
                let mut phone = launcher.start_phone(PhoneOptions::new(id, QUOTA_BYTES)).await?;
                loop {
                    let select_holdings = |event| match event {
                        ClientEvent::Phone(Event::PlacementRecorded { holdings, .. }) => Some(holdings),
                        _ => None,
                    };
                    for holding in phone.wait_for_event(select_holdings).await? {
                        sender.send((id, holding))?;
                    }
                }
            });
        }
        drop(sender);

        let crash_threshold = acknowledged.len() + PHONES_PER_ROUND as usize / 4;
        while let Some((id, holding)) = acknowledgments.recv().await {
            acknowledged.entry(id).or_default().insert(holding.content, holding);
            if acknowledged.len() == crash_threshold && !phones.is_empty() {
                let replicas = cluster.list_nodes(ProcessKind::Coordinator);
                replicas.iter().for_each(|&replica| cluster.pause_node(replica));
                for replica in replicas {
                    cluster.kill_node(replica).await;
                }
                // Acknowledgments in flight arrive. Then the phones exit, so that none can repeat a lost report.
                tokio::time::sleep(2 * cluster.setup.config.venue.control_rtt()).await;
                phones.shutdown().await;
            }
        }
        assert!(acknowledged.len() >= crash_threshold, "the phones exited before the crash");

        cluster.recover_nodes(ProcessKind::Coordinator, false).await?;
        cluster.wait_until_ready().await?;
        for (&id, holdings) in &acknowledged {
            let recorded = cluster.operator.api.get_phone_placement(id).await?.expect("the phone is enrolled").holdings;
            for expected in holdings.values() {
                let actual = recorded.iter().find(|holding| holding.content == expected.content);
                let is_kept = actual.is_some_and(|actual| actual.prefix_length >= expected.prefix_length);
                assert!(is_kept, "phone {id}: {expected:?} was acknowledged, but the record is {actual:?}");
            }
        }
    }
    Ok(())
}
