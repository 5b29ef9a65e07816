//! Replays the events that act on servers, radios and channels.

use std::sync::Arc;

use anyhow::{Error, Result};
use xorcast_proto::to_bytes_per_second;
use xorcast_radio::RadioControlClient;
use xorcast_workload::{EventKind, ReplicaTarget, Workload};

use super::clock::MatchClock;
use super::link::Channels;
use crate::{LocalCluster, NodeId, ProcessKind};

const MAX_FAULT_DELAY_S: f64 = 2.0;

/// Gives this host's radios the events of all phones, since any phone can move into their cells.
pub async fn replay_radio_events(
    mut radios: RadioControlClient,
    workload: Arc<Workload>,
    clock: MatchClock,
) -> Result<()> {
    use EventKind::{BusLoss, BusRate, Move, PhoneLoss};
    let is_radio_event = |kind| matches!(kind, Move { .. } | PhoneLoss { .. } | BusLoss { .. } | BusRate { .. });
    for event in workload.events.iter().filter(|event| is_radio_event(event.kind)) {
        clock.sleep_until(event.time_s).await;
        match event.kind {
            Move { phone, cell, .. } => radios.set_phone_cells(&[(workload.phones[phone].id, Some(cell))]).await?,
            PhoneLoss { phone, loss } => radios.set_phone_loss(workload.phones[phone].id, loss).await?,
            BusLoss { cell, loss } => radios.set_loss(cell, loss).await?,
            BusRate { cell, mbit_s } => radios.set_rate(cell, mbit_s).await?,
            _ => {}
        }
    }
    Ok(())
}

pub async fn replay_channel_events(channels: &Channels, workload: &Workload, clock: MatchClock) {
    for event in &workload.events {
        if let EventKind::ChannelRate { channel, mbit_s } = event.kind {
            clock.sleep_until(event.time_s).await;
            channels.set_rate(channel, to_bytes_per_second(mbit_s));
        }
    }
}

/// Selects each fault's replica `selection_lead_s` early. Several hosts select independently, and each must do so
/// before another's fault causes an election.
pub async fn replay_server_events(
    cluster: &mut LocalCluster,
    workload: &Workload,
    clock: MatchClock,
    selection_lead_s: f64,
    exits: &mut Vec<Error>,
) -> Result<()> {
    use EventKind::*;
    // A host that rejoins after a power loss must not repeat earlier faults.
    let earliest_s = clock.get_time_s() - MAX_FAULT_DELAY_S;
    for event in workload.events.iter().filter(|event| event.kind.get_phone().is_none() && event.time_s >= earliest_s) {
        let mut replica = None;
        if let CoordinatorCrash { target } | CoordinatorPause { target } | CoordinatorPartition { target, .. } =
            event.kind
        {
            collect_exits(cluster, exits, clock.sleep_until(event.time_s - selection_lead_s)).await;
            replica = Some(select_replica(cluster, target).await);
        }
        collect_exits(cluster, exits, clock.sleep_until(event.time_s)).await;
        match (event.kind, replica) {
            (CoordinatorCrash { .. }, Some(id)) => cluster.kill_node(id).await,
            (CoordinatorPause { .. }, Some(id)) => cluster.pause_node(id),
            (CoordinatorPartition { direction, .. }, Some(id)) => {
                cluster.partition_replica(id.get_index(), direction)?
            }
            (CoordinatorRecover { is_wiped }, _) => cluster.recover_nodes(ProcessKind::Coordinator, is_wiped).await?,
            (CoordinatorHeal, _) => cluster.heal_partitions(),
            (OriginCrash { origin }, _) => cluster.kill_node(NodeId::Origin(origin.into())).await,
            (OriginRecover, _) => cluster.recover_nodes(ProcessKind::Origin, false).await?,
            _ => {}
        }
    }
    Ok(())
}

/// Waits for `future`, and adds to `exits` an error for each server that exits by itself meanwhile.
pub async fn collect_exits<T>(
    cluster: &mut LocalCluster,
    exits: &mut Vec<Error>,
    future: impl Future<Output = T>,
) -> T {
    let mut future = std::pin::pin!(future);
    loop {
        tokio::select! {
            biased;
            error = cluster.wait_for_exit() => exits.push(error),
            value = &mut future => return value,
        }
    }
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
