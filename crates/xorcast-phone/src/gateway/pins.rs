//! The versions that the gateway itself keeps between the HTTP requests of a player.
//!
//! A player closes its connection when it pauses, seeks or has read a segment, so the gateway cannot tell when the fan
//! has left a clip. A pin therefore lasts until a timeout, a limit, a takedown or a `DELETE`. The limits evict the least
//! recently read pin, and never one that has a reader.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::stream::{self, StreamExt};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
use xorcast_net::{get_timestamp, sleep_until};
use xorcast_proto::{Geometry, MAX_OFFERS_PER_PHONE, RequestSerial, Timestamp, fits_phone_size_limit};

use crate::request::VersionData;
use crate::urls::VersionKey;
use crate::{Catalog, Clip, ClipVersion};

/// A download of `/clips/{id}` is cancelled this long after its last reader has left. ExoPlayer retries within 2 s.
pub const IDLE_DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(3);
/// Limit on the downloads without a reader, so that swiping leaves the phone's open requests available.
pub const MAX_IDLE_DOWNLOADS: usize = 2;
/// A version is kept this long after its last reader has left, which covers a pause during halftime.
const PIN_TIMEOUT: Duration = Duration::from_secs(30 * 60);
/// The URL of the console's `Completed` event is valid for this long or until its `DELETE`, and then while it is pinned.
pub(crate) const CLIP_RETENTION: Duration = Duration::from_secs(30);
/// The streams of one version count once against the other limits.
const MAX_STREAM_PINS_PER_VERSION: usize = MAX_OFFERS_PER_PHONE;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PinKind {
    /// An open download of `/clips/{id}`. Each read after its end is an admission, so the completed clip is not kept.
    Download,
    /// A version whose listed URL a player has read, or has been redirected to.
    Version,
    /// The console's completed requests for a version. It does not admit the reads of the listed URL.
    Retained,
    /// The same for its plays. Like the stream that an app of the library holds, it lasts through a takedown.
    RetainedPlay,
    /// A request of `/streams/{id}` whose response has ended. Like that response, it lasts through a takedown, and its
    /// download does not count as idle. It has the ID that the stream's URL names.
    Stream(u64),
}

impl PinKind {
    pub const RETAINED_KINDS: [Self; 2] = [Self::Retained, Self::RetainedPlay];

    pub fn is_retained(self) -> bool {
        Self::RETAINED_KINDS.contains(&self)
    }

    fn is_stream(self) -> bool {
        matches!(self, Self::Stream(_))
    }
}

#[derive(Clone)]
pub(super) struct Pin {
    pub kind: PinKind,
    pub clip_id: String,
    pub version: ClipVersion,
    pub data: VersionData,
}

impl Pin {
    fn is_replaced_by(&self, version: ClipVersion, data: &VersionData) -> bool {
        self.version == version && self.data.is_complete() && !self.data.shares_buffer_with(data)
    }

    /// The streams of one version have one pin each, but hold one request.
    fn shares_data_with(&self, other: &Self) -> bool {
        self.kind.is_stream()
            && other.kind.is_stream()
            && (&self.clip_id, self.version) == (&other.clip_id, other.version)
    }
}

/// The pin of an open response of `/streams/{id}`. No timeout, limit or takedown ends it.
pub(super) struct OpenPin {
    /// Its data remains after a replacement, whose download can fail.
    pin: Pin,
    replacement: Mutex<Option<VersionData>>,
}

impl OpenPin {
    /// Returns the pin with the latest data that has not failed.
    pub fn get_current_pin(&self) -> Pin {
        let replacement = self.replacement.lock().clone().filter(|data| data.get_error().is_none());
        Pin { data: replacement.unwrap_or_else(|| self.pin.data.clone()), ..self.pin.clone() }
    }
}

struct Entry {
    /// Each reader has a [`PinGuard`] with a reference.
    pin: Arc<Pin>,
    released_at: Timestamp,
    /// The console's requests that share a [`PinKind::Retained`] pin, and whose URLs have had no `DELETE`.
    request_serials: BTreeSet<RequestSerial>,
}

impl Entry {
    /// Returns `None` while the pin has a reader.
    fn get_expiry(&self) -> Option<Timestamp> {
        let timeout = if self.pin.kind == PinKind::Download { IDLE_DOWNLOAD_TIMEOUT } else { PIN_TIMEOUT };
        (Arc::strong_count(&self.pin) == 1).then(|| self.released_at + timeout)
    }
}

pub(super) struct Pins {
    /// From the least to the most recently used.
    entries: Mutex<Vec<Entry>>,
    open_pins: Mutex<Vec<Weak<OpenPin>>>,
    /// The clips of the console's requests during their [`CLIP_RETENTION`]. No limit evicts them.
    pub recent_clips: Mutex<BTreeMap<RequestSerial, Clip>>,
    piece_bytes: u64,
    insertions: Notify,
    releases: Notify,
}

/// Marks a pin as being read.
pub(super) struct PinGuard {
    pin: Option<Arc<Pin>>,
    pins: Arc<Pins>,
}

impl Drop for PinGuard {
    fn drop(&mut self) {
        let (pin, mut entries) =
            (self.pin.take().expect("only the destructor takes the pin"), self.pins.entries.lock());
        if let Some(index) = entries.iter().position(|entry| Arc::ptr_eq(&entry.pin, &pin)) {
            let request_serials = entries.remove(index).request_serials;
            entries.push(Entry { pin, released_at: get_timestamp(), request_serials });
            self.pins.releases.notify_one();
        }
    }
}

impl Pins {
    pub fn new(geometry: Geometry) -> Self {
        Self {
            entries: Mutex::default(),
            open_pins: Mutex::default(),
            recent_clips: Mutex::default(),
            piece_bytes: geometry.piece_bytes(),
            insertions: Notify::new(),
            releases: Notify::new(),
        }
    }

    /// Also returns the pins' data, which the caller must drop after the guard. Dropping an open request locks the
    /// phone's state, and [`Self::release_retained_pin`] takes the two locks in the other order.
    fn lock_entries(&self) -> (Vec<VersionData>, MutexGuard<'_, Vec<Entry>>) {
        let entries = self.entries.lock();
        (entries.iter().map(|entry| entry.pin.data.clone()).collect(), entries)
    }

    /// Releases the least recently used pin of the console that holds a file and has been idle for [`CLIP_RETENTION`].
    /// Returns whether there was one.
    pub fn release_retained_pin(&self, now: Timestamp) -> bool {
        let mut entries = self.entries.lock();
        let is_releasable = |entry: &Entry| {
            let Pin { kind, data, .. } = &*entry.pin;
            kind.is_retained()
                && entry.get_expiry().is_some()
                && entry.released_at + CLIP_RETENTION <= now
                && data.is_complete()
                && data.get_buffer().is_some_and(|buffer| buffer.occupies_storage())
                && !entries.iter().any(|other| !other.pin.kind.is_retained() && other.pin.data.shares_buffer_with(data))
        };
        entries.iter().position(is_releasable).map(|index| entries.remove(index)).is_some()
    }

    /// Adds `pin`, unless its version has an intact pin of its kind.
    pub fn acquire_pin(self: &Arc<Self>, pin: Pin) -> PinGuard {
        self.acquire_pin_for_request(pin, None)
    }

    /// Like [`Self::acquire_pin`]. The pin then outlasts [`Self::release_request`] of any request other than `serial`.
    pub fn acquire_pin_for_request(self: &Arc<Self>, mut pin: Pin, serial: Option<RequestSerial>) -> PinGuard {
        let _new_data = pin.data.clone();
        let (_data, mut entries) = self.lock_entries();
        let mut intact_pins = entries.iter().map(|entry| &entry.pin).filter(|other| other.data.get_error().is_none());
        // Each play has its own position and booking.
        let is_play = |pin: &Pin| matches!(&pin.data, VersionData::Request(request) if request.is_open_play());
        if let Some(other) = intact_pins.find(|other| other.shares_data_with(&pin) && !is_play(other) && !is_play(&pin))
        {
            pin.data = other.data.clone();
        }
        let is_equivalent = |Entry { pin: other, .. }: &Entry| {
            (other.kind, &other.clip_id, other.version) == (pin.kind, &pin.clip_id, pin.version)
                && other.data.get_error().is_none()
        };
        let index = entries.iter().position(is_equivalent).unwrap_or_else(|| {
            entries.push(Entry { pin: Arc::new(pin), released_at: get_timestamp(), request_serials: BTreeSet::new() });
            self.insertions.notify_one();
            entries.len() - 1
        });
        entries[index].request_serials.extend(serial);
        PinGuard { pin: Some(entries[index].pin.clone()), pins: self.clone() }
    }

    /// Makes [`Self::replace_data`] apply to `pin` until the result is dropped.
    pub fn register_open_pin(&self, pin: Pin) -> Arc<OpenPin> {
        let (open_pin, mut open_pins) =
            (Arc::new(OpenPin { pin, replacement: Mutex::default() }), self.open_pins.lock());
        open_pins.retain(|other| other.strong_count() > 0);
        open_pins.push(Arc::downgrade(&open_pin));
        open_pin
    }

    /// Makes the pins of `version` hold `data` instead of another copy, which can be damaged.
    pub fn replace_data(&self, version: ClipVersion, data: &VersionData) {
        // Dropping a request locks the phone's state, so none is dropped under these locks.
        let open_pins = self.open_pins.lock().clone();
        for open_pin in open_pins.iter().filter_map(Weak::upgrade) {
            if open_pin.get_current_pin().is_replaced_by(version, data) {
                let _previous_data = open_pin.replacement.lock().replace(data.clone());
            }
        }
        for entry in self.entries.lock().iter_mut() {
            if entry.pin.is_replaced_by(version, data) {
                let pin = Arc::new(Pin { data: data.clone(), ..Pin::clone(&entry.pin) });
                (entry.pin, entry.released_at) = (pin, get_timestamp());
            }
        }
        self.releases.notify_one();
    }

    pub fn find_pin(&self, kind: PinKind, key: VersionKey) -> Option<Pin> {
        let entries = self.entries.lock();
        let mut pins = entries.iter().map(|entry| &*entry.pin);
        pins.find(|pin| pin.kind == kind && key.matches(&pin.version) && pin.data.get_error().is_none()).cloned()
    }

    pub fn release_pins(&self, key: VersionKey, is_released: impl Fn(PinKind) -> bool) {
        let (_data, mut entries) = self.lock_entries();
        entries.retain(|Entry { pin, .. }| !(key.matches(&pin.version) && is_released(pin.kind)));
    }

    /// Ends the retention of the console's request `serial`, and releases its pin unless another request shares it.
    pub fn release_request(&self, key: VersionKey, serial: RequestSerial) {
        self.recent_clips.lock().remove(&serial);
        let (_data, mut entries) = self.lock_entries();
        entries.retain_mut(|Entry { pin, request_serials, .. }| {
            if !pin.kind.is_retained() || !key.matches(&pin.version) {
                return true;
            }
            request_serials.remove(&serial);
            !request_serials.is_empty()
        });
    }

    /// Runs until the future is dropped.
    pub async fn run_eviction(&self, catalog: Option<&Catalog>) {
        let mut catalog_changes = pin!(stream::iter(catalog.map(Catalog::watch_changes)).flatten().fuse());
        loop {
            let expiry = self.evict_pins();
            tokio::select! {
                () = self.releases.notified() => continue,
                () = sleep_until(expiry) => continue,
                () = self.insertions.notified() => {}
                Some(()) = catalog_changes.next() => {}
            }
            self.apply_takedowns(|pin| {
                catalog.is_some_and(|catalog| catalog.is_taken_down(&pin.clip_id, &pin.version))
            });
        }
    }

    pub fn apply_takedowns(&self, is_taken_down: impl Fn(&Pin) -> bool) {
        let (_data, mut entries) = self.lock_entries();
        entries.retain(|Entry { pin, .. }| {
            pin.kind.is_stream() || pin.kind == PinKind::RetainedPlay || !is_taken_down(pin)
        });
    }

    /// Applies the timeouts and the limits, which are those of the clips that a phone keeps. Returns the next expiry.
    fn evict_pins(&self) -> Option<Timestamp> {
        let (now, (_data, mut entries)) = (get_timestamp(), self.lock_entries());
        let (mut idle_download_count, mut piece_counts) = (0, Vec::new());
        let mut retained_pins = Vec::<Pin>::new();
        entries.reverse();
        entries.retain(|entry| {
            let (pin, Some(expiry)) = (&entry.pin, entry.get_expiry()) else { return true };
            let is_downloading = pin.data.is_downloading();
            if expiry <= now || pin.data.get_error().is_some() || (pin.kind == PinKind::Download && !is_downloading) {
                return false;
            }
            if retained_pins.iter().filter(|other| other.shares_data_with(pin)).count() >= MAX_STREAM_PINS_PER_VERSION {
                return false;
            }
            let mut sharing_pins =
                retained_pins.iter().filter(|other| other.data.shares_buffer_with(&pin.data)).peekable();
            let is_size_counted = sharing_pins.peek().is_some();
            if is_downloading && !pin.kind.is_stream() && sharing_pins.all(|other| other.kind.is_stream()) {
                idle_download_count += 1;
                if idle_download_count > MAX_IDLE_DOWNLOADS {
                    return false;
                }
            }
            piece_counts.extend((!is_size_counted).then(|| pin.version.size_bytes.div_ceil(self.piece_bytes) as u32));
            let is_within_limits = is_size_counted
                || (piece_counts.len() <= MAX_OFFERS_PER_PHONE && fits_phone_size_limit(piece_counts.iter().copied()));
            retained_pins.extend(is_within_limits.then(|| Pin::clone(pin)));
            is_within_limits
        });
        entries.reverse();
        entries.iter().filter_map(Entry::get_expiry).min()
    }
}

#[cfg(test)]
mod tests {
    use xorcast_proto::ContentId;

    use super::*;

    /// journal/bugs/console-clips-exhaust-disk-reserve.md
    #[test]
    fn full_disk_releases_only_the_idle_console_pins_that_hold_a_file() {
        let (directory, size_bytes) = (tempfile::tempdir().unwrap(), 5 << 20);
        let pins = Arc::new(Pins::new(Geometry::for_clip_size(size_bytes)));
        let acquire_pin = |content, kind, size_bytes| {
            let (content, media_type) = (ContentId(content), Default::default());
            let version = ClipVersion { content, version: 1, clip_hash: [0; 32], size_bytes, media_type };
            let data = VersionData::Buffer(crate::create_buffer(directory.path(), size_bytes).unwrap(), None);
            pins.acquire_pin(Pin { kind, clip_id: String::new(), version, data })
        };
        let _reader = acquire_pin(0, PinKind::Retained, size_bytes);
        acquire_pin(1, PinKind::Version, size_bytes);
        acquire_pin(2, PinKind::Retained, 1);
        acquire_pin(3, PinKind::Retained, size_bytes);
        acquire_pin(4, PinKind::Retained, size_bytes);
        assert!(!pins.release_retained_pin(get_timestamp()));
        let now = get_timestamp() + CLIP_RETENTION;
        assert!(pins.release_retained_pin(now));
        assert_eq!(Vec::from_iter(pins.entries.lock().iter().map(|entry| entry.pin.version.content.0)), [0, 1, 2, 4]);
        assert_eq!([(); 2].map(|()| pins.release_retained_pin(now)), [true, false]);
    }

    /// journal/bugs/console-clips-exhaust-disk-reserve.md
    #[tokio::test]
    async fn storage_of_a_phone_releases_the_pins_of_its_gateway() {
        let (directory, size_bytes) = (tempfile::tempdir().unwrap(), 5 << 20);
        let phone = crate::Phone::start(crate::PhoneOptions::new_offline(directory.path())).await.unwrap();
        let (content, media_type) = (ContentId(0), Default::default());
        let version = ClipVersion { content, version: 1, clip_hash: [0; 32], size_bytes, media_type };
        let data = VersionData::Buffer(crate::create_buffer(directory.path(), size_bytes).unwrap(), None);
        let pin = Arc::new(Pin { kind: PinKind::Retained, clip_id: String::new(), version, data });
        let entries = &phone.driver.gateway.pins.entries;
        entries.lock().push(Entry { pin, released_at: Timestamp(0), request_serials: BTreeSet::new() });
        assert!(xorcast_phone_core::Storage::release_clip(&*phone.driver.storage));
        assert!(entries.lock().is_empty());
    }
}
