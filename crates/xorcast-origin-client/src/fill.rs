//! Downloads of pieces for placement, from an origin or through a CDN.

use std::collections::HashSet;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use http_body_util::Empty;
use hyper::{Request, StatusCode, header};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use xorcast_api::ErrorBody;
use xorcast_coding::{VerifyingKey, digest_piece, format_hash, validate_manifest};
use xorcast_config::{Address, ClusterConfig, ConfigError, ServerRole};
use xorcast_net::{Dialer, Token, build_client_tls};
use xorcast_proto::{
    ChannelId, ContentId, FillGrant, Geometry, Hash, Manifest, PhoneId, PieceIndex, Signed, cbor, list_origins,
};

use crate::cdn::{CdnBackoff, CdnClient};
use crate::fill_objects::{AUTHORIZATIONS_PATH, Authorizations, MAX_AUTHORIZED_CLIPS, ObjectPart};
use crate::http_connection::{HttpConnection, Transport, TransportError};
use crate::protocol::{
    CHANNEL_HEADER, FILL_GRANT_HEADER, FILL_PART_SEPARATOR, FILL_SIGNATURE_BYTES, FillPart, FillResource,
    MANIFESTS_PATH, OFFLINE_PLAY_HEADER, format_fill_grant, format_resource_path, get_max_fill_pieces, is_list_signed,
};

const MAX_AUTHORIZATIONS_BYTES: usize = 64 << 10;
/// Covers the hashes of 1,024 stripes in each segment.
const MAX_MANIFEST_BYTES: usize = 1 << 20;
/// A fan waits for a manifest, so the next origin is asked too after this long.
const MANIFEST_HEDGE_DELAY: Duration = Duration::from_millis(300);
/// An offline play leaves a silent server after this long. The shipped nginx leaves a silent origin after 8 s.
const OFFLINE_READ_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, thiserror::Error)]
pub enum FillError {
    #[error("cannot download from origin {address}: {cause}")]
    Transport { address: Address, cause: TransportError },
    #[error("origin {address} refused the fill with status {status}: {message}")]
    Refused { address: Address, status: u16, message: String },
    #[error("the pieces from origin {address} do not match its signed hashes")]
    VerificationFailed { address: Address },
}

impl FillError {
    /// Returns whether a repetition would be refused too.
    pub fn is_final(&self) -> bool {
        matches!(self, Self::Refused { status: 400..500, .. })
    }

    /// Any origin can forbid a download, but one that lacks a clip says nothing about the others.
    fn get_precedence(&self) -> u8 {
        match self {
            Self::Refused { status: 404, .. } => 0,
            Self::Transport { .. } | Self::VerificationFailed { .. } => 1,
            Self::Refused { .. } => 2 + u8::from(self.is_final()),
        }
    }
}

/// Returns the error that describes a download for which the origins have failed with `errors`.
fn select_error(errors: Vec<FillError>) -> FillError {
    errors.into_iter().max_by_key(FillError::get_precedence).expect("a cluster has an origin")
}

/// Connects at the first download, and keeps the connection until it is dropped.
pub struct FillClient {
    transport: Transport,
    addresses: Vec<Address>,
    origin_index: usize,
    channel: Option<ChannelId>,
    origin_key: VerifyingKey,
    geometry: Geometry,
    authorization: String,
    connection: HttpConnection,
    cdn: Option<CdnClient>,
    is_offline_play: bool,
}

impl FillClient {
    pub fn new(config: &ClusterConfig, token: &Token) -> Result<Self, ConfigError> {
        Ok(Self {
            transport: Transport::new(Dialer::new(config)),
            addresses: config.origins.iter().map(|origin| origin.http_address.clone()).collect(),
            // Token IDs are random, so the origins share the fill evenly.
            origin_index: token.read_unverified_claims().map_or(0, |claims| claims.id as usize % config.origins.len()),
            channel: None,
            origin_key: config.trust.origin_key,
            geometry: config.venue.geometry,
            authorization: format!("Bearer {}", token.as_str()),
            connection: HttpConnection::new(build_client_tls(&config.trust, ServerRole::Origin, None)?),
            cdn: CdnClient::new(config)?,
            is_offline_play: false,
        })
    }

    /// Shares `dialer` with the phone's other clients.
    pub fn with_dialer(self, dialer: Dialer) -> Self {
        Self { transport: Transport { dialer, ..self.transport }, ..self }
    }

    /// While `is_paused` returns `true`, a download of pieces stops reading, so TCP leaves the link to other transfers.
    pub fn with_pause_condition(self, is_paused: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self { transport: Transport { is_paused: Box::new(is_paused), ..self.transport }, ..self }
    }

    /// Makes the client start at a nearby origin. An index outside the configuration wraps around.
    pub fn with_first_origin(mut self, origin_index: usize) -> Self {
        self.connection.close();
        Self { origin_index: origin_index % self.addresses.len(), ..self }
    }

    /// Makes the downloads those of an offline play, which the origins permit without a grant unless a match is live.
    /// All offline plays of a phone share `cdn_backoff`.
    pub fn with_offline_purpose(mut self, cdn_backoff: &CdnBackoff) -> Self {
        self.cdn.iter_mut().for_each(|cdn| cdn.backoff = cdn_backoff.clone());
        self.transport.read_timeout = OFFLINE_READ_TIMEOUT;
        Self { is_offline_play: true, ..self }
    }

    /// The receiver changes whenever bytes of pieces arrive.
    pub fn watch_progress(&self) -> watch::Receiver<()> {
        self.transport.progress.subscribe()
    }

    /// Returns the verified manifest of a file in the catalog from the first origin that sends it, and stays with that.
    pub async fn download_manifest(
        &mut self,
        content: ContentId,
        clip_hash: &Hash,
    ) -> Result<Signed<Manifest>, FillError> {
        let origin_count = self.addresses.len();
        let mut indexes = (0..origin_count).map(|offset| (self.origin_index + offset) % origin_count);
        let (mut attempts, mut errors) = (FuturesUnordered::new(), Vec::new());
        let (origin_index, connection, manifest) = loop {
            attempts.extend(indexes.next().map(|index| self.request_manifest(index, content, clip_hash)));
            match timeout(MANIFEST_HEDGE_DELAY, attempts.next()).await {
                Ok(Some(Ok(answer))) => break answer,
                Ok(Some(Err(error))) => errors.push(error),
                Ok(None) => return Err(select_error(errors)),
                Err(_) => {}
            }
        };
        drop(attempts);
        self.origin_index = origin_index;
        self.connection = connection;
        Ok(manifest)
    }

    async fn request_manifest(
        &self,
        origin_index: usize,
        content: ContentId,
        clip_hash: &Hash,
    ) -> Result<(usize, HttpConnection, Signed<Manifest>), FillError> {
        let (address, mut connection) = (&self.addresses[origin_index], self.connection.clone_closed());
        let request = self.build_request(address, &format!("{MANIFESTS_PATH}/{}", content.0), None)?;
        let response = connection.send_request(&self.transport, address, request, MAX_MANIFEST_BYTES, false, |_| {});
        let body = require_success(address, response.await)?;
        let is_valid = |signed: &Signed<Manifest>| {
            self.origin_key.verify(signed).is_ok_and(|manifest| {
                validate_manifest(manifest).is_ok()
                    && (manifest.clip_hash, manifest.geometry) == (*clip_hash, self.geometry)
            })
        };
        let manifest = cbor::decode_cbor(&body).ok().flatten().filter(is_valid);
        let manifest = manifest.ok_or_else(|| FillError::VerificationFailed { address: address.clone() })?;
        Ok((origin_index, connection, manifest))
    }

    /// Makes the next downloads start at the origin that schedules `channel`, where they yield to its requests.
    pub fn set_channel(&mut self, channel: Option<ChannelId>) {
        if std::mem::replace(&mut self.channel, channel) != channel && channel.is_some() {
            self.connection.close();
            self.origin_index = list_origins(PhoneId::default(), channel, self.addresses.len())[0];
        }
    }

    /// Returns the verified `pieces`, trying each origin. Outside the placement phase, `grant` is required.
    /// After an error, the caller retries with a backoff. Cancel safe.
    pub async fn download_pieces(
        &mut self,
        encoding_hash: &Hash,
        pieces: &[PieceIndex],
        grant: Option<&Signed<FillGrant>>,
    ) -> Result<Bytes, FillError> {
        let mut batches = Vec::new();
        for batch in pieces.chunks(get_max_fill_pieces(self.geometry)) {
            batches.push(self.download_parts(&[FillPart { encoding_hash, pieces: batch }], grant).await?);
        }
        Ok(match <[_; 1]>::try_from(batches) {
            Ok([batch]) => batch,
            Err(batches) => batches.concat().into(),
        })
    }

    /// Like [`Self::download_pieces`], for several clips in one request with one signature. The origin refuses more
    /// than [`crate::protocol::MAX_FILL_PARTS`] `parts`, or more than [`get_max_fill_pieces`] pieces in total.
    pub async fn download_parts(
        &mut self,
        parts: &[FillPart<'_>],
        grant: Option<&Signed<FillGrant>>,
    ) -> Result<Bytes, FillError> {
        let mut errors = Vec::new();
        loop {
            match self.request_parts(parts, grant).await {
                Err(error) => self.prepare_retry(&mut errors, error)?,
                result => return result,
            }
        }
    }

    pub fn has_cdn(&self) -> bool {
        self.cdn.is_some()
    }

    /// Makes the next [`Self::download_objects`] ask an origin, even if the CDN would still serve it.
    pub fn discard_authorizations(&mut self) {
        self.cdn.iter_mut().for_each(CdnClient::discard_authorizations);
    }

    /// Returns the verified pieces of `parts` through the CDN. If that fails or lies, they come from an origin, with the
    /// limits of [`Self::download_parts`]. `next_hashes` are those of later calls, which one request authorizes too.
    pub async fn download_objects(
        &mut self,
        parts: &[ObjectPart<'_>],
        next_hashes: &[Hash],
    ) -> Result<Bytes, FillError> {
        if self.cdn.as_ref().is_some_and(|cdn| cdn.is_usable() && cdn.needs_authorizations(parts)) {
            let mut hashes = Vec::from_iter(parts.iter().map(|part| part.encoding_hash).chain(next_hashes).copied());
            let mut listed_hashes = HashSet::new();
            hashes.retain(|&hash| listed_hashes.insert(hash));
            hashes.truncate(MAX_AUTHORIZED_CLIPS);
            let (started_at, answer) = (Instant::now(), self.request_authorizations(&hashes).await);
            match (&mut self.cdn, answer) {
                (Some(cdn), Ok(answer)) => cdn.set_authorizations(&hashes, answer),
                (Some(cdn), Err(error)) => cdn.record_failure(started_at, &error),
                (None, _) => {}
            }
        }
        if let Some(cdn) = self.cdn.as_mut().filter(|cdn| cdn.is_usable())
            && let Some(data) = cdn.download_parts(parts, &self.transport).await
        {
            return Ok(data.into());
        }
        self.download_parts(&Vec::from_iter(parts.iter().map(ObjectPart::as_fill_part)), None).await
    }

    async fn request_authorizations(&mut self, hashes: &[Hash]) -> Result<Authorizations, FillError> {
        let hashes = Vec::from_iter(hashes.iter().map(format_hash)).join(FILL_PART_SEPARATOR);
        let (path, mut errors) = (format!("{AUTHORIZATIONS_PATH}/{hashes}"), Vec::new());
        loop {
            let result = self.request_path(&path, None, MAX_AUTHORIZATIONS_BYTES, false, |_| {}).await;
            let build_error = |cause: serde_json::Error| FillError::Transport {
                address: self.addresses[self.origin_index].clone(),
                cause: cause.into(),
            };
            match result.and_then(|body| serde_json::from_slice(&body).map_err(build_error)) {
                Err(error) => self.prepare_retry(&mut errors, error)?,
                result => return result,
            }
        }
    }

    /// Returns those pieces of `parts` whose bytes in `data` do not match the origin's signed hashes. The limits of
    /// [`Self::download_parts`] apply. If all match, the origin sends only a signature.
    pub async fn find_wrong_pieces(
        &mut self,
        parts: &[FillPart<'_>],
        data: &[u8],
        grant: Option<&Signed<FillGrant>>,
    ) -> Result<Vec<PieceIndex>, FillError> {
        let mut verifier = FillVerifier::new(self.geometry, parts);
        verifier.digest_pieces(data);
        let mut errors = Vec::new();
        loop {
            match self.compare_digests(parts, &verifier, grant).await {
                Err(error) => self.prepare_retry(&mut errors, error)?,
                result => return result,
            }
        }
    }

    pub fn is_connected(&self) -> bool {
        self.connection.is_open()
    }

    /// The next request connects to the same origin again.
    pub fn close_connection(&mut self) {
        self.connection.close();
    }

    /// Selects the origin for the next attempt, or returns one of `errors` if all have failed.
    fn prepare_retry(&mut self, errors: &mut Vec<FillError>, error: FillError) -> Result<(), FillError> {
        errors.push(error);
        if errors.len() >= self.addresses.len() {
            return Err(select_error(std::mem::take(errors)));
        }
        self.origin_index = (self.origin_index + 1) % self.addresses.len();
        self.connection.close();
        Ok(())
    }

    fn build_verification_error(&self) -> FillError {
        FillError::VerificationFailed { address: self.addresses[self.origin_index].clone() }
    }

    async fn compare_digests(
        &mut self,
        parts: &[FillPart<'_>],
        verifier: &FillVerifier<'_>,
        grant: Option<&Signed<FillGrant>>,
    ) -> Result<Vec<PieceIndex>, FillError> {
        let body = self.request_body(parts, FillResource::Signature, grant, FILL_SIGNATURE_BYTES, |_| {}).await?;
        if verifier.is_signed(&self.origin_key, &body, &verifier.digests) {
            return Ok(Vec::new());
        }
        let body_bytes = FILL_SIGNATURE_BYTES + verifier.pieces.len() * size_of::<Hash>();
        let body = self.request_body(parts, FillResource::Digests, grant, body_bytes, |_| {}).await?;
        let (digests, _) = body.get(FILL_SIGNATURE_BYTES..).unwrap_or_default().as_chunks();
        if !verifier.is_signed(&self.origin_key, &body, digests) {
            return Err(self.build_verification_error());
        }
        let is_wrong = |&index: &usize| verifier.digests[index] != digests[index];
        Ok((0..digests.len()).filter(is_wrong).map(|index| verifier.pieces[index].1).collect())
    }

    async fn request_parts(
        &mut self,
        parts: &[FillPart<'_>],
        grant: Option<&Signed<FillGrant>>,
    ) -> Result<Bytes, FillError> {
        let mut verifier = FillVerifier::new(self.geometry, parts);
        let body_bytes = verifier.count_body_bytes();
        let hash_pieces = |body_prefix: &[u8]| verifier.hash_new_pieces(body_prefix);
        let body = self.request_body(parts, FillResource::Pieces, grant, body_bytes, hash_pieces).await?;
        verifier.verify_body(&self.origin_key, body.into()).ok_or_else(|| self.build_verification_error())
    }

    /// Passes each longer prefix of the body to `inspect_prefix`.
    async fn request_body(
        &mut self,
        parts: &[FillPart<'_>],
        resource: FillResource,
        grant: Option<&Signed<FillGrant>>,
        expected_bytes: usize,
        inspect_prefix: impl FnMut(&[u8]),
    ) -> Result<Vec<u8>, FillError> {
        let path = format_resource_path(parts, resource);
        self.request_path(&path, grant, expected_bytes, resource == FillResource::Pieces, inspect_prefix).await
    }

    async fn request_path(
        &mut self,
        path: &str,
        grant: Option<&Signed<FillGrant>>,
        max_body_bytes: usize,
        is_pausable: bool,
        inspect_prefix: impl FnMut(&[u8]),
    ) -> Result<Vec<u8>, FillError> {
        let address = &self.addresses[self.origin_index];
        let request = self.build_request(address, path, grant)?;
        let response = self.connection.send_request(
            &self.transport,
            address,
            request,
            max_body_bytes,
            is_pausable,
            inspect_prefix,
        );
        require_success(address, response.await)
    }

    fn build_request(
        &self,
        address: &Address,
        path: &str,
        grant: Option<&Signed<FillGrant>>,
    ) -> Result<Request<Empty<Bytes>>, FillError> {
        let mut request = Request::get(path)
            .header(header::HOST, address.to_string())
            .header(header::AUTHORIZATION, &self.authorization);
        if let Some(grant) = grant {
            request = request.header(FILL_GRANT_HEADER, format_fill_grant(grant));
        }
        if self.is_offline_play {
            request = request.header(OFFLINE_PLAY_HEADER, "true");
        }
        if let Some(channel) = self.channel {
            request = request.header(CHANNEL_HEADER, channel.0);
        }
        request
            .body(Empty::new())
            .map_err(|cause| FillError::Transport { address: address.clone(), cause: cause.into() })
    }
}

/// Returns the body of a response with status 200.
fn require_success(
    address: &Address,
    response: Result<(StatusCode, Vec<u8>), TransportError>,
) -> Result<Vec<u8>, FillError> {
    match response {
        Ok((StatusCode::OK, body)) => Ok(body),
        Ok((status, body)) => {
            let message =
                serde_json::from_slice(&body).map_or_else(|_| status.to_string(), |body: ErrorBody| body.error);
            Err(FillError::Refused { address: address.clone(), status: status.as_u16(), message })
        }
        Err(cause) => Err(FillError::Transport { address: address.clone(), cause }),
    }
}

/// Hashes the pieces of one response as they arrive, while they are in the processor's cache.
struct FillVerifier<'a> {
    pieces: Vec<(&'a Hash, PieceIndex)>,
    piece_bytes: usize,
    digests: Vec<[u8; 32]>,
}

impl<'a> FillVerifier<'a> {
    fn new(geometry: Geometry, parts: &[FillPart<'a>]) -> Self {
        let pieces =
            parts.iter().flat_map(|part| part.pieces.iter().map(|&piece| (part.encoding_hash, piece))).collect();
        Self { pieces, piece_bytes: geometry.piece_bytes() as usize, digests: Vec::new() }
    }

    fn count_body_bytes(&self) -> usize {
        FILL_SIGNATURE_BYTES + self.pieces.len() * self.piece_bytes
    }

    /// `data` starts with the first piece that has no digest yet.
    fn digest_pieces(&mut self, data: &[u8]) {
        let pieces = self.pieces[self.digests.len()..].iter().zip(data.chunks_exact(self.piece_bytes));
        self.digests.extend(pieces.map(|(&(encoding_hash, piece), bytes)| digest_piece(encoding_hash, piece, bytes)));
    }

    /// Returns whether `digests` has one element per piece, and `body` starts with the origin's signature over them.
    fn is_signed(&self, origin_key: &VerifyingKey, body: &[u8], digests: &[Hash]) -> bool {
        let Some(&(encoding_hash, _)) = self.pieces.first() else { return false };
        digests.len() == self.pieces.len() && is_list_signed(origin_key, body, encoding_hash, digests)
    }

    /// `body_prefix` extends that of the previous call.
    fn hash_new_pieces(&mut self, body_prefix: &[u8]) {
        let data = body_prefix.get(FILL_SIGNATURE_BYTES + self.digests.len() * self.piece_bytes..).unwrap_or_default();
        self.digest_pieces(data);
    }

    fn verify_body(mut self, origin_key: &VerifyingKey, body: Bytes) -> Option<Bytes> {
        if body.len() != self.count_body_bytes() {
            return None;
        }
        self.hash_new_pieces(&body);
        self.is_signed(origin_key, &body, &self.digests).then(|| body.slice(FILL_SIGNATURE_BYTES..))
    }
}

#[cfg(test)]
mod tests {
    use xorcast_coding::{SigningKey, digest_piece_list};

    use super::*;

    #[test]
    fn download_fails_for_good_if_any_origin_forbids_it_or_all_lack_the_clip() {
        let build_error = |status| match (status, Address::new("127.0.0.1", 1)) {
            (0, address) => FillError::Transport { address, cause: "connection refused".into() },
            (status, address) => FillError::Refused { address, status, message: String::new() },
        };
        let cases = [([404, 404], true), ([403, 0], true), ([401, 503], true), ([0, 404], false), ([503, 404], false)];
        for ([first, second], expected) in cases {
            for statuses in [[first, second], [second, first]] {
                assert_eq!(select_error(statuses.map(build_error).into()).is_final(), expected, "{statuses:?}");
            }
        }
    }

    #[test]
    fn signature_binds_each_byte_and_each_piece_to_its_index_and_clip() {
        let (key, geometry) = (SigningKey::from_secret_bytes([1; 32]), Geometry { symbol_bytes: 4, stripe_count: 2 });
        let parts = [
            FillPart { encoding_hash: &[1; 32], pieces: &[3, 40] },
            FillPart { encoding_hash: &[2; 32], pieces: &[7] },
        ];
        let (data, mut signer) = (Vec::from_iter(0..24), FillVerifier::new(geometry, &parts));
        signer.digest_pieces(&data);
        let signature = key.sign(digest_piece_list(&[1; 32], &signer.digests)).signature;
        let body = [signature.as_flattened(), &data].concat();
        let verify_body = |parts: &[FillPart], body: &[u8]| {
            FillVerifier::new(geometry, parts).verify_body(&key.verifying_key(), Bytes::copy_from_slice(body))
        };
        assert_eq!(verify_body(&parts, &body), Some(data.into()));
        assert_eq!(verify_body(&[FillPart { pieces: &[3, 41], ..parts[0] }, parts[1]], &body), None);
        assert_eq!(verify_body(&[parts[0], FillPart { encoding_hash: &[1; 32], ..parts[1] }], &body), None);
        for index in 0..body.len() {
            let mut altered = body.clone();
            altered[index] ^= 1;
            assert_eq!((verify_body(&parts, &altered), verify_body(&parts, &body[..index])), (None, None));
        }
    }
}
