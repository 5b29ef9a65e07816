//! The connections that replicas keep after the token's expiry (journal/bugs/expired-token-ends-resumption.md).
//!
//! They carry only the accepted requests and the queries for takedowns, so the status counts none of them.

use std::time::Duration;

use xorcast_net::Rejection;
use xorcast_proto::ReplicaIndex;

use super::Driver;
use super::delivery::{DeliveryState, EXPIRY};

/// The last request's `Close` and its report leave within this time.
const LINGER_DURATION: Duration = Duration::from_secs(1);

impl Driver {
    /// Returns the value of [`xorcast_net::Connector::with_grace`] for a connection that starts now.
    pub(super) fn needs_grace(&self) -> bool {
        self.catalog.needs_grace() || self.delivery.lock().has_accepted_requests()
    }

    pub(super) fn set_grace_connection(&self, replica: ReplicaIndex, has_grace: bool) {
        self.grace_replicas.send_if_modified(|replicas| match has_grace {
            true => replicas.insert(replica),
            false => replicas.remove(&replica),
        });
    }

    pub(super) fn count_connected_replicas(&self, state: &DeliveryState) -> usize {
        let grace_replicas = self.grace_replicas.borrow();
        state.replicas.keys().filter(|replica| !grace_replicas.contains(replica)).count()
    }

    pub(super) fn find_expiry(&self) -> Option<Rejection> {
        (!self.grace_replicas.borrow().is_empty()).then_some(EXPIRY)
    }

    /// A replica has rejected the expired token although the phone needs grace: it runs 0.5.0, or the period is over.
    pub(super) fn record_grace_refusal(&self) {
        self.catalog.set_grace_refused(self.find_expiry().is_none());
    }

    /// Waits until `replica` has reported the token's expiry, and the phone has no further use for the connection.
    pub(super) async fn wait_for_end_of_grace(&self, replica: ReplicaIndex) {
        drop(self.grace_replicas.subscribe().wait_for(|replicas| replicas.contains(&replica)).await);
        loop {
            let was_needed = self.needs_grace();
            tokio::time::sleep(LINGER_DURATION).await;
            if !was_needed && !self.needs_grace() {
                return;
            }
        }
    }
}
