//! The writing end of a request's state.

use std::sync::{Arc, Weak};

use tokio::sync::watch;
use xorcast_phone_core::{AcceptedClip, CompletedClip, RequestEvent};
use xorcast_proto::{RequestSerial, SourceBytes};

use super::clip_request::ClipRequest;
use super::handle::{RequestControl, RequestHandle, RequestState};
use super::owner::Owner;
use super::registry::Registry;
use crate::Confirmation;
use crate::error::RequestError;

/// Passes the events of the delivery state machine to one [`ClipRequest`].
pub struct RequestPublisher {
    state: watch::Sender<RequestState>,
    registry: Arc<Registry>,
    owner: Arc<Owner>,
}

impl RequestPublisher {
    /// Without `control`, the request belongs to no phone and cannot be cancelled, as in a test of the gateway.
    pub fn new(
        registry: Arc<Registry>,
        serial: RequestSerial,
        control: Option<Weak<dyn RequestControl>>,
    ) -> (Self, ClipRequest) {
        let (sender, state) = watch::channel(RequestState::default());
        let owner = Arc::new(Owner::default());
        let request = Arc::new(RequestHandle {
            serial,
            state,
            owner: owner.clone(),
            gateway_url: registry.gateway_url.clone(),
            control,
        });
        registry.register_request(&request);
        let hold = owner.create_hold();
        (Self { state: sender, registry, owner }, ClipRequest(request, hold))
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
            RequestEvent::ReadableRanges { stream_ranges } => self.state.send_modify(|state| {
                let manifest = &state.acceptance.as_ref().expect("Accepted precedes ReadableRanges").manifest.payload;
                state.seek_ranges =
                    stream_ranges.into_iter().flat_map(|range| manifest.list_file_ranges(range)).collect();
            }),
            RequestEvent::Booking(booking) => self
                .state
                .send_modify(|state| (state.booking, state.booking_revision) = (booking, state.booking_revision + 1)),
            RequestEvent::Completed(clip) => {
                let rendition = self.state.borrow().acceptance.as_ref().map(|accepted| accepted.rendition);
                let duration = self.state.borrow().get_duration();
                let clip = self.registry.register_owned_clip(
                    clip,
                    rendition.unwrap_or_default(),
                    duration,
                    self.owner.clone(),
                );
                self.state.send_modify(|state| state.result = Some(Ok(clip)));
            }
            RequestEvent::Refused { reason, retry_after } => {
                self.publish_error(RequestError::Refused { reason, retry_after });
            }
            RequestEvent::Failed(error) => self.publish_error(error.into()),
        }
        self.state.borrow().result.is_some()
    }

    pub(crate) fn publish_offline_acceptance(&self, accepted: AcceptedClip, confirmation: Confirmation) {
        self.state.send_modify(|state| (state.acceptance, state.confirmation) = (Some(accepted), Some(confirmation)));
        self.registry.new_sources.send_replace(());
    }

    /// Accepts and completes an offline play in one step, so that no reader takes its manifest for a download's.
    pub(crate) fn publish_held_clip(
        &self,
        accepted: AcceptedClip,
        confirmation: Confirmation,
        source_bytes: SourceBytes,
    ) {
        let duration = accepted.manifest.payload.playback.as_ref().map(|playback| playback.duration);
        let completed = CompletedClip { clip: accepted.clip, buffer: accepted.buffer.clone(), source_bytes };
        let clip = self.registry.register_owned_clip(completed, accepted.rendition, duration, self.owner.clone());
        self.state.send_modify(|state| {
            (state.acceptance, state.confirmation, state.result) = (Some(accepted), Some(confirmation), Some(Ok(clip)));
        });
    }

    pub(crate) fn mark_as_play(&self) {
        self.state.send_modify(|state| state.is_play = true);
    }

    /// Answers a resumption, whether or not that has changed the booking.
    pub(crate) fn repeat_booking(&self) {
        self.state.send_modify(|state| state.booking_revision += u64::from(state.is_play));
    }

    /// Wakes no receiver, so it precedes an event or an error.
    pub(crate) fn publish_partial_source_bytes(&self, source_bytes: Option<SourceBytes>) {
        self.state.send_if_modified(|state| {
            state.partial_source_bytes = source_bytes.filter(|_| state.is_play).or(state.partial_source_bytes);
            false
        });
    }

    pub(crate) fn is_accepted(&self) -> bool {
        self.state.borrow().acceptance.is_some()
    }

    pub fn publish_error(&self, error: RequestError) {
        self.state.send_modify(|state| state.result = Some(Err(error)));
    }

    /// Waits until the request has no holder and no reader.
    pub async fn wait_until_dropped(&self) {
        self.state.closed().await;
    }
}
