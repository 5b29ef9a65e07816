//! Tells the connected phones when the catalog changes, and answers their requests for it.

use std::time::Duration;

use parking_lot::RwLock;
use xorcast_control::CatalogSnapshot;
use xorcast_proto::{CatalogMessage, CatalogRequest, CoordinatorMessage};

use crate::context::Context;
use crate::venue::SharedVenue;

const BATCH_INTERVAL: Duration = Duration::from_millis(25);
/// Replaces it while the replica is overloaded.
const OVERLOADED_BATCH_INTERVAL: Duration = Duration::from_millis(125);
/// Each notified phone asks one replica for about 1 kB. A pass over many phones has this many batches: 4 s.
const BATCH_COUNT: usize = 160;
const MIN_BATCH_SIZE: usize = 100;

pub struct CatalogFeed(RwLock<CatalogSnapshot>);

impl CatalogFeed {
    pub fn new(venue: &SharedVenue) -> Self {
        Self(RwLock::new(venue.read_state().build_catalog_snapshot()))
    }

    pub fn build_summary_message(&self) -> CoordinatorMessage {
        CoordinatorMessage::Catalog(Box::new(CatalogMessage::Summary(self.0.read().summary)))
    }

    pub fn answer_request(&self, request: &CatalogRequest) -> CoordinatorMessage {
        CoordinatorMessage::Catalog(Box::new(self.0.read().answer_request(request)))
    }

    /// A pass over the phones ends before the next starts, so frequent changes starve none.
    pub async fn announce_changes(&self, Context { venue, phones, replica_view, .. }: &Context) {
        let mut revisions = venue.listing_revision.subscribe();
        while revisions.wait_for(|&revision| revision != self.0.read().summary.revision).await.is_ok() {
            tokio::time::sleep(BATCH_INTERVAL).await;
            let venue = venue.clone();
            let Ok(snapshot) = tokio::task::spawn_blocking(move || venue.read_state().build_catalog_snapshot()).await
            else {
                return;
            };
            *self.0.write() = snapshot;
            let (message, mut senders) = (self.build_summary_message(), Vec::new());
            phones.visit_connections(|connection| senders.push(connection.sender.clone()));
            for batch in senders.chunks((senders.len() / BATCH_COUNT).max(MIN_BATCH_SIZE)) {
                batch.iter().for_each(|sender| _ = sender.send(&message));
                let is_overloaded = replica_view.borrow().is_overloaded;
                tokio::time::sleep(if is_overloaded { OVERLOADED_BATCH_INTERVAL } else { BATCH_INTERVAL }).await;
            }
        }
    }
}
