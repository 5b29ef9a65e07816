//! The steps that use the coordinator and the origins.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::stream::{self, StreamExt, TryStreamExt};
use xorcast_api::{
    ApiClient, BatchPart, Clip, ClipDetails, ClipUpdate, Forecast, KnownClipIds, LowRendition, MAX_BODY_BYTES,
    MIN_COPY_COUNT, Phase, Publication,
};
use xorcast_config::{ClusterConfig, ConfigError};
use xorcast_net::Token;
use xorcast_origin_client::Publisher;
use xorcast_proto::{ClipError, ContentId, Geometry, Manifest, MediaType, Signed};
use xorcast_validation::check_low_rendition;

use crate::catalog_index::CatalogIndex;
use crate::checked_clip::CheckedClip;
use crate::commit::commit_in_parts;
use crate::media_file::{MediaFile, get_stored_duration};
use crate::temporary_file::TemporaryFile;
use crate::{Batch, Draft, DraftError, EditorError};

const MAX_CONCURRENT_UPLOADS: usize = 4;
/// `clip segment` commits after this many clips, so that an interruption loses little work.
const SEGMENTATION_CHUNK_CLIPS: usize = 1000;

pub struct Editor {
    pub api: ApiClient,
    /// A larger batch takes several requests. At most [`MAX_BODY_BYTES`].
    pub max_body_bytes: usize,
    pub(crate) publisher: Publisher,
    /// [`Self::commit_drafts`] gives a video its missing poster and low rendition, if ffmpeg is installed.
    pub generates_files: bool,
    pub(crate) geometry: Geometry,
}

/// The result of [`Editor::segment_clips`].
#[derive(Debug, Default)]
pub struct Segmentation {
    /// The clips that have new segments.
    pub clips: Vec<Clip>,
    pub warnings: Vec<String>,
}

impl Editor {
    /// `token` needs the editor's or the operator's scope.
    pub fn new(config: &ClusterConfig, token: &Token) -> Result<Self, ConfigError> {
        let (api, publisher) = (ApiClient::for_cluster(config, token)?, Publisher::new(config, token)?);
        // If the publisher counts the copies, an origin may stop between an upload and its commit. Otherwise the replicas
        // count them, because `config` can lack an origin that has been added since.
        let api = if config.origins.len() >= MIN_COPY_COUNT { api.allow_single_copy() } else { api };
        Ok(Self {
            api,
            max_body_bytes: MAX_BODY_BYTES,
            publisher,
            generates_files: true,
            geometry: config.venue.geometry,
        })
    }

    pub fn create_local_copies(&self) -> crate::LocalCopies {
        crate::LocalCopies::new(self.geometry)
    }

    /// Commits a file that only one of several origins has stored.
    pub fn allow_single_copy(self) -> Self {
        Self { api: self.api.allow_single_copy(), publisher: self.publisher.allow_single_copy(), ..self }
    }

    /// Changes nothing. Either all `drafts` have a `file`, or none has.
    /// Unless `allows_type_change`, a file must be the same kind of content as the version that it replaces.
    pub async fn check_drafts(&self, mut drafts: Vec<Draft>, allows_type_change: bool) -> Result<Batch, EditorError> {
        let (takedowns, catalog) = (self.api.list_takedowns().await?, self.api.list_clips().await?);
        self.resolve_clip_ids(drafts.iter_mut().map(|draft| &mut draft.clip_id)).await?;
        let later_takedowns = self.api.list_takedowns().await?;
        let mut batch = Batch::new(drafts, catalog, &takedowns, later_takedowns, allows_type_change, self.geometry)?;
        self.validate_files(&mut batch).await?;
        let mut unsegmented_count = 0;
        for clip in &batch.clips {
            let (Some(file), Some(current)) = (&clip.original, &clip.current) else { continue };
            if clip.is_unchanged {
                unsegmented_count +=
                    usize::from(file.playback.is_some() && file.summary.duration != get_stored_duration(current));
            }
        }
        if unsegmented_count > 0 {
            batch.warnings.push(format!(
                "{unsegmented_count} unchanged clips keep their stored duration and segments; `clip segment` renews them"
            ));
        }
        Ok(batch)
    }

    /// Gives each of `clip_ids` the spelling of the stored or taken-down clip that it names.
    pub async fn resolve_clip_ids(&self, clip_ids: impl IntoIterator<Item = &mut String>) -> Result<(), EditorError> {
        let mut known_ids = KnownClipIds::new(self.api.list_known_clip_ids().await?);
        clip_ids.into_iter().for_each(|clip_id| known_ids.resolve_id(clip_id));
        Ok(())
    }

    /// Uploads all files, and then commits the clips: all or none.
    /// It fails if a clip no longer has the version against which it was checked. `on_upload` gets each uploaded file's size in bytes.
    pub async fn commit_batch(&self, batch: Batch, on_upload: impl Fn(u64)) -> Result<Vec<Clip>, EditorError> {
        let api = self.api.clone().with_overrides(batch.merge_overrides());
        let clips_with_low = batch.clips.iter().filter(|clip| clip.low_rendition.is_some());
        let checked_contents =
            clips_with_low.filter_map(|clip| Some((clip.clip_id.clone(), clip.current.as_ref()?.content))).collect();
        let uploads = stream::iter(batch.clips).map(async |mut clip| {
            if let (true, Some(file), Some(current)) = (clip.is_unchanged, &mut clip.original, &clip.current) {
                // The version keeps its pieces, so an origin that has lost the file needs it with the stored segments.
                file.playback = self.api.get_playback(current.content).await?;
            }
            let stored_low = clip.current.as_ref().and_then(|current| current.low_rendition.as_deref());
            if let Some((file, stored)) = clip.low_rendition.as_mut().zip(stored_low)
                && file.is_stored_as(stored)
                && file.has_duration_of(stored)
                // A file with a duration has segments, unless it has been purged since the check.
                && let Some(playback) = self.api.get_playback(stored.content).await?
            {
                file.playback = Some(playback);
            }
            let manifest = self.upload_files(&mut clip, &on_upload).await;
            manifest.map_err(EditorError::for_clip(&clip.clip_id.clone())).map(|manifest| (clip, manifest))
        });
        let (mut publications, mut updates) = (Vec::new(), Vec::new());
        for (clip, manifest) in uploads.buffered(MAX_CONCURRENT_UPLOADS).try_collect::<Vec<_>>().await? {
            // Hours can have passed since this clip's upload.
            clip.list_files().try_for_each(MediaFile::check_sources).map_err(EditorError::for_clip(&clip.clip_id))?;
            let CheckedClip { clip_id, current, forecast_weight, details, .. } = clip;
            match manifest {
                Some(manifest) => {
                    let expected_version = batch.findings[&clip_id].expected_version;
                    publications.push(Publication { clip_id, manifest, forecast_weight, details, expected_version });
                }
                None => updates.extend(current.map(|current| build_update(&current, None, details))),
            }
        }
        assert!(publications.is_empty() || updates.is_empty(), "either all drafts have a file, or none has");
        if !updates.is_empty() {
            return self.repeat_segmentation(self.commit_updates(&api, &updates).await?, &checked_contents).await;
        }
        let send_part = async |mut part: BatchPart, clips: &_| {
            if !batch.other_weights.is_empty() {
                if part.part_index == 0 {
                    self.api.stage_forecast(BatchPart { is_last: false, ..part }, &batch.other_weights).await?;
                }
                part.part_index += 1;
            }
            api.publish_part(part, clips).await
        };
        Ok(commit_in_parts(&publications, self.max_body_bytes, send_part).await?)
    }

    /// Makes the publication of `batch` also set the weights of stored or taken-down clips. An ID can have an extension.
    pub async fn add_weights(&self, batch: &mut Batch, weights: &[Forecast]) -> Result<(), EditorError> {
        let (catalog, mut weights) = (self.api.list_clips().await?, weights.to_vec());
        let known_ids = self.api.list_known_clip_ids().await?;
        let indexes = CatalogIndex::new(&catalog, &known_ids);
        for Forecast { clip_id, .. } in &mut weights {
            *clip_id = indexes.find_id(clip_id).unwrap_or(clip_id.clone());
        }
        let mut clip_ids = BTreeSet::new();
        if let Some(weight) = weights.iter().find(|weight| !clip_ids.insert(weight.clip_id.clone())) {
            return Err(EditorError::for_clip(&weight.clip_id)(ClipError::DuplicateId));
        }
        known_ids.iter().for_each(|clip_id| _ = clip_ids.remove(clip_id));
        if !clip_ids.is_empty() {
            return Err(EditorError::UnknownClips(Vec::from_iter(clip_ids)));
        }
        batch.other_weights.extend(weights);
        Ok(())
    }

    /// Segments the new low rendition of each of `clips` whose original has got other segments since the check, at which
    /// it had its entry of `checked_contents`. Returns `clips` with the result.
    async fn repeat_segmentation(
        &self,
        mut clips: Vec<Clip>,
        checked_contents: &BTreeMap<String, ContentId>,
    ) -> Result<Vec<Clip>, EditorError> {
        let is_segmented =
            |clip: &Clip| checked_contents.get(&clip.clip_id).is_some_and(|&content| content != clip.content);
        let segmented_clips = Vec::from_iter(clips.iter().filter(|clip| is_segmented(clip)).cloned());
        if !segmented_clips.is_empty() {
            self.commit_segments(&segmented_clips, None, drop).await?;
            for listed in self.api.list_clips().await?.into_iter().filter(is_segmented) {
                if let Some(clip) = clips.iter_mut().find(|clip| clip.content == listed.content) {
                    *clip = listed;
                }
            }
        }
        Ok(clips)
    }

    async fn commit_updates(&self, api: &ApiClient, updates: &[ClipUpdate]) -> Result<Vec<Clip>, EditorError> {
        Ok(commit_in_parts(updates, self.max_body_bytes, async |part, clips| api.update_part(part, clips).await)
            .await?)
    }

    /// Downloads each of `clips` from an origin, and stores its media type and segments. Version numbers do not change.
    /// `duration` is for files that state none. `on_download` gets each downloaded file's size in bytes.
    pub async fn segment_clips(
        &self,
        clips: &[Clip],
        duration: Option<Duration>,
        on_download: impl Fn(u64),
    ) -> Result<Segmentation, EditorError> {
        if self.api.get_status().await?.phase == Phase::Live {
            return Err(EditorError::MatchIsLive);
        }
        self.commit_segments(clips, duration, on_download).await
    }

    /// Like [`Self::segment_clips`], but fails in `live` only if an original would get other segments.
    async fn commit_segments(
        &self,
        clips: &[Clip],
        duration: Option<Duration>,
        on_download: impl Fn(u64),
    ) -> Result<Segmentation, EditorError> {
        let mut result = Segmentation::default();
        let mut pending_clips = clips.to_vec();
        while !pending_clips.is_empty() {
            let clips = Vec::from_iter(pending_clips.drain(..SEGMENTATION_CHUNK_CLIPS.min(pending_clips.len())));
            let updates = stream::iter(&clips).map(async |clip| {
                let temporary_file = self.download_clip(clip).await?;
                on_download(clip.size_bytes);
                let low_file = match &clip.low_rendition {
                    Some(low) => Some(self.download_clip(low).await?),
                    None => None,
                };
                Ok::<_, EditorError>((clip, self.segment_files(clip, &temporary_file, low_file, duration).await))
            });
            let mut valid_updates = Vec::new();
            for (clip, update) in updates.buffered(MAX_CONCURRENT_UPLOADS).try_collect::<Vec<_>>().await? {
                match update {
                    Ok(update) => valid_updates.push(update),
                    Err(DraftError::Media { cause, .. }) => {
                        result.warnings.push(format!("clip {:?} is unchanged, because {cause}", clip.clip_id));
                    }
                    Err(cause) => return Err(EditorError::for_clip(&clip.clip_id)(cause)),
                }
            }
            let get_low_hash = |clip: &Clip| clip.low_rendition.as_ref().map(|low| low.clip_hash);
            for updated in self.commit_updates(&self.api, &valid_updates).await? {
                let Some(listed) = clips.iter().find(|clip| clip.clip_id == updated.clip_id) else { continue };
                // Another editor has replaced the low rendition since the listing, so the new file needs segments.
                if get_low_hash(&updated) != get_low_hash(listed) {
                    pending_clips.push(updated.clone());
                }
                result.clips.extend((updated.content != listed.content).then_some(updated));
            }
        }
        Ok(result)
    }

    /// Returns a warning for each origin whose last upload failed.
    pub fn list_origin_warnings(&self) -> Vec<String> {
        let format_warning = |(address, cause)| {
            format!("origin {address} missed the upload ({cause}); it copies the clips when it recovers")
        };
        self.publisher.list_failed_origins().into_iter().map(format_warning).collect()
    }

    /// Returns the original's manifest, and adds the low rendition's to the clip's details.
    async fn upload_files(
        &self,
        clip: &mut CheckedClip,
        on_upload: &impl Fn(u64),
    ) -> Result<Option<Signed<Manifest>>, DraftError> {
        let upload_file = async |file: &MediaFile| {
            file.upload_content(&self.publisher).await.inspect(|_| on_upload(file.summary.size_bytes))
        };
        if let Some(file) = &clip.low_rendition {
            let manifest = upload_file(file).await?;
            clip.details.low_rendition = Some(LowRendition { manifest, media_type: file.summary.facts.media_type });
        }
        match &clip.original {
            Some(file) => upload_file(file).await.map(Some),
            None => Ok(None),
        }
    }

    /// A low rendition that is damaged, or has another duration than the original, stays as it is.
    async fn segment_files(
        &self,
        clip: &Clip,
        temporary_file: &TemporaryFile,
        low_file: Option<TemporaryFile>,
        duration: Option<Duration>,
    ) -> Result<ClipUpdate, DraftError> {
        let file =
            MediaFile::probe_stored(temporary_file, clip, self.geometry, duration.or(get_stored_duration(clip)))?;
        let manifest = if file.playback.is_some() { Some(file.upload_content(&self.publisher).await?) } else { None };
        let probe_low = |(copy, low)| MediaFile::probe_stored(copy, low, self.geometry, file.summary.duration).ok();
        let mut low = low_file.as_ref().zip(clip.low_rendition.as_deref()).and_then(probe_low);
        low.take_if(|low| low.playback.is_none() || check_low_rendition(&low.summary, &file.summary).is_err());
        low.iter_mut().for_each(|low| low.adopt_duration(file.summary.duration));
        let low_rendition = match low {
            Some(low) => Some(LowRendition {
                manifest: low.upload_content(&self.publisher).await?,
                media_type: low.summary.facts.media_type,
            }),
            None => None,
        };
        let details = ClipDetails {
            low_rendition,
            keeps_low_file: true,
            media_type: Some(file.summary.facts.media_type).filter(|&media_type| media_type != MediaType::Opaque),
            named_type: clip.named_type.is_none().then_some(MediaType::Opaque),
            ..ClipDetails::default()
        };
        Ok(build_update(clip, manifest, details))
    }

    pub(crate) async fn download_clip(&self, clip: &Clip) -> Result<TemporaryFile, EditorError> {
        let file =
            TemporaryFile::new().map_err(DraftError::TemporaryFile).map_err(EditorError::for_clip(&clip.clip_id))?;
        self.publisher.download_clip(clip, file.get_path()).await.map_err(EditorError::for_clip(&clip.clip_id))?;
        Ok(file)
    }
}

fn build_update(clip: &Clip, manifest: Option<Signed<Manifest>>, details: ClipDetails) -> ClipUpdate {
    ClipUpdate { clip_id: clip.clip_id.clone(), version: clip.version, manifest, details }
}
