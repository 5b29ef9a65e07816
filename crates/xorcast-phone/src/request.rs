//! One request, and the clip that it yields.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Weak};

use tokio::sync::watch;
use xorcast_phone_core::{AcceptedClip, Buffer, ClipVersion, RequestEvent};
use xorcast_proto::{Rendition, RequestSerial, SourceBytes};

use crate::driver::Driver;
use crate::gateway::Gateway;
use crate::{ClipStream, RequestError};

/// A whole clip that matches its published hash. Its storage is freed when the last clone is dropped and the phone
/// no longer offers the clip to peers.
#[derive(Clone, Debug)]
pub struct Clip {
    pub version: ClipVersion,
    pub rendition: Rendition,
    pub source_bytes: SourceBytes,
    /// The gateway serves exactly this version at this URL, without network traffic, while the clip exists.
    pub url: String,
    pub(crate) buffer: Arc<dyn Buffer>,
}

impl Clip {
    /// Returns up to `max_bytes` from `offset` on; fewer only at the clip's end.
    pub fn read_bytes(&self, offset: u64, max_bytes: usize) -> io::Result<Vec<u8>> {
        read_buffer(&*self.buffer, offset.min(self.version.size_bytes)..self.version.size_bytes, max_bytes)
    }
}

/// Reads up to `max_bytes` from the start of `range`.
pub(crate) fn read_buffer(buffer: &dyn Buffer, range: Range<u64>, max_bytes: usize) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; (range.end - range.start).min(max_bytes as u64) as usize];
    buffer.read_at(range.start, &mut bytes)?;
    Ok(bytes)
}

#[derive(Debug, Default)]
pub(crate) struct RequestState {
    pub acceptance: Option<AcceptedClip>,
    /// The verified prefix of the bytes in playback order.
    pub stream_bytes: u64,
    /// The parts of the file that `stream_bytes` covers.
    pub readable_ranges: Vec<Range<u64>>,
    pub result: Option<Result<Clip, RequestError>>,
}

/// Shared by a request, its streams and the gateway's readers. Dropping it cancels the request.
#[derive(Debug)]
pub(crate) struct RequestHandle {
    pub serial: RequestSerial,
    pub state: watch::Receiver<RequestState>,
    gateway: Arc<Gateway>,
    driver: Weak<Driver>,
}

impl RequestHandle {
    pub fn is_open(&self) -> bool {
        self.state.borrow().result.is_none()
    }

    /// Waits until `select` returns a value.
    pub async fn wait_for_state<T>(
        &self,
        mut select: impl FnMut(&RequestState) -> Option<Result<T, RequestError>>,
    ) -> Result<T, RequestError> {
        let (mut receiver, mut result) = (self.state.clone(), None);
        let is_selected = |state: &RequestState| {
            result = select(state);
            result.is_some()
        };
        drop(receiver.wait_for(is_selected).await);
        result.unwrap_or(Err(RequestError::Stopped))
    }

    pub async fn wait_for_acceptance(&self) -> Result<AcceptedClip, RequestError> {
        self.wait_for_state(|state| state.acceptance.clone().map(Ok).or_else(|| state.result.clone()?.err().map(Err)))
            .await
    }

    pub async fn wait_for_clip(&self) -> Result<Clip, RequestError> {
        self.wait_for_state(|state| state.result.clone()).await
    }

    pub async fn wait_for_stream(self: &Arc<Self>) -> Result<ClipStream, RequestError> {
        let AcceptedClip { clip: version, rendition, .. } = self.wait_for_acceptance().await?;
        Ok(ClipStream { version, rendition, url: self.gateway.register_stream(version, self), request: self.clone() })
    }

    pub fn get_progress(&self) -> f64 {
        let driver = self.driver.upgrade();
        let share = driver
            .and_then(|driver| driver.update_delivery(|delivery, _, _| delivery.get_received_fraction(self.serial)));
        share.unwrap_or_else(|| matches!(self.state.borrow().result, Some(Ok(_))).into())
    }

    fn cancel_request(&self) {
        if let Some(driver) = self.driver.upgrade() {
            driver.cancel_request(self.serial, RequestError::Cancelled);
        }
    }
}

impl Drop for RequestHandle {
    fn drop(&mut self) {
        self.cancel_request();
    }
}

/// An open or ended request. Dropping it cancels the request, unless a [`ClipStream`] of it exists.
#[derive(Debug)]
#[must_use = "dropping a request cancels it"]
pub struct ClipRequest(pub(crate) Arc<RequestHandle>);

impl ClipRequest {
    /// Waits for the admission decision, which takes at most 3 s.
    pub async fn wait_for_acceptance(&self) -> Result<ClipVersion, RequestError> {
        Ok(self.0.wait_for_acceptance().await?.clip)
    }

    /// Waits for the admission decision, and returns a stream that a player can read at once.
    pub async fn wait_for_stream(&self) -> Result<ClipStream, RequestError> {
        self.0.wait_for_stream().await
    }

    /// Waits until the request ends.
    pub async fn wait_for_clip(&self) -> Result<Clip, RequestError> {
        self.0.wait_for_clip().await
    }

    /// Returns the share of the clip that has arrived, from 0 to 1.
    pub fn get_progress(&self) -> f64 {
        self.0.get_progress()
    }

    /// Ends an open request and its streams with [`RequestError::Cancelled`].
    pub fn cancel(&self) {
        self.0.cancel_request();
    }
}

/// Passes the events of the delivery state machine to one [`ClipRequest`].
pub struct RequestPublisher {
    state: watch::Sender<RequestState>,
    gateway: Arc<Gateway>,
}

impl RequestPublisher {
    /// Returns a request that belongs to no phone, for a [`crate::gateway::ClipSource`] of another kind.
    pub fn new(gateway: Arc<Gateway>) -> (Self, ClipRequest) {
        Self::with_driver(gateway, RequestSerial(0), Weak::new())
    }

    pub(crate) fn with_driver(
        gateway: Arc<Gateway>,
        serial: RequestSerial,
        driver: Weak<Driver>,
    ) -> (Self, ClipRequest) {
        let (sender, state) = watch::channel(RequestState::default());
        let handle = RequestHandle { serial, state, gateway: gateway.clone(), driver };
        (Self { state: sender, gateway }, ClipRequest(Arc::new(handle)))
    }

    /// Returns whether the request has ended.
    pub fn publish_event(&self, event: RequestEvent) -> bool {
        match event {
            RequestEvent::Accepted(accepted) => self.state.send_modify(|state| state.acceptance = Some(accepted)),
            RequestEvent::Readable { stream_bytes } => self.state.send_modify(|state| {
                let manifest = &state.acceptance.as_ref().expect("Accepted precedes Readable").manifest.payload;
                (state.stream_bytes, state.readable_ranges) =
                    (stream_bytes, manifest.list_file_ranges(0..stream_bytes));
            }),
            RequestEvent::Completed(clip) => {
                let rendition = self.state.borrow().acceptance.as_ref().map(|accepted| accepted.rendition);
                let clip = self.gateway.register_clip(clip, rendition.unwrap_or_default());
                self.state.send_modify(|state| state.result = Some(Ok(clip)));
            }
            RequestEvent::Refused { reason, retry_after } => {
                self.publish_error(RequestError::Refused { reason, retry_after });
            }
            RequestEvent::Failed(error) => self.publish_error(error.into()),
        }
        self.state.borrow().result.is_some()
    }

    pub fn publish_error(&self, error: RequestError) {
        self.state.send_modify(|state| state.result = Some(Err(error)));
    }

    /// Waits until the request has no holder and no reader.
    pub async fn wait_until_dropped(&self) {
        self.state.closed().await;
    }
}
