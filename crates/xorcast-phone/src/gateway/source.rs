//! The gateway's requests to the phone.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use hyper::Method;
use hyper::http::request::Parts;
use parking_lot::Mutex;

use super::body::VersionReader;
use super::pins::{Pin, Pins};
use crate::request::{Registry, RequestHandle, VersionData};
use crate::{Catalog, ClipRequest, ClipVersion, RequestError};

/// Where the gateway gets the current version of a clip.
pub trait ClipSource: Send + Sync + 'static {
    fn request_clip(&self, clip_id: &str, allows_low_rendition: bool) -> ClipRequest;

    fn prefetch_clip(&self, _clip_id: &str) {}

    fn get_catalog(&self) -> Option<&Catalog> {
        None
    }
}

/// What the routes of one gateway share.
pub(super) struct RouteContext {
    pub source: Box<dyn ClipSource>,
    pub registry: Arc<Registry>,
    pub pins: Arc<Pins>,
    /// The latest request for each clip ID, which a player's probes, ranges and reconnections share while it is open.
    requests_by_clip: Mutex<BTreeMap<String, Weak<RequestHandle>>>,
}

impl RouteContext {
    pub fn new(source: impl ClipSource, registry: Arc<Registry>, pins: Arc<Pins>) -> Self {
        Self { source: Box::new(source), registry, pins, requests_by_clip: Mutex::default() }
    }

    /// Joins the clip's open download if its version is still current, or else waits for a new admission.
    pub async fn request_current_version(&self, clip_id: &str) -> Result<(ClipVersion, VersionData), RequestError> {
        let (mut request, is_joined) = self.share_request(clip_id);
        if let Some(catalog) = self.source.get_catalog().filter(|_| is_joined) {
            let (acceptance, ()) = tokio::join!(request.wait_for_acceptance(), catalog.synchronize_listing());
            if catalog.is_superseded(clip_id, &acceptance?.clip) {
                request = self.share_request(clip_id).0;
            }
        }
        let (version, data) = (request.wait_for_acceptance().await?.clip, VersionData::Request(request));
        data.get_error().map_or(Ok((version, data)), Err)
    }

    /// A listing that has been compared with a replica's answers `HEAD` without an admission.
    pub fn find_version_for_head(&self, request: &Parts, clip_id: &str) -> Option<ClipVersion> {
        let catalog =
            self.source.get_catalog().filter(|catalog| request.method == Method::HEAD && catalog.is_synchronized())?;
        catalog.find_current_version(clip_id).filter(|version| !catalog.is_superseded(clip_id, version))
    }

    /// Also returns whether the request was open before the call.
    fn share_request(&self, clip_id: &str) -> (Arc<RequestHandle>, bool) {
        let mut requests = self.requests_by_clip.lock();
        requests.retain(|_, request| request.strong_count() > 0);
        let is_superseded =
            |version| self.source.get_catalog().is_some_and(|catalog| catalog.is_superseded(clip_id, &version));
        let is_current =
            |request: &Arc<RequestHandle>| request.is_open() && !request.get_version().is_some_and(is_superseded);
        if let Some(request) = requests.get(clip_id).and_then(Weak::upgrade).filter(is_current) {
            return (request, true);
        }
        let request = self.source.request_clip(clip_id, false).0;
        requests.insert(clip_id.to_owned(), Arc::downgrade(&request));
        (request, false)
    }

    pub fn open_pinned_reader(&self, pin: Pin) -> VersionReader {
        let reader = self.open_reader(pin.version, pin.data.clone());
        VersionReader { _pin: Some(self.pins.acquire_pin(pin)), ..reader }
    }

    pub fn open_reader(&self, version: ClipVersion, data: VersionData) -> VersionReader {
        VersionReader { version, data, registry: self.registry.clone(), _pin: None }
    }
}
