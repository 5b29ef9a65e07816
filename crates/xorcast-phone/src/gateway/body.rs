//! Response bodies that wait for verified bytes. An error closes the connection short of `Content-Length`.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::stream::{self, Stream, TryStreamExt};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::body::Frame;

use super::pins::PinGuard;
use crate::ClipVersion;
use crate::request::{Registry, VersionData};
use crate::urls::VersionKey;

const CHUNK_BYTES: usize = 120 << 10;

pub(super) type Body = UnsyncBoxBody<Bytes, io::Error>;

pub(super) fn build_full_body(bytes: impl Into<Bytes>) -> Body {
    Full::new(bytes.into()).map_err(|never| match never {}).boxed_unsync()
}

pub(super) fn build_streamed_body(chunks: impl Stream<Item = io::Result<Vec<u8>>> + Send + 'static) -> Body {
    StreamBody::new(chunks.map_ok(|chunk| Frame::data(chunk.into()))).boxed_unsync()
}

/// Reads one version. It keeps `data` alive, and with it an unfinished download.
pub(super) struct VersionReader {
    pub version: ClipVersion,
    pub data: VersionData,
    pub registry: Arc<Registry>,
    pub _pin: Option<PinGuard>,
}

impl VersionReader {
    /// Requests for the same version share a URL. When the one being read fails or is cancelled, another takes over.
    pub async fn read_chunk(&mut self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let key = VersionKey { clip_hash: self.version.clip_hash, content: Some(self.version.content) };
        loop {
            let error = match self.data.read_bytes(range.clone(), CHUNK_BYTES).await {
                Ok(chunk) => return Ok(chunk),
                Err(error) => error,
            };
            match self.data.get_error().and_then(|_| self.registry.find_data(key)) {
                Some((_, data)) if data.get_error().is_none() => self.data = data,
                _ => return Err(io::Error::other(error)),
            }
        }
    }

    pub fn into_body(self, range: Range<u64>) -> Body {
        build_streamed_body(stream::try_unfold((self, range), |(mut reader, range)| async move {
            if range.is_empty() {
                return Ok(None);
            }
            let chunk = reader.read_chunk(range.clone()).await?;
            let remaining_range = range.start + chunk.len() as u64..range.end;
            Ok(Some((chunk, (reader, remaining_range))))
        }))
    }
}
