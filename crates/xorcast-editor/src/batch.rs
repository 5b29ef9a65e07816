//! Drafts that have passed every check that needs no upload.

use std::collections::{BTreeMap, BTreeSet};

use xorcast_api::{Clip, ClipDetails, MAX_BODY_BYTES};
use xorcast_proto::{
    ClipError, Geometry, MAX_CLIP_COUNT, MAX_TOTAL_POSTER_BYTES, validate_clip_id, validate_title, validate_weight,
};

use crate::media_file::{FileSummary, MediaFile};
use crate::poster::load_poster;
use crate::{Draft, DraftError, EditorError};

/// Upper estimates of the JSON for one hash, for one extent, and for the rest of a manifest with an ID and a title.
const HASH_JSON_BYTES: usize = 120;
const EXTENT_JSON_BYTES: usize = 40;
const FIXED_JSON_BYTES: usize = 1500;

/// The result of [`crate::Editor::check_drafts`].
#[derive(Debug)]
pub struct Batch {
    pub(crate) clips: Vec<CheckedClip>,
    /// Consequences that the editor may not expect.
    pub warnings: Vec<String>,
}

#[derive(Debug)]
pub(crate) struct CheckedClip {
    pub(crate) clip_id: String,
    pub(crate) current: Option<Clip>,
    pub(crate) original: Option<MediaFile>,
    pub(crate) low_rendition: Option<MediaFile>,
    pub(crate) forecast_weight: Option<f64>,
    /// Without the low rendition, whose manifest the upload yields.
    pub(crate) details: ClipDetails,
}

impl Batch {
    /// Checks each draft alone, and the limits of the catalog and of a commit.
    pub(crate) fn new(drafts: Vec<Draft>, catalog: Vec<Clip>, geometry: Geometry) -> Result<Self, EditorError> {
        let mut poster_bytes: usize = catalog.iter().filter_map(|clip| clip.poster_bytes).sum();
        let mut catalog: BTreeMap<_, _> = catalog.into_iter().map(|clip| (clip.clip_id.clone(), clip)).collect();
        let mut clip_ids = BTreeSet::new();
        if let Some(draft) = drafts.iter().find(|draft| !clip_ids.insert(&draft.clip_id)) {
            return Err(EditorError::for_clip(&draft.clip_id)(ClipError::DuplicateId));
        }
        let clip_count = catalog.len() + drafts.iter().filter(|draft| !catalog.contains_key(&draft.clip_id)).count();
        if clip_count > MAX_CLIP_COUNT {
            return Err(EditorError::CatalogFull(clip_count));
        }
        let replaced = drafts.iter().filter(|draft| draft.poster.is_some());
        poster_bytes -= replaced.filter_map(|draft| catalog.get(&draft.clip_id)?.poster_bytes).sum::<usize>();
        let mut clips = Vec::new();
        for draft in drafts {
            let current = catalog.remove(&draft.clip_id);
            if draft.file.is_none() && current.is_none() {
                return Err(EditorError::UnknownClips(vec![draft.clip_id]));
            }
            let clip = CheckedClip::new(&draft, current, geometry).map_err(EditorError::for_clip(&draft.clip_id))?;
            poster_bytes += clip.count_poster_bytes();
            if poster_bytes > MAX_TOTAL_POSTER_BYTES {
                return Err(EditorError::PostersTooLarge);
            }
            clips.push(clip);
        }
        let slow_files = clips.iter().flat_map(CheckedClip::list_files).filter(|file| file.has_slow_start);
        let format_warning = |file: &MediaFile| {
            format!(
                "{} starts late because of its layout; `ffmpeg -i INPUT -c copy OUTPUT` fixes that",
                file.path.display()
            )
        };
        let warnings = slow_files.map(format_warning).collect();
        match clips.iter().map(|clip| clip.estimate_json_bytes(geometry)).sum() {
            body_bytes if body_bytes > MAX_BODY_BYTES => Err(EditorError::BatchTooLarge(body_bytes)),
            _ => Ok(Self { clips, warnings }),
        }
    }

    pub fn count_upload_bytes(&self) -> u64 {
        self.clips.iter().flat_map(CheckedClip::list_files).map(|file| file.summary.size_bytes).sum()
    }
}

impl CheckedClip {
    fn new(draft: &Draft, current: Option<Clip>, geometry: Geometry) -> Result<Self, DraftError> {
        validate_clip_id(&draft.clip_id)?;
        draft.forecast_weight.map_or(Ok(()), validate_weight)?;
        draft.title.as_deref().map_or(Ok(()), validate_title)?;
        let original = draft.file.as_ref().map(|path| MediaFile::probe(path, geometry, draft.duration)).transpose()?;
        let summary = original.as_ref().map(|file| file.summary).or(current.as_ref().map(FileSummary::from));
        let low_rendition = draft.low_rendition.as_ref().zip(summary).map(|(path, original)| {
            let file = MediaFile::probe(path, geometry, original.duration)?;
            file.check_low_rendition(original).map(|()| file)
        });
        let poster = (draft.poster.as_ref())
            .map(|path| load_poster(path).map_err(|cause| DraftError::Poster { path: path.clone(), cause }));
        let details = ClipDetails {
            media_type: original.as_ref().map(|file| file.summary.media_type),
            named_type: original.as_ref().map(|file| file.summary.named_type),
            title: draft.title.clone(),
            poster: poster.transpose()?,
            low_rendition: None,
        };
        let (clip_id, low_rendition) = (draft.clip_id.clone(), low_rendition.transpose()?);
        Ok(Self { clip_id, current, original, low_rendition, forecast_weight: draft.forecast_weight, details })
    }

    fn list_files(&self) -> impl Iterator<Item = &MediaFile> {
        self.original.iter().chain(&self.low_rendition)
    }

    fn count_poster_bytes(&self) -> usize {
        self.details.poster.as_ref().map_or(0, |poster| poster.data.len())
    }

    fn estimate_json_bytes(&self, geometry: Geometry) -> usize {
        let estimate_file_bytes = |file: &MediaFile| {
            let (segment_count, extent_count) =
                file.playback.as_ref().map_or((1, 0), |playback| (playback.segments.len(), playback.extents.len()));
            estimate_manifest_bytes(geometry, segment_count, extent_count)
        };
        self.list_files().map(estimate_file_bytes).sum::<usize>() + self.count_poster_bytes() * 4 / 3
    }
}

pub(crate) fn estimate_manifest_bytes(geometry: Geometry, segment_count: usize, extent_count: usize) -> usize {
    let hash_count = segment_count * usize::from(geometry.stripe_count);
    FIXED_JSON_BYTES + hash_count * HASH_JSON_BYTES + extent_count * EXTENT_JSON_BYTES
}
