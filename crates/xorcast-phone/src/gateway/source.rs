//! The gateway's requests to the phone.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::future::BoxFuture;
use hyper::Method;
use hyper::http::request::Parts;
use parking_lot::Mutex;
use serde::Serialize;
use xorcast_proto::ContentId;

use super::pins::Pins;
use crate::request::{Registry, RequestHandle, VersionData};
use crate::{Catalog, ClipRequest, ClipVersion, RefusalReason, RequestError};

/// Where the gateway gets the current version of a clip.
pub trait ClipSource: Send + Sync + 'static {
    fn request_clip(&self, clip_id: &str, allows_low_rendition: bool) -> ClipRequest;

    /// A request keeps every promise of a play.
    fn play_clip(&self, clip_id: &str, allows_low_rendition: bool) -> ClipRequest {
        self.request_clip(clip_id, allows_low_rendition)
    }

    /// A request keeps every promise of an offline play.
    fn play_offline_clip(&self, clip_id: &str, allows_low_rendition: bool) -> ClipRequest {
        self.request_clip(clip_id, allows_low_rendition)
    }

    fn prefetch_clip(&self, _clip_id: &str) {}

    fn get_catalog(&self) -> Option<&Catalog> {
        None
    }

    /// Returns the configuration's `max_offline_age_s`.
    fn get_max_offline_age(&self) -> Duration {
        Duration::ZERO
    }

    fn get_sharing_state(&self) -> SharingState {
        SharingState::default()
    }

    /// See [`crate::Phone::set_consent`].
    fn set_consent(&self, _has_consent: bool) -> BoxFuture<'static, io::Result<()>> {
        Box::pin(async { Err(io::ErrorKind::Unsupported.into()) })
    }
}

/// What the routes of one gateway share.
pub(super) struct RouteContext {
    pub this: Weak<Self>,
    pub source: Box<dyn ClipSource>,
    pub registry: Arc<Registry>,
    pub pins: Arc<Pins>,
    /// The content ID that has been admitted for the one in a listed URL, where the two differ.
    pub admitted_contents: Mutex<BTreeMap<ContentId, ContentId>>,
    /// The latest request for each clip ID, which a player's probes, ranges and reconnections share while it is open.
    requests_by_clip: Mutex<BTreeMap<String, Weak<RequestHandle>>>,
}

impl RouteContext {
    pub fn new(source: impl ClipSource, registry: Arc<Registry>, pins: Arc<Pins>) -> Arc<Self> {
        let (source, requests_by_clip) = (Box::new(source), Mutex::default());
        Arc::new_cyclic(|this| Self {
            this: this.clone(),
            source,
            registry,
            pins,
            admitted_contents: Mutex::default(),
            requests_by_clip,
        })
    }

    /// Joins the clip's open download if its version is still current, or else waits for a new admission.
    pub async fn request_current_version(&self, clip_id: &str) -> Result<(ClipVersion, VersionData), RequestError> {
        let (mut request, is_joined) = self.share_request(clip_id);
        if let Some(catalog) = self.source.get_catalog().filter(|_| is_joined) {
            // The decision of a joined request can precede a change that was committed before this call.
            let (acceptance, is_synchronized) =
                tokio::join!(request.wait_for_acceptance(), catalog.synchronize_listing());
            let is_current = match acceptance {
                Ok(acceptance) => is_synchronized? && !catalog.is_outdated(clip_id, &acceptance.clip),
                Err(RequestError::Refused { reason: RefusalReason::UnknownClip, .. }) => false,
                Err(error) => return Err(error),
            };
            if !is_current {
                // Any other request of the clip has been opened during this call.
                self.requests_by_clip.lock().retain(|_, shared| shared.as_ptr() != Arc::as_ptr(&request));
                request = self.share_request(clip_id).0;
            }
        }
        let (version, data) = (request.wait_for_acceptance().await?.clip, VersionData::Request(request));
        data.get_error().map_or(Ok((version, data)), Err)
    }

    /// Returns the catalog if `request` is a `HEAD` that its listing can answer without an admission.
    pub async fn synchronize_for_head(&self, request: &Parts) -> Result<Option<&Catalog>, RequestError> {
        match self.source.get_catalog().filter(|_| request.method == Method::HEAD) {
            Some(catalog) => Ok(catalog.synchronize_listing().await?.then_some(catalog)),
            None => Ok(None),
        }
    }

    /// Also returns whether the request was open before the call.
    fn share_request(&self, clip_id: &str) -> (Arc<RequestHandle>, bool) {
        let mut requests = self.requests_by_clip.lock();
        requests.retain(|_, request| request.strong_count() > 0);
        let is_outdated =
            |version| self.source.get_catalog().is_some_and(|catalog| catalog.is_outdated(clip_id, &version));
        let is_current =
            |request: &Arc<RequestHandle>| request.is_open() && !request.get_version().is_some_and(is_outdated);
        if let Some(request) = requests.get(clip_id).and_then(Weak::upgrade).filter(is_current) {
            return (request, true);
        }
        // The app does not hold it.
        let ClipRequest(request, _) = self.source.request_clip(clip_id, false);
        requests.insert(clip_id.to_owned(), Arc::downgrade(&request));
        (request, false)
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct SharingState {
    pub has_consent: bool,
    /// See [`crate::Status::is_sharing`].
    pub is_sharing: bool,
    pub uploaded_bytes: u64,
}
