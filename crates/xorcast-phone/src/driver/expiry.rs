//! Takes expired clips down while the phone reaches no majority (journal/clip-rights.md).
//!
//! Otherwise it leaves that to the coordinator, whose clock is right and which knows the accepted requests.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::{FutureExt, StreamExt};
use xorcast_net::get_timestamp;
use xorcast_proto::Timestamp;

use super::Driver;
use crate::Status;

/// A timer does not advance while the device sleeps, so the clock is polled.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Spreads the queries of the phones that have missed one expiry.
const MAX_QUERY_DELAY: Duration = Duration::from_secs(10);

/// Unlike [`xorcast_net::get_timestamp`], it follows a correction of the device's clock.
fn read_system_clock() -> Timestamp {
    Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub(super) fn is_offline(status: &Status) -> bool {
    status.connected_replica_count == 0 && (status.connection_fault.is_some() || status.rejection.is_some())
}

impl Driver {
    pub(super) async fn run_offline_expiry(self: Arc<Self>) {
        let mut listing_changes = pin!(self.catalog.watch_changes());
        loop {
            if !self.catalog.has_local_expiries() {
                self.update_placement(|placement, _| placement.clear_expired_contents());
            }
            let Some(earliest_expiry) = self.catalog.find_earliest_expiry() else {
                listing_changes.next().await;
                continue;
            };
            while listing_changes.next().now_or_never().is_none() {
                if earliest_expiry <= self.get_expiry_time() && !self.has_majority().await {
                    self.expire_clips(self.get_expiry_time());
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
    }

    /// Returns the latest expiry that the phone applies itself. A request that was accepted just before it has ended.
    fn get_expiry_time(&self) -> Timestamp {
        // Other phones' requests can count on the pieces of a connected phone, whose own clock can be ahead.
        let cluster_time = self.catalog.estimate_cluster_time().filter(|_| !is_offline(&self.status.borrow()));
        cluster_time.unwrap_or_else(read_system_clock) - self.get_credentials().cluster.venue.get_deadline()
    }

    async fn has_majority(&self) -> bool {
        let mut statuses = self.status.subscribe();
        let query_majority = async {
            tokio::time::sleep(MAX_QUERY_DELAY.mul_f64(fastrand::f64())).await;
            self.catalog.synchronize_listing().await.is_ok()
        };
        tokio::select! {
            biased;
            () = async { drop(statuses.wait_for(is_offline).await) } => false,
            is_answered = query_majority => is_answered,
        }
    }

    fn expire_clips(&self, time: Timestamp) {
        self.catalog.unlist_expired_clips(time);
        let mut contents = self.catalog.list_expired_contents(time);
        let (state, now) = (self.delivery.lock(), get_timestamp());
        contents.retain(|&content| !state.machine.has_pending_deadline(now, content));
        drop(state);
        // The placeholders go last, because after a crash only they name the pieces.
        if !contents.is_empty() && self.evict_expired_contents(&contents) {
            self.catalog.remove_placeholders(&contents);
        }
    }
}
