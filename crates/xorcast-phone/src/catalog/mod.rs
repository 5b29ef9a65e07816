//! The phone's copy of the catalog, for an app's feed.
//!
//! The listing and the posters come from the coordinator, never from the radio or an origin. Both are stored, so they
//! are available offline. Neither is needed to request a clip, and the copy can lag by a few seconds.

mod confirmation;
mod currency;
mod events;
mod expiry;
mod names;
mod posters;
mod replicas;
mod store;
mod synchronization;
mod types;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::stream::{self, Stream};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use xorcast_coding::Listing;
use xorcast_net::get_timestamp;
use xorcast_proto::{ContentId, ListedClip, ListedFile, ListingRevision, ListingSummary, PieceMap, Rendition};

use self::confirmation::ConfirmationRecord;
use self::currency::Currency;
pub(crate) use self::currency::UNAVAILABLE;
pub use self::events::{CatalogEvent, CatalogEvents};
pub(crate) use self::names::is_extension_of;
use self::posters::PosterRequests;
use self::replicas::Replicas;
use self::store::CatalogStore;
pub use self::types::{CatalogClip, CatalogRendition, CatalogSubtitles, Poster, PosterError};
pub use crate::confirmation::Confirmation;
use crate::request::Registry;
use crate::storage::DiskStorage;
use crate::urls::{VersionKey, format_catalog_url, format_poster_url, format_subtitles_url};
use crate::{ClipVersion, PhoneOptions};

/// A replica announces a change to all of its phones within this time too.
const MAX_LISTING_AGE: Duration = Duration::from_secs(4);

/// Cheap to clone. It keeps its last listing after the phone has stopped.
#[derive(Clone)]
pub struct Catalog(Arc<Shared>);

struct Shared {
    state: watch::Sender<State>,
    replicas: watch::Sender<Replicas>,
    poster_requests: PosterRequests,
    currency: Currency,
    /// `state` has a listing that is at least as recent.
    confirmation: watch::Sender<Option<ConfirmationRecord>>,
    /// Counts the [`CatalogEvents`] that exist.
    subscriber_count: watch::Sender<usize>,
    /// Signals that the app has read the listing.
    listing_read: Notify,
    /// The `publication_index` for the content ID in each listed URL that the app has got, where the two differ.
    publications_of_urls: Mutex<BTreeMap<ContentId, u32>>,
    store: CatalogStore,
    storage: Weak<DiskStorage>,
    registry: Arc<Registry>,
}

#[derive(Clone, Default)]
struct State {
    listing: Listing,
    /// The newest summary that `listing` has matched since the start.
    summary: Option<ListingSummary>,
    /// A revision that a majority has confirmed since the start. No earlier listing replaces `listing`.
    committed_revision: Option<ListingRevision>,
    /// See [`Catalog::has_local_expiries`].
    has_local_expiries: bool,
    is_fill_allowed: bool,
    is_stopped: bool,
}

impl Catalog {
    /// Reads the stored listing.
    pub(crate) async fn open(options: &PhoneOptions, storage: &Arc<DiskStorage>, registry: &Arc<Registry>) -> Self {
        let store = CatalogStore::new(options, storage);
        let state = State { listing: store.load_listing().await, ..State::default() };
        Self(Arc::new(Shared {
            confirmation: watch::Sender::new(store.load_confirmation(state.listing.compute_digest()).await),
            state: watch::Sender::new(state),
            replicas: watch::Sender::default(),
            poster_requests: PosterRequests::default(),
            currency: Currency::default(),
            subscriber_count: watch::Sender::default(),
            listing_read: Notify::new(),
            publications_of_urls: Mutex::default(),
            store,
            storage: Arc::downgrade(storage),
            registry: registry.clone(),
        }))
    }

    /// Returns the clips in the order of their IDs, without waiting for the network.
    pub fn list_clips(&self) -> Vec<CatalogClip> {
        self.0.listing_read.notify_one();
        let mut clips: Vec<_> = self.get_listing().list_clips().map(|clip| self.describe_clip(clip)).collect();
        clips.sort_unstable_by(|left, right| left.clip_id.cmp(&right.clip_id));
        clips
    }

    pub fn find_clip(&self, clip_id: &str) -> Option<CatalogClip> {
        self.0.listing_read.notify_one();
        self.find_listed_clip(clip_id).map(|clip| self.describe_clip(clip))
    }

    /// Returns whether the listing has every change that was committed over 4 s before the call, after waiting up to
    /// `timeout` for that. An idle phone cannot know whether it has missed one, so it first asks a coordinator majority.
    pub async fn wait_until_synchronized(&self, timeout: Duration) -> bool {
        let min_time = get_timestamp() - MAX_LISTING_AGE;
        let mut state = self.0.state.subscribe();
        let wait_for_stop = async { drop(state.wait_for(|state| state.is_stopped).await) };
        tokio::select! {
            biased;
            () = self.wait_for_synchronization(min_time) => true,
            _ = tokio::time::timeout(timeout, wait_for_stop) => false,
        }
    }

    /// Returns the changes from now on. To miss none, call it before [`Self::list_clips`].
    pub fn subscribe(&self) -> CatalogEvents {
        CatalogEvents::new(self.clone())
    }

    /// Returns whether the listing shows that `version`, an original, is no longer current. A restore from a backup can
    /// make an earlier version current again. `clip segment` changes only the content ID.
    pub(crate) fn is_outdated(&self, clip_id: &str, version: &ClipVersion) -> bool {
        let state = self.0.state.borrow();
        let is_known = state.summary.is_some_and(|summary| summary.revision.next_content > version.content);
        match state.listing.find_clip(clip_id) {
            Some(clip) if is_known => {
                (clip.version, clip.original.clip_hash, clip.original.content)
                    != (version.version, version.clip_hash, version.content)
            }
            Some(clip) => clip.version > version.version,
            None => is_known,
        }
    }

    /// Returns whether the clip that had `version` is known to have been taken down.
    pub(crate) fn is_taken_down(&self, clip_id: &str, version: &ClipVersion) -> bool {
        self.find_listed_clip(clip_id).is_none_or(|clip| version.version <= clip.taken_down_version)
            && self.is_outdated(clip_id, version)
    }

    /// Returns the listed original of a clip.
    pub(crate) fn find_current_version(&self, clip_id: &str) -> Option<ClipVersion> {
        self.find_listed_clip(clip_id).as_ref().map(describe_original)
    }

    /// Returns the listed original that `key` names, and its clip ID.
    pub(crate) fn find_listed_version(&self, key: VersionKey) -> Option<(String, ClipVersion)> {
        let clip = self.get_listing().list_clips().find(|clip| key.matches(&describe_original(clip)))?;
        let version = describe_original(&clip);
        Some((clip.clip_id, version))
    }

    /// Like [`Self::find_listed_version`], for a listed URL. That outlasts a new layout or new segments, which give its
    /// version another content ID.
    pub(crate) fn find_version_of_url(&self, key: VersionKey) -> Option<(String, ClipVersion)> {
        self.find_listed_version(key).or_else(|| {
            let content = key.content?;
            let publication_index = self.0.publications_of_urls.lock().get(&content).copied().unwrap_or(content.0);
            let is_named = |clip: &ListedClip| {
                clip.publication_index == publication_index && clip.original.clip_hash == key.clip_hash
            };
            let clip = self.get_listing().list_clips().find(is_named)?;
            let version = describe_original(&clip);
            Some((clip.clip_id, version))
        })
    }

    pub(crate) fn watch_subscriber_count(&self) -> watch::Receiver<usize> {
        self.0.subscriber_count.subscribe()
    }

    /// Returns once the app has read the listing since the previous call returned.
    pub(crate) async fn wait_for_read(&self) {
        self.0.listing_read.notified().await;
    }

    /// Yields after each change of the listing or its summary.
    pub(crate) fn watch_changes(&self) -> impl Stream<Item = ()> + use<> {
        stream::unfold(self.0.state.subscribe(), async |mut state| Some((state.changed().await.ok()?, state)))
    }

    pub(crate) fn set_fill_allowed(&self, is_allowed: bool) {
        self.0.state.send_if_modified(|state| std::mem::replace(&mut state.is_fill_allowed, is_allowed) != is_allowed);
    }

    pub(crate) fn is_connected(&self) -> bool {
        self.0.replicas.borrow().count_links() > 0
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.state.borrow().listing.list_clips().next().is_none()
    }

    fn get_listing(&self) -> Listing {
        self.0.state.borrow().listing.clone()
    }

    fn find_listed_clip(&self, clip_id: &str) -> Option<ListedClip> {
        self.0.state.borrow().listing.find_clip(clip_id)
    }

    fn describe_clip(&self, clip: ListedClip) -> CatalogClip {
        let registry = &self.0.registry;
        if clip.original.content.0 != clip.publication_index {
            self.0.publications_of_urls.lock().insert(clip.original.content, clip.publication_index);
        }
        let describe_file = |(rendition, file): (Rendition, &ListedFile)| {
            let (starts_from_cache, cached_share) =
                if registry.has_whole_clip(file.clip_hash) { (true, 1.0) } else { self.measure_cache(file) };
            let (size_bytes, media_type) = (file.size_bytes, file.media_type);
            CatalogRendition { rendition, size_bytes, media_type, starts_from_cache, cached_share }
        };
        let describe_subtitles = |subtitles: &xorcast_proto::ListedSubtitles| CatalogSubtitles {
            language: subtitles.language.clone(),
            url: format_subtitles_url(&registry.gateway_url, &clip.clip_id, clip.version, subtitles),
        };
        let original = describe_file((Rendition::Original, &clip.original));
        let low_rendition = clip.low_rendition.as_ref().map(|file| describe_file((Rendition::Low, file)));
        CatalogClip {
            url: format_catalog_url(&registry.gateway_url, &describe_original(&clip)),
            poster_url: clip.poster.map(|poster| format_poster_url(&registry.gateway_url, &clip.clip_id, &poster.hash)),
            subtitles: clip.subtitles.iter().flatten().map(describe_subtitles).collect(),
            metadata: clip.metadata.and_then(|text| serde_json::from_str(&text).ok()),
            expires_at_unix_s: clip.expires_at.map(|time| time.0 / 1_000_000),
            cached_share: original.cached_share,
            clip_id: clip.clip_id,
            version: clip.version,
            publication_index: clip.publication_index,
            title: clip.title,
            duration: clip.duration,
            size_bytes: original.size_bytes,
            media_type: original.media_type,
            starts_from_cache: original.starts_from_cache,
            renditions: [original].into_iter().chain(low_rendition).collect(),
        }
    }

    /// Returns whether the cache holds the first segment, and its share of the whole file.
    pub(crate) fn measure_cache(&self, file: &ListedFile) -> (bool, f64) {
        let mut missing_counts = file.source_piece_counts.clone();
        let total_count: u32 = missing_counts.iter().sum();
        let Some(storage) = self.0.storage.upgrade().filter(|_| total_count > 0) else { return (false, 0.0) };
        let (mut pieces, piece_map) = (Vec::new(), PieceMap::new(&file.source_piece_counts));
        storage.cache.list_pieces(file.content, &mut pieces);
        for piece in pieces {
            let count = &mut missing_counts[piece_map.locate_piece(piece).0];
            *count = count.saturating_sub(1);
        }
        (missing_counts[0] == 0, 1.0 - f64::from(missing_counts.iter().sum::<u32>()) / f64::from(total_count))
    }
}

fn describe_original(clip: &ListedClip) -> ClipVersion {
    describe_file(clip, &clip.original)
}

pub(crate) fn describe_file(clip: &ListedClip, file: &ListedFile) -> ClipVersion {
    let ListedFile { content, clip_hash, size_bytes, media_type, .. } = *file;
    ClipVersion { content, version: clip.version, clip_hash, size_bytes, media_type }
}
