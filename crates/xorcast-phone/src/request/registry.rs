//! Finds the bytes of a clip version among the phone's requests and completed clips. It keeps none of them alive.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use xorcast_phone_core::{BookingState, Buffer, ClipVersion, CompletedClip, DownloadError};
use xorcast_proto::{Hash, Rendition};

use super::clip::Clip;
use super::handle::{RequestHandle, RequestState};
use super::owner::Owner;
use crate::buffer::read_buffer;
use crate::error::RequestError;
use crate::urls::{VersionKey, format_version_url};

/// A strong reference to the bytes of one version.
#[derive(Clone)]
pub(crate) enum VersionData {
    /// With the clip's duration.
    Buffer(Arc<dyn Buffer>, Option<Duration>),
    /// The request has been accepted.
    Request(Arc<RequestHandle>),
}

impl VersionData {
    /// Waits until the first byte of `range` is verified.
    pub async fn read_bytes(&self, range: Range<u64>, max_bytes: usize) -> Result<Vec<u8>, RequestError> {
        match self {
            Self::Buffer(buffer, _) => {
                Ok(read_buffer(buffer.clone(), range, max_bytes).await.map_err(DownloadError::from)?)
            }
            Self::Request(request) => request.read_bytes(range, max_bytes).await,
        }
    }

    /// Returns whether a read at `offset` waits for no download.
    pub fn has_byte(&self, offset: u64) -> bool {
        let Self::Request(request) = self else { return true };
        let state = request.state.borrow();
        state.result.is_some() || state.find_readable_range(offset).is_some()
    }

    pub fn get_duration(&self) -> Option<Duration> {
        match self {
            Self::Buffer(_, duration) => *duration,
            Self::Request(request) => request.state.borrow().get_duration(),
        }
    }

    /// Concurrent or repeated requests of one version have one download, and so one buffer.
    pub fn shares_buffer_with(&self, other: &Self) -> bool {
        self.get_buffer().zip(other.get_buffer()).is_some_and(|(own, other)| Arc::ptr_eq(&own, &other))
    }

    pub fn get_buffer(&self) -> Option<Arc<dyn Buffer>> {
        match self {
            Self::Buffer(buffer, _) => Some(buffer.clone()),
            Self::Request(request) => match &*request.state.borrow() {
                RequestState { result: Some(Ok(clip)), .. } => Some(clip.buffer.clone()),
                state => Some(state.acceptance.as_ref()?.buffer.clone()),
            },
        }
    }

    pub fn is_downloading(&self) -> bool {
        matches!(self, Self::Request(request) if request.is_open())
    }

    pub fn is_complete(&self) -> bool {
        !self.is_downloading() && self.get_error().is_none()
    }

    /// An offline play has no deadline, so it precedes only a failed request and a play that has lost its booking.
    fn rank_as_source(&self) -> impl Ord + use<> {
        (self.get_error().is_none(), !self.has_booking_refusal(), !self.is_offline_play())
    }

    fn is_offline_play(&self) -> bool {
        matches!(self, Self::Request(request) if request.state.borrow().confirmation.is_some())
    }

    pub fn has_booking_refusal(&self) -> bool {
        matches!(self, Self::Request(request) if request.state.borrow().get_booking_refusal().is_some())
    }

    pub fn get_error(&self) -> Option<RequestError> {
        let Self::Request(request) = self else { return None };
        request.state.borrow().result.as_ref()?.as_ref().err().cloned()
    }
}

struct CompletedEntry {
    version: ClipVersion,
    buffer: Weak<dyn Buffer>,
    duration: Option<Duration>,
    /// Those of each request that has completed with `buffer`.
    owners: Vec<Weak<Owner>>,
}

pub struct Registry {
    pub(crate) gateway_url: Arc<str>,
    completed_clips: Mutex<Vec<CompletedEntry>>,
    requests: Mutex<Vec<Weak<RequestHandle>>>,
    /// Changes when a clip has completed, or an offline play has been accepted.
    pub(super) new_sources: watch::Sender<()>,
}

impl Registry {
    pub(crate) fn new(gateway_url: String) -> Self {
        Self {
            gateway_url: gateway_url.into(),
            completed_clips: Mutex::default(),
            requests: Mutex::default(),
            new_sources: watch::Sender::default(),
        }
    }

    /// The gateway serves the clip at its `url` for as long as the result exists.
    pub fn register_clip(&self, clip: CompletedClip, rendition: Rendition, duration: Option<Duration>) -> Clip {
        let owner = Arc::<Owner>::default();
        Clip { _hold: Some(owner.create_hold()), ..self.register_owned_clip(clip, rendition, duration, owner.clone()) }
    }

    pub(super) fn register_owned_clip(
        &self,
        clip: CompletedClip,
        rendition: Rendition,
        duration: Option<Duration>,
        owner: Arc<Owner>,
    ) -> Clip {
        let CompletedClip { clip: version, buffer, source_bytes } = clip;
        let mut entry =
            CompletedEntry { version, buffer: Arc::downgrade(&buffer), duration, owners: vec![Arc::downgrade(&owner)] };
        let mut clips = self.completed_clips.lock();
        clips.retain(|other| other.buffer.strong_count() > 0);
        let same_copies = clips.extract_if(.., |other| other.version == version && other.buffer.ptr_eq(&entry.buffer));
        entry.owners.extend(same_copies.flat_map(|other| other.owners).filter(|owner| owner.strong_count() > 0));
        clips.push(entry);
        self.new_sources.send_replace(());
        Clip {
            version,
            rendition,
            source_bytes,
            url: format_version_url(&self.gateway_url, &version),
            buffer,
            duration,
            _hold: None,
        }
    }

    pub(super) fn register_request(&self, request: &Arc<RequestHandle>) {
        let mut requests = self.requests.lock();
        requests.retain(|request| request.strong_count() > 0);
        requests.push(Arc::downgrade(request));
    }

    pub(crate) fn has_whole_clip(&self, clip_hash: Hash) -> bool {
        !self.list_completed_clips(VersionKey { clip_hash, content: None }).is_empty()
    }

    /// Returns whether the app holds an accepted request or a completed clip of the version.
    pub(crate) fn is_held_by_app(&self, key: VersionKey) -> bool {
        let is_app_request = |(_, data): &(ClipVersion, VersionData)| {
            matches!(data, VersionData::Request(request) if request.owner.is_app()) && data.get_error().is_none()
        };
        if self.list_data(key).iter().any(is_app_request) {
            return true;
        }
        let clips = self.completed_clips.lock();
        let owners = clips.iter().filter(|entry| key.matches(&entry.version)).flat_map(|entry| &entry.owners);
        owners.filter_map(Weak::upgrade).any(|owner| owner.is_app())
    }

    /// Waits until `data` is a play without a booking, and returns a whole clip or an offline play to read instead.
    /// Such a play fetches nothing while it is paused, and it never fails.
    pub(crate) async fn wait_for_substitute(
        &self,
        key: VersionKey,
        data: &VersionData,
        is_damaged: impl Fn(&VersionData) -> bool,
    ) -> VersionData {
        let VersionData::Request(request) = data else { return std::future::pending().await };
        let mut new_sources = self.new_sources.subscribe();
        let is_substitute = |other: &VersionData| match other.is_complete() {
            true => !is_damaged(other),
            false => other.is_downloading() && other.is_offline_play(),
        };
        let is_released = |state: &RequestState| state.result.is_none() && state.booking == BookingState::Released;
        loop {
            if request.wait_for_state(|state| is_released(state).then_some(Ok(()))).await.is_err() {
                return std::future::pending().await;
            }
            new_sources.mark_unchanged();
            if let Some(substitute) = self.list_data(key).into_iter().map(|(_, other)| other).rfind(is_substitute) {
                return substitute;
            }
            _ = new_sources.changed().await;
        }
    }

    /// Prefers a whole clip to a request that has not failed, and that to a failed one.
    pub(crate) fn find_data(&self, key: VersionKey) -> Option<(ClipVersion, VersionData)> {
        self.list_data(key).pop()
    }

    /// Returns the candidates of [`Self::find_data`], from the least preferred.
    pub(crate) fn list_data(&self, key: VersionKey) -> Vec<(ClipVersion, VersionData)> {
        // Dropping a request locks the phone's state, so none is upgraded while `self.requests` is locked.
        let requests = self.requests.lock().clone();
        let accepted = requests.iter().filter_map(Weak::upgrade).filter_map(|request| {
            request.get_version().filter(|version| key.matches(version)).map(|version| (version, request))
        });
        let mut data = Vec::from_iter(accepted.map(|(version, request)| (version, VersionData::Request(request))));
        data.sort_by_cached_key(|(_, data)| data.rank_as_source());
        data.extend(self.list_completed_clips(key));
        data
    }

    /// The last copy is the one that was verified most recently.
    fn list_completed_clips(&self, key: VersionKey) -> Vec<(ClipVersion, VersionData)> {
        let clips = self.completed_clips.lock();
        let candidates = clips.iter().filter(|entry| key.matches(&entry.version));
        candidates
            .filter_map(|entry| Some((entry.version, VersionData::Buffer(entry.buffer.upgrade()?, entry.duration))))
            .collect()
    }
}
