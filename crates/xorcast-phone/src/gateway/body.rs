//! Response bodies that wait for verified bytes. An error closes the connection short of `Content-Length`.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::stream::{self, Stream, TryStreamExt};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::body::Frame;

use super::pins::{Pin, PinGuard, PinKind};
use super::source::RouteContext;
use crate::request::VersionData;
use crate::urls::VersionKey;
use crate::{ClipVersion, RequestError};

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
    pub context: Arc<RouteContext>,
    pub _pin: Option<PinGuard>,
}

impl RouteContext {
    pub fn open_pinned_reader(&self, pin: Pin) -> VersionReader {
        let reader = self.open_reader(pin.version, pin.data.clone());
        VersionReader { _pin: Some(self.pins.acquire_pin(pin)), ..reader }
    }

    pub fn open_reader(&self, version: ClipVersion, data: VersionData) -> VersionReader {
        VersionReader { version, data, context: self.this.upgrade().expect("the caller has a reference"), _pin: None }
    }
}

impl VersionReader {
    /// Requests for the same version share a URL. When the one being read fails or is cancelled, or is a play that has
    /// lost its booking, another takes over.
    /// A damaged copy is replaced with another one, or else with a new download.
    pub async fn read_chunk(&mut self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let key = VersionKey { clip_hash: self.version.clip_hash, content: Some(self.version.content) };
        let (mut damaged_copies, mut has_requested) = (Vec::new(), false);
        loop {
            let is_damaged_copy = |data: &VersionData| damaged_copies.iter().any(|copy| data.shares_buffer_with(copy));
            let result = tokio::select! {
                biased;
                result = self.data.read_bytes(range.clone(), CHUNK_BYTES) => result,
                substitute = self.context.registry.wait_for_substitute(key, &self.data, is_damaged_copy), if !self.data.has_byte(range.start) => {
                    self.data = substitute;
                    continue;
                }
            };
            let error = match result {
                Ok(chunk) => return Ok(chunk),
                Err(error) => error,
            };
            let is_damaged = self.data.is_complete();
            damaged_copies.extend(is_damaged.then(|| self.data.clone()));
            let is_usable = |data: &VersionData| match data.is_complete() {
                true => !damaged_copies.iter().any(|copy| copy.shares_buffer_with(data)),
                false if matches!(error, RequestError::Refused { .. }) => {
                    data.is_downloading() && !data.has_booking_refusal()
                }
                // The requests of a phone that has been dropped never end.
                false => data.is_downloading() && !self.data.is_downloading(),
            };
            let mut replacement =
                self.context.registry.list_data(key).into_iter().map(|(_, data)| data).rfind(is_usable);
            if replacement.is_none() && is_damaged && !std::mem::replace(&mut has_requested, true) {
                replacement = self.request_new_copy(key).await;
            }
            self.data = replacement.ok_or_else(|| io::Error::other(error))?;
            if is_damaged {
                self.context.pins.replace_data(self.version, &self.data);
            }
        }
    }

    /// Returns `None` after a refusal, and unless `key` names a current original: no request can ask for another version.
    async fn request_new_copy(&mut self, key: VersionKey) -> Option<VersionData> {
        let (clip_id, _) = self.context.source.get_catalog()?.find_listed_version(key)?;
        let (version, data) =
            self.context.request_current_version(&clip_id).await.ok().filter(|(version, _)| key.matches(version))?;
        // The download outlasts a player's reconnection.
        let pin = Pin { kind: PinKind::Download, clip_id, version, data: data.clone() };
        self._pin = Some(self.context.pins.acquire_pin(pin));
        Some(data)
    }

    /// Reads the whole version, which replaces `data` if it is damaged. After a success, `data` is complete.
    pub async fn repair_copy(&mut self) -> io::Result<()> {
        let mut range = 0..self.version.size_bytes;
        while !range.is_empty() {
            range.start += self.read_chunk(range.clone()).await?.len() as u64;
        }
        // A download that has replaced `data` can still lack the bytes before the damage.
        if let VersionData::Request(request) = &self.data {
            request.wait_for_completion().await.map_err(io::Error::other)?;
        }
        Ok(())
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
