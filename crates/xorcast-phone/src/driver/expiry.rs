//! Deletes expired clips while the phone reaches no replica (journal/clip-rights.md).
//!
//! A connected phone leaves that to the coordinator, whose clock is right and which knows the accepted requests.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use futures_util::{FutureExt, StreamExt};
use xorcast_proto::Timestamp;

use super::Driver;
use crate::Status;

/// A timer does not advance while the device sleeps, so the clock is polled.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Unlike [`xorcast_net::get_timestamp`], it follows a correction of the device's clock.
fn read_system_clock() -> Timestamp {
    Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub(super) fn is_offline(status: &Status) -> bool {
    status.connected_replica_count == 0 && (status.connection_fault.is_some() || status.rejection.is_some())
}

impl Driver {
    pub(super) async fn run_offline_expiry(self: Arc<Self>) {
        let (mut statuses, mut listing_changes) = (self.status.subscribe(), pin!(self.catalog.watch_changes()));
        loop {
            drop(statuses.wait_for(is_offline).await);
            let Some(earliest_expiry) = self.catalog.find_earliest_expiry() else {
                listing_changes.next().await;
                continue;
            };
            while is_offline(&statuses.borrow()) && listing_changes.next().now_or_never().is_none() {
                // A request that was accepted just before the expiry has this long.
                let time = read_system_clock() - self.get_credentials().cluster.venue.get_deadline();
                if earliest_expiry <= time && self.delivery.lock().machine.count_open_requests() == 0 {
                    // The listing changes last, because after a crash only its times name the pieces.
                    if self.evict_expired_contents(&self.catalog.list_expired_contents(time)) {
                        self.catalog.remove_expired_clips(time);
                    }
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
    }
}
