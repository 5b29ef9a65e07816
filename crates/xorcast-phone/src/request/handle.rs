//! The state of one request, which the app's objects and the gateway's readers share.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::sync::watch;
use xorcast_phone_core::{AcceptedClip, BookingState, ClipVersion, DownloadError};
use xorcast_proto::{RequestSerial, SourceBytes};

use super::clip::Clip;
use super::owner::Owner;
use crate::Confirmation;
use crate::buffer::read_buffer;
use crate::error::RequestError;

/// The calls from a request to the phone that runs it.
pub trait RequestControl: Send + Sync {
    fn cancel_request(&self, serial: RequestSerial, error: RequestError);

    /// Returns `None` unless the request is accepted and open.
    fn get_received_fraction(&self, serial: RequestSerial) -> Option<f64>;

    /// See [`xorcast_phone_core::Phone::seek_request`].
    fn seek_request(&self, serial: RequestSerial, position: Duration);

    /// See [`xorcast_phone_core::Phone::pause_play`].
    fn pause_play(&self, serial: RequestSerial);

    /// See [`xorcast_phone_core::Phone::resume_play`].
    fn resume_play(&self, serial: RequestSerial, position: Duration);

    /// See [`xorcast_phone_core::Phone::request_range`].
    fn request_range(&self, serial: RequestSerial, file_range: Range<u64>);
}

#[derive(Debug, Default)]
pub(crate) struct RequestState {
    pub acceptance: Option<AcceptedClip>,
    /// The verified prefix of the bytes in playback order.
    pub stream_bytes: u64,
    /// The parts of the file that `stream_bytes` covers.
    pub readable_ranges: Vec<Range<u64>>,
    /// Further verified parts of the file, after a seek.
    pub seek_ranges: Vec<Range<u64>>,
    pub is_play: bool,
    /// Set at the acceptance of an offline play.
    pub confirmation: Option<Confirmation>,
    /// Changes only for a play.
    pub booking: BookingState,
    /// Counts the changes of `booking` and the resumptions, because a receiver can miss a value.
    pub booking_revision: u64,
    /// The sources of an incomplete play's verified bytes.
    pub partial_source_bytes: Option<SourceBytes>,
    pub result: Option<Result<Clip, RequestError>>,
}

impl RequestState {
    /// Returns the verified part of an open request's file that contains `offset`.
    pub fn find_readable_range(&self, offset: u64) -> Option<&Range<u64>> {
        self.readable_ranges.iter().chain(&self.seek_ranges).find(|range| range.contains(&offset))
    }

    /// Returns the error of a play whose latest admission has been refused.
    pub fn get_booking_refusal(&self) -> Option<RequestError> {
        let BookingState::Refused { reason, retry_after } = self.booking else { return None };
        Some(RequestError::Refused { reason, retry_after })
    }

    /// Returns `None` before the acceptance, and for a clip without a duration.
    pub fn get_duration(&self) -> Option<Duration> {
        Some(self.acceptance.as_ref()?.manifest.payload.playback.as_ref()?.duration)
    }
}

/// Shared by a request, its streams and the gateway's readers. Dropping it cancels the request.
#[derive(Debug)]
pub(crate) struct RequestHandle {
    pub serial: RequestSerial,
    pub state: watch::Receiver<RequestState>,
    pub owner: Arc<Owner>,
    pub(super) gateway_url: Arc<str>,
    pub(super) control: Option<Weak<dyn RequestControl>>,
}

impl RequestHandle {
    pub fn is_open(&self) -> bool {
        self.state.borrow().result.is_none()
    }

    pub fn is_open_play(&self) -> bool {
        let state = self.state.borrow();
        state.is_play && state.result.is_none()
    }

    /// Returns `None` before the acceptance.
    pub fn get_version(&self) -> Option<ClipVersion> {
        self.state.borrow().acceptance.as_ref().map(|accepted| accepted.clip)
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

    pub async fn wait_for_completion(&self) -> Result<Clip, RequestError> {
        self.wait_for_state(|state| state.result.clone()).await
    }

    /// Like [`Self::wait_for_completion`], for the app, which holds the result.
    pub async fn wait_for_clip(&self) -> Result<Clip, RequestError> {
        let clip = self.wait_for_completion().await?;
        Ok(Clip { _hold: Some(self.owner.create_hold()), ..clip })
    }

    /// Waits until the first byte of `range`, which lies in the clip, is verified, and returns up to `max_bytes` of it.
    pub async fn read_bytes(&self, range: Range<u64>, max_bytes: usize) -> Result<Vec<u8>, RequestError> {
        let find_readable_end = |state: &RequestState| match &state.result {
            Some(result) => Some(result.clone().map(|clip| (clip.buffer, clip.version.size_bytes))),
            None => {
                let readable = state.find_readable_range(range.start)?;
                Some(Ok((state.acceptance.as_ref()?.buffer.clone(), readable.end)))
            }
        };
        let (buffer, end) = loop {
            // The phone's call changes the state, so the borrow must have ended.
            let (readable, revision) = {
                let state = self.state.borrow();
                (find_readable_end(&state), state.booking_revision)
            };
            if let Some(result) = readable {
                break result?;
            }
            self.get_control().inspect(|control| control.request_range(self.serial, range.clone()));
            // A play that has lost its booking needs the call again.
            let has_changed = |state: &RequestState| {
                let is_released = state.booking == BookingState::Released && state.booking_revision != revision;
                let result = find_readable_end(state).map(|_| Ok(())).or(state.get_booking_refusal().map(Err));
                result.or(is_released.then_some(Ok(())))
            };
            self.wait_for_state(has_changed).await?;
        };
        match read_buffer(buffer, range.start..end.min(range.end), max_bytes).await {
            Ok(bytes) => return Ok(bytes),
            // A play can stay incomplete for any time.
            Err(error) if self.is_open_play() => return Err(DownloadError::from(error).into()),
            Err(_) => {}
        }
        // An open download finds the damage in its check of the whole clip, and completes in a new buffer.
        Ok(read_buffer(self.wait_for_completion().await?.buffer, range, max_bytes)
            .await
            .map_err(DownloadError::from)?)
    }

    pub fn pause_play(&self) {
        self.get_control().inspect(|control| control.pause_play(self.serial));
    }

    pub fn resume_play(&self, position: Duration) {
        self.get_control().inspect(|control| control.resume_play(self.serial, position));
    }

    pub async fn wait_for_booking(&self) -> Result<(), RequestError> {
        self.wait_for_state(|state| match &state.result {
            Some(result) => Some(result.clone().map(drop)),
            None if state.booking == BookingState::Pending => None,
            None => Some(state.get_booking_refusal().map_or(Ok(()), Err)),
        })
        .await
    }

    pub fn seek_to(&self, position: Duration) {
        if let Some(control) = self.get_control() {
            control.seek_request(self.serial, position);
        }
    }

    pub fn get_progress(&self) -> f64 {
        let share = self.get_control().and_then(|control| control.get_received_fraction(self.serial));
        share.unwrap_or_else(|| matches!(self.state.borrow().result, Some(Ok(_))).into())
    }

    pub fn cancel_request(&self) {
        if let Some(control) = self.get_control() {
            control.cancel_request(self.serial, RequestError::Cancelled);
        }
    }

    fn get_control(&self) -> Option<Arc<dyn RequestControl>> {
        self.control.as_ref()?.upgrade()
    }
}

impl Drop for RequestHandle {
    fn drop(&mut self) {
        // An ended request can be dropped while the phone's state is locked.
        if self.is_open() {
            self.cancel_request();
        }
    }
}
