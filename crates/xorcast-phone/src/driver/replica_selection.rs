//! Selects the replicas to which the phone connects: the first ones in its cell's order of succession, and a further
//! one while all before it are unreachable. That one takes the cell over, or has the new addresses of the others.

use std::time::Duration;

use xorcast_proto::{ReplicaIndex, list_successors};

use super::Driver;

/// A connection stays open this long after the phone has left its cell, so that the old planner learns of the move.
const LINGER_DURATION: Duration = Duration::from_secs(1);

impl Driver {
    pub(super) fn set_replica_unreachable(&self, replica: ReplicaIndex, is_unreachable: bool) {
        self.unreachable_replicas.send_if_modified(|replicas| match is_unreachable {
            true => replicas.insert(replica),
            false => replicas.remove(&replica),
        });
    }

    /// Waits until `replica` is selected, or until it is not.
    pub(super) async fn wait_for_selection(&self, replica: ReplicaIndex, is_selected: bool) {
        let (mut cells, mut updates) = (self.cell.subscribe(), self.credentials.subscribe());
        let mut failures = self.unreachable_replicas.subscribe();
        while self.is_replica_selected(replica) != is_selected {
            tokio::select! {
                _ = cells.changed() => {}
                _ = updates.changed() => {}
                _ = failures.changed() => {}
            }
        }
    }

    /// Waits until `replica` has not been selected for [`LINGER_DURATION`], and is not the phone's planner.
    pub(super) async fn wait_until_unneeded(&self, replica: ReplicaIndex) {
        loop {
            self.wait_for_selection(replica, false).await;
            if tokio::time::timeout(LINGER_DURATION, self.wait_for_selection(replica, true)).await.is_err()
                && self.delivery.lock().machine.get_epoch().is_none_or(|epoch| epoch.replica != replica)
            {
                return;
            }
        }
    }

    fn is_replica_selected(&self, replica: ReplicaIndex) -> bool {
        let (cell, credentials) = (*self.cell.borrow(), self.get_credentials());
        let successors = list_successors(cell, credentials.cluster.coordinators.len() as u8);
        let mut predecessors = successors.take_while(|&other| other != replica);
        credentials.cluster.list_phone_replicas(cell).any(|listed| listed == replica)
            || predecessors.all(|other| self.unreachable_replicas.borrow().contains(&other))
    }
}
