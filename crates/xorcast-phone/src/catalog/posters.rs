//! Fetches posters: all of them while the phone may fill outside a match, and otherwise those that the app asks for.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::Instant;
use xorcast_coding::hash_bytes;
use xorcast_proto::{CatalogRequest, Hash, ListedPoster, MAX_POSTER_BYTES};

use super::store::PosterLimits;
use super::synchronization::RESPONSE_TIMEOUT;
use super::{Catalog, Poster, PosterError, State};

/// Posters share a connection with the planner's orders, which wait behind at most this many bytes.
const MAX_IN_FLIGHT_BYTES: usize = 4 * MAX_POSTER_BYTES;
/// Keeps the requests at half of a replica's rate limit for one phone, which would delay all of its messages.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_millis(4);
/// A read tries each connected replica, and gives up only after this many attempts.
const MIN_ATTEMPT_COUNT: usize = 3;
/// A poster that yields to an accepted request tests at this interval whether it still must.
const DOWNLINK_POLL_INTERVAL: Duration = Duration::from_millis(20);
const PREFETCH_RETRY_INTERVAL: Duration = Duration::from_secs(30);
/// The storage for posters is reserved in these steps, so that few changes of the catalog change the cache's quota.
const RESERVATION_STEP_BYTES: u64 = 1 << 20;

pub(super) struct PosterRequests {
    receivers: Mutex<BTreeMap<Hash, Vec<oneshot::Sender<Bytes>>>>,
    in_flight_bytes: Arc<Semaphore>,
    next_request_at: Mutex<Instant>,
    is_downlink_needed: OnceLock<Box<dyn Fn() -> bool + Send + Sync>>,
}

impl Default for PosterRequests {
    fn default() -> Self {
        Self {
            receivers: Mutex::default(),
            in_flight_bytes: Semaphore::new(MAX_IN_FLIGHT_BYTES).into(),
            next_request_at: Mutex::new(Instant::now()),
            is_downlink_needed: OnceLock::new(),
        }
    }
}

impl PosterRequests {
    pub fn complete_requests(&self, hash: Hash, data: Option<Bytes>) {
        let receivers = self.receivers.lock().remove(&hash).unwrap_or_default();
        if let Some(data) = data.filter(|data| hash_bytes(data) == hash) {
            receivers.into_iter().for_each(|receiver| _ = receiver.send(data.clone()));
        }
    }

    async fn register_request(&self, hash: Hash) -> oneshot::Receiver<Bytes> {
        while self.is_downlink_needed.get().is_some_and(|is_needed| is_needed()) {
            tokio::time::sleep(DOWNLINK_POLL_INTERVAL).await;
        }
        let request_at = {
            let mut next_request_at = self.next_request_at.lock();
            let request_at = Instant::now().max(*next_request_at);
            *next_request_at = request_at + MIN_REQUEST_INTERVAL;
            request_at
        };
        tokio::time::sleep_until(request_at).await;
        let ((sender, receiver), mut receivers) = (oneshot::channel(), self.receivers.lock());
        receivers.retain(|_, senders| senders.iter().any(|sender| !sender.is_closed()));
        receivers.entry(hash).or_default().push(sender);
        receiver
    }
}

impl Catalog {
    /// Returns `None` unless the listing has the clip, with a poster.
    pub async fn get_poster(&self, clip_id: &str) -> Result<Option<Poster>, PosterError> {
        let Some(poster) = self.find_listed_clip(clip_id).and_then(|clip| clip.poster) else { return Ok(None) };
        let data = match self.0.store.load_poster(poster.hash).await {
            Some(data) => data,
            None => {
                let data = self.fetch_poster(poster).await?;
                _ = self.0.store.save_poster(poster.hash, data.clone()).await;
                data
            }
        };
        Ok(Some(Poster { media_type: poster.media_type, data }))
    }

    /// No poster is requested while `is_downlink_needed` returns `true`.
    pub(crate) fn set_downlink_condition(&self, is_downlink_needed: impl Fn() -> bool + Send + Sync + 'static) {
        self.0.poster_requests.is_downlink_needed.get_or_init(|| Box::new(is_downlink_needed));
    }

    /// Returns the part of the quota that the listing's posters take.
    pub(crate) fn count_reserved_bytes(&self) -> u64 {
        let total_bytes: u64 = self.list_posters().iter().map(|poster| u64::from(poster.size_bytes)).sum();
        total_bytes.next_multiple_of(RESERVATION_STEP_BYTES)
    }

    /// Posters may use `available_bytes`. Those that are stored can also stay within `reserved_bytes`.
    pub(crate) fn set_poster_limits(&self, available_bytes: u64, reserved_bytes: u64) {
        let limits = PosterLimits { available_bytes, retained_bytes: available_bytes.max(reserved_bytes) };
        self.0.store.poster_limits.send_if_modified(|current| std::mem::replace(current, limits) != limits);
    }

    /// Returns when the stored posters fit the limits.
    pub(crate) async fn trim_posters(&self) {
        self.0.store.trim_posters().await;
    }

    pub(super) async fn enforce_poster_limits(&self) {
        let mut limits = self.0.store.poster_limits.subscribe();
        loop {
            self.trim_posters().await;
            _ = limits.changed().await;
        }
    }

    pub(super) async fn prefetch_posters(&self) {
        let (mut state, mut limits) = (self.0.state.subscribe(), self.0.store.poster_limits.subscribe());
        loop {
            let may_prefetch = state.borrow_and_update().may_prefetch();
            let has_failed = may_prefetch && self.fetch_missing_posters().await.is_none();
            tokio::select! {
                _ = state.changed() => {}
                _ = limits.changed() => {}
                () = tokio::time::sleep(PREFETCH_RETRY_INTERVAL), if has_failed => {}
            }
        }
    }

    /// Returns `None` if it stopped before the last poster.
    async fn fetch_missing_posters(&self) -> Option<()> {
        for poster in self.list_posters() {
            if !self.0.store.has_poster(poster).await {
                self.0.state.borrow().may_prefetch().then_some(())?;
                self.0.store.has_poster_space(poster).await.then_some(())?;
                self.0.store.save_poster(poster.hash, self.fetch_poster(poster).await.ok()?).await.ok()?;
            }
        }
        Some(())
    }

    fn list_posters(&self) -> Vec<ListedPoster> {
        self.get_listing().list_clips().filter_map(|clip| clip.poster).collect()
    }

    async fn fetch_poster(&self, poster: ListedPoster) -> Result<Bytes, PosterError> {
        let requests = &self.0.poster_requests;
        let size_bytes = poster.size_bytes.min(MAX_POSTER_BYTES as u32);
        let permit = Arc::new(requests.in_flight_bytes.clone().acquire_many_owned(size_bytes).await);
        let attempt_count = self.0.replicas.borrow().count_links().max(MIN_ATTEMPT_COUNT);
        let first_selector = self.0.replicas.borrow().get_selector();
        for selector in first_selector..first_selector + attempt_count {
            let response = requests.register_request(poster.hash).await;
            if !self.0.replicas.borrow().send_request(selector, CatalogRequest::Poster(poster.hash)) {
                break;
            }
            // The response is in flight even if the app abandons its read.
            let (catalog, permit) = (self.clone(), permit.clone());
            let attempt = tokio::spawn(async move {
                let _permit = permit;
                let data = tokio::time::timeout(RESPONSE_TIMEOUT, response).await.ok().and_then(Result::ok);
                if data.is_none() {
                    catalog.0.replicas.send_modify(|replicas| replicas.select_next_replica(selector));
                }
                data
            });
            if let Ok(Some(data)) = attempt.await {
                return Ok(data);
            }
        }
        Err(PosterError)
    }
}

impl State {
    fn may_prefetch(&self) -> bool {
        self.is_fill_allowed && self.summary.is_some_and(|summary| !summary.is_live)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use xorcast_net::split_stream;
    use xorcast_proto::{MediaType, PhoneMessage, ReplicaIndex};

    use super::*;
    use crate::PhoneOptions;
    use crate::request::Registry;
    use crate::storage::DiskStorage;

    const POSTER: ListedPoster = ListedPoster { hash: [1; 32], size_bytes: 1000, media_type: MediaType::Jpeg };

    /// Starts to fetch [`POSTER`], and abandons that when a replica has received the request.
    async fn abandon_fetch(is_downlink_needed: impl Fn() -> bool + Send + Sync + 'static) -> Catalog {
        let directory = tempfile::tempdir().unwrap();
        let options = PhoneOptions::new_offline(directory.path());
        let storage = Arc::new(DiskStorage::open(directory.path(), 1024, String::new()).unwrap().0);
        let catalog = Catalog::open(&options, &storage, &Arc::new(Registry::new(String::new()))).await;
        catalog.set_downlink_condition(is_downlink_needed);
        let (phone_stream, replica_stream) = tokio::io::duplex(1024);
        let ((_, writer), (mut reader, _)) = (split_stream(phone_stream, 1024), split_stream(replica_stream, 1024));
        catalog.set_replica_sender(ReplicaIndex(0), Some(writer.spawn_sender(1024)));
        tokio::select! {
            biased;
            message = reader.receive::<PhoneMessage>() => {
                assert_eq!(message.unwrap(), PhoneMessage::Catalog(CatalogRequest::Poster(POSTER.hash)));
            }
            result = catalog.fetch_poster(POSTER) => panic!("the fetch has ended with {result:?}"),
        }
        catalog
    }

    /// journal/bug-posters-delay-accepted-request.md
    #[tokio::test]
    async fn poster_is_requested_only_after_the_downlink_is_free() {
        let call_count = Arc::new(AtomicUsize::new(0));
        let counter = call_count.clone();
        abandon_fetch(move || counter.fetch_add(1, Ordering::Relaxed) < 3).await;
        assert!(call_count.load(Ordering::Relaxed) > 3, "the poster was requested while the downlink was needed");
    }

    /// journal/bug-posters-delay-accepted-request.md
    #[tokio::test]
    async fn abandoned_poster_counts_as_in_flight_until_its_response() {
        let catalog = abandon_fetch(|| false).await;
        let requests = &catalog.0.poster_requests;
        assert_eq!(requests.in_flight_bytes.available_permits(), MAX_IN_FLIGHT_BYTES - POSTER.size_bytes as usize);
        requests.complete_requests(POSTER.hash, None);
        let all_permits = requests.in_flight_bytes.acquire_many(MAX_IN_FLIGHT_BYTES as u32);
        drop(tokio::time::timeout(Duration::from_secs(60), all_permits).await.expect("the permit is still held"));
    }
}
