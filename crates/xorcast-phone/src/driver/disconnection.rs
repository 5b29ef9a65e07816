//! The wait after a replica has closed a connection that the phone did not use.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::sync::watch;

use super::Driver;

/// Counts in [`Driver::deferred_link_count`] while it exists.
struct DeferredLink<'a>(&'a Driver);

impl Drop for DeferredLink<'_> {
    fn drop(&mut self) {
        self.0.deferred_link_count.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Driver {
    /// Waits for about `reconnect_after`, or until the phone needs a connection. Cancel safe.
    pub(super) async fn defer_connection(&self, reconnect_after: Duration, resumptions: &mut watch::Receiver<()>) {
        let (mut demands, mut catalog_demands) =
            (self.connection_demands.subscribe(), self.catalog.watch_connection_demands());
        if self.delivery.lock().has_requests() {
            return;
        }
        self.deferred_link_count.fetch_add(1, Ordering::Relaxed);
        let _link = DeferredLink(self);
        tokio::select! {
            () = tokio::time::sleep((reconnect_after / 3).mul_f64(2.0 + fastrand::f64())) => {}
            _ = resumptions.changed() => {}
            _ = demands.changed() => {}
            Ok(()) = catalog_demands.changed() => {}
        }
    }

    pub(super) fn has_deferred_link(&self) -> bool {
        self.deferred_link_count.load(Ordering::Relaxed) > 0
    }
}
