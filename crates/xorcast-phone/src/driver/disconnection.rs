//! The wait after a replica has closed a connection that the phone did not use.

use std::time::Duration;

use tokio::sync::watch;

use super::Driver;

/// Limit on the delay of a sharer. It can have started to share while the replica disconnected it as an idle phone.
const MAX_SHARER_DELAY: Duration = Duration::from_secs(90);

impl Driver {
    /// Waits for about `reconnect_after`, or until the phone needs a connection. Cancel safe.
    pub(super) async fn defer_connection(&self, reconnect_after: Duration, resumptions: &mut watch::Receiver<()>) {
        let (mut demands, mut catalog_demands) =
            (self.connection_demands.subscribe(), self.catalog.watch_connection_demands());
        if self.delivery.lock().has_requests() {
            return;
        }
        let mut statuses = self.status.subscribe();
        let was_sharing = statuses.borrow().is_sharing;
        let delay = if was_sharing { reconnect_after.min(MAX_SHARER_DELAY) } else { reconnect_after };
        let wait_for_new_sharing = async {
            drop(statuses.wait_for(|status| !status.is_sharing).await);
            drop(statuses.wait_for(|status| status.is_sharing).await);
        };
        tokio::select! {
            () = tokio::time::sleep((delay / 3).mul_f64(2.0 + fastrand::f64())) => {}
            () = wait_for_new_sharing => {}
            _ = resumptions.changed() => {}
            _ = demands.changed() => {}
            Ok(()) = catalog_demands.changed() => {}
        }
    }
}
