//! Keeps other apps and web pages on the device out of the gateway.

use hyper::http::request::Parts;
use hyper::http::uri::Authority;
use hyper::{StatusCode, header};
use xorcast_coding::format_hash;
use xorcast_net::generate_random_bytes;

use super::response::HttpError;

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
        let forbid = |message| Err(HttpError::new(StatusCode::FORBIDDEN, message));
        let get_header = |name| request.headers.get(name).and_then(|value| value.to_str().ok());
        // A page that rebinds its own DNS name to loopback sends that name.
        let host = get_header(header::HOST).and_then(|host| host.parse::<Authority>().ok());
        if !host.is_some_and(|host| host.host() == "127.0.0.1" || host.host().eq_ignore_ascii_case("localhost")) {
            return forbid("the Host header must name 127.0.0.1 or localhost");
        }
        let fetch_site = request.headers.get("sec-fetch-site");
        if request.headers.contains_key(header::ORIGIN)
            || fetch_site.is_some_and(|site| site != "none" && site != "same-origin")
        {
            return forbid("web pages cannot use the gateway");
        }
        let path = request.uri.path();
        if let Some((prefix, remainder)) = path.split_at_checked(1 + SECRET_HEX_DIGITS)
            && prefix.strip_prefix('/').is_some_and(|candidate| self.matches(candidate))
        {
            return Ok(remainder);
        }
        match get_header(header::AUTHORIZATION).and_then(|value| value.split_once(' ')) {
            Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") && self.matches(token.trim()) => Ok(path),
            _ => forbid("the gateway's secret is missing or wrong; use the gateway URL of the phone's current run"),
        }
    }
}
