//! The checks of one draft that need no upload.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::time::Duration;

use xorcast_api::{Clip, ClipDetails};
use xorcast_media::identify_media;
use xorcast_proto::{Geometry, MediaType, Rendition, hls_archive, validate_clip_id, validate_title, validate_weight};

use crate::file_filter::is_unread_video_extension;
use crate::hls::{PlaylistFile, list_variants};
use crate::media_file::{FileSummary, MediaFile};
use crate::poster::load_poster;
use crate::{Draft, DraftError};

#[derive(Debug)]
pub(crate) struct CheckedClip {
    pub(crate) clip_id: String,
    pub(crate) current: Option<Clip>,
    pub(crate) original: Option<MediaFile>,
    /// `original` is the file of `current`.
    pub(crate) is_unchanged: bool,
    /// Of the original that the clip will have.
    pub(crate) summary: Option<FileSummary>,
    pub(crate) low_rendition: Option<MediaFile>,
    pub(crate) forecast_weight: Option<f64>,
    /// Without the low rendition, whose manifest the upload yields.
    pub(crate) details: ClipDetails,
    pub(crate) warnings: Vec<String>,
}

impl CheckedClip {
    pub(crate) fn new(draft: &Draft, current: Option<Clip>, geometry: Geometry) -> Result<Self, DraftError> {
        validate_clip_id(&draft.clip_id)?;
        draft.forecast_weight.map_or(Ok(()), validate_weight)?;
        draft.title.as_deref().map_or(Ok(()), validate_title)?;
        let mut loader = Loader { geometry, duration: draft.duration, warnings: Vec::new() };
        let (mut original, mut low_rendition) = (None, None);
        if let Some(path) = &draft.file {
            let (file, lowest_variant) =
                loader.load_file(path, Rendition::Original, current.as_ref(), draft.low_rendition.is_none())?;
            (original, low_rendition) = (Some(file), lowest_variant);
        }
        let is_unchanged = original.as_ref().zip(current.as_ref()).is_some_and(|(file, clip)| file.is_stored_as(clip));
        let stored_summary = current.as_ref().map(FileSummary::from);
        let mut summary = original.as_ref().map(|file| file.summary).or(stored_summary);
        if let Some((summary, stored)) = summary.as_mut().zip(stored_summary).filter(|_| is_unchanged) {
            summary.duration = stored.duration.or(summary.duration);
        }
        if let Some((path, summary)) = draft.low_rendition.as_ref().zip(summary) {
            loader.duration = summary.duration;
            let stored = current.as_ref().and_then(|clip| clip.low_rendition.as_deref());
            let (mut file, _) = loader.load_file(path, Rendition::Low, stored, false)?;
            if is_unchanged || original.is_none() {
                file.match_stored_duration(summary);
            }
            low_rendition = Some(file);
        }
        let poster = (draft.poster.as_ref())
            .map(|path| load_poster(path).map_err(|cause| DraftError::Poster { path: path.clone(), cause }));
        let details = ClipDetails {
            media_type: original.as_ref().map(|file| file.summary.media_type),
            named_type: original.as_ref().map(|file| file.summary.named_type),
            title: draft.title.clone(),
            poster: poster.transpose()?,
            ..ClipDetails::default()
        };
        let (clip_id, forecast_weight, warnings) = (draft.clip_id.clone(), draft.forecast_weight, loader.warnings);
        Ok(Self {
            clip_id,
            current,
            original,
            is_unchanged,
            summary,
            low_rendition,
            forecast_weight,
            details,
            warnings,
        })
    }

    pub(crate) fn list_files(&self) -> impl Iterator<Item = &MediaFile> {
        self.original.iter().chain(&self.low_rendition)
    }
}

/// Returns the size in bytes of the original that `path` would become.
pub fn count_clip_bytes(path: &Path) -> Result<u64, DraftError> {
    if !is_hls_video(path) {
        let wrap_error = |error: std::io::Error| DraftError::Media { path: path.to_owned(), cause: error.into() };
        return Ok(path.metadata().map_err(wrap_error)?.len());
    }
    let variants = list_variants(path, &PlaylistFile::read(path)?)?;
    Ok(crate::hls::build_archive(path, &variants[variants.len() - 1])?.content.count_bytes())
}

fn is_hls_video(path: &Path) -> bool {
    let read_type = || identify_media(&mut File::open(path)?, None);
    MediaType::from_path(path) == MediaType::HlsPlaylist
        || path.is_file() && matches!(read_type(), Ok(MediaType::HlsPlaylist)) && PlaylistFile::read(path).is_ok()
}

fn is_hls_archive(path: &Path) -> bool {
    let mut prefix = [0; hls_archive::PREFIX_BYTES];
    File::open(path).and_then(|mut file| file.read_exact(&mut prefix)).is_ok()
        && hls_archive::parse_prefix(&prefix).is_some()
}

struct Loader {
    geometry: Geometry,
    /// For a file that states none.
    duration: Option<Duration>,
    warnings: Vec<String>,
}

impl Loader {
    /// `stored` is the rendition that the file would replace. If `needs_low_rendition`, the second result is the lowest
    /// variant of an HLS video that has several.
    fn load_file(
        &mut self,
        path: &Path,
        rendition: Rendition,
        stored: Option<&Clip>,
        needs_low_rendition: bool,
    ) -> Result<(MediaFile, Option<MediaFile>), DraftError> {
        if is_hls_video(path) {
            return self.load_playlist(path, rendition, stored, needs_low_rendition);
        }
        let mut file = MediaFile::probe(path, self.geometry, self.duration)?;
        // Any other list of files is no video.
        if file.summary.media_type == MediaType::HlsPlaylist && !is_hls_archive(path) {
            file.summary.media_type = MediaType::Opaque;
        }
        // A stored file keeps its hash, and so its version.
        let may_change = file.has_index_edits() && !stored.is_some_and(|clip| file.is_stored_as(clip));
        let name = path.display();
        if may_change && file.add_index(self.geometry)? {
            self.warnings.push(format!("{name} gets an index of its fragments, to start early; that changes its hash"));
        }
        self.warnings.extend(file.check_completeness(stored)?);
        if file.has_slow_start {
            self.warnings
                .push(format!("{name} starts late because of its layout; `ffmpeg -i INPUT -c copy OUTPUT` fixes that"));
        }
        let extension = path.extension().and_then(|extension| extension.to_str());
        if file.playback.is_none() && extension.is_some_and(is_unread_video_extension) {
            self.warnings.push(format!("{name} plays only when complete; pass --duration, or convert it to MP4"));
        }
        Ok((file, None))
    }

    fn load_playlist(
        &mut self,
        path: &Path,
        rendition: Rendition,
        stored: Option<&Clip>,
        needs_low_rendition: bool,
    ) -> Result<(MediaFile, Option<MediaFile>), DraftError> {
        let playlist = PlaylistFile::read(path)?;
        let variants = list_variants(path, &playlist)?;
        let variant = &variants[if rendition == Rendition::Low { 0 } else { variants.len() - 1 }];
        let mut file = MediaFile::archive_variant(path, variant, self.geometry)?;
        self.warnings.extend(file.check_completeness(stored)?);
        let lowest = (needs_low_rendition && variants.len() > 1).then(|| &variants[0]);
        let mut low_rendition =
            lowest.map(|lowest| MediaFile::archive_variant(path, lowest, self.geometry)).transpose()?;
        if let Some(low) = &mut low_rendition {
            self.warnings.extend(low.check_completeness(stored.and_then(|clip| clip.low_rendition.as_deref()))?);
        }
        let low_rendition = low_rendition.filter(|low| low.check_low_rendition(file.summary).is_ok());
        let used_variants = [Some(variant), lowest.filter(|_| low_rendition.is_some())].into_iter().flatten();
        let used_uris: BTreeSet<_> = used_variants.flat_map(PlaylistFile::list_uris).collect();
        let unused_uris = &BTreeSet::from_iter(playlist.list_uris()) - &used_uris;
        if !unused_uris.is_empty() {
            self.warnings.push(format!("these variants of {} are left out: {unused_uris:?}", path.display()));
        }
        Ok((file, low_rendition))
    }
}
