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
/// Each notified phone gets about 1 kB. A pass over many phones has this many batches: 4 s.
const BATCH_COUNT: usize = 160;
const MIN_BATCH_SIZE: usize = 100;
/// Covers the delay of an allocation, and the pass that announces it.
const MAX_DEFERRAL: Duration = Duration::from_secs(6);

pub struct CatalogFeed {
    snapshot: RwLock<Arc<CatalogSnapshot>>,
    /// Held while a snapshot is built, so that concurrent queries share it.
    update_lock: tokio::sync::Mutex<()>,
}

impl CatalogFeed {
    pub fn new(venue: &SharedVenue) -> Self {
        Self {
            snapshot: RwLock::new(venue.read_state().build_catalog_snapshot().into()),
            update_lock: Default::default(),
        }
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
            if let Ok(Some(())) = tokio::time::timeout(COMMIT_TIMEOUT, feed.wait_for_current_snapshot(&context)).await {
                feed.send_response(&context, &request, received_at, &sender);
            }
        });
    }

    /// Waits until the snapshot has every write before this call, and every expiry and end of an embargo. The leader
    /// commits those up to 250 ms after their time, or after its election.
    async fn wait_for_current_snapshot(&self, context: &Context) -> Option<()> {
        let called_at = context.health.get_min_time();
        let mut revisions = context.venue.listing_revision.subscribe();
        context.proposer.commit_barrier().await?;
        loop {
            self.update_snapshot(&context.venue).await?;
            if self.snapshot.read().valid_until.is_none_or(|time| time > called_at) {
                return Some(());
            }
            revisions.changed().await.ok()?;
        }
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
            *self.snapshot.write() = snapshot.into();
        }
        Some(self.snapshot.read().summary.revision)
    }

    /// A pass over the phones ends before the next starts, so frequent changes starve none.
    ///
    /// Every replica tells each of its phones, because none knows whether another still reaches that phone. During a
    /// match, a planner's announcement of a new clip shares the packet of the next assignment.
    pub async fn announce_changes(&self, context: &Context) {
        let (mut revisions, mut announced) = (context.venue.listing_revision.subscribe(), self.snapshot.read().clone());
        let mut deferred_senders = Vec::new();
        loop {
            let wait_for_change =
                async { revisions.wait_for(|&revision| revision != announced.summary.revision).await.is_ok() };
            tokio::select! {
                true = wait_for_change => {}
                () = tokio::time::sleep(MAX_DEFERRAL), if !deferred_senders.is_empty() => {
                    flush_senders(context, &std::mem::take(&mut deferred_senders)).await;
                    continue;
                }
                else => return,
            }
            tokio::time::sleep(BATCH_INTERVAL).await;
            self.update_snapshot(&context.venue).await;
            let previous = std::mem::replace(&mut announced, self.snapshot.read().clone());
            let is_deferrable = deferred_senders.is_empty()
                && context.venue.read_state().is_top_up_imminent()
                && announced.extends_snapshot(&previous);
            // The phone stays connected only for its accepted requests, as in `send_response`.
            let message = match context.venue.read_state().get_unconfirmed_restore_time() {
                Some(_) => CatalogMessage::Summary(announced.summary),
                None => announced.build_change_message(&previous),
            };
            let (message, mut recipients, mut senders) =
                (CoordinatorMessage::Catalog(Box::new(message)), Vec::new(), Vec::new());
            context.phones.visit_connections(|connection| {
                let is_planned = announced.summary.is_live
                    && connection.state.lock().router.get_planner() == Some(context.peers.own_index);
                recipients.push((connection.sender.clone(), is_planned));
            });
            deferred_senders.clear();
            for (sender, is_planned) in recipients {
                sender.defer_message(&message);
                if is_deferrable && is_planned { &mut deferred_senders } else { &mut senders }.push(sender);
                tokio::task::coop::consume_budget().await;
            }
            flush_senders(context, &senders).await;
        }
    }
}

async fn flush_senders(context: &Context, senders: &[MessageSender]) {
    for batch in senders.chunks((senders.len() / BATCH_COUNT).max(MIN_BATCH_SIZE)) {
        batch.iter().for_each(|sender| _ = sender.flush());
        let is_overloaded = context.health.view.borrow().is_overloaded;
        tokio::time::sleep(if is_overloaded { OVERLOADED_BATCH_INTERVAL } else { BATCH_INTERVAL }).await;
    }
}
