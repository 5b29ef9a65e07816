//! Finds the bytes of a clip version among the phone's requests and completed clips. It keeps none of them alive.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use xorcast_phone_core::{Buffer, ClipVersion, CompletedClip, DownloadError};
use xorcast_proto::{Hash, Rendition};

use super::clip::Clip;
use super::handle::{RequestHandle, RequestState};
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
        let is_offline = matches!(self, Self::Request(request) if request.state.borrow().confirmation.is_some());
        (self.get_error().is_none(), !self.has_booking_refusal(), !is_offline)
    }

    pub fn has_booking_refusal(&self) -> bool {
        matches!(self, Self::Request(request) if request.state.borrow().get_booking_refusal().is_some())
    }

    pub fn get_error(&self) -> Option<RequestError> {
        let Self::Request(request) = self else { return None };
        request.state.borrow().result.as_ref()?.as_ref().err().cloned()
    }
}

/// A version, its bytes and its duration.
type CompletedEntry = (ClipVersion, Weak<dyn Buffer>, Option<Duration>);

pub struct Registry {
    pub(crate) gateway_url: Arc<str>,
    completed_clips: Mutex<Vec<CompletedEntry>>,
    requests: Mutex<Vec<Weak<RequestHandle>>>,
}

impl Registry {
    pub(crate) fn new(gateway_url: String) -> Self {
        Self { gateway_url: gateway_url.into(), completed_clips: Mutex::default(), requests: Mutex::default() }
    }

    /// The gateway serves the clip at its `url` for as long as its buffer exists.
    pub fn register_clip(&self, clip: CompletedClip, rendition: Rendition, duration: Option<Duration>) -> Clip {
        let CompletedClip { clip: version, buffer, source_bytes } = clip;
        let (entry, mut clips) = ((version, Arc::downgrade(&buffer), duration), self.completed_clips.lock());
        clips.retain(|(other, buffer, _)| buffer.strong_count() > 0 && !(*other == version && buffer.ptr_eq(&entry.1)));
        clips.push(entry);
        Clip {
            version,
            rendition,
            source_bytes,
            url: format_version_url(&self.gateway_url, &version),
            buffer,
            duration,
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
        let candidates = clips.iter().filter(|(version, ..)| key.matches(version));
        candidates
            .filter_map(|(version, buffer, duration)| {
                Some((*version, VersionData::Buffer(buffer.upgrade()?, *duration)))
            })
            .collect()
    }
}
