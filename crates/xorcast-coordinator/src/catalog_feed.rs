//! Tells the connected phones when the catalog changes, and answers their requests for it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::RwLock;
use xorcast_control::CatalogSnapshot;
use xorcast_net::{MessageSender, get_timestamp};
use xorcast_proto::timing::COMMIT_TIMEOUT;
use xorcast_proto::{CatalogMessage, CatalogRequest, CoordinatorMessage, ListingRevision, Timestamp};

use crate::context::Context;
use crate::phone_table::Transport;
use crate::venue::SharedVenue;

const BATCH_INTERVAL: Duration = Duration::from_millis(25);
/// Replaces it while the replica is overloaded.
const OVERLOADED_BATCH_INTERVAL: Duration = Duration::from_millis(125);
/// Each notified phone asks one replica for about 1 kB. A pass over many phones has this many batches: 4 s.
const BATCH_COUNT: usize = 160;
const MIN_BATCH_SIZE: usize = 100;

pub struct CatalogFeed {
    snapshot: RwLock<CatalogSnapshot>,
    /// Held while a snapshot is built, so that concurrent queries share it.
    update_lock: tokio::sync::Mutex<()>,
}

impl CatalogFeed {
    pub fn new(venue: &SharedVenue) -> Self {
        Self { snapshot: RwLock::new(venue.read_state().build_catalog_snapshot()), update_lock: Default::default() }
    }

    pub fn build_summary_message(&self) -> CoordinatorMessage {
        CoordinatorMessage::Catalog(Box::new(CatalogMessage::Summary(self.snapshot.read().summary)))
    }

    /// Never waits. A request for the committed state stays unanswered without a majority.
    pub fn answer_request(self: &Arc<Self>, context: &Arc<Context>, request: CatalogRequest, sender: &MessageSender) {
        let received_at = get_timestamp();
        if !matches!(request, CatalogRequest::CommittedSummary { .. } | CatalogRequest::KnownClipId { .. }) {
            return self.send_response(context, &request, received_at, sender);
        }
        let (feed, context, sender) = (self.clone(), context.clone(), sender.clone());
        tokio::spawn(async move {
            if let Ok(Some(())) = tokio::time::timeout(COMMIT_TIMEOUT, context.proposer.commit_barrier()).await
                && feed.update_snapshot(&context.venue).await.is_some()
            {
                feed.send_response(&context, &request, received_at, &sender);
            }
        });
    }

    fn send_response(
        &self,
        context: &Context,
        request: &CatalogRequest,
        received_at: Timestamp,
        sender: &MessageSender,
    ) {
        // The phone has connected before an origin showed a loss. It stays connected only for its accepted requests.
        if context.venue.read_state().get_unconfirmed_restore_time().is_some() {
            return;
        }
        let mut message = self.snapshot.read().answer_request(request);
        if let CatalogMessage::CommittedSummary { queried_at, .. } = &mut message {
            *queried_at = Some(received_at);
        }
        let response = CoordinatorMessage::Catalog(Box::new(message));
        context.metrics.sent_traffic.record_message(&response, Transport::Stream);
        sender.send(&response);
    }

    /// Returns the revision of the up-to-date snapshot, or `None` if the runtime is shutting down.
    async fn update_snapshot(&self, venue: &Arc<SharedVenue>) -> Option<ListingRevision> {
        let _guard = self.update_lock.lock().await;
        let revision = venue.read_state().get_listing_revision();
        if revision != self.snapshot.read().summary.revision {
            let venue = venue.clone();
            let snapshot =
                tokio::task::spawn_blocking(move || venue.read_state().build_catalog_snapshot()).await.ok()?;
            *self.snapshot.write() = snapshot;
        }
        Some(self.snapshot.read().summary.revision)
    }

    /// A pass over the phones ends before the next starts, so frequent changes starve none.
    pub async fn announce_changes(&self, Context { venue, phones, replica_view, .. }: &Context) {
        let (mut revisions, mut announced_revision) = (venue.listing_revision.subscribe(), None);
        while revisions.wait_for(|&revision| Some(revision) != announced_revision).await.is_ok() {
            tokio::time::sleep(BATCH_INTERVAL).await;
            announced_revision = self.update_snapshot(venue).await;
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
