//! Responses: errors, byte ranges and streamed bodies.

use std::io;
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use http_body_util::{Either, Full};
use http_range::{HttpRange, HttpRangeParseError};
use hyper::body::{Body, Frame};
use hyper::header::{self, HeaderName, HeaderValue};
use hyper::http::request::Parts;
use hyper::http::response::Builder;
use hyper::{Method, StatusCode};
use xorcast_coding::format_hash;
use xorcast_phone_core::{Buffer, DownloadError};
use xorcast_proto::RefusalReason;

use crate::{ClipVersion, RequestError};

const CHUNK_BYTES: u64 = 120 << 10;
const VALID_HEADERS: &str = "the header values are ASCII";

pub(super) type Response = hyper::Response<Either<Full<Bytes>, ClipBody>>;

fn start_response(status: StatusCode, content_type: &'static str) -> Builder {
    hyper::Response::builder()
        .status(status)
        .header(header::CONTENT_TYPE, HeaderValue::from_static(content_type))
        .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
        .header(header::CACHE_CONTROL, "no-store")
}

pub(super) struct HttpError {
    status: StatusCode,
    message: String,
    header: Option<(HeaderName, String)>,
}

impl HttpError {
    pub fn new(status: StatusCode, message: impl ToString) -> Self {
        let header = (status == StatusCode::METHOD_NOT_ALLOWED).then(|| (header::ALLOW, "GET, HEAD".to_owned()));
        Self { status, message: message.to_string(), header }
    }

    pub fn into_response(self) -> Response {
        let mut builder = start_response(self.status, "text/plain; charset=utf-8");
        if let Some((name, value)) = self.header {
            builder = builder.header(name, value);
        }
        builder.body(Either::Left(Full::from(self.message + "\n"))).expect(VALID_HEADERS)
    }
}

impl From<RequestError> for HttpError {
    fn from(error: RequestError) -> Self {
        let (status, retry_after_s) = match error {
            RequestError::Refused { reason: RefusalReason::UnknownClip, .. } => (StatusCode::NOT_FOUND, None),
            RequestError::Refused { retry_after, .. } => {
                (StatusCode::SERVICE_UNAVAILABLE, Some(retry_after.as_millis().div_ceil(1000).max(1)))
            }
            RequestError::Cancelled | RequestError::Stopped => (StatusCode::SERVICE_UNAVAILABLE, Some(1)),
            RequestError::Failed(DownloadError::Storage(_)) => (StatusCode::INSUFFICIENT_STORAGE, None),
            RequestError::Failed(_) | RequestError::Unauthorized(_) => (StatusCode::BAD_GATEWAY, None),
        };
        let header = retry_after_s.map(|seconds| (header::RETRY_AFTER, seconds.to_string()));
        Self { header, ..Self::new(status, error) }
    }
}

pub(super) fn build_clip_response(
    request: &Parts,
    version: ClipVersion,
    buffer: Option<Arc<dyn Buffer>>,
) -> Result<Response, HttpError> {
    let (size_bytes, entity_tag) = (version.size_bytes, format!("\"{}\"", format_hash(&version.clip_hash)));
    let mut builder = start_response(StatusCode::OK, "application/octet-stream");
    let range = select_range(request, size_bytes, &entity_tag)?;
    if let Some(Range { start, end }) = range {
        let content_range = format!("bytes {start}-{}/{size_bytes}", end - 1);
        builder = builder.status(StatusCode::PARTIAL_CONTENT).header(header::CONTENT_RANGE, content_range);
    }
    let range = range.unwrap_or(0..size_bytes);
    let response = builder
        .header(header::CONTENT_LENGTH, range.end - range.start)
        .header(header::ACCEPT_RANGES, "bytes")
        .header(header::ETAG, entity_tag)
        .header("xorcast-version", version.version)
        .body(buffer.map_or(Either::Left(Full::default()), |buffer| Either::Right(ClipBody { buffer, range })));
    Ok(response.expect(VALID_HEADERS))
}

/// Returns `None` for the whole clip, which RFC 9110 also permits for a malformed or multipart range.
fn select_range(request: &Parts, size_bytes: u64, entity_tag: &str) -> Result<Option<Range<u64>>, HttpError> {
    let is_applicable =
        request.method == Method::GET && request.headers.get(header::IF_RANGE).is_none_or(|tag| tag == entity_tag);
    let Some(value) = request.headers.get(header::RANGE).filter(|_| is_applicable) else { return Ok(None) };
    match HttpRange::parse_bytes(value.as_bytes(), size_bytes).as_deref() {
        Ok(&[HttpRange { start, length: length @ 1.. }]) => Ok(Some(start..start + length)),
        Ok([_]) | Err(HttpRangeParseError::NoOverlap) => Err(HttpError {
            header: Some((header::CONTENT_RANGE, format!("bytes */{size_bytes}"))),
            ..HttpError::new(
                StatusCode::RANGE_NOT_SATISFIABLE,
                format!("the range is outside the clip's {size_bytes} bytes"),
            )
        }),
        _ => Ok(None),
    }
}

/// Reads one chunk at a time. A clip was written moments ago, so reads come from the page cache and do not block.
pub(super) struct ClipBody {
    buffer: Arc<dyn Buffer>,
    range: Range<u64>,
}

impl Body for ClipBody {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(mut self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        if self.range.is_empty() {
            return Poll::Ready(None);
        }
        let mut chunk = vec![0; (self.range.end - self.range.start).min(CHUNK_BYTES) as usize];
        let result = self.buffer.read_at(self.range.start, &mut chunk);
        self.range.start += chunk.len() as u64;
        Poll::Ready(Some(result.map(|()| Frame::data(chunk.into()))))
    }
}
