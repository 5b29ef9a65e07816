//! Responses: errors, conditional requests and byte ranges.

use std::ops::Range;

use headers::{ETag, HeaderMapExt, IfMatch, IfNoneMatch};
use http_range::{HttpRange, HttpRangeParseError};
use hyper::header::{self, HeaderName, HeaderValue};
use hyper::http::request::Parts;
use hyper::http::response::Builder;
use hyper::{Method, StatusCode};
use xorcast_coding::format_hash;
use xorcast_phone_core::DownloadError;
use xorcast_proto::{MediaType, RefusalReason};

use super::body::{Body, VersionReader, build_full_body};
use crate::{ClipVersion, RequestError};

pub(super) const VALID_HEADERS: &str = "the header values are ASCII";
pub(super) const ALLOWED_METHODS: &str = "GET, HEAD, POST, DELETE";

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
    headers: Vec<(HeaderName, String)>,
}

impl HttpError {
    pub fn new(status: StatusCode, message: impl ToString) -> Self {
        let header = (status == StatusCode::METHOD_NOT_ALLOWED).then(|| (header::ALLOW, ALLOWED_METHODS.to_owned()));
        Self { status, message: message.to_string(), headers: Vec::from_iter(header) }
    }

    pub fn into_response(self) -> Response {
        let mut builder = start_response(self.status, "text/plain; charset=utf-8");
        for (name, value) in self.headers {
            builder = builder.header(name, value);
        }
        builder.body(build_full_body(self.message + "\n")).expect(VALID_HEADERS)
    }
}

impl From<RequestError> for HttpError {
    fn from(error: RequestError) -> Self {
        let (status, retry_after_s) = match error {
            RequestError::Refused { reason: RefusalReason::UnknownClip, .. } => (StatusCode::NOT_FOUND, None),
            RequestError::Refused { .. } => (
                StatusCode::SERVICE_UNAVAILABLE,
                error.get_retry_delay().map(|delay| delay.as_millis().div_ceil(1000).max(1)),
            ),
            RequestError::Cancelled | RequestError::Stopped => (StatusCode::SERVICE_UNAVAILABLE, Some(1)),
            RequestError::Failed(DownloadError::Storage(_)) => (StatusCode::INSUFFICIENT_STORAGE, None),
            RequestError::Offline(_) => (StatusCode::SERVICE_UNAVAILABLE, None),
            RequestError::UpgradeRequired(_) => (StatusCode::UPGRADE_REQUIRED, None),
            RequestError::Failed(_) | RequestError::Unauthorized(_) => (StatusCode::BAD_GATEWAY, None),
        };
        let mut headers = Vec::from_iter(retry_after_s.map(|seconds| (header::RETRY_AFTER, seconds.to_string())));
        let reason = match &error {
            RequestError::Refused { reason, .. } => Some(reason.as_str()),
            RequestError::Offline(refusal) => Some(refusal.as_str()),
            _ => None,
        };
        headers.extend(reason.map(|reason| (HeaderName::from_static("xorcast-refusal"), reason.to_owned())));
        Self { headers, ..Self::new(status, error) }
    }
}

/// The file that a URL names.
pub(super) struct Representation {
    pub version: u32,
    pub media_type: MediaType,
    /// With its quotes.
    pub entity_tag: String,
    /// The file's bytes within the clip.
    pub range: Range<u64>,
}

impl From<ClipVersion> for Representation {
    fn from(ClipVersion { version, clip_hash, size_bytes, media_type, .. }: ClipVersion) -> Self {
        Self { version, media_type, entity_tag: format!("\"{}\"", format_hash(&clip_hash)), range: 0..size_bytes }
    }
}

/// The status and the headers, which need none of the clip's bytes.
pub(super) struct ResponseHead {
    builder: Builder,
    /// The clip's bytes that the body consists of. It is empty for `HEAD` and for status 304.
    body_range: Range<u64>,
}

impl ResponseHead {
    pub fn has_body(&self) -> bool {
        !self.body_range.is_empty()
    }

    /// `reader` is required if [`Self::has_body`].
    pub fn into_response(self, reader: Option<VersionReader>) -> Response {
        self.attach_body(|range| reader.map_or_else(|| build_full_body(""), |reader| reader.into_body(range)))
    }

    /// `build_body` gets the range that the body consists of.
    pub fn attach_body(self, build_body: impl FnOnce(Range<u64>) -> Body) -> Response {
        self.builder.body(build_body(self.body_range)).expect(VALID_HEADERS)
    }
}

pub(super) fn build_response_head(request: &Parts, file: Representation) -> Result<ResponseHead, HttpError> {
    let (size_bytes, entity_tag) = (file.range.end - file.range.start, file.entity_tag);
    let mut builder = start_response(StatusCode::OK, file.media_type.as_str()).header(header::ETAG, &entity_tag);
    // RFC 9110, section 13.2.2. A clip has no modification date, so the conditions on dates do not apply.
    let current_tag: ETag = entity_tag.parse().expect("a quoted hash is an entity tag");
    if request.headers.typed_get::<IfMatch>().is_some_and(|condition| !condition.precondition_passes(&current_tag)) {
        let message = format!("If-Match does not name the clip's entity tag {entity_tag}");
        return Err(HttpError::new(StatusCode::PRECONDITION_FAILED, message));
    }
    if request.headers.typed_get::<IfNoneMatch>().is_some_and(|condition| !condition.precondition_passes(&current_tag))
    {
        return Ok(ResponseHead { builder: builder.status(StatusCode::NOT_MODIFIED), body_range: 0..0 });
    }
    let range = select_range(request, size_bytes, &entity_tag)?;
    if let Some(Range { start, end }) = range {
        let content_range = format!("bytes {start}-{}/{size_bytes}", end - 1);
        builder = builder.status(StatusCode::PARTIAL_CONTENT).header(header::CONTENT_RANGE, content_range);
    }
    let range = range.unwrap_or(0..size_bytes);
    let builder = builder
        .header(header::CONTENT_LENGTH, range.end - range.start)
        .header(header::ACCEPT_RANGES, "bytes")
        .header("xorcast-version", file.version);
    let body_range = file.range.start + range.start..file.range.start + range.end;
    Ok(ResponseHead { builder, body_range: if request.method == Method::HEAD { 0..0 } else { body_range } })
}

/// Returns `None` for the whole clip, which RFC 9110 also permits for a malformed or multipart range.
fn select_range(request: &Parts, size_bytes: u64, entity_tag: &str) -> Result<Option<Range<u64>>, HttpError> {
    let is_applicable =
        request.method == Method::GET && request.headers.get(header::IF_RANGE).is_none_or(|tag| tag == entity_tag);
    let Some(value) = request.headers.get(header::RANGE).filter(|_| is_applicable) else { return Ok(None) };
    match HttpRange::parse_bytes(value.as_bytes(), size_bytes).as_deref() {
        Ok(&[HttpRange { start, length: length @ 1.. }]) => Ok(Some(start..start + length)),
        Ok([_]) | Err(HttpRangeParseError::NoOverlap) => Err(HttpError {
            headers: vec![(header::CONTENT_RANGE, format!("bytes */{size_bytes}"))],
            ..HttpError::new(
                StatusCode::RANGE_NOT_SATISFIABLE,
                format!("the range is outside the clip's {size_bytes} bytes"),
            )
        }),
        _ => Ok(None),
    }
}

pub(super) fn build_empty_response() -> Response {
    hyper::Response::builder().status(StatusCode::NO_CONTENT).body(build_full_body("")).expect(VALID_HEADERS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusal_by_a_closed_venue_has_no_retry_after() {
        let error =
            RequestError::Refused { reason: RefusalReason::Closed, retry_after: std::time::Duration::from_secs(2) };
        let response = HttpError::from(error).into_response();
        assert_eq!(response.status(), StatusCode::SERVICE_UNAVAILABLE);
        assert_eq!(response.headers().get(header::RETRY_AFTER), None);
    }
}
