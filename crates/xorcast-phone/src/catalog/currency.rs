//! Whether a version is still a clip's current one, for the gateway's reads that make no admission.
//!
//! The listing can lag by seconds, so such a read first asks a replica for the summary of every committed change.
//! Without an answer, it is refused, as an admission would be.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot, watch};
use xorcast_coding::hash_bytes;
use xorcast_net::{Rejection, TokenError, get_timestamp};
use xorcast_proto::timing::DECISION_TIMEOUT;
use xorcast_proto::{CatalogRequest, ListingRevision, RefusalReason, Timestamp};

use super::confirmation::{ConfirmationRecord, UptimeSample};
use super::{Catalog, State};
use crate::{ClipVersion, RequestError};

/// After this long without an answer, the query is also sent to the next replica.
pub(super) const QUERY_INTERVAL: Duration = Duration::from_millis(300);
/// Limit on the transfer of the listing's changes, after a majority has answered.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(2);
/// The connections that a query with an expired token has opened stay this long for a player's next read.
const GRACE_DEMAND_DURATION: Duration = Duration::from_secs(30);
const EXPIRY: Rejection = Rejection::Token(TokenError::Expired);
pub(crate) const UNAVAILABLE: RequestError =
    RequestError::Refused { reason: RefusalReason::Unavailable, retry_after: Duration::from_secs(1) };

#[derive(Default)]
pub(super) struct Currency {
    /// An answer also has the time at which the replica received the query.
    pub revision_queries: Queries<(ListingRevision, Option<Timestamp>)>,
    /// The fields of [`xorcast_proto::CatalogMessage::KnownClipId`].
    pub clip_id_queries: Queries<(bool, Option<u32>)>,
    rejection: watch::Sender<Option<Rejection>>,
    /// The time of the latest query for a takedown with an expired token. Only a new demand notifies the watchers.
    grace_demanded_at: watch::Sender<Option<Timestamp>>,
    /// No replica answers such a query.
    is_grace_refused: watch::Sender<bool>,
    /// The listing has every change that was committed before this time.
    synchronized_at: watch::Sender<Option<Timestamp>>,
    synchronization_requested: Notify,
}

/// The open queries whose answer is a `T`, by their IDs.
#[derive(Default)]
pub(super) struct Queries<T>(Mutex<BTreeMap<u64, oneshot::Sender<T>>>);

impl<T> Queries<T> {
    pub fn complete_query(&self, query_id: u64, answer: T) {
        _ = self.0.lock().remove(&query_id).map(|sender| sender.send(answer));
    }

    fn register_query(&self) -> (u64, oneshot::Receiver<T>) {
        let (query_id, (sender, receiver)) = (fastrand::u64(..), oneshot::channel());
        let mut queries = self.0.lock();
        queries.retain(|_, sender| !sender.is_closed());
        queries.insert(query_id, sender);
        (query_id, receiver)
    }
}

fn is_recent_demand(demanded_at: Option<Timestamp>) -> bool {
    demanded_at.is_some_and(|time| get_timestamp() - time < GRACE_DEMAND_DURATION)
}

impl Catalog {
    /// Sets the rejection that new requests fail with, and so does [`Self::synchronize_listing`].
    pub(crate) fn set_rejection(&self, rejection: Option<Rejection>) {
        // A revocation also ends the offline plays of later starts.
        if rejection == Some(Rejection::Token(TokenError::Revoked)) {
            self.0.confirmation.send_if_modified(|confirmation| confirmation.take().is_some());
        }
        self.0.currency.rejection.send_if_modified(|current| std::mem::replace(current, rejection) != rejection);
    }

    /// Returns whether the queries for takedowns need connections although the token has expired.
    pub(crate) fn needs_grace(&self) -> bool {
        is_recent_demand(*self.0.currency.grace_demanded_at.borrow())
    }

    /// Changes when [`Self::needs_grace`] starts to hold.
    pub(crate) fn watch_grace_demands(&self) -> watch::Receiver<Option<Timestamp>> {
        self.0.currency.grace_demanded_at.subscribe()
    }

    pub(crate) fn set_grace_refused(&self, is_refused: bool) {
        self.0.currency.is_grace_refused.send_replace(is_refused);
    }

    /// Returns whether the listing has every change that was committed before the call. It is `false` if the changes
    /// have not arrived within [`TRANSFER_TIMEOUT`]; only an admission can then tell a clip's current version.
    /// The error is a refusal, if no majority has answered within the time that an admission has.
    pub(crate) async fn synchronize_listing(&self) -> Result<bool, RequestError> {
        self.synchronize_with_interval(QUERY_INTERVAL).await
    }

    /// Like [`Self::synchronize_listing`], with `query_interval` between the attempts at different replicas.
    pub(super) async fn synchronize_with_interval(&self, query_interval: Duration) -> Result<bool, RequestError> {
        let queried_at = UptimeSample::read_current();
        let (revision, cluster_time) = self.wait_for_answer(self.query_committed_revision(query_interval)).await?;
        let is_current =
            |state: &State| !state.has_local_expiries && state.summary.is_some_and(|own| own.revision >= revision);
        let is_synchronized =
            tokio::time::timeout(TRANSFER_TIMEOUT, self.0.state.subscribe().wait_for(is_current)).await.is_ok();
        if let Some(cluster_time) = cluster_time.filter(|_| is_synchronized) {
            self.record_confirmation(ConfirmationRecord { queried_at, cluster_time });
        }
        Ok(is_synchronized)
    }

    /// Waits until the listing has every change that was committed before `min_time`.
    pub(super) async fn wait_for_synchronization(&self, min_time: Timestamp) {
        let mut synchronized_at = self.0.currency.synchronized_at.subscribe();
        while *synchronized_at.borrow_and_update() < Some(min_time) {
            self.0.currency.synchronization_requested.notify_waiters();
            _ = tokio::time::timeout(QUERY_INTERVAL, synchronized_at.changed()).await;
        }
    }

    /// Serves [`Self::wait_for_synchronization`], so that its callers share one query, which outlasts their timeouts.
    pub(super) async fn run_synchronizations(&self) {
        loop {
            self.0.currency.synchronization_requested.notified().await;
            let started_at = get_timestamp();
            if let Ok(true) = self.synchronize_listing().await {
                self.0.currency.synchronized_at.send_replace(Some(started_at));
            }
        }
    }

    /// Returns whether a stored or a taken-down clip has `clip_id`. The listing has only the stored ones.
    /// The errors are those of [`Self::synchronize_listing`].
    pub(crate) async fn is_known_clip_id(&self, clip_id: &str) -> Result<bool, RequestError> {
        Ok(self.wait_for_answer(self.query_clip(clip_id)).await?.0)
    }

    /// Asks a majority whether `version` has been taken down before the call. Unlike [`Self::synchronize_listing`], whose
    /// errors it has, it waits for no change of another clip, unless the replica runs release 0.5.0.
    /// An expired token is an error only if the replicas refuse its grace period.
    pub(crate) async fn query_takedown(&self, clip_id: &str, version: &ClipVersion) -> Result<bool, RequestError> {
        let answer = match self.wait_for_answer(self.query_clip(clip_id)).await {
            Err(RequestError::Unauthorized(EXPIRY)) => self.wait_for_answer_with_grace(self.query_clip(clip_id)).await,
            result => result,
        };
        if let (_, Some(taken_down_version)) = answer? {
            return Ok(version.version <= taken_down_version);
        }
        if self.synchronize_listing().await? { Ok(self.is_taken_down(clip_id, version)) } else { Err(UNAVAILABLE) }
    }

    async fn query_clip(&self, clip_id: &str) -> (bool, Option<u32>) {
        let clip_id_hash = hash_bytes(clip_id.as_bytes());
        let build_request = |query_id| CatalogRequest::KnownClipId { query_id, clip_id_hash };
        self.run_query(&self.0.currency.clip_id_queries, QUERY_INTERVAL, build_request).await
    }

    async fn wait_for_answer_with_grace<T>(&self, query: impl Future<Output = T>) -> Result<T, RequestError> {
        let Currency { grace_demanded_at, is_grace_refused, rejection, .. } = &self.0.currency;
        if !self.needs_grace() {
            is_grace_refused.send_replace(false);
        }
        grace_demanded_at.send_if_modified(|time| !is_recent_demand(time.replace(get_timestamp())));
        let (mut rejection, mut is_refused) = (rejection.subscribe(), is_grace_refused.subscribe());
        let is_final = |rejection: &Option<Rejection>| rejection.is_some_and(|rejection| rejection != EXPIRY);
        tokio::select! {
            biased;
            Ok(Some(rejection)) = async { rejection.wait_for(is_final).await.map(|value| *value) } => Err(rejection.into()),
            () = async { drop(is_refused.wait_for(|&is_refused| is_refused).await) } => Err(EXPIRY.into()),
            answer = tokio::time::timeout(DECISION_TIMEOUT, query) => answer.or(Err(UNAVAILABLE)),
        }
    }

    async fn wait_for_answer<T>(&self, query: impl Future<Output = T>) -> Result<T, RequestError> {
        let mut rejection = self.0.currency.rejection.subscribe();
        tokio::select! {
            biased;
            Ok(Some(rejection)) = async { rejection.wait_for(Option::is_some).await.map(|value| *value) } => {
                Err(rejection.into())
            }
            answer = tokio::time::timeout(DECISION_TIMEOUT, query) => answer.or(Err(UNAVAILABLE)),
        }
    }

    pub(super) async fn query_committed_revision(
        &self,
        query_interval: Duration,
    ) -> (ListingRevision, Option<Timestamp>) {
        let build_request = |query_id| CatalogRequest::CommittedSummary { query_id };
        self.run_query(&self.0.currency.revision_queries, query_interval, build_request).await
    }

    /// Repeats the query until a replica answers. While none is connected, it waits for a connection.
    async fn run_query<T>(
        &self,
        queries: &Queries<T>,
        interval: Duration,
        build_request: impl Fn(u64) -> CatalogRequest,
    ) -> T {
        let ((query_id, answer), mut replicas) = (queries.register_query(), self.0.replicas.subscribe());
        let mut selector = replicas.borrow().get_selector();
        let send_queries = async {
            loop {
                let is_sent = replicas.borrow_and_update().send_request(selector, build_request(query_id));
                if is_sent {
                    tokio::time::sleep(interval).await;
                    self.0.replicas.send_modify(|replicas| replicas.select_next_replica(selector));
                    selector += 1;
                } else {
                    _ = replicas.changed().await;
                }
            }
        };
        tokio::select! {
            Ok(answer) = answer => answer,
            answer = send_queries => answer,
        }
    }
}
