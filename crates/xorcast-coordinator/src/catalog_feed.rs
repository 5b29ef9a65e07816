//! Tells the connected phones when the catalog changes, and answers their requests for it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use xorcast_control::CatalogSnapshot;
use xorcast_proto::{CatalogMessage, CatalogRequest, CoordinatorMessage};

use crate::phone_table::PhoneTable;
use crate::venue::SharedVenue;

const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// Phones notified per [`POLL_INTERVAL`]: 40,000 in 4 s. Each one asks one replica for about 1 kB.
const NOTIFICATIONS_PER_POLL: usize = 250;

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
    pub async fn announce_changes(&self, venue: &Arc<SharedVenue>, phones: &PhoneTable) {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let revision = venue.read_state().get_listing_revision();
            if revision == self.0.read().summary.revision {
                continue;
            }
            let venue = venue.clone();
            let Ok(snapshot) = tokio::task::spawn_blocking(move || venue.read_state().build_catalog_snapshot()).await
            else {
                return;
            };
            *self.0.write() = snapshot;
            let (message, mut senders) = (self.build_summary_message(), Vec::new());
            phones.visit_connections(|connection| senders.push(connection.sender.clone()));
            for batch in senders.chunks(NOTIFICATIONS_PER_POLL) {
                batch.iter().for_each(|sender| _ = sender.send(&message));
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
    }
}
