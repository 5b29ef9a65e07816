//! The open downloads of `/clips/{id}`, which a player's probes, ranges and reconnections share.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::mpsc;
use xorcast_net::{get_timestamp, sleep_until};
use xorcast_proto::Timestamp;

use super::ClipSource;
use crate::request::RequestHandle;

/// A download of `/clips/{id}` is cancelled this long after its last reader has left. ExoPlayer retries within 2 s.
pub const IDLE_DOWNLOAD_TIMEOUT: Duration = Duration::from_secs(3);
/// Beyond this count the oldest is cancelled at once, so that swiping leaves the phone's open requests available.
pub const MAX_IDLE_DOWNLOADS: usize = 2;

pub(super) struct Sessions {
    requests: Mutex<BTreeMap<String, Weak<RequestHandle>>>,
    released_requests: mpsc::UnboundedSender<Arc<RequestHandle>>,
}

/// One HTTP request's share in a download.
pub(super) struct Lease {
    pub request: Arc<RequestHandle>,
    released_requests: mpsc::UnboundedSender<Arc<RequestHandle>>,
}

impl Drop for Lease {
    fn drop(&mut self) {
        _ = self.released_requests.send(self.request.clone());
    }
}

impl Sessions {
    /// The future keeps the downloads that have no reader.
    pub fn new() -> (Self, impl Future<Output = Infallible>) {
        let (released_requests, receiver) = mpsc::unbounded_channel();
        (Self { requests: Mutex::default(), released_requests }, retain_idle_requests(receiver))
    }

    /// Joins the clip's open download. Without one, only a new admission tells which version is current.
    pub fn acquire_lease(&self, source: &impl ClipSource, clip_id: &str) -> Lease {
        let mut requests = self.requests.lock();
        requests.retain(|_, request| request.strong_count() > 0);
        let is_current = |request: &Arc<RequestHandle>| {
            let version = request.state.borrow().acceptance.as_ref().map(|accepted| accepted.clip);
            request.is_open() && version.is_none_or(|version| !source.is_outdated(clip_id, &version))
        };
        let request = requests.get(clip_id).and_then(Weak::upgrade).filter(is_current);
        let request = request.unwrap_or_else(|| source.request_clip(clip_id, false).0);
        requests.insert(clip_id.to_owned(), Arc::downgrade(&request));
        Lease { request, released_requests: self.released_requests.clone() }
    }
}

async fn retain_idle_requests(mut released_requests: mpsc::UnboundedReceiver<Arc<RequestHandle>>) -> Infallible {
    let mut idle_requests: VecDeque<(Timestamp, Arc<RequestHandle>)> = VecDeque::new();
    loop {
        tokio::select! {
            Some(request) = released_requests.recv() => {
                idle_requests.retain(|(_, other)| !Arc::ptr_eq(other, &request));
                idle_requests.push_back((get_timestamp() + IDLE_DOWNLOAD_TIMEOUT, request));
                idle_requests.retain(|(_, request)| request.is_open());
                idle_requests.drain(..idle_requests.len().saturating_sub(MAX_IDLE_DOWNLOADS));
            }
            () = sleep_until(idle_requests.front().map(|&(timeout, _)| timeout)) => drop(idle_requests.pop_front()),
        }
    }
}
