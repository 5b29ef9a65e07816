//! Downloads of fill objects from a CDN, which can fail or lie at any time.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use http_body_util::Empty;
use hyper::{Request, StatusCode, header};
use tokio::sync::watch;
use tokio::time::Instant;
use xorcast_coding::{VerifyingKey, digest_piece, format_hash};
use xorcast_config::{BaseUrl, ClusterConfig, ConfigError};
use xorcast_net::build_cdn_tls;
use xorcast_proto::Hash;

use crate::fill_objects::{AUTHORIZATION_HEADER, AUTHORIZATION_LIFETIME, Authorizations, ObjectPart};
use crate::http_connection::{HttpConnection, Transport, TransportError};
use crate::protocol::{FILL_SIGNATURE_BYTES, is_list_signed};

/// Limit on the download of one object, against a CDN that sends it slowly. It needs 150 kbit/s by default.
/// The phone's own pauses do not count.
const OBJECT_TIMEOUT: Duration = Duration::from_secs(30);
/// After a failure, the phone uses the origin for this long. Each further failure doubles that.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(250);
const MAX_RETRY_DELAY: Duration = Duration::from_mins(5);
/// The delay is at least this many times the duration of the failed download, so timeouts cost little of the fill's time.
const RETRY_DELAY_FACTOR: u32 = 4;

/// The time for which a CDN is not used after its failures. Clones share it.
#[derive(Clone, Default)]
pub struct CdnBackoff(watch::Sender<Option<CdnFailure>>);

#[derive(Clone, Copy)]
struct CdnFailure {
    failed_at: Instant,
    retry_delay: Duration,
}

impl CdnBackoff {
    pub fn reset(&self) {
        self.0.send_replace(None);
    }

    fn has_ended(&self) -> bool {
        self.0.borrow().is_none_or(|failure| failure.failed_at.elapsed() >= failure.retry_delay)
    }

    /// Returns whether it is the first failure since a reset. Downloads that overlap double the delay only once.
    fn record_failure(&self, started_at: Instant) -> bool {
        let previous = *self.0.borrow();
        let get_delay = |failure: CdnFailure| failure.retry_delay * if started_at < failure.failed_at { 1 } else { 2 };
        let min_delay = MIN_RETRY_DELAY.max(started_at.elapsed() * RETRY_DELAY_FACTOR);
        let retry_delay = previous.map_or(Duration::ZERO, get_delay).max(min_delay).min(MAX_RETRY_DELAY);
        self.0.send_replace(Some(CdnFailure { failed_at: Instant::now(), retry_delay }));
        previous.is_none()
    }
}

pub(crate) struct CdnClient {
    url: BaseUrl,
    connection: HttpConnection,
    origin_key: VerifyingKey,
    piece_bytes: usize,
    key_id: String,
    /// `None` for a clip version for which the origin has issued none.
    authorizations: HashMap<Hash, Option<String>>,
    authorized_at: Instant,
    pub backoff: CdnBackoff,
}

impl CdnClient {
    /// Returns `None` without a `fill_base_url`.
    pub fn new(config: &ClusterConfig) -> Result<Option<Self>, ConfigError> {
        let Some(url) = config.fill_base_url.clone() else { return Ok(None) };
        Ok(Some(Self {
            url,
            connection: HttpConnection::new(build_cdn_tls(config)?),
            origin_key: config.trust.origin_key,
            piece_bytes: config.venue.geometry.piece_bytes() as usize,
            key_id: String::new(),
            authorizations: HashMap::new(),
            authorized_at: Instant::now(),
            backoff: CdnBackoff::default(),
        }))
    }

    pub fn is_usable(&self) -> bool {
        self.backoff.has_ended()
    }

    pub fn needs_authorizations(&self, parts: &[ObjectPart]) -> bool {
        self.authorized_at.elapsed() > AUTHORIZATION_LIFETIME / 2
            || parts.iter().any(|part| !self.authorizations.contains_key(part.encoding_hash))
    }

    /// `answer` is that to a request for the distinct `encoding_hashes`.
    pub fn set_authorizations(&mut self, encoding_hashes: &[Hash], mut answer: Authorizations) {
        let take_authorization = |hash: &Hash| (*hash, answer.authorizations.remove(&format_hash(hash)));
        self.authorizations = encoding_hashes.iter().map(take_authorization).collect();
        (self.key_id, self.authorized_at) = (answer.key_id, Instant::now());
    }

    /// The next attempt asks for new authorizations, because the CDN can have refused these.
    pub fn record_failure(&mut self, started_at: Instant, error: &dyn std::error::Error) {
        if self.backoff.record_failure(started_at) {
            tracing::warn!(url = %self.url, %error, "cannot fill through the CDN; using the origin");
        }
        self.discard_authorizations();
    }

    pub fn discard_authorizations(&mut self) {
        self.authorizations.clear();
    }

    /// Returns the verified pieces, or `None` after a failure or without an authorization for each part.
    pub async fn download_parts(&mut self, parts: &[ObjectPart<'_>], transport: &Transport) -> Option<Vec<u8>> {
        let get_authorization = |part: &ObjectPart| self.authorizations.get(part.encoding_hash)?.clone();
        let authorizations: Vec<_> = parts.iter().map(get_authorization).collect::<Option<_>>()?;
        let mut data = Vec::with_capacity(parts.iter().map(|part| part.needed.len() * self.piece_bytes).sum());
        for (part, authorization) in parts.iter().zip(authorizations) {
            let started_at = Instant::now();
            let result = tokio::select! {
                result = self.download_part(part, &authorization, transport, &mut data) => result,
                () = transport.sleep_unpaused(OBJECT_TIMEOUT) => Err(format!("an object took over {OBJECT_TIMEOUT:?}").into()),
            };
            if let Err(error) = result {
                self.record_failure(started_at, &*error);
                return None;
            }
        }
        self.backoff.reset();
        Some(data)
    }

    /// Appends the verified pieces to `output`.
    async fn download_part(
        &mut self,
        part: &ObjectPart<'_>,
        authorization: &str,
        transport: &Transport,
        output: &mut Vec<u8>,
    ) -> Result<(), TransportError> {
        let header_bytes = part.count_header_bytes();
        let [start, end] = [part.needed.start, part.needed.end].map(|index| header_bytes + index * self.piece_bytes);
        let first_end = if start == header_bytes { end } else { header_bytes };
        let mut body = self.download_range(part, 0..first_end, authorization, transport).await?;
        if start > header_bytes {
            body.extend(self.download_range(part, start..end, authorization, transport).await?);
        }
        let (header, data) = body.split_at(header_bytes);
        let (digests, _) = header[FILL_SIGNATURE_BYTES..].as_chunks();
        let has_digest = |(index, bytes): (usize, &[u8])| {
            digest_piece(part.encoding_hash, part.object_pieces[index], bytes) == digests[index]
        };
        if !is_list_signed(&self.origin_key, header, part.encoding_hash, digests)
            || !part.needed.clone().zip(data.chunks(self.piece_bytes)).all(has_digest)
        {
            return Err("the pieces do not match the origin's signed hashes".into());
        }
        output.extend_from_slice(data);
        Ok(())
    }

    /// Returns exactly `range.len()` bytes, also from a cache that ignores the `Range` header.
    async fn download_range(
        &mut self,
        part: &ObjectPart<'_>,
        range: Range<usize>,
        authorization: &str,
        transport: &Transport,
    ) -> Result<Vec<u8>, TransportError> {
        let object_bytes = part.count_header_bytes() + part.object_pieces.len() * self.piece_bytes;
        let mut request = Request::get(format!("{}{}", self.url.path, part.format_path(&self.key_id)))
            .header(header::HOST, &self.url.authority)
            .header(header::USER_AGENT, concat!("xorcast/", env!("CARGO_PKG_VERSION")))
            .header(AUTHORIZATION_HEADER, authorization);
        if range.len() < object_bytes {
            request = request.header(header::RANGE, format!("bytes={}-{}", range.start, range.end - 1));
        }
        let request = request.body(Empty::new())?;
        match self.connection.send_request(transport, &self.url.address, request, object_bytes, true, |_| {}).await? {
            (StatusCode::PARTIAL_CONTENT, body) if body.len() == range.len() => Ok(body),
            (StatusCode::OK, mut body) if body.len() == object_bytes => {
                body.truncate(range.end);
                body.drain(..range.start);
                Ok(body)
            }
            (status, body) => {
                Err(format!("the response has status {status} and {} bytes; expected the bytes {range:?}", body.len())
                    .into())
            }
        }
    }
}
