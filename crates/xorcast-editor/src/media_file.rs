//! A file whose size and format have been checked.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use xorcast_api::Clip;
use xorcast_coding::validate_clip_size;
use xorcast_media::{Media, MediaError, probe_media};
use xorcast_origin_client::{ClipContent, PublishError, Publisher};
use xorcast_proto::{Geometry, Manifest, MediaKind, MediaType, Playback, Signed, validate_low_rendition};

use crate::DraftError;

/// Encoders pad the audio and round to whole frames, so renditions differ by up to this share of the duration plus 1 s.
const DURATION_TOLERANCE_SHARE: f64 = 0.02;

#[derive(Clone, Copy, Debug)]
pub(crate) struct FileSummary {
    pub(crate) size_bytes: u64,
    pub(crate) media_type: MediaType,
    /// The type that the extension suggests.
    pub(crate) named_type: MediaType,
    pub(crate) duration: Option<Duration>,
}

#[derive(Debug)]
pub(crate) struct MediaFile {
    pub(crate) path: PathBuf,
    pub(crate) summary: FileSummary,
    pub(crate) playback: Option<Playback>,
    pub(crate) has_slow_start: bool,
}

impl MediaFile {
    /// `default_duration` applies to a file that plays, but states no duration.
    pub(crate) fn probe(
        path: &Path,
        geometry: Geometry,
        default_duration: Option<Duration>,
    ) -> Result<Self, DraftError> {
        let wrap_error = |cause: MediaError| DraftError::Media { path: path.to_owned(), cause };
        let mut file = File::open(path).map_err(|error| wrap_error(error.into()))?;
        let size_bytes = file.metadata().map_err(|error| wrap_error(error.into()))?.len();
        validate_clip_size(geometry, size_bytes).map_err(|cause| DraftError::Size { path: path.to_owned(), cause })?;
        let named_type = get_named_type(path);
        let Media { media_type, playback, has_slow_start } =
            probe_media(&mut file, Some(named_type), geometry).map_err(wrap_error)?;
        let is_timed = matches!(media_type.get_kind(), MediaKind::Video | MediaKind::Audio | MediaKind::Opaque);
        let playback = playback
            .or_else(|| Some(Playback::at_constant_rate(geometry, size_bytes, default_duration.filter(|_| is_timed)?)));
        let duration = playback.as_ref().map(|playback| playback.duration);
        Ok(Self {
            path: path.to_owned(),
            summary: FileSummary { size_bytes, media_type, named_type, duration },
            playback,
            has_slow_start,
        })
    }

    pub(crate) fn get_content(&self) -> ClipContent {
        ClipContent::File(self.path.clone())
    }

    pub(crate) async fn upload_content(&self, publisher: &Publisher) -> Result<Signed<Manifest>, PublishError> {
        publisher.upload_clip(&self.get_content(), self.playback.as_ref()).await
    }

    /// Checks that the file is the same kind of content as `current`, the version that it would replace.
    pub(crate) fn check_replacement(&self, current: FileSummary) -> Result<(), DraftError> {
        // An MP4 file that was cut after its moov box looks like an initialization segment.
        let has_lost_samples =
            current.duration.is_some() && self.summary.media_type == MediaType::Mp4 && self.playback.is_none();
        if self.summary.has_kind_of(current) && !has_lost_samples {
            return Ok(());
        }
        let new = if has_lost_samples { "an MP4 file without samples".to_owned() } else { self.summary.format_type() };
        Err(DraftError::TypeChange { path: self.path.clone(), current: current.format_type(), new })
    }

    /// Checks that the file can be the low rendition of `original`.
    pub(crate) fn check_low_rendition(&self, original: FileSummary) -> Result<(), DraftError> {
        let (path, low) = (self.path.clone(), self.summary);
        validate_low_rendition(low.size_bytes, original.size_bytes)?;
        if !low.has_kind_of(original) {
            return Err(DraftError::LowRenditionType { path, original: original.media_type, low: low.media_type });
        }
        match [original, low].map(|file| file.duration.as_ref().map(Duration::as_secs_f64)) {
            [Some(original_s), Some(low_s)]
                if (original_s - low_s).abs() > 1.0 + DURATION_TOLERANCE_SHARE * original_s =>
            {
                Err(DraftError::LowRenditionDuration { path, original_s, low_s })
            }
            _ => Ok(()),
        }
    }
}

impl FileSummary {
    /// Content that was recognized must stay of its kind. The extension stands in for the type of opaque content.
    fn has_kind_of(self, other: Self) -> bool {
        let get_kind = |file: Self| match file.media_type {
            MediaType::Opaque => file.named_type.get_kind(),
            media_type => media_type.get_kind(),
        };
        match (other.media_type, [get_kind(self), get_kind(other)]) {
            (MediaType::Opaque, kinds) => kinds[0] == kinds[1] || kinds.contains(&MediaKind::Opaque),
            (recognized, _) => self.media_type.get_kind() == recognized.get_kind(),
        }
    }

    fn format_type(self) -> String {
        match (self.media_type, self.named_type) {
            (MediaType::Opaque, MediaType::Opaque) => "content of no known format".to_owned(),
            (MediaType::Opaque, named) => format!("content of no known format, named .{}", named.get_extension()),
            (media_type, _) => media_type.to_string(),
        }
    }
}

impl From<&Clip> for FileSummary {
    fn from(clip: &Clip) -> Self {
        Self {
            size_bytes: clip.size_bytes,
            media_type: clip.media_type,
            named_type: clip.named_type.unwrap_or_default(),
            duration: clip.duration_s.and_then(|duration_s| Duration::try_from_secs_f64(duration_s).ok()),
        }
    }
}

pub(crate) fn get_named_type(path: &Path) -> MediaType {
    path.extension().and_then(|extension| MediaType::from_extension(extension.to_str()?)).unwrap_or_default()
}
