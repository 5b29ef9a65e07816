//! The clip versions that have a URL. The registry keeps none of them alive.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use xorcast_coding::format_hash;
use xorcast_phone_core::{Buffer, CompletedClip};
use xorcast_proto::{Hash, Rendition};

use super::Gateway;
use super::body::Content;
use crate::request::RequestHandle;
use crate::{Clip, ClipVersion};

/// One version can have several buffers and requests, which their addresses distinguish.
type Key = (Hash, usize);

struct WeakMap<T: ?Sized>(Mutex<BTreeMap<Key, (ClipVersion, Weak<T>)>>);

impl<T: ?Sized> Default for WeakMap<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T: ?Sized> WeakMap<T> {
    fn insert_value(&self, version: ClipVersion, value: &Arc<T>) {
        let mut entries = self.0.lock();
        entries.retain(|_, (_, value)| value.strong_count() > 0);
        entries.insert((version.clip_hash, Arc::as_ptr(value).addr()), (version, Arc::downgrade(value)));
    }

    fn list_values(&self, hash: Hash) -> Vec<(ClipVersion, Arc<T>)> {
        let entries = self.0.lock();
        let candidates = entries.range((hash, 0)..=(hash, usize::MAX));
        candidates.filter_map(|(_, (version, value))| Some((*version, value.upgrade()?))).collect()
    }
}

#[derive(Default)]
pub(super) struct Registry {
    completed_clips: WeakMap<dyn Buffer>,
    requests: WeakMap<RequestHandle>,
}

impl Registry {
    /// Prefers a whole clip to an open request, and that to a failed one.
    pub async fn find_content(&self, hash: Hash) -> Option<Result<(ClipVersion, Content), crate::RequestError>> {
        if let Some((version, buffer)) = self.completed_clips.list_values(hash).pop() {
            return Some(Ok((version, Content::Complete(buffer))));
        }
        let (_, request) = self.requests.list_values(hash).into_iter().max_by_key(|(_, request)| request.is_open())?;
        Some(Content::open_stream(&request, None).await)
    }
}

impl Gateway {
    pub(crate) fn has_whole_clip(&self, hash: Hash) -> bool {
        !self.registry.completed_clips.list_values(hash).is_empty()
    }

    /// Serves the clip at its `url` for as long as its buffer exists.
    pub fn register_clip(&self, clip: CompletedClip, rendition: Rendition) -> Clip {
        let CompletedClip { clip: version, buffer, source_bytes } = clip;
        self.registry.completed_clips.insert_value(version, &buffer);
        Clip { version, rendition, source_bytes, url: self.format_version_url(version), buffer }
    }

    /// Returns the URL at which the request's version is served for as long as the request exists.
    pub(crate) fn register_stream(&self, version: ClipVersion, request: &Arc<RequestHandle>) -> String {
        self.registry.requests.insert_value(version, request);
        format!("{}.{}", self.format_version_url(version), version.media_type.get_extension())
    }

    fn format_version_url(&self, version: ClipVersion) -> String {
        format!("{}/versions/{}", self.url, format_hash(&version.clip_hash))
    }
}
