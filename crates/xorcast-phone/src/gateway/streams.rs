//! `/streams/{id}`, `/plays/{id}` and `/offline-plays/{id}`: a request or a play as a response of events, for a web view.
//!
//! The open response pins the request. A browser opens at most 6 connections to one host, and needs some for the
//! catalog's events, the posters and the video. The gateway therefore ends the older responses to pages, and takes over
//! their pins.

use std::sync::{Arc, Weak};

use futures_util::stream::{self, StreamExt};
use hyper::StatusCode;
use hyper::header::ORIGIN;
use hyper::http::request::Parts;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::body::build_streamed_body;
use super::pins::{OpenPin, Pin, PinKind, Pins};
use super::response::{HttpError, Response, VALID_HEADERS, start_response};
use super::source::{ClipSource, RouteContext};
use crate::ClipRequest;
use crate::messages::{Event, encode_line};
use crate::request::VersionData;
use crate::request_events::report_request;
use crate::urls::insert_stream_id;

/// Limit on the open responses to pages.
pub const MAX_PAGE_STREAMS: usize = 3;

struct OpenStream {
    id: u64,
    is_for_page: bool,
    /// The response has the strong reference.
    pin: Weak<OpenPin>,
    /// Dropping it ends the response.
    end_sender: oneshot::Sender<()>,
}

/// The open responses, from the oldest.
#[derive(Default)]
pub(super) struct OpenStreams(Mutex<Vec<OpenStream>>);

impl OpenStreams {
    fn add_stream(&self, stream: OpenStream, pins: &Arc<Pins>) {
        let mut streams = self.0.lock();
        streams.retain(|stream| !stream.end_sender.is_closed());
        streams.push(stream);
        if streams.iter().filter(|stream| stream.is_for_page).count() > MAX_PAGE_STREAMS
            && let Some(oldest) = streams.extract_if(.., |stream| stream.is_for_page).next()
            && let Some(pin) = oldest.pin.upgrade()
        {
            drop(pins.acquire_pin(pin.get_current_pin()));
        }
    }

    pub fn find_pin(&self, id: u64) -> Option<Pin> {
        let pin = self.0.lock().iter().find(|stream| stream.id == id)?.pin.upgrade()?;
        Some(pin.get_current_pin())
    }

    /// Ends the response of the stream `id`, if it is open, and so releases its pin.
    pub fn end_stream(&self, id: u64) {
        self.0.lock().retain(|stream| stream.id != id);
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum StreamKind {
    Request,
    Play,
    OfflinePlay,
}

pub(super) async fn serve_stream(
    context: &RouteContext,
    open_streams: &OpenStreams,
    request: &Parts,
    clip_id: String,
    kind: StreamKind,
) -> Result<Response, HttpError> {
    let allows_low_rendition = match request.uri.query() {
        None | Some("" | "allows_low_rendition=false") => false,
        Some("allows_low_rendition=true") => true,
        Some(query) => {
            let message = format!("the query is {query:?}; expected allows_low_rendition=true or false");
            return Err(HttpError::new(StatusCode::BAD_REQUEST, message));
        }
    };
    let builder = start_response(StatusCode::OK, "application/jsonl");
    let catalog = if kind == StreamKind::OfflinePlay { None } else { context.synchronize_for_head(request).await? };
    if catalog.and_then(|catalog| catalog.find_current_version(&clip_id)).is_some() {
        return Ok(builder.body(build_streamed_body(stream::empty())).expect(VALID_HEADERS));
    }
    let open_request = match kind {
        StreamKind::Request => ClipSource::request_clip,
        StreamKind::Play => ClipSource::play_clip,
        StreamKind::OfflinePlay => ClipSource::play_offline_clip,
    };
    let ClipRequest(clip_request, hold) = open_request(&*context.source, &clip_id, allows_low_rendition);
    let version = clip_request.wait_for_acceptance().await?.clip;
    let stream_id = fastrand::u64(..);
    let mut events = Box::pin(report_request(0, clip_request.clone(), true).map(move |mut event| {
        if let Event::Accepted { url, .. } | Event::Completed { url, .. } = &mut event {
            insert_stream_id(url, stream_id);
        }
        event
    }));
    // The page gets the URL even if the response is ended at once.
    let accepted = events.next().await;

    let pin = context.pins.register_open_pin(Pin {
        kind: PinKind::Stream(stream_id),
        clip_id,
        version,
        data: VersionData::Request(clip_request),
    });
    let ((end_sender, end_signal), is_for_page) = (oneshot::channel(), request.headers.contains_key(ORIGIN));
    open_streams
        .add_stream(OpenStream { id: stream_id, is_for_page, pin: Arc::downgrade(&pin), end_sender }, &context.pins);
    let hold_pin = async move {
        _ = end_signal.await;
        drop((pin, hold));
    };
    let events = stream::iter(accepted).chain(events.chain(stream::pending()).take_until(hold_pin));
    Ok(builder.body(build_streamed_body(events.map(|event| Ok(encode_line(&event))))).expect(VALID_HEADERS))
}
