//! Whether a version is still a clip's current one, for the reads of `/clips/{id}` that make no admission.
//!
//! The listing can lag by seconds, so such a read first asks a replica for the summary of every committed change.
//! Without an answer, the listing and the decisions that the phone's requests have received are all that it knows.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use xorcast_phone_core::RequestEvent;
use xorcast_proto::{CatalogRequest, ListingRevision, RefusalReason};

use super::replicas::Replicas;
use super::{Catalog, State};
use crate::ClipVersion;

/// After this long without an answer, the query is also sent to the next replica.
const QUERY_INTERVAL: Duration = Duration::from_millis(300);
/// It covers the election of a leader.
const SYNCHRONIZATION_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Currency {
    queries: Mutex<BTreeMap<u64, oneshot::Sender<ListingRevision>>>,
    /// The latest version that a request for each clip has been accepted with, or `None` after a takedown.
    decided_versions: Mutex<BTreeMap<String, Option<u32>>>,
}

impl Currency {
    pub fn complete_query(&self, query_id: u64, revision: ListingRevision) {
        _ = self.queries.lock().remove(&query_id).map(|sender| sender.send(revision));
    }

    fn register_query(&self) -> (u64, oneshot::Receiver<ListingRevision>) {
        let (query_id, (sender, receiver)) = (fastrand::u64(..), oneshot::channel());
        let mut queries = self.queries.lock();
        queries.retain(|_, sender| !sender.is_closed());
        queries.insert(query_id, sender);
        (query_id, receiver)
    }
}

impl Catalog {
    /// Waits until the listing has every change that was committed before the call, unless no majority answers in time.
    pub(crate) async fn synchronize_listing(&self) {
        let (query_id, mut answer) = self.0.currency.register_query();
        let synchronization = async {
            while self.0.replicas.borrow().send_request(CatalogRequest::CommittedSummary { query_id }) {
                if let Ok(Ok(revision)) = tokio::time::timeout(QUERY_INTERVAL, &mut answer).await {
                    let is_current = |state: &State| state.summary.is_some_and(|own| own.revision >= revision);
                    return drop(self.0.state.subscribe().wait_for(is_current).await);
                }
                self.0.replicas.send_modify(Replicas::select_next_replica);
            }
        };
        _ = tokio::time::timeout(SYNCHRONIZATION_TIMEOUT, synchronization).await;
    }

    /// Call it before the app learns of `event`.
    pub(crate) fn record_decision(&self, clip_id: &str, event: &RequestEvent) {
        let version = match event {
            RequestEvent::Accepted(accepted) => Some(accepted.clip.version),
            RequestEvent::Refused { reason: RefusalReason::UnknownClip, .. } => None,
            _ => return,
        };
        let is_known = version.is_some() || self.find_listed_clip(clip_id).is_some();
        let mut versions = self.0.currency.decided_versions.lock();
        match versions.get_mut(clip_id) {
            Some(latest) => *latest = version.and(version.max(*latest)),
            None => versions.extend(is_known.then(|| (clip_id.to_owned(), version))),
        }
    }

    /// Returns whether the listing or a request has shown a later version or a takedown of the clip.
    pub(crate) fn is_superseded(&self, clip_id: &str, version: &ClipVersion) -> bool {
        let decision = self.0.currency.decided_versions.lock().get(clip_id).copied();
        decision.is_some_and(|latest| latest.is_none_or(|latest| latest > version.version))
            || self.is_outdated(clip_id, version)
    }
}
