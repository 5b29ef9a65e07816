//! Responses: errors, conditional requests and byte ranges.

use std::ops::Range;

use futures_util::stream::{self, StreamExt};
use headers::{ETag, HeaderMapExt, IfMatch, IfNoneMatch};
use http_range::{HttpRange, HttpRangeParseError};
use hyper::header::{self, HeaderName, HeaderValue};
use hyper::http::request::Parts;
use hyper::http::response::Builder;
use hyper::{Method, StatusCode};
use xorcast_coding::format_hash;
use xorcast_phone_core::DownloadError;
use xorcast_proto::RefusalReason;

use super::body::{Body, Content, build_full_body, build_streamed_body};
use crate::console::{encode_line, report_request};
use crate::{ClipRequest, ClipVersion, RequestError};

pub(super) const VALID_HEADERS: &str = "the header values are ASCII";

pub(super) type Response = hyper::Response<Body>;

pub(super) fn start_response(status: StatusCode, content_type: &'static str) -> Builder {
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
        builder.body(build_full_body(self.message + "\n")).expect(VALID_HEADERS)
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
    content: Content,
) -> Result<Response, HttpError> {
    let (size_bytes, entity_tag) = (version.size_bytes, format!("\"{}\"", format_hash(&version.clip_hash)));
    let mut builder = start_response(StatusCode::OK, version.media_type.as_str()).header(header::ETAG, &entity_tag);
    // RFC 9110, section 13.2.2. A clip has no modification date, so the conditions on dates do not apply.
    let current_tag: ETag = entity_tag.parse().expect("a quoted hash is an entity tag");
    if request.headers.typed_get::<IfMatch>().is_some_and(|condition| !condition.precondition_passes(&current_tag)) {
        let message = format!("If-Match does not name the clip's entity tag {entity_tag}");
        return Err(HttpError::new(StatusCode::PRECONDITION_FAILED, message));
    }
    if request.headers.typed_get::<IfNoneMatch>().is_some_and(|condition| !condition.precondition_passes(&current_tag))
    {
        return Ok(builder.status(StatusCode::NOT_MODIFIED).body(build_full_body("")).expect(VALID_HEADERS));
    }
    let range = select_range(request, size_bytes, &entity_tag)?;
    if let Some(Range { start, end }) = range {
        let content_range = format!("bytes {start}-{}/{size_bytes}", end - 1);
        builder = builder.status(StatusCode::PARTIAL_CONTENT).header(header::CONTENT_RANGE, content_range);
    }
    let range = range.unwrap_or(0..size_bytes);
    let response = builder
        .header(header::CONTENT_LENGTH, range.end - range.start)
        .header(header::ACCEPT_RANGES, "bytes")
        .header("xorcast-version", version.version)
        .body(content.into_body(range));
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

/// After the acceptance, writes the console's events of the request, and holds it until the client disconnects.
pub(super) async fn build_events_response(request: ClipRequest) -> Result<Response, HttpError> {
    request.wait_for_acceptance().await?;
    let lines = report_request(0, request.0.clone(), true).map(|event| Ok(encode_line(&event)));
    let hold_request = stream::once(async move {
        let _request = request;
        std::future::pending().await
    });
    let body = build_streamed_body(lines.chain(hold_request));
    Ok(start_response(StatusCode::OK, "application/jsonl").body(body).expect(VALID_HEADERS))
}
