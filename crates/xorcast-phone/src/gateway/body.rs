//! Response bodies that wait for verified bytes. An error closes the connection short of `Content-Length`.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::stream::{self, Stream, TryStreamExt};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::body::Frame;
use xorcast_phone_core::Buffer;

use super::sessions::Lease;
use crate::request::{RequestHandle, read_buffer};
use crate::{ClipStream, ClipVersion, RequestError};

const CHUNK_BYTES: usize = 120 << 10;

pub(super) type Body = UnsyncBoxBody<Bytes, io::Error>;

pub(super) fn build_full_body(bytes: impl Into<Bytes>) -> Body {
    Full::new(bytes.into()).map_err(|never| match never {}).boxed_unsync()
}

pub(super) fn build_streamed_body(chunks: impl Stream<Item = io::Result<Vec<u8>>> + Send + 'static) -> Body {
    StreamBody::new(chunks.map_ok(|chunk| Frame::data(chunk.into()))).boxed_unsync()
}

pub(super) enum Content {
    Complete(Arc<dyn Buffer>),
    Arriving { stream: ClipStream, _lease: Option<Lease> },
}

impl Content {
    /// Waits for the acceptance. A request that has failed since then is an error.
    pub async fn open_stream(
        request: &Arc<RequestHandle>,
        lease: Option<Lease>,
    ) -> Result<(ClipVersion, Self), RequestError> {
        let stream = request.wait_for_stream().await?;
        if !request.is_open() {
            stream.wait_for_clip().await?;
        }
        Ok((stream.version, Self::Arriving { stream, _lease: lease }))
    }

    /// A clip was written moments ago, so reads come from the page cache and do not block.
    async fn read_chunk(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let max_bytes = (range.end - range.start).min(CHUNK_BYTES as u64) as usize;
        match self {
            Self::Complete(buffer) => read_buffer(&**buffer, range, max_bytes),
            Self::Arriving { stream, .. } => stream.read_bytes(range.start, max_bytes).await.map_err(io::Error::other),
        }
    }

    pub fn into_body(self, range: Range<u64>) -> Body {
        build_streamed_body(stream::try_unfold((self, range), |(content, range)| async move {
            if range.is_empty() {
                return Ok(None);
            }
            let chunk = content.read_chunk(range.clone()).await?;
            let remaining_range = range.start + chunk.len() as u64..range.end;
            Ok(Some((chunk, (content, remaining_range))))
        }))
    }
}
