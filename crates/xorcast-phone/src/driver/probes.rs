//! The periodic work of an idle phone, on one timer (journal/idle-phone-cost.md), and the tests of its connections.

use std::sync::Arc;

use xorcast_net::{PollTimer, get_timestamp};
use xorcast_phone_core::{LIVENESS_POLL_INTERVAL, ProbeAction, ProbePolicy};
use xorcast_proto::ReplicaIndex;
use xorcast_proto::timing::STATUS_INTERVAL;

use super::{Driver, directory};

impl Driver {
    /// Finds suspensions, dead connections and a deleted data directory.
    pub(super) async fn run_polls(self: Arc<Self>) {
        let mut timer = PollTimer::create_in_runtime();
        loop {
            for _ in 0..directory::POLL_INTERVAL.as_secs() / LIVENESS_POLL_INTERVAL.as_secs() {
                timer.sleep_for(LIVENESS_POLL_INTERVAL).await;
                self.detect_suspension();
                self.check_connections();
            }
            self.storage.deletion_found.notify_one();
        }
    }

    /// An idle phone learns that a replica has closed its connection only when it sends a packet. It can have missed the
    /// start of the match in that way, so a phone that has a radio link always probes. So does one whose app subscribes to
    /// the catalog.
    fn needs_periodic_probes(&self) -> bool {
        *self.is_match_live.borrow()
            || self.status.borrow().radio_cell.is_some()
            || *self.catalog.watch_subscriber_count().borrow() > 0
    }

    fn check_connections(&self) {
        let is_periodic = self.needs_periodic_probes();
        let replicas_per_phone = self.get_credentials().cluster.count_phone_replicas();
        let policy = ProbePolicy::new(&self.delivery.lock().machine, is_periodic, replicas_per_phone);
        let actions = self.liveness.lock().advance_time(get_timestamp(), policy);
        for (replica, action) in actions {
            self.update_delivery_state(|state, _| match (action, state.replicas.get(&replica)) {
                (ProbeAction::SendEcho, Some(sender)) => sender.send_started_echo(),
                (ProbeAction::SendStatus, _) => state.machine.send_status(replica, &mut state.outputs),
                (ProbeAction::Close, Some(sender)) => sender.stream.close(),
                (_, None) => {}
            });
        }
    }

    /// The first subscription to the catalog causes one probe. So does a read of the listing, without periodic probes.
    pub(super) async fn run_catalog_probes(self: Arc<Self>) {
        let (mut subscriber_count, mut is_subscribed) = (self.catalog.watch_subscriber_count(), false);
        for probe_index in usize::from(fastrand::u8(..)).. {
            let needs_probe = tokio::select! {
                () = async { drop(subscriber_count.wait_for(|&count| (count > 0) != is_subscribed).await) } => {
                    is_subscribed = !is_subscribed;
                    is_subscribed
                }
                () = self.catalog.wait_for_read() => {
                    let was_periodic = self.liveness.lock().is_periodic();
                    !(was_periodic && self.needs_periodic_probes())
                }
            };
            if needs_probe {
                let replicas = self.list_connected_replicas();
                self.probe_connections(probe_index.checked_rem(replicas.len()).map(|index| replicas[index]));
                tokio::time::sleep(STATUS_INTERVAL).await;
            }
        }
    }

    pub(super) fn list_connected_replicas(&self) -> Vec<ReplicaIndex> {
        self.delivery.lock().replicas.keys().copied().collect()
    }

    pub(super) fn probe_connections(&self, replicas: impl IntoIterator<Item = ReplicaIndex>) {
        self.update_delivery_state(|state, _| {
            for replica in replicas {
                if let Some(sender) = state.replicas.get(&replica) {
                    sender.send_echo();
                }
                state.machine.send_status(replica, &mut state.outputs);
            }
        });
    }
}
