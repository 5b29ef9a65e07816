//! The events of one request, which the console and the gateway's `/streams/{id}` and `/plays/{id}` write.

use std::sync::Arc;

use futures_util::stream::{self, Stream};
use xorcast_phone_core::BookingState;

use crate::RequestError;
use crate::messages::{Booking, Event, RequestTag};
use crate::request::{ClipStream, RequestHandle, RequestState};

enum Stage {
    Undecided,
    Accepted(Reported),
    Ended,
}

#[derive(Clone, Copy, Default)]
struct Reported {
    stream_bytes: u64,
    booking_revision: u64,
}

/// Yields `Accepted` if the request is accepted, with `is_streaming` each `Readable`, a play's `Booking`s, and one terminal event.
pub(crate) fn report_request(
    tag: RequestTag,
    request: Arc<RequestHandle>,
    is_streaming: bool,
) -> impl Stream<Item = Event> + Send {
    stream::unfold((request, Stage::Undecided), move |(request, stage)| async move {
        let result = match stage {
            Stage::Undecided => ClipStream::open(&request).await.map(|stream| {
                let (version, size_bytes) = (stream.version.version, stream.version.size_bytes);
                let (serial, ClipStream { rendition, url, confirmation, .. }) = (request.serial, stream);
                let event = Event::Accepted { tag, serial, version, size_bytes, rendition, url, confirmation };
                (event, Stage::Accepted(Reported::default()))
            }),
            Stage::Accepted(reported) => {
                request.wait_for_state(|state| find_next_event(tag, state, is_streaming, reported)).await
            }
            Stage::Ended => return None,
        };
        let (event, stage) = result.unwrap_or_else(|error| (describe_error(tag, error, &request), Stage::Ended));
        Some((event, (request, stage)))
    })
}

fn find_next_event(
    tag: RequestTag,
    state: &RequestState,
    is_streaming: bool,
    reported: Reported,
) -> Option<Result<(Event, Stage), RequestError>> {
    if let Some(result) = state.result.clone() {
        return Some(result.map(|clip| {
            let (version, rendition, sources) = (clip.version.version, clip.rendition, clip.source_bytes);
            (Event::Completed { tag, version, rendition, sources, url: clip.url }, Stage::Ended)
        }));
    }
    let RequestState { stream_bytes, booking_revision, partial_source_bytes: sources, .. } = *state;
    if let Some(state) = describe_booking(state).filter(|_| booking_revision != reported.booking_revision) {
        return Some(Ok((
            Event::Booking { tag, state, sources: sources.unwrap_or_default() },
            Stage::Accepted(Reported { booking_revision, ..reported }),
        )));
    }
    let acceptance = state.acceptance.as_ref().filter(|_| is_streaming && stream_bytes > reported.stream_bytes)?;
    let ranges = acceptance.manifest.payload.list_file_ranges(reported.stream_bytes..stream_bytes);
    Some(Ok((
        Event::Readable { tag, stream_bytes, ranges, sources },
        Stage::Accepted(Reported { stream_bytes, ..reported }),
    )))
}

fn describe_booking(state: &RequestState) -> Option<Booking> {
    Some(match state.booking {
        BookingState::Pending => return None,
        BookingState::Booked => Booking::Booked,
        BookingState::Released => Booking::Released,
        BookingState::Refused { reason, .. } => {
            Booking::Refused { reason, retry_after_ms: get_retry_delay_ms(&state.get_booking_refusal()?) }
        }
    })
}

fn get_retry_delay_ms(error: &RequestError) -> Option<u64> {
    error.get_retry_delay().map(|delay| delay.as_millis() as u64)
}

fn describe_error(tag: RequestTag, error: RequestError, request: &RequestHandle) -> Event {
    match error {
        RequestError::Refused { reason, .. } => {
            Event::Refused { tag, reason, retry_after_ms: get_retry_delay_ms(&error) }
        }
        RequestError::Cancelled => Event::Cancelled { tag, sources: request.state.borrow().partial_source_bytes },
        RequestError::Offline(refusal) => {
            Event::NotPlayableOffline { tag, reason: refusal.as_str().to_owned(), message: refusal.to_string() }
        }
        error => Event::Failed { tag, message: error.to_string() },
    }
}
