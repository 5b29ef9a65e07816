//! Publishing: an upload to every origin, then one commit to the catalog.
//!
//! A clip is committed only after at least one origin has synced it to disk. An origin that missed the upload copies
//! the clip from another origin later.

use std::collections::BTreeSet;
use std::path::PathBuf;

use futures_util::stream::{self, StreamExt, TryStreamExt};
use xorcast_api::{ApiClient, ApiError, Clip, Publication};
use xorcast_coding::{ManifestError, validate_clip_size};
use xorcast_proto::{MAX_CLIP_ID_BYTES, Playback};

use crate::{ClipContent, Publisher};

const MAX_CONCURRENT_UPLOADS: usize = 4;

pub struct ClipUpload {
    pub clip_id: String,
    pub content: ClipContent,
    /// `None` makes the clip one segment.
    pub playback: Option<Playback>,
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
    #[error("no origin sent the clip: {}", causes.join("; "))]
    Download { causes: Vec<String> },
    #[error(transparent)]
    Commit(#[from] ApiError),
}

impl Publisher {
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
            let upload = self.upload_clip(&clip.content, clip.playback.as_ref());
            let manifest = upload.await.map_err(|cause| clip.wrap_error(cause))?;
            on_upload(manifest.payload.size_bytes);
            Ok::<_, PublishError>(Publication {
                clip_id: clip.clip_id,
                manifest,
                forecast_weight: clip.forecast_weight,
                details: Default::default(),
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
}

impl ClipUpload {
    fn wrap_error(&self, cause: PublishError) -> PublishError {
        PublishError::Clip { clip_id: self.clip_id.clone(), cause: Box::new(cause) }
    }
}
