//! Publishing: an upload to every origin, then one commit to the catalog.
//!
//! A clip is committed only after at least one origin has synced it to disk. An origin that missed the upload copies
//! the clip from another origin later.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::{self, FuturesUnordered, StreamExt, TryStreamExt};
use xorcast_api::{ApiClient, ApiError, Clip, Publication};
use xorcast_coding::{ManifestError, VerifyingKey, hash_bytes, validate_clip_size, verify_manifest};
use xorcast_net::{Address, ClusterConfig, ConfigError, ServerRole, Token, build_https_client};
use xorcast_proto::{Geometry, Hash, MAX_CLIP_ID_BYTES, Manifest, Signed};

use crate::protocol::{UPLOAD_CHECK_PATH, format_clip_path, send_request};

/// Clips in memory at one time.
const MAX_CONCURRENT_UPLOADS: usize = 4;
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(3600);
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// While no origin has the clip, an upload is abandoned after this many consecutive failed probes; otherwise after one.
const MAX_FAILED_PROBES: u32 = 15;

pub enum ClipContent {
    File(PathBuf),
    Bytes(Bytes),
}

pub struct ClipUpload {
    pub clip_id: String,
    pub content: ClipContent,
    /// `None` keeps the weight of a replaced clip, and gives a new clip the catalog's mean weight.
    pub forecast_weight: Option<f64>,
}

#[derive(Debug, thiserror::Error)]
pub enum PublishError {
    #[error("clip {clip_id:?}: {cause}")]
    Clip { clip_id: String, cause: Box<PublishError> },
    #[error("the clip ID has {0} bytes; expected 1 to {MAX_CLIP_ID_BYTES}")]
    InvalidIdLength(usize),
    #[error("the clip ID occurs twice")]
    DuplicateId,
    #[error("the forecast weight is {0}; expected a positive number")]
    InvalidWeight(f64),
    #[error("cannot read {}: {cause}", path.display())]
    Read { path: PathBuf, cause: std::io::Error },
    #[error(transparent)]
    Manifest(#[from] ManifestError),
    #[error("no origin stored the clip: {}", causes.join("; "))]
    Upload { causes: Vec<String> },
    #[error(transparent)]
    Commit(#[from] ApiError),
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Publisher {
    http_client: reqwest::Client,
    addresses: Arc<[Address]>,
    origin_key: VerifyingKey,
    geometry: Geometry,
    /// The error of each origin whose last upload failed. Uploads do not wait for these origins.
    failures: Arc<Mutex<BTreeMap<Address, String>>>,
}

impl Publisher {
    /// `token` needs the editor's or the operator's scope.
    pub fn new(config: &ClusterConfig, token: &Token) -> Result<Self, ConfigError> {
        Ok(Self {
            http_client: build_https_client(config, ServerRole::Origin, Some(token))?,
            addresses: config.origins.iter().map(|origin| origin.http_address.clone()).collect(),
            origin_key: config.trust.origin_key,
            geometry: config.venue.geometry,
            failures: Arc::default(),
        })
    }

    /// Checks every clip, uploads them, and commits all or none. `on_upload` gets each uploaded clip's size in bytes.
    pub async fn publish_clips(
        &self,
        api: &ApiClient,
        clips: Vec<ClipUpload>,
        on_upload: impl Fn(u64),
    ) -> Result<Vec<Clip>, PublishError> {
        self.validate_clips(&clips)?;
        let on_upload = &on_upload;
        let uploads = stream::iter(clips).map(|clip| async move {
            let upload = async { self.upload_clip(clip.content.read_bytes().await?).await };
            let manifest = upload.await.map_err(|cause| clip.wrap_error(cause))?;
            on_upload(manifest.payload.size_bytes);
            Ok::<_, PublishError>(Publication {
                clip_id: clip.clip_id,
                manifest,
                forecast_weight: clip.forecast_weight,
            })
        });
        let publications: Vec<_> = uploads.buffered(MAX_CONCURRENT_UPLOADS).try_collect().await?;
        Ok(api.publish_clips(&publications).await?)
    }

    /// Checks IDs, weights and sizes without reading any content, and returns the total size in bytes.
    pub fn validate_clips(&self, clips: &[ClipUpload]) -> Result<u64, PublishError> {
        let mut clip_ids = BTreeSet::new();
        let mut validate_clip = |clip: &ClipUpload| {
            if !(1..=MAX_CLIP_ID_BYTES).contains(&clip.clip_id.len()) {
                return Err(PublishError::InvalidIdLength(clip.clip_id.len()));
            }
            if !clip_ids.insert(clip.clip_id.clone()) {
                return Err(PublishError::DuplicateId);
            }
            if let Some(weight) = clip.forecast_weight.filter(|weight| !weight.is_finite() || *weight <= 0.0) {
                return Err(PublishError::InvalidWeight(weight));
            }
            let size_bytes = clip.content.get_size()?;
            validate_clip_size(self.geometry, size_bytes)?;
            Ok(size_bytes)
        };
        clips.iter().map(|clip| validate_clip(clip).map_err(|cause| clip.wrap_error(cause))).sum()
    }

    /// Stores `clip` on every origin that answers, without changing the catalog.
    pub async fn upload_clip(&self, clip: Bytes) -> Result<Signed<Manifest>, PublishError> {
        validate_clip_size(self.geometry, clip.len() as u64)?;
        let (clip_hash, is_stored) = (hash_bytes(&clip), AtomicBool::new(false));
        let mut uploads = FuturesUnordered::new();
        for address in self.addresses.iter() {
            let upload = self.upload_to_origin(address, &clip_hash, clip.clone());
            let probe = self.wait_until_unresponsive(address, &is_stored);
            uploads.push(async move {
                (address, tokio::select! { result = upload => result, cause = probe => Err(cause) })
            });
        }
        let failures = self.list_failed_origins();
        let mut awaited: BTreeSet<_> =
            self.addresses.iter().filter(|address| !failures.contains_key(address)).collect();
        let (mut manifest, mut causes) = (None, Vec::new());
        while (manifest.is_none() || !awaited.is_empty())
            && let Some((address, result)) = uploads.next().await
        {
            awaited.remove(address);
            let mut failures = self.failures.lock().expect("no holder of the map panics");
            match result {
                Ok(signed) => {
                    failures.remove(address);
                    is_stored.store(true, Ordering::Relaxed);
                    manifest = Some(signed);
                }
                Err(cause) => {
                    causes.push(format!("{address}: {cause}"));
                    failures.insert(address.clone(), cause);
                }
            }
        }
        manifest.ok_or(PublishError::Upload { causes })
    }

    /// Returns the error of each origin whose last upload failed.
    pub fn list_failed_origins(&self) -> BTreeMap<Address, String> {
        self.failures.lock().expect("no holder of the map panics").clone()
    }

    async fn upload_to_origin(
        &self,
        address: &Address,
        clip_hash: &Hash,
        clip: Bytes,
    ) -> Result<Signed<Manifest>, String> {
        send_request(self.http_client.get(address.format_url(UPLOAD_CHECK_PATH)).timeout(UPLOAD_TIMEOUT)).await?;
        let request = self.http_client.put(address.format_url(&format_clip_path(clip_hash)));
        let response = send_request(request.body(clip).timeout(UPLOAD_TIMEOUT)).await?;
        let signed = response.json().await.map_err(|error| error.to_string())?;
        verify_manifest(&self.origin_key, &signed, clip_hash).map_err(|error| error.to_string())?;
        Ok(signed)
    }

    /// Distinguishes a slow upload from a paused or unreachable origin.
    async fn wait_until_unresponsive(&self, address: &Address, is_stored: &AtomicBool) -> String {
        let mut failure_count = 0;
        loop {
            tokio::time::sleep(PROBE_INTERVAL).await;
            failure_count += 1;
            match send_request(self.http_client.get(address.format_url("/healthz")).timeout(PROBE_TIMEOUT)).await {
                Ok(_) => failure_count = 0,
                Err(cause) if failure_count == MAX_FAILED_PROBES || is_stored.load(Ordering::Relaxed) => return cause,
                Err(_) => {}
            }
        }
    }
}

impl ClipUpload {
    fn wrap_error(&self, cause: PublishError) -> PublishError {
        PublishError::Clip { clip_id: self.clip_id.clone(), cause: Box::new(cause) }
    }
}

impl ClipContent {
    fn get_size(&self) -> Result<u64, PublishError> {
        match self {
            Self::Bytes(bytes) => Ok(bytes.len() as u64),
            Self::File(path) => {
                Ok(path.metadata().map_err(|cause| PublishError::Read { path: path.clone(), cause })?.len())
            }
        }
    }

    async fn read_bytes(&self) -> Result<Bytes, PublishError> {
        match self {
            Self::Bytes(bytes) => Ok(bytes.clone()),
            Self::File(path) => Ok(tokio::fs::read(path)
                .await
                .map_err(|cause| PublishError::Read { path: path.clone(), cause })?
                .into()),
        }
    }
}
