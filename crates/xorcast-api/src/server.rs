//! What the servers of the API share: replicas, origins and the dashboard's proxy.

use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::Json;
use axum::body::{Body, BodyDataStream};
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{Stream, StreamExt};

use crate::{BASE_REVISION_HEADER, ErrorBody};

/// The errors of axum's router and extractors are shorter, unless they quote the request.
const MAX_PLAIN_ERROR_BYTES: usize = 4096;
/// Limit on the time for which the rest of a refused body is read.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, thiserror::Error)]
#[error("{BASE_REVISION_HEADER} is {0:?}; expected an integer")]
pub struct InvalidRevision(axum::http::HeaderValue);

/// Returns the value of [`BASE_REVISION_HEADER`]. It replaces the base revision of the request's connection.
pub fn parse_stated_revision(headers: &HeaderMap) -> Result<Option<u64>, InvalidRevision> {
    let Some(value) = headers.get(BASE_REVISION_HEADER) else { return Ok(None) };
    let revision = value.to_str().ok().and_then(|text| text.parse().ok());
    revision.map(Some).ok_or_else(|| InvalidRevision(value.clone()))
}

/// Converts the plain-text errors of axum's router and extractors.
pub async fn convert_to_json(response: Response) -> Response {
    let is_json = response.headers().get(header::CONTENT_TYPE).is_some_and(|value| value == "application/json");
    if is_json || !response.status().is_client_error() {
        return response;
    }
    let (mut parts, body) = response.into_parts();
    let bytes = axum::body::to_bytes(body, MAX_PLAIN_ERROR_BYTES).await.unwrap_or_default();
    let error = if bytes.is_empty() { parts.status.to_string() } else { String::from_utf8_lossy(&bytes).into_owned() };
    parts.headers.remove(header::CONTENT_TYPE);
    parts.headers.remove(header::CONTENT_LENGTH);
    (parts, Json(ErrorBody { error, code: None })).into_response()
}

/// A request body whose rest is read and discarded when it is dropped. Otherwise the connection would be reset, and a
/// client that sends its whole body first would not get the error response.
pub struct DrainedBody {
    /// `None` after the end or an error.
    chunks: Option<BodyDataStream>,
    /// False until the first read if the client waits for `100 Continue`.
    is_client_sending: bool,
}

impl DrainedBody {
    pub fn new(body: Body, request_headers: &HeaderMap) -> Self {
        Self { chunks: Some(body.into_data_stream()), is_client_sending: !request_headers.contains_key(header::EXPECT) }
    }
}

impl Stream for DrainedBody {
    type Item = Result<Bytes, axum::Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.is_client_sending = true;
        let Some(chunks) = &mut self.chunks else { return Poll::Ready(None) };
        let item = ready!(chunks.poll_next_unpin(context));
        if !matches!(item, Some(Ok(_))) {
            self.chunks = None;
        }
        Poll::Ready(item)
    }
}

impl Drop for DrainedBody {
    fn drop(&mut self) {
        let (Some(mut chunks), Ok(runtime)) = (self.chunks.take(), tokio::runtime::Handle::try_current()) else {
            return;
        };
        if self.is_client_sending {
            let discard_chunks = async move { while let Some(Ok(_)) = chunks.next().await {} };
            runtime.spawn(async { tokio::time::timeout(DRAIN_TIMEOUT, discard_chunks).await });
        }
    }
}

#[cfg(test)]
mod tests {
    use axum::http::StatusCode;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};
    use xorcast_net::{HttpListener, serve_http};

    use super::*;

    #[tokio::test]
    async fn client_that_sends_its_whole_body_first_gets_the_refusal() {
        let refuse_body = async |headers: HeaderMap, body: Body| {
            drop(DrainedBody::new(body, &headers));
            ([(header::CONNECTION, "close")], StatusCode::PAYLOAD_TOO_LARGE)
        };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let router = axum::Router::new().fallback(refuse_body);
        tokio::spawn(serve_http(HttpListener(listener), router, drop, std::future::pending()));
        let body = vec![0; 32 << 20];
        stream.write_all(format!("PUT / HTTP/1.1\r\ncontent-length: {}\r\n\r\n", body.len()).as_bytes()).await.unwrap();
        stream.write_all(&body).await.unwrap();
        let mut status_line = [0; 12];
        stream.read_exact(&mut status_line).await.unwrap();
        assert_eq!(&status_line, b"HTTP/1.1 413");
    }
}
