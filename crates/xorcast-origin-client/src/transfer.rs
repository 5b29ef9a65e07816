//! Uploads and downloads of whole clips. Files are streamed, so memory does not depend on their size.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, SeekFrom};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures_util::stream::{FuturesUnordered, StreamExt};
use reqwest::StatusCode;
use reqwest::header::RANGE;
use tokio::fs::File;
use tokio::io::{AsyncSeekExt, AsyncWriteExt};
use xorcast_api::{Clip, MIN_COPY_COUNT};
use xorcast_coding::{ManifestError, VerifyingKey, hash_encoding, validate_clip_size, verify_manifest};
use xorcast_config::{Address, ClusterConfig, ConfigError, ServerRole};
use xorcast_net::{Token, build_https_client};
use xorcast_proto::{Geometry, Hash, Manifest, Playback, Signed};

use crate::protocol::{UPLOAD_CHECK_PATH, format_clip_path, format_playback_header, send_request};
use crate::{ClipContent, Inspection, InspectionQuery, PublishError, inspect_files};

const TRANSFER_TIMEOUT: Duration = Duration::from_secs(3600);
/// An upload cannot continue after a timeout, so it also gets the time that its file needs at this rate.
const MIN_UPLOAD_BYTES_PER_SECOND: u64 = 10_000;
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// Each failed probe doubles the timeout, because a new connection needs three round trips on a link that is busy.
const FIRST_PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_PROBE_TIMEOUT: Duration = Duration::from_secs(8);
/// While the clip has too few copies, a transfer ends after this many consecutive failed probes; otherwise after one.
const MAX_FAILED_PROBES: u32 = 4;
/// An upload with one copy, or a download without progress, waits this long for an origin that restarts, as each does
/// in a change of the configuration.
const RESTART_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// An upload without a copy is repeated only within this time. All origins restart together at a step of the replicas' clocks.
const COMMON_RESTART_TIMEOUT: Duration = Duration::from_millis(500);

/// Cheap to clone.
#[derive(Clone)]
pub struct Publisher {
    http_client: reqwest::Client,
    addresses: Arc<[Address]>,
    origin_key: VerifyingKey,
    pub(crate) geometry: Geometry,
    min_copy_count: usize,
    failures: Arc<Mutex<Failures>>,
}

#[derive(Default)]
struct Failures {
    /// The latest error of each origin that has missed an upload.
    causes: BTreeMap<Address, String>,
    /// The origins whose last upload failed. An upload with enough copies does not wait for them.
    addresses: BTreeSet<Address>,
}

/// A download in progress. The bytes that `hasher` has counted are valid.
struct PartialFile {
    file: File,
    hasher: blake3::Hasher,
    max_size_bytes: u64,
    /// When `max_size_bytes` last increased.
    grown_at: Instant,
}

impl PartialFile {
    async fn append_chunk(&mut self, chunk: &[u8]) -> io::Result<()> {
        self.file.write_all(chunk).await?;
        self.file.flush().await?;
        if self.hasher.update(chunk).count() > self.max_size_bytes {
            (self.max_size_bytes, self.grown_at) = (self.hasher.count(), Instant::now());
        }
        Ok(())
    }
}

impl Publisher {
    /// `token` needs the editor's or the operator's scope.
    pub fn new(config: &ClusterConfig, token: &Token) -> Result<Self, ConfigError> {
        Ok(Self {
            http_client: build_https_client(config, ServerRole::Origin, Some(token))?,
            addresses: config.origins.iter().map(|origin| origin.http_address.clone()).collect(),
            origin_key: config.trust.origin_key,
            geometry: config.venue.geometry,
            min_copy_count: MIN_COPY_COUNT.min(config.origins.len()),
            failures: Arc::default(),
        })
    }

    /// Lets an upload succeed with one copy, although the cluster has several origins.
    pub fn allow_single_copy(self) -> Self {
        Self { min_copy_count: 1, ..self }
    }

    /// Stores `content` on every origin that answers, without changing the catalog.
    pub async fn upload_clip(
        &self,
        content: &ClipContent,
        playback: Option<&Playback>,
    ) -> Result<Signed<Manifest>, PublishError> {
        validate_clip_size(self.geometry, content.get_size()?)?;
        let (clip_hash, is_stored) = (content.compute_hash().await?, AtomicBool::new(false));
        let attempt_upload = async |address, delay| {
            tokio::time::sleep(delay).await;
            let upload = self.upload_to_origin(address, &clip_hash, content, playback);
            let probe = self.wait_until_unresponsive(address, &is_stored);
            (address, tokio::select! { result = upload => result, cause = probe => Err(cause) })
        };
        let started_at = Instant::now();
        let mut uploads =
            FuturesUnordered::from_iter(self.addresses.iter().map(|address| attempt_upload(address, Duration::ZERO)));
        let mut awaited = BTreeSet::from_iter(self.addresses.iter());
        awaited
            .retain(|address| !self.failures.lock().expect("no holder of the map panics").addresses.contains(address));
        let (mut manifests, mut causes, mut first_stored_at) = (Vec::new(), BTreeMap::new(), None);
        while (manifests.len() < self.min_copy_count || !awaited.is_empty())
            && let Some((address, result)) = uploads.next().await
        {
            awaited.remove(address);
            let mut failures = self.failures.lock().expect("no holder of the map panics");
            match result {
                Ok(signed) => {
                    failures.addresses.remove(address);
                    causes.remove(address);
                    manifests.push(signed);
                    first_stored_at.get_or_insert_with(Instant::now);
                    is_stored.store(manifests.len() >= self.min_copy_count, Ordering::Relaxed);
                }
                Err(cause) => {
                    failures.addresses.insert(address.clone());
                    causes.insert(address.clone(), cause);
                }
            }
            if uploads.is_empty()
                && manifests.len() < self.min_copy_count
                && first_stored_at
                    .map_or(started_at.elapsed() < COMMON_RESTART_TIMEOUT, |time| time.elapsed() < RESTART_TIMEOUT)
            {
                let failed_addresses = self.addresses.iter().filter(|address| causes.contains_key(address));
                uploads.extend(failed_addresses.map(|address| attempt_upload(address, RETRY_INTERVAL)));
            }
        }
        self.failures.lock().expect("no holder of the map panics").causes.extend(causes.clone());
        let causes = causes.into_iter().map(|(address, cause)| format!("{address}: {cause}")).collect();
        match manifests.len() {
            0 => Err(PublishError::Upload { causes }),
            count if count < self.min_copy_count => Err(PublishError::SingleCopy { causes }),
            _ => Ok(manifests.remove(0)),
        }
    }

    /// Writes the published file of `clip` to `output_path`. Outside the placement phase it is capped,
    /// so each attempt continues where the previous one has ended.
    pub async fn download_clip(&self, clip: &Clip, output_path: &Path) -> Result<(), PublishError> {
        let describe_error = |cause| format!("cannot write {}: {cause}", output_path.display());
        let file = File::create(output_path).await;
        let file = file.map_err(|cause| PublishError::Download { causes: vec![describe_error(cause)] })?;
        let mut output =
            PartialFile { file, hasher: blake3::Hasher::new(), max_size_bytes: 0, grown_at: Instant::now() };
        loop {
            let (mut causes, is_last_round) = (Vec::new(), output.grown_at.elapsed() >= RESTART_TIMEOUT);
            for address in self.addresses.iter() {
                let download = self.download_from_origin(address, clip, &mut output, describe_error);
                let is_stored = AtomicBool::new(false);
                let probe = self.wait_until_unresponsive(address, &is_stored);
                match tokio::select! { result = download => result, cause = probe => Err(cause) } {
                    Ok(()) => return Ok(()),
                    Err(cause) => causes.push(format!("{address}: {cause}")),
                }
            }
            if is_last_round && output.grown_at.elapsed() >= RESTART_TIMEOUT {
                return Err(PublishError::Download { causes });
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    async fn download_from_origin(
        &self,
        address: &Address,
        clip: &Clip,
        output: &mut PartialFile,
        describe_error: impl Fn(io::Error) -> String,
    ) -> Result<(), String> {
        let request = self.http_client.get(address.format_url(&format_clip_path(&clip.encoding_hash)));
        let request = request.header(RANGE, format!("bytes={}-", output.hasher.count()));
        let mut response = send_request(request.timeout(TRANSFER_TIMEOUT)).await?;
        if response.status() != StatusCode::PARTIAL_CONTENT {
            output.hasher.reset();
        }
        output.file.seek(SeekFrom::Start(output.hasher.count())).await.map_err(&describe_error)?;
        while let Some(chunk) = response.chunk().await.map_err(|error| error.to_string())? {
            output.append_chunk(&chunk).await.map_err(&describe_error)?;
        }
        match *output.hasher.finalize().as_bytes() {
            actual if actual == clip.clip_hash => {
                output.file.set_len(output.hasher.count()).await.map_err(describe_error)
            }
            actual => {
                output.hasher.reset();
                Err(ManifestError::ClipHashMismatch { expected: clip.clip_hash, actual }.to_string())
            }
        }
    }

    /// Like [`inspect_files`], but waits for an origin that restarts.
    pub async fn inspect_files(&self, queries: &[InspectionQuery]) -> Result<Vec<Inspection>, PublishError> {
        let mut first_failed_at = None;
        loop {
            match inspect_files(&self.http_client, &self.addresses, queries).await {
                Err(_) if first_failed_at.get_or_insert_with(Instant::now).elapsed() < RESTART_TIMEOUT => {}
                result => return result,
            }
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    /// Returns the error of each origin that has missed an upload.
    pub fn list_failed_origins(&self) -> BTreeMap<Address, String> {
        self.failures.lock().expect("no holder of the map panics").causes.clone()
    }

    async fn upload_to_origin(
        &self,
        address: &Address,
        clip_hash: &Hash,
        content: &ClipContent,
        playback: Option<&Playback>,
    ) -> Result<Signed<Manifest>, String> {
        send_request(self.http_client.get(address.format_url(UPLOAD_CHECK_PATH)).timeout(TRANSFER_TIMEOUT)).await?;
        let request = self.http_client.put(address.format_url(&format_clip_path(clip_hash)));
        let request = content.attach_body(request.headers(format_playback_header(playback))).await;
        let timeout = compute_upload_timeout(content.get_size().map_err(|error| error.to_string())?);
        let response = send_request(request.map_err(|error| error.to_string())?.timeout(timeout)).await?;
        let signed: Signed<Manifest> = response.json().await.map_err(|error| error.to_string())?;
        let expected = Manifest { clip_hash: *clip_hash, playback: playback.cloned(), ..signed.payload.clone() };
        verify_manifest(&self.origin_key, &signed, &hash_encoding(&expected)).map_err(|error| error.to_string())?;
        Ok(signed)
    }

    /// Distinguishes a slow upload from a paused or unreachable origin.
    async fn wait_until_unresponsive(&self, address: &Address, is_stored: &AtomicBool) -> String {
        let (mut failure_count, mut timeout) = (0, FIRST_PROBE_TIMEOUT);
        loop {
            tokio::time::sleep(PROBE_INTERVAL).await;
            failure_count += 1;
            match send_request(self.http_client.get(address.format_url("/healthz")).timeout(timeout)).await {
                Ok(_) => failure_count = 0,
                Err(cause) if failure_count == MAX_FAILED_PROBES || is_stored.load(Ordering::Relaxed) => return cause,
                Err(_) => timeout = MAX_PROBE_TIMEOUT.min(2 * timeout),
            }
        }
    }
}

/// The probes find a dead origin, and the origin a stalled body. This timeout ends only the wait for a lost response.
fn compute_upload_timeout(size_bytes: u64) -> Duration {
    TRANSFER_TIMEOUT + Duration::from_secs(size_bytes / MIN_UPLOAD_BYTES_PER_SECOND)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// See journal/bugs/large-upload-times-out.md.
    #[test]
    fn eight_concurrent_uploads_of_the_largest_clip_fit_an_uplink_of_1_mbit_s() {
        let size_bytes = 2_202_009_600;
        assert!(compute_upload_timeout(size_bytes) > Duration::from_secs(8 * size_bytes / 125_000));
    }
}
