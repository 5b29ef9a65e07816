//! Uploads and downloads of whole clips. Files are streamed, so memory does not depend on their size.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures_util::stream::{FuturesUnordered, StreamExt};
use tokio::fs::File;
use tokio::io::AsyncWriteExt;
use xorcast_api::Clip;
use xorcast_coding::{ManifestError, VerifyingKey, hash_encoding, validate_clip_size, verify_manifest};
use xorcast_net::{Address, ClusterConfig, ConfigError, ServerRole, Token, build_https_client};
use xorcast_proto::{Geometry, Hash, Manifest, Playback, Signed};

use crate::protocol::{UPLOAD_CHECK_PATH, format_clip_path, format_playback_header, send_request};
use crate::{ClipContent, PublishError};

const TRANSFER_TIMEOUT: Duration = Duration::from_secs(3600);
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// Each failed probe doubles the timeout, because a new connection needs three round trips on a link that is busy.
const FIRST_PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_PROBE_TIMEOUT: Duration = Duration::from_secs(8);
/// While the clip has too few copies, a transfer ends after this many consecutive failed probes; otherwise after one.
const MAX_FAILED_PROBES: u32 = 4;
/// With several origins, an upload succeeds only if it survives the loss of one.
const MIN_COPY_COUNT: usize = 2;
/// An upload with one copy waits this long for an origin that restarts, as each does in a change of the configuration.
const RESTART_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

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
                && first_stored_at.is_some_and(|time| time.elapsed() < RESTART_TIMEOUT)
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

    /// Writes the published file of `clip` to `output_path`, from the first origin that has it intact.
    pub async fn download_clip(&self, clip: &Clip, output_path: &Path) -> Result<(), PublishError> {
        let mut causes = Vec::new();
        for address in self.addresses.iter() {
            let download = self.download_from_origin(address, clip, output_path);
            let is_stored = AtomicBool::new(false);
            let probe = self.wait_until_unresponsive(address, &is_stored);
            match tokio::select! { result = download => result, cause = probe => Err(cause) } {
                Ok(()) => return Ok(()),
                Err(cause) => causes.push(format!("{address}: {cause}")),
            }
        }
        Err(PublishError::Download { causes })
    }

    async fn download_from_origin(&self, address: &Address, clip: &Clip, output_path: &Path) -> Result<(), String> {
        let request = self.http_client.get(address.format_url(&format_clip_path(&clip.encoding_hash)));
        let mut response = send_request(request.timeout(TRANSFER_TIMEOUT)).await?;
        let describe_error = |cause| format!("cannot write {}: {cause}", output_path.display());
        let (mut file, mut hasher) = (File::create(output_path).await.map_err(describe_error)?, blake3::Hasher::new());
        while let Some(chunk) = response.chunk().await.map_err(|error| error.to_string())? {
            hasher.update(&chunk);
            file.write_all(&chunk).await.map_err(describe_error)?;
        }
        file.flush().await.map_err(describe_error)?;
        match *hasher.finalize().as_bytes() {
            actual if actual == clip.clip_hash => Ok(()),
            actual => Err(ManifestError::ClipHashMismatch { expected: clip.clip_hash, actual }.to_string()),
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
        let response = send_request(request.map_err(|error| error.to_string())?.timeout(TRANSFER_TIMEOUT)).await?;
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
