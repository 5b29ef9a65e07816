//! The checks of one draft that need no upload.

use std::collections::BTreeSet;
use std::fs::File;
use std::path::Path;
use std::time::Duration;

use xorcast_api::{Clip, ClipDetails, Overrides};
use xorcast_media::{ContentClass, identify_media, is_document};
use xorcast_proto::{
    Geometry, MediaKind, MediaType, Rendition, validate_availability, validate_clip_id, validate_weight,
};
use xorcast_validation::{ClipChange, FileSummary, check_low_rendition};

use crate::file_filter::{is_unread_video_extension, read_prefix};
use crate::hls::{PlaylistFile, list_variants};
use crate::media_file::{MediaFile, get_stored_duration};
use crate::poster::load_poster;
use crate::{Draft, DraftError, SubtitleFile};

/// An error shows this much of a text.
const QUOTED_CHARACTER_COUNT: usize = 60;

#[derive(Debug)]
pub(crate) struct CheckedClip {
    pub(crate) clip_id: String,
    pub(crate) current: Option<Clip>,
    pub(crate) original: Option<MediaFile>,
    /// `original` is the file of `current`.
    pub(crate) is_unchanged: bool,
    /// Of the original that the clip will have.
    pub(crate) duration: Option<Duration>,
    pub(crate) low_rendition: Option<MediaFile>,
    pub(crate) forecast_weight: Option<f64>,
    /// Without the low rendition, whose manifest the upload yields.
    pub(crate) details: ClipDetails,
    pub(crate) overrides: Overrides,
    pub(crate) warnings: Vec<String>,
}

impl CheckedClip {
    pub(crate) fn new(
        draft: &Draft,
        current: Option<Clip>,
        allows_type_change: bool,
        geometry: Geometry,
    ) -> Result<Self, DraftError> {
        validate_clip_id(&draft.clip_id)?;
        draft.forecast_weight.map_or(Ok(()), validate_weight)?;
        let subtitles = draft.subtitles.as_ref().map(|files| files.iter().map(SubtitleFile::load_subtitles).collect());
        let details = ClipDetails {
            title: draft.title.clone(),
            subtitles: subtitles.transpose()?,
            metadata: draft.metadata.clone(),
            available_from: draft.available_from,
            expires_at: draft.expires_at,
            ..ClipDetails::default()
        };
        details.validate_texts()?;
        let [available_from, expires_at] = [draft.available_from, draft.expires_at].map(|time| time?.0);
        validate_availability(available_from, expires_at, xorcast_net::get_timestamp())?;
        let mut loader = Loader { geometry, duration: draft.duration, allows_type_change, warnings: Vec::new() };
        let (mut original, mut low_rendition) = (None, None);
        if let Some(path) = &draft.file {
            let (file, lowest_variant) =
                loader.load_file(path, Rendition::Original, current.as_ref(), draft.low_rendition.is_none())?;
            (original, low_rendition) = (Some(file), lowest_variant);
        }
        let is_unchanged = original.as_ref().zip(current.as_ref()).is_some_and(|(file, clip)| file.is_stored_as(clip));
        if draft.has_generic_id && current.is_some() && !is_unchanged {
            return Err(DraftError::GenericId);
        }
        let keeps_original = is_unchanged || original.is_none();
        let stored_duration = current.as_ref().filter(|_| keeps_original).and_then(get_stored_duration);
        let duration = stored_duration.or(original.as_ref().and_then(|file| file.summary.duration));
        if let Some(path) = &draft.low_rendition {
            loader.duration = duration;
            let stored = current.as_ref().and_then(|clip| clip.low_rendition.as_deref());
            let (mut file, _) = loader.load_file(path, Rendition::Low, stored, false)?;
            if let Some(duration) = duration.filter(|_| keeps_original) {
                file.match_stored_duration(duration);
            }
            low_rendition = Some(file);
        }
        let poster = (draft.poster.as_ref())
            .map(|path| load_poster(path).map_err(|cause| DraftError::Poster { path: path.clone(), cause }));
        let details = ClipDetails {
            media_type: original.as_ref().map(|file| file.summary.facts.media_type),
            named_type: original.as_ref().map(|file| file.summary.named_type),
            poster: poster.transpose()?,
            ..details
        };
        let (clip_id, forecast_weight, warnings) = (draft.clip_id.clone(), draft.forecast_weight, loader.warnings);
        Ok(Self {
            clip_id,
            current,
            original,
            is_unchanged,
            duration,
            low_rendition,
            forecast_weight,
            details,
            overrides: Overrides { allows_shorter: draft.allows_shorter.unwrap_or(false), allows_type_change },
            warnings,
        })
    }

    pub(crate) fn describe_change(&self) -> ClipChange {
        let files = self.original.as_ref().zip(self.low_rendition.as_ref());
        ClipChange {
            current: self.current.clone(),
            original: self.original.as_ref().map(|file| file.summary.clone()),
            low_rendition: self.low_rendition.as_ref().map(|file| file.summary.clone()),
            has_hls_variants: files.is_some_and(|(original, low)| original.path == low.path),
            overrides: self.overrides,
        }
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

pub(crate) fn is_hls_video(path: &Path) -> bool {
    let read_type = || identify_media(&mut File::open(path)?, None);
    MediaType::from_path(path) == MediaType::HlsPlaylist
        || path.is_file() && matches!(read_type(), Ok(MediaType::HlsPlaylist)) && PlaylistFile::read(path).is_ok()
}

struct Loader {
    geometry: Geometry,
    /// For a file that states none.
    duration: Option<Duration>,
    allows_type_change: bool,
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
            return self.load_playlist(path, rendition, needs_low_rendition);
        }
        let mut file = MediaFile::probe(path, self.geometry, self.duration)?;
        // `xorcast-validation` compares any other file with the version that it replaces, or with its original.
        if rendition == Rendition::Original && stored.is_none() {
            self.check_named_type(&file)?;
        }
        // A stored file keeps its hash, and so its version.
        let may_change = file.has_index_edits() && !stored.is_some_and(|clip| file.is_stored_as(clip));
        let name = path.display();
        if may_change && file.add_index(self.geometry)? {
            self.warnings.push(format!("{name} gets an index of its fragments, to start early; that changes its hash"));
        }
        if file.has_slow_start {
            self.warnings
                .push(format!("{name} starts late because of its layout; `ffmpeg -i INPUT -c copy OUTPUT` fixes that"));
        }
        if file.has_open_picture_groups {
            self.warnings.push(format!(
                "{name} has open groups of pictures, so a seek in hls.js can fail; \
                `ffmpeg -i INPUT -c:v libx264 -c:a copy OUTPUT.mp4` fixes that"
            ));
        }
        let extension = path.extension().and_then(|extension| extension.to_str());
        if file.playback.is_none() && extension.is_some_and(is_unread_video_extension) {
            self.warnings.push(format!("{name} plays only when complete; pass --duration, or convert it to MP4"));
        }
        Ok((file, None))
    }

    /// A failed download or an unfinished copy has the name of a video, but other content.
    fn check_named_type(&mut self, file: &MediaFile) -> Result<(), DraftError> {
        let FileSummary { name, facts, named_type, .. } = &file.summary;
        let is_named_media = matches!(named_type.get_kind(), MediaKind::Video | MediaKind::Audio | MediaKind::Image);
        if !is_named_media || facts.media_type != MediaType::Opaque || facts.content == ContentClass::UnreadVideo {
            return Ok(());
        }
        let prefix = read_prefix(&file.path);
        let prefix = prefix.map_err(|error| DraftError::Media { path: file.path.clone(), cause: error.into() })?;
        if is_document(&prefix) && !self.allows_type_change {
            let start = String::from_utf8_lossy(&prefix).trim().chars().take(QUOTED_CHARACTER_COUNT).collect();
            return Err(DraftError::Document { name: name.clone(), named_type: *named_type, start });
        }
        self.warnings.push(format!("{name} is named like {named_type}, but has no known format, so it may not play"));
        Ok(())
    }

    fn load_playlist(
        &mut self,
        path: &Path,
        rendition: Rendition,
        needs_low_rendition: bool,
    ) -> Result<(MediaFile, Option<MediaFile>), DraftError> {
        let playlist = PlaylistFile::read(path)?;
        let variants = list_variants(path, &playlist)?;
        let variant = &variants[if rendition == Rendition::Low { 0 } else { variants.len() - 1 }];
        let file = MediaFile::archive_variant(path, variant, self.geometry)?;
        let lowest = (needs_low_rendition && variants.len() > 1).then(|| &variants[0]);
        let low_rendition = lowest.map(|lowest| MediaFile::archive_variant(path, lowest, self.geometry)).transpose()?;
        // A variant that seems truncated stays, so that it fails the checks and is not just left out.
        let low_rendition = low_rendition.filter(|low| {
            low.summary.member_truncation.is_some() || check_low_rendition(&low.summary, &file.summary).is_ok()
        });
        let used_variants = [Some(variant), lowest.filter(|_| low_rendition.is_some())].into_iter().flatten();
        let used_uris: BTreeSet<_> = used_variants.flat_map(PlaylistFile::list_uris).collect();
        let unused_uris = &BTreeSet::from_iter(playlist.list_uris()) - &used_uris;
        if !unused_uris.is_empty() {
            self.warnings.push(format!("these variants of {} are left out: {unused_uris:?}", path.display()));
        }
        Ok((file, low_rendition))
    }
}
