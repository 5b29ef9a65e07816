//! Replays the events that act on servers and radios.

use std::sync::Arc;

use anyhow::Result;
use xorcast_radio::RadioControlClient;
use xorcast_workload::{EventKind, ReplicaTarget, Workload};

use super::clock::MatchClock;
use crate::{LocalCluster, NodeId, ProcessKind};

const MAX_FAULT_DELAY_S: f64 = 2.0;

/// Gives this host's radios the events of all phones, since any phone can move into their cells.
pub async fn replay_radio_events(
    mut radios: RadioControlClient,
    workload: Arc<Workload>,
    clock: MatchClock,
) -> Result<()> {
    for event in &workload.events {
        clock.sleep_until(event.time_s).await;
        match event.kind {
            EventKind::Move { phone, cell } => {
                radios.set_phone_cells(&[(workload.phones[phone].id, Some(cell))]).await?
            }
            EventKind::PhoneLoss { phone, loss } => radios.set_phone_loss(workload.phones[phone].id, loss).await?,
            EventKind::BusLoss { cell, loss } => radios.set_loss(cell, loss).await?,
            EventKind::BusRate { cell, mbit_s } => radios.set_rate(cell, mbit_s).await?,
            _ => {}
        }
    }
    Ok(())
}

pub async fn replay_server_events(cluster: &mut LocalCluster, workload: &Workload, clock: MatchClock) -> Result<()> {
    // A host that rejoins after a power loss must not repeat earlier faults.
    let earliest_s = clock.get_time_s() - MAX_FAULT_DELAY_S;
    for event in workload.events.iter().filter(|event| event.kind.get_phone().is_none() && event.time_s >= earliest_s) {
        cluster
            .supervise(async {
                clock.sleep_until(event.time_s).await;
                Ok(())
            })
            .await?;
        match event.kind {
            EventKind::CoordinatorCrash { target } => cluster.kill_node(select_replica(cluster, target).await).await,
            EventKind::CoordinatorPause { target } => cluster.pause_node(select_replica(cluster, target).await),
            EventKind::CoordinatorPartition { target, direction } => {
                cluster.partition_replica(select_replica(cluster, target).await.get_index(), direction)?;
            }
            EventKind::CoordinatorRecover { is_wiped } => {
                cluster.recover_nodes(ProcessKind::Coordinator, is_wiped).await?
            }
            EventKind::CoordinatorHeal => cluster.heal_partitions(),
            EventKind::OriginCrash { origin } => cluster.kill_node(NodeId::Origin(origin.into())).await,
            EventKind::OriginRecover => cluster.recover_nodes(ProcessKind::Origin, false).await?,
            _ => {}
        }
    }
    Ok(())
}

/// During an election, `Leader` selects the first replica that is up.
async fn select_replica(cluster: &LocalCluster, target: ReplicaTarget) -> NodeId {
    if let ReplicaTarget::Index(index) = target {
        return NodeId::Coordinator(index.into());
    }
    let leader = cluster.operator.find_leader().await.map(NodeId::Coordinator);
    let has_other_role = |id| (Some(id) == leader) != (target == ReplicaTarget::Leader);
    let replicas = (0..cluster.setup.config.coordinators.len()).map(NodeId::Coordinator);
    let id = replicas.min_by_key(|&id| (cluster.is_down(id), has_other_role(id))).expect("a cluster has a replica");
    tracing::info!("the fault on {target:?} selects {id}");
    id
}

/// Ends the faults that the workload has left in effect, so that the replicated state can be read.
pub async fn end_faults(cluster: &mut LocalCluster) -> Result<()> {
    cluster.heal_partitions();
    cluster.recover_nodes(ProcessKind::Coordinator, false).await
}
