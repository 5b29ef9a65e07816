//! Requests a file, and refuses every response whose body is something else.

use std::io;

use reqwest::header::{ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_RANGE, CONTENT_TYPE, HeaderMap};
use reqwest::{Response, StatusCode, Url};

#[derive(Debug, PartialEq)]
pub(crate) enum ContentCoding {
    Identity,
    /// Object storage sends an object as it was stored, whatever the request accepts.
    Gzip,
}

pub(crate) async fn request_file(url: Url) -> io::Result<(Response, ContentCoding)> {
    let client = xorcast_net::build_public_client().map_err(convert_error)?;
    let response = client.get(url).header(ACCEPT_ENCODING, "identity").send().await.map_err(convert_error)?;
    let coding = check_response(response.status(), response.headers()).map_err(io::Error::other)?;
    Ok((response, coding))
}

/// Omits the URL, whose query can be a secret.
pub(crate) fn convert_error(error: reqwest::Error) -> io::Error {
    let error = error.without_url();
    let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
    io::Error::other(Vec::from_iter(causes.map(ToString::to_string)).join(": "))
}

fn check_response(status: StatusCode, headers: &HeaderMap) -> Result<ContentCoding, String> {
    let get_header = |name| {
        let values = headers.get_all(name).iter().map(|value| String::from_utf8_lossy(value.as_bytes()));
        Vec::from_iter(values).join(", ").to_ascii_lowercase()
    };
    let range = get_header(CONTENT_RANGE);
    if status != StatusCode::OK && (status != StatusCode::PARTIAL_CONTENT || range.is_empty()) {
        return Err(format!("the response has the status {status}; expected 200 OK"));
    }
    if !range.is_empty() && !is_whole_range(&range) {
        return Err(format!("the response has only a part of the file ({range})"));
    }
    // A share link or a sign-in page answers with status 200.
    if get_header(CONTENT_TYPE).starts_with("text/html") {
        return Err("the response is a web page; expected a link to the file itself".to_owned());
    }
    let codings = get_header(CONTENT_ENCODING);
    // Object storage can repeat the `aws-chunked` of an upload, although it has removed that framing.
    let codings =
        codings.split(',').map(str::trim).filter(|coding| !matches!(*coding, "" | "identity" | "aws-chunked"));
    match Vec::from_iter(codings)[..] {
        [] => Ok(ContentCoding::Identity),
        ["gzip" | "x-gzip"] => Ok(ContentCoding::Gzip),
        ref codings => {
            Err(format!("the response has the Content-Encoding {}; expected gzip or none", codings.join(", ")))
        }
    }
}

fn is_whole_range(range: &str) -> bool {
    let Some((last, length)) = range.strip_prefix("bytes 0-").and_then(|rest| rest.split_once('/')) else {
        return false;
    };
    last.parse::<u64>().is_ok_and(|last| length.parse().ok() == last.checked_add(1))
}
