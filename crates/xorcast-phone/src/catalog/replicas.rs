//! The connected replicas, and the listing that each has announced.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::sync::watch;
use xorcast_net::MessageSender;
use xorcast_proto::{CatalogRequest, ListingSummary, PhoneMessage, ReplicaIndex};

/// After this long without a response, a request is repeated at another replica.
pub(super) const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);

struct Link {
    sender: MessageSender,
    summary: Option<ListingSummary>,
}

pub(super) struct Replicas {
    links: BTreeMap<ReplicaIndex, Link>,
    /// Selects among equally current replicas. Its random start spreads the phones over them.
    selector: usize,
    /// Notified when a request has found no connection.
    pub connection_demands: watch::Sender<()>,
}

impl Default for Replicas {
    fn default() -> Self {
        Self { links: BTreeMap::new(), selector: fastrand::u16(..).into(), connection_demands: Default::default() }
    }
}

impl Replicas {
    pub fn set_sender(&mut self, replica: ReplicaIndex, sender: Option<MessageSender>) {
        self.links.remove(&replica);
        self.links.extend(sender.map(|sender| (replica, Link { sender, summary: None })));
    }

    pub fn set_summary(&mut self, replica: ReplicaIndex, summary: ListingSummary) {
        if let Some(link) = self.links.get_mut(&replica) {
            link.summary = [link.summary, Some(summary)].into_iter().flatten().max_by_key(|summary| summary.revision);
        }
    }

    pub fn find_newest_summary(&self) -> Option<ListingSummary> {
        self.links.values().filter_map(|link| link.summary).max_by_key(|summary| summary.revision)
    }

    /// Returns the selector of a request's first attempt. Each later attempt adds 1, and so reaches another replica.
    pub fn get_selector(&self) -> usize {
        self.selector
    }

    pub fn count_links(&self) -> usize {
        self.links.len()
    }

    /// Sends `request` to a replica that has the newest listing. Returns `false` if none is connected.
    pub fn send_request(&self, selector: usize, request: CatalogRequest) -> bool {
        if self.links.is_empty() {
            self.connection_demands.send_replace(());
        }
        let newest_digest = self.find_newest_summary().map(|summary| summary.digest);
        // A standby announces nothing during a match, and any replica catches up before it answers these.
        let has_barrier =
            matches!(request, CatalogRequest::CommittedSummary { .. } | CatalogRequest::KnownClipId { .. });
        let is_current = |link: &&Link| has_barrier || link.summary.map(|summary| summary.digest) == newest_digest;
        let candidates: Vec<_> = self.links.values().filter(is_current).collect();
        let index = selector.checked_rem(candidates.len());
        index.is_some_and(|index| candidates[index].sender.send(&PhoneMessage::Catalog(request)))
    }

    /// Directs later requests to another replica than that of `failed_selector`. Concurrent failures count once.
    pub fn select_next_replica(&mut self, failed_selector: usize) {
        self.selector = self.selector.max(failed_selector + 1);
    }
}
