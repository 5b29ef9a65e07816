//! The events of one request, which the console and the gateway's `/streams/{id}` write.

use std::sync::Arc;

use futures_util::stream::{self, Stream};

use crate::RequestError;
use crate::messages::{Event, RequestTag};
use crate::request::{ClipStream, RequestHandle, RequestState};

enum Stage {
    Undecided,
    Accepted { reported_bytes: u64 },
    Ended,
}

/// Yields `Accepted` if the request is accepted, with `is_streaming` each `Readable`, and one terminal event.
pub(crate) fn report_request(
    tag: RequestTag,
    request: Arc<RequestHandle>,
    is_streaming: bool,
) -> impl Stream<Item = Event> + Send {
    stream::unfold((request, Stage::Undecided), move |(request, stage)| async move {
        let result = match stage {
            Stage::Undecided => ClipStream::open(&request).await.map(|stream| {
                let (version, size_bytes) = (stream.version.version, stream.version.size_bytes);
                let (serial, rendition, url) = (request.serial, stream.rendition, stream.url);
                let event = Event::Accepted { tag, serial, version, size_bytes, rendition, url };
                (event, Stage::Accepted { reported_bytes: 0 })
            }),
            Stage::Accepted { reported_bytes } => {
                request.wait_for_state(|state| find_next_event(tag, state, is_streaming, reported_bytes)).await
            }
            Stage::Ended => return None,
        };
        let (event, stage) = result.unwrap_or_else(|error| (describe_error(tag, error), Stage::Ended));
        Some((event, (request, stage)))
    })
}

fn find_next_event(
    tag: RequestTag,
    state: &RequestState,
    is_streaming: bool,
    reported_bytes: u64,
) -> Option<Result<(Event, Stage), RequestError>> {
    if let Some(result) = state.result.clone() {
        return Some(result.map(|clip| {
            let (version, rendition, sources) = (clip.version.version, clip.rendition, clip.source_bytes);
            (Event::Completed { tag, version, rendition, sources, url: clip.url }, Stage::Ended)
        }));
    }
    let stream_bytes =
        Some(state.stream_bytes).filter(|&stream_bytes| is_streaming && stream_bytes > reported_bytes)?;
    let ranges = state.acceptance.as_ref()?.manifest.payload.list_file_ranges(reported_bytes..stream_bytes);
    Some(Ok((Event::Readable { tag, stream_bytes, ranges }, Stage::Accepted { reported_bytes: stream_bytes })))
}

fn describe_error(tag: RequestTag, error: RequestError) -> Event {
    match error {
        RequestError::Refused { reason, .. } => Event::Refused {
            tag,
            reason,
            retry_after_ms: error.get_retry_delay().map(|delay| delay.as_millis() as u64),
        },
        RequestError::Cancelled => Event::Cancelled { tag },
        error => Event::Failed { tag, message: error.to_string() },
    }
}
