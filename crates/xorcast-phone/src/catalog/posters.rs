//! Fetches posters: all of them while the phone may fill outside a match, and otherwise those that the app asks for.
//! Subtitles are stored, fetched and counted as posters are.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::Instant;
use xorcast_coding::hash_bytes;
use xorcast_proto::{CatalogRequest, Hash, ListedPoster, MAX_POSTER_BYTES};

use super::replicas::RESPONSE_TIMEOUT;
use super::store::PosterLimits;
use super::{Catalog, Poster, PosterError, State};

/// Posters share a connection with the planner's orders, which wait behind at most this many bytes.
const MAX_IN_FLIGHT_BYTES: usize = 4 * MAX_POSTER_BYTES;
/// Keeps the requests at half of a replica's rate limit for one phone, which would delay all of its messages.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_millis(4);
/// A read tries each connected replica, and gives up only after this many attempts.
const MIN_ATTEMPT_COUNT: usize = 3;
const DOWNLINK_POLL_INTERVAL: Duration = Duration::from_millis(20);
const PREFETCH_RETRY_INTERVAL: Duration = Duration::from_secs(30);

pub(super) struct PosterRequests {
    receivers: Mutex<BTreeMap<Hash, Vec<oneshot::Sender<Bytes>>>>,
    in_flight_bytes: Arc<Semaphore>,
    next_request_at: Mutex<Instant>,
    /// Returns whether the link has room for this many bytes now, and takes that room.
    try_reserve_downlink: OnceLock<Box<dyn Fn(u64) -> bool + Send + Sync>>,
}

impl Default for PosterRequests {
    fn default() -> Self {
        Self {
            receivers: Mutex::default(),
            in_flight_bytes: Semaphore::new(MAX_IN_FLIGHT_BYTES).into(),
            next_request_at: Mutex::new(Instant::now()),
            try_reserve_downlink: OnceLock::new(),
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
        Ok(Some(Poster { media_type: poster.media_type, data: self.get_attachment(poster).await? }))
    }

    /// Returns a WebVTT file, or `None` unless the listing has the clip, with subtitles in `language`.
    pub async fn get_subtitles(&self, clip_id: &str, language: &str) -> Result<Option<Bytes>, PosterError> {
        let mut files = self.find_listed_clip(clip_id).and_then(|clip| clip.subtitles).into_iter().flatten();
        let Some(subtitles) = files.find(|file| file.language.eq_ignore_ascii_case(language)) else { return Ok(None) };
        self.get_attachment(subtitles.file).await.map(Some)
    }

    async fn get_attachment(&self, file: ListedPoster) -> Result<Bytes, PosterError> {
        if let Some(data) = self.0.store.load_poster(file.hash).await {
            return Ok(data);
        }
        let data = self.fetch_poster(file).await?;
        _ = self.0.store.save_poster(file.hash, data.clone()).await;
        Ok(data)
    }

    /// Makes each request for a poster wait until `try_reserve_downlink` accepts its size.
    pub(crate) fn set_downlink_limit(&self, try_reserve_downlink: impl Fn(u64) -> bool + Send + Sync + 'static) {
        self.0.poster_requests.try_reserve_downlink.get_or_init(|| Box::new(try_reserve_downlink));
    }

    /// Returns the part of the quota that the listing's posters take.
    pub(crate) fn count_reserved_bytes(&self) -> u64 {
        self.list_posters().iter().map(|poster| u64::from(poster.size_bytes)).sum()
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
        self.get_listing().list_clips().flat_map(xorcast_proto::ListedClip::list_attachments).collect()
    }

    async fn fetch_poster(&self, poster: ListedPoster) -> Result<Bytes, PosterError> {
        let requests = &self.0.poster_requests;
        let size_bytes = poster.size_bytes.min(MAX_POSTER_BYTES as u32);
        let permit = Arc::new(requests.in_flight_bytes.clone().acquire_many_owned(size_bytes).await);
        while requests.try_reserve_downlink.get().is_some_and(|try_reserve| !try_reserve(size_bytes.into())) {
            tokio::time::sleep(DOWNLINK_POLL_INTERVAL).await;
        }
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
    use xorcast_coding::{build_manifest, hash_encoding};
    use xorcast_net::{MessageReader, split_stream};
    use xorcast_phone_core::Output;
    use xorcast_proto::{
        Acceptance, Accepted, CellId, ContentId, CoordinatorMessage, Epoch, Grant, GrantSerial, MediaType, PhoneId,
        PhoneMessage, Priority, ReplicaIndex, RequestId, RequestSerial,
    };

    use super::*;
    use crate::PhoneOptions;
    use crate::driver::Driver;
    use crate::request::Registry;
    use crate::storage::DiskStorage;

    const POSTER: ListedPoster = ListedPoster { hash: [1; 32], size_bytes: 1000, media_type: MediaType::Jpeg };

    /// Returns the replica's end of the connection.
    fn connect_replica(catalog: &Catalog) -> MessageReader {
        let (phone_stream, replica_stream) = tokio::io::duplex(1024);
        let ((_, writer), (reader, _)) = (split_stream(phone_stream, 1024), split_stream(replica_stream, 1024));
        catalog.set_replica_sender(ReplicaIndex(0), Some(writer.spawn_sender(1024)));
        reader
    }

    /// Starts to fetch [`POSTER`], and abandons that when a replica has received the request.
    async fn abandon_fetch() -> Catalog {
        let directory = tempfile::tempdir().unwrap();
        let options = PhoneOptions::new_offline(directory.path());
        let storage =
            Arc::new(DiskStorage::open(directory.path(), xorcast_proto::PhoneId(1), 1024, String::new()).unwrap().0);
        let catalog = Catalog::open(&options, &storage, &Arc::new(Registry::new(String::new()))).await;
        let mut reader = connect_replica(&catalog);
        tokio::select! {
            biased;
            message = reader.receive::<PhoneMessage>() => {
                assert_eq!(message.unwrap(), PhoneMessage::Catalog(CatalogRequest::Poster(POSTER.hash)));
            }
            result = catalog.fetch_poster(POSTER) => panic!("the fetch has ended with {result:?}"),
        }
        catalog
    }

    /// journal/bugs/posters-delay-accepted-request.md
    #[tokio::test]
    async fn abandoned_poster_counts_as_in_flight_until_its_response() {
        let catalog = abandon_fetch().await;
        let requests = &catalog.0.poster_requests;
        assert_eq!(requests.in_flight_bytes.available_permits(), MAX_IN_FLIGHT_BYTES - POSTER.size_bytes as usize);
        requests.complete_requests(POSTER.hash, None);
        let all_permits = requests.in_flight_bytes.acquire_many(MAX_IN_FLIGHT_BYTES as u32);
        drop(tokio::time::timeout(Duration::from_secs(60), all_permits).await.expect("the permit is still held"));
    }

    /// Returns the driver of a phone that has an accepted request with an open fetch, of which no byte has arrived.
    /// The phone's tasks have ended, so no timeout changes that state.
    async fn start_fetch(directory: &std::path::Path, clip_bytes: usize) -> Arc<Driver> {
        let (options, setup) = PhoneOptions::new_offline_with_setup(directory);
        let driver = crate::Phone::start(options).await.unwrap().driver.clone();
        driver.catalog.0.state.subscribe().wait_for(|state| state.is_stopped).await.unwrap();
        let manifest = build_manifest(&vec![0; clip_bytes], setup.config.venue.geometry, None).unwrap();
        let (encoding_hash, piece_count) = (hash_encoding(&manifest), manifest.source_piece_count);
        let (phone, serial, content, replica) = (PhoneId(1), RequestSerial(1), ContentId(1), ReplicaIndex(0));
        let (key, request) = (&setup.coordinator.signing_key, RequestId { phone, serial });
        driver.update_delivery(|delivery, now, outputs| {
            let deadline = now + setup.config.venue.get_deadline();
            let rendition = Default::default();
            let acceptance = Acceptance {
                request,
                content,
                version: 1,
                rendition,
                encoding_hash,
                deadline,
                has_peering: false,
                play: None,
            };
            let accepted = Accepted {
                acceptance: key.sign(acceptance),
                manifest: Arc::new(setup.origin.signing_key.sign(manifest)),
                media_type: Default::default(),
                offer_piece_count: 0,
                admitted_deficit: piece_count,
            };
            let (grant_serial, priority) = (GrantSerial(1), Priority::Rescue);
            let grant = Grant { phone, serial: grant_serial, content, encoding_hash, piece_count, priority, deadline };
            let epoch = Epoch { counter: Epoch::get_min_counter(now), replica };
            delivery.handle_replica_connected(now, replica, outputs);
            delivery.request_clip(now, serial, "goal".to_owned(), false, outputs);
            for message in [
                CoordinatorMessage::Announce { cell: CellId(0), epoch, sent_at: now },
                CoordinatorMessage::Accepted(Box::new(accepted)),
                CoordinatorMessage::Fetch {
                    grant: Box::new(key.sign(grant)),
                    pieces: (0..piece_count).map(|piece| piece as _).collect(),
                },
            ] {
                delivery.handle_coordinator_message(now, replica, message, outputs);
            }
            assert!(outputs.iter().any(|output| matches!(output, Output::SendToOrigin { .. })), "expected a fetch");
        });
        driver
    }

    /// journal/bugs/posters-delay-accepted-request.md
    #[tokio::test]
    async fn posters_leave_the_link_to_an_accepted_request() {
        assert!(!are_all_posters_fetched(true).await, "the posters have taken the link from an accepted request");
    }

    /// Until its first bytes have measured the link, a fetch can be waiting at a busy origin, so the first poster starts.
    #[tokio::test]
    async fn posters_leave_a_link_that_was_not_measured_to_an_accepted_request() {
        assert!(!are_all_posters_fetched(false).await, "the posters have taken the link from an accepted request");
    }

    /// Unless the link `is_measured`, the fetch's first bytes arrive with the first poster.
    async fn are_all_posters_fetched(is_measured: bool) -> bool {
        const POSTER_COUNT: usize = 16;
        let (directory, data) = (tempfile::tempdir().unwrap(), Bytes::from(vec![0; MAX_POSTER_BYTES]));
        let driver = start_fetch(directory.path(), POSTER_COUNT * data.len()).await;
        // The clip needs 12 s of this link.
        let record_transfer = || {
            driver.update_delivery(|delivery, now, outputs| {
                delivery.record_transfer(now, (POSTER_COUNT * data.len()) as u64, Duration::from_secs(12), outputs)
            })
        };
        is_measured.then(record_transfer);
        let mut has_answered = false;
        let catalog = &driver.catalog;
        let poster = ListedPoster { hash: hash_bytes(&data), size_bytes: data.len() as u32, ..POSTER };
        let mut reader = connect_replica(catalog);
        let answer_requests = async {
            while reader.receive::<PhoneMessage>().await.is_ok() {
                (!std::mem::replace(&mut has_answered, true) && !is_measured).then(record_transfer);
                catalog.0.poster_requests.complete_requests(poster.hash, Some(data.clone()));
            }
        };
        let fetch_posters = futures_util::future::try_join_all((0..POSTER_COUNT).map(|_| catalog.fetch_poster(poster)));
        // The posters have as many bytes as the clip.
        let are_all_fetched = tokio::select! {
            result = tokio::time::timeout(Duration::from_secs(15), fetch_posters) => matches!(result, Ok(Ok(_))),
            () = answer_requests => panic!("the replica's connection has ended"),
        };
        assert!(has_answered, "expected a request for a poster");
        are_all_fetched
    }
}
