//! Keeps the listing equal to the newest one that a replica has announced.

use xorcast_net::MessageSender;
use xorcast_proto::{CatalogMessage, CatalogRequest, ListingDigest, ListingRevision, ListingSummary, ReplicaIndex};

use super::currency::QUERY_INTERVAL;
use super::replicas::{RESPONSE_TIMEOUT, Replicas};
use super::{Catalog, State};

/// Ends the subscriptions and the connections when the phone's tasks are dropped.
struct StopGuard(Catalog);

impl Drop for StopGuard {
    fn drop(&mut self) {
        self.0.0.replicas.send_replace(Replicas::default());
        self.0.0.state.send_modify(|state| state.is_stopped = true);
    }
}

impl Catalog {
    /// Runs until the future is dropped. `reserve_bytes` gets the storage to set aside for posters, at each change,
    /// and `set_live` whether the match is live.
    pub(crate) fn run_tasks(self, reserve_bytes: impl Fn(u64), set_live: impl Fn(bool)) -> impl Future<Output = ()> {
        let (stored_digest, guard) = (self.get_listing().compute_digest(), StopGuard(self));
        async move {
            let catalog = &guard.0;
            tokio::join!(
                catalog.follow_replicas(),
                catalog.run_synchronizations(),
                catalog.save_changes(stored_digest, reserve_bytes),
                catalog.follow_phase(set_live),
                catalog.enforce_poster_limits(),
                catalog.prefetch_posters()
            );
        }
    }

    pub(crate) fn set_replica_sender(&self, replica: ReplicaIndex, sender: Option<MessageSender>) {
        self.0.replicas.send_modify(|replicas| replicas.set_sender(replica, sender));
    }

    /// The receiver changes when a request has found no connection.
    pub(crate) fn watch_connection_demands(&self) -> tokio::sync::watch::Receiver<()> {
        self.0.replicas.borrow().connection_demands.subscribe()
    }

    pub(crate) fn handle_message(&self, replica: ReplicaIndex, message: CatalogMessage) {
        let summary = match message {
            CatalogMessage::Poster { hash, data } => return self.0.poster_requests.complete_requests(hash, data),
            CatalogMessage::KnownClipId { query_id, is_known, taken_down_version } => {
                return self.0.currency.clip_id_queries.complete_query(query_id, (is_known, taken_down_version));
            }
            CatalogMessage::Summary(summary) => summary,
            CatalogMessage::CommittedSummary { query_id, summary, queried_at } => {
                // An answer that comes after the timeout of its query also bounds the revision.
                self.0.state.send_if_modified(|state| state.raise_committed_revision(summary.revision));
                self.0.currency.revision_queries.complete_query(query_id, (summary.revision, queried_at));
                summary
            }
            CatalogMessage::Buckets { summary, buckets } => {
                self.0.state.send_if_modified(|state| {
                    let is_applicable = !buckets.is_empty() && state.is_replaceable_by(summary);
                    if is_applicable {
                        state.raise_committed_revision(summary.revision);
                        state.listing.replace_buckets(buckets);
                    }
                    is_applicable
                });
                summary
            }
        };
        self.0.state.send_if_modified(|state| {
            let is_match = !state.is_newer_than(summary) && state.listing.compute_digest() == summary.digest;
            let is_changed = is_match && (state.summary != Some(summary) || state.has_local_expiries);
            if is_changed {
                state.summary = Some(summary);
                state.has_local_expiries = false;
            }
            is_changed
        });
        self.0.replicas.send_modify(|replicas| replicas.set_summary(replica, summary));
    }

    /// Has one request in flight.
    async fn follow_replicas(&self) {
        let (mut replicas, mut state) = (self.0.replicas.subscribe(), self.0.state.subscribe());
        loop {
            let newest = replicas.borrow_and_update().find_newest_summary();
            let current = state.borrow().clone();
            let Some(newest) = newest.filter(|newest| current.listing.compute_digest() != newest.digest) else {
                _ = replicas.changed().await;
                continue;
            };
            if !current.is_replaceable_by(newest) {
                self.confirm_revision(current.get_min_revision()).await;
                continue;
            }
            let digests = current.listing.get_bucket_digests();
            let selector = replicas.borrow().get_selector();
            replicas.borrow().send_request(selector, CatalogRequest::Buckets(digests.to_vec()));
            let is_answered =
                |state: &State| state.listing.get_bucket_digests() != digests || state.summary != current.summary;
            if tokio::time::timeout(RESPONSE_TIMEOUT, state.wait_for(is_answered)).await.is_err() {
                self.0.replicas.send_modify(|replicas| replicas.select_next_replica(selector));
            }
        }
    }

    /// Learns from a majority whether a different listing is older or newer: the stored listing has no revision, and
    /// one below `known_revision` is current only if the cluster has lost writes.
    async fn confirm_revision(&self, known_revision: Option<ListingRevision>) {
        match tokio::time::timeout(RESPONSE_TIMEOUT, self.query_committed_revision(QUERY_INTERVAL)).await {
            Ok((revision, _)) => self.0.state.send_modify(|state| {
                state.summary.take_if(|_| Some(revision) < known_revision);
                state.committed_revision = Some(revision);
            }),
            Err(_) => tokio::time::sleep(RESPONSE_TIMEOUT).await,
        }
    }

    /// Returns whether the phase was `closed` at the latest announcement that the phone has received.
    pub(crate) fn is_venue_closed(&self) -> bool {
        self.0.state.borrow().summary.is_some_and(|summary| summary.is_closed)
    }

    async fn follow_phase(&self, set_live: impl Fn(bool)) {
        let (mut state, mut is_live) = (self.0.state.subscribe(), true);
        while state.wait_for(|state| state.summary.is_some_and(|summary| summary.is_live != is_live)).await.is_ok() {
            is_live = !is_live;
            set_live(is_live);
        }
    }

    /// A new quota costs a commit and evicts pieces, so the reservation does not change during a match.
    async fn save_changes(&self, stored_digest: ListingDigest, reserve_bytes: impl Fn(u64)) {
        let Some(mut recreations) = self.0.storage.upgrade().map(|storage| storage.recreations.subscribe()) else {
            return;
        };
        let (mut saved_digest, mut has_failed) = (Some(stored_digest), false);
        let (mut state, mut confirmations) = (self.0.state.subscribe(), self.0.confirmation.subscribe());
        // The phone can have changed the confirmation since it has loaded it.
        let mut saved_confirmation = self.0.store.load_confirmation(stored_digest).await;
        loop {
            let confirmation = confirmations.borrow_and_update().clone();
            let State { listing, summary, .. } = state.borrow_and_update().clone();
            if summary.is_some_and(|summary| !summary.is_live) {
                reserve_bytes(self.count_reserved_bytes());
            }
            if Some(listing.compute_digest()) != saved_digest {
                let digest = listing.compute_digest();
                let result = self.0.store.save_listing(listing).await;
                if let (Err(error), false) = (&result, has_failed) {
                    tracing::warn!(%error, "cannot store the catalog");
                }
                (saved_digest, has_failed) = (result.is_ok().then_some(digest), result.is_err());
                saved_confirmation = None;
            }
            if let Some(digest) = saved_digest.filter(|_| confirmation != saved_confirmation) {
                has_failed = self.0.store.save_confirmation(digest, confirmation.clone()).await.is_err();
                saved_confirmation = if has_failed { saved_confirmation } else { confirmation };
            }
            tokio::select! {
                () = tokio::time::sleep(crate::files::WRITE_RETRY_INTERVAL), if has_failed => {}
                _ = state.changed() => {}
                _ = confirmations.changed() => {}
                Ok(()) = recreations.changed() => {
                    saved_digest = None;
                    // This wakes the prefetch of the posters too.
                    self.0.state.send_modify(|_| {});
                }
            }
        }
    }
}

impl State {
    /// Returns whether `committed_revision` has changed.
    fn raise_committed_revision(&mut self, revision: ListingRevision) -> bool {
        let is_raised = self.committed_revision < Some(revision);
        self.committed_revision = self.committed_revision.max(Some(revision));
        is_raised
    }

    fn is_newer_than(&self, summary: ListingSummary) -> bool {
        self.get_min_revision() > Some(summary.revision)
    }

    fn is_replaceable_by(&self, summary: ListingSummary) -> bool {
        // A replica without a majority still lists the expired clips.
        let needs_majority = self.has_local_expiries && self.committed_revision.is_none();
        !needs_majority && self.get_min_revision().is_some_and(|revision| revision <= summary.revision)
    }

    fn get_min_revision(&self) -> Option<ListingRevision> {
        self.summary.map(|own| own.revision).max(self.committed_revision)
    }
}
