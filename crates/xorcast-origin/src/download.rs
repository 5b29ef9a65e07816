//! Keeps an editor's download of a whole clip under the cap outside the placement phase.
//!
//! It is paced like a fill, so the loss of the origin's quorum aborts it. The editor continues at another origin with `Range`.

use std::sync::Arc;

use axum::body::{Body, BodyDataStream};
use axum::extract::{Request, State};
use axum::http::{HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::Response;
use bytes::Bytes;
use futures_util::stream::{self, StreamExt};
use xorcast_api::Phase;
use xorcast_net::{Scope, get_timestamp};
use xorcast_origin_client::protocol::PLAYBACK_HEADER;
use xorcast_origin_core::VerifiedFill;
use xorcast_proto::FetchRejection;

use crate::context::Context;
use crate::fill::{FREE_CHUNK_BYTES, HTTP_HEADER_BYTES};
use crate::http_error::HttpError;
use crate::paced_socket::{get_connection, pace_socket};
use crate::pacer::{Command, PacedConnection};
use crate::request_values::parse_range_start;

pub async fn pace_download(
    State(context): State<Arc<Context>>,
    request: Request,
    next: Next,
) -> Result<Response, HttpError> {
    let is_from_origin = context.access.authenticate_request(request.headers())?.scope == Scope::Origin;
    let offset = parse_range_start(request.headers());
    let http_connection = get_connection(request.extensions()).cloned();
    let response = next.run(request).await;
    let size_bytes = response.headers().get(header::CONTENT_LENGTH).and_then(|value| value.to_str().ok()?.parse().ok());
    let Some(size_bytes) = size_bytes.filter(|_| !is_from_origin && response.status() == StatusCode::OK) else {
        return Ok(response);
    };
    let ((mut parts, body), offset) = (response.into_parts(), offset.filter(|&offset| offset < size_bytes));
    if let Some(offset) = offset {
        let range = format!("bytes {offset}-{}/{size_bytes}", size_bytes - 1);
        parts.status = StatusCode::PARTIAL_CONTENT;
        parts.headers.insert(header::CONTENT_RANGE, range.try_into().expect("the range is ASCII"));
        parts.headers.insert(header::CONTENT_LENGTH, (size_bytes - offset).into());
    }
    let is_socket_paced = context.access.get_phase() == Some(Phase::Placement);
    if is_socket_paced {
        http_connection.inspect(|connection| pace_socket(context.clone(), connection, None));
    }
    let mut download = Download {
        context,
        chunks: body.into_data_stream(),
        buffer: Bytes::new(),
        unsent_bytes: size_bytes - offset.unwrap_or(0),
        uncharged_header_bytes: HTTP_HEADER_BYTES + parts.headers.get(PLAYBACK_HEADER).map_or(0, HeaderValue::len),
        connection: None,
        is_socket_paced,
    };
    download.read_bytes(offset.unwrap_or(0), drop).await?;
    // A rejection of the first chunk becomes a status code.
    let first_chunk = download.receive_chunk().await?;
    let later_chunks = stream::try_unfold(download, |mut download| async move {
        match download.unsent_bytes {
            0 => Ok(None),
            _ => download.receive_chunk().await.map(|chunk| Some((chunk, download))),
        }
    });
    Ok(Response::from_parts(parts, Body::from_stream(stream::iter([Ok(first_chunk)]).chain(later_chunks))))
}

struct Download {
    context: Arc<Context>,
    chunks: BodyDataStream,
    /// The unread part of the last of `chunks`.
    buffer: Bytes,
    unsent_bytes: usize,
    uncharged_header_bytes: usize,
    /// Has a fill of the unsent bytes. `None` if `is_socket_paced`.
    connection: Option<PacedConnection>,
    is_socket_paced: bool,
}

impl Download {
    async fn receive_chunk(&mut self) -> Result<Bytes, FetchRejection> {
        let chunk_bytes = self.unsent_bytes.min(self.acquire_permit().await?);
        let mut chunk = Vec::with_capacity(chunk_bytes);
        self.read_bytes(chunk_bytes, |part| chunk.extend_from_slice(&part)).await?;
        self.unsent_bytes -= chunk_bytes;
        Ok(chunk.into())
    }

    /// Returns the number of bytes that the body may send next.
    async fn acquire_permit(&mut self) -> Result<usize, FetchRejection> {
        if self.is_socket_paced {
            return Ok(FREE_CHUNK_BYTES);
        }
        let connection = match &mut self.connection {
            Some(connection) => connection,
            None => {
                let connection = self.context.pacer.open_connection().await;
                let command = Command::Fill {
                    connection: connection.id,
                    fill: VerifiedFill::for_download(get_timestamp()),
                    byte_count: self.unsent_bytes as u64,
                    header_bytes: self.uncharged_header_bytes as u64,
                };
                self.context.pacer.send_command(command).await;
                self.connection.insert(connection)
            }
        };
        loop {
            let permitted_bytes = connection.receive_permit().await?;
            if permitted_bytes > self.uncharged_header_bytes {
                return Ok(permitted_bytes - std::mem::take(&mut self.uncharged_header_bytes));
            }
            self.uncharged_header_bytes -= permitted_bytes;
        }
    }

    /// Passes the next `byte_count` bytes of the file to `consume_part`.
    async fn read_bytes(
        &mut self,
        mut byte_count: usize,
        mut consume_part: impl FnMut(Bytes),
    ) -> Result<(), FetchRejection> {
        while byte_count > 0 {
            if self.buffer.is_empty() {
                self.buffer = self.chunks.next().await.and_then(Result::ok).ok_or(FetchRejection::Unavailable)?;
            }
            let part = self.buffer.split_to(byte_count.min(self.buffer.len()));
            byte_count -= part.len();
            consume_part(part);
        }
        Ok(())
    }
}
