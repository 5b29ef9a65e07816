//! Keeps other apps and web pages on the device out of the gateway.

use std::collections::BTreeSet;

use hyper::header::{HeaderName, HeaderValue};
use hyper::http::request::Parts;
use hyper::http::uri::Authority;
use hyper::{StatusCode, header};
use parking_lot::RwLock;
use url::{Position, Url};
use xorcast_coding::format_hash;
use xorcast_net::generate_random_bytes;

use super::body::build_full_body;
use super::response::{ALLOWED_METHODS, HttpError, Response, VALID_HEADERS};
use crate::InvalidOrigin;

/// 128 random bits.
const SECRET_HEX_DIGITS: usize = 32;

pub(super) struct Secret(String);

impl Secret {
    pub fn generate() -> Self {
        Self(format_hash(&generate_random_bytes())[..SECRET_HEX_DIGITS].to_owned())
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Compares hashes, so that the time taken reveals nothing about the secret.
    fn matches(&self, candidate: &str) -> bool {
        blake3::hash(candidate.as_bytes()) == blake3::hash(self.0.as_bytes())
    }

    /// Returns the request's path without the secret.
    pub fn authorize_request<'a>(&self, request: &'a Parts) -> Result<&'a str, HttpError> {
        let path = request.uri.path();
        if let Some((prefix, remainder)) = path.split_at_checked(1 + SECRET_HEX_DIGITS)
            && prefix.strip_prefix('/').is_some_and(|candidate| self.matches(candidate))
        {
            return Ok(remainder);
        }
        match get_header(request, header::AUTHORIZATION).and_then(|value| value.split_once(' ')) {
            Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") && self.matches(token.trim()) => Ok(path),
            _ => forbid_request(
                "the gateway's secret is missing or wrong; use the gateway URL of the phone's current run",
            ),
        }
    }
}

fn forbid_request<T>(message: &str) -> Result<T, HttpError> {
    Err(HttpError::new(StatusCode::FORBIDDEN, message))
}

fn get_header(request: &Parts, name: HeaderName) -> Option<&str> {
    request.headers.get(name).and_then(|value| value.to_str().ok())
}

/// Returns the origin as a browser writes it. Web views also use custom schemes, such as `capacitor://localhost`.
fn format_origin(url: &Url) -> Option<String> {
    url.has_host().then(|| format!("{}://{}", url.scheme(), &url[Position::BeforeHost..Position::AfterPort]))
}

/// Checks and normalizes an app's web origin.
pub fn parse_origin(origin: &str) -> Result<String, InvalidOrigin> {
    let url = Url::parse(origin).ok().filter(|url| matches!(&url[Position::BeforePath..], "" | "/"));
    url.as_ref().and_then(format_origin).ok_or_else(|| InvalidOrigin(origin.to_owned()))
}

/// The origins whose pages can use the gateway.
#[derive(Default)]
pub(super) struct AllowedOrigins(RwLock<BTreeSet<String>>);

impl AllowedOrigins {
    pub fn insert_origin(&self, origin: &str) -> Result<(), InvalidOrigin> {
        self.0.write().insert(parse_origin(origin)?);
        Ok(())
    }

    /// Returns the origin of a page's request, or `None` for a native client.
    pub fn authorize_request(&self, request: &Parts) -> Result<Option<String>, HttpError> {
        // A page that rebinds its own DNS name to loopback sends that name.
        let host = get_header(request, header::HOST).and_then(|host| host.parse::<Authority>().ok());
        if !host.is_some_and(|host| host.host() == "127.0.0.1" || host.host().eq_ignore_ascii_case("localhost")) {
            return forbid_request("the Host header must name 127.0.0.1 or localhost");
        }
        let page_header = match request.headers.get("sec-fetch-site") {
            _ if request.headers.contains_key(header::ORIGIN) => header::ORIGIN,
            // An element without the crossorigin attribute sends no Origin. A page cannot forge the Referer.
            Some(site) if site != "none" && site != "same-origin" => header::REFERER,
            _ => return Ok(None),
        };
        // From an HTTPS page, a browser sends no Referer to an HTTP URL. The secret alone then authorizes a media
        // element, whose response the page cannot read.
        let destination = get_header(request, HeaderName::from_static("sec-fetch-dest"));
        if !request.headers.contains_key(&page_header)
            && matches!(destination, Some("audio" | "image" | "video"))
            && !self.0.read().is_empty()
        {
            return Ok(None);
        }
        match get_header(request, page_header).and_then(|url| format_origin(&Url::parse(url).ok()?)) {
            Some(origin) if self.0.read().contains(&origin) => Ok(Some(origin)),
            _ => forbid_request("the app has not allowed this web page's origin"),
        }
    }
}

pub(super) fn build_preflight_response() -> Response {
    let builder = hyper::Response::builder()
        .status(StatusCode::NO_CONTENT)
        .header(header::ACCESS_CONTROL_ALLOW_HEADERS, "*, authorization")
        .header(header::ACCESS_CONTROL_ALLOW_METHODS, ALLOWED_METHODS)
        .header("access-control-allow-private-network", "true");
    builder.body(build_full_body("")).expect(VALID_HEADERS)
}

pub(super) fn add_cors_headers(mut response: Response, origin: Option<String>) -> Response {
    let headers = response.headers_mut();
    headers.insert(header::VARY, HeaderValue::from_static("origin"));
    if let Some(origin) = origin {
        headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, origin.try_into().expect(VALID_HEADERS));
        headers.insert(header::ACCESS_CONTROL_EXPOSE_HEADERS, HeaderValue::from_static("*"));
    }
    response
}
