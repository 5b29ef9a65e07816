//! Compares a clip's new files with its current version, and with each other.
//!
//! A cut file and a complete one can have equal bytes, unless the container proves its end. So no check tries to tell
//! them apart: the editor decides whether such a file may shorten a clip.

use std::time::Duration;

use xorcast_api::{Clip, Overrides};
use xorcast_media::{ContentClass, FileFacts};
use xorcast_proto::{MediaType, validate_low_duration, validate_low_rendition};

use crate::{FileSummary, ValidationError};

/// Another container or an index changes a video's duration by a few frames.
const MAX_DURATION_DIFFERENCE: Duration = Duration::from_millis(200);

/// A publication or an update of one clip.
#[derive(Clone, Debug, Default)]
pub struct ClipChange {
    pub current: Option<Clip>,
    /// `None` keeps the current version's original.
    pub original: Option<FileSummary>,
    pub low_rendition: Option<FileSummary>,
    /// Both files are variants of one HLS playlist, whose packager can leave the lowest without a picture.
    pub has_hls_variants: bool,
    pub overrides: Overrides,
}

impl ClipChange {
    /// Returns whether [`Self::validate`] needs more about the current original than the catalog states.
    pub fn needs_stored_facts(&self) -> bool {
        match (&self.current, &self.original, &self.low_rendition) {
            (Some(current), Some(file), _) => file.clip_hash != current.clip_hash && !file.is_read_video(),
            (Some(current), None, Some(low)) => {
                !low.is_read_video() || current.media_type == MediaType::Opaque || self.validate(None).is_err()
            }
            _ => false,
        }
    }

    /// `stored_facts` are those of the current original, unless they are not needed or no origin has it intact.
    /// Returns warnings.
    pub fn validate(&self, stored_facts: Option<FileFacts>) -> Result<Vec<String>, ValidationError> {
        let stored = self.current.as_ref().map(|clip| FileSummary::for_stored_clip(clip, stored_facts));
        let (mut original, mut warnings) = (self.original.clone(), Vec::new());
        let mut stored_low = self.current.as_ref().and_then(|clip| clip.low_rendition.as_deref());
        match (&mut original, &stored) {
            (Some(file), Some(stored)) if file.clip_hash == stored.clip_hash => {
                file.duration = stored.duration.or(file.duration);
            }
            (Some(file), _) => {
                let type_change = stored.as_ref().and_then(|stored| find_type_change(file, stored));
                // Content of another kind has no length to compare with.
                let replaced = stored.as_ref().filter(|_| type_change.is_none());
                type_change.filter(|_| !self.overrides.allows_type_change).map_or(Ok(()), Err)?;
                warnings.extend(self.check_length(file, replaced)?);
                stored_low = None;
            }
            (None, _) => {}
        }
        let Some((low, original)) = self.low_rendition.as_ref().zip(original.or(stored)) else { return Ok(warnings) };
        if stored_low.is_none_or(|clip| clip.clip_hash != low.clip_hash) {
            check_low_rendition(low, &original)?;
            if !self.has_hls_variants && low.describe_missing_video(&original).is_some() {
                return Err(ValidationError::LowRenditionWithoutVideo(low.name.clone()));
            }
            let replaced = stored_low.map(|clip| FileSummary::for_stored_clip(clip, None));
            warnings.extend(self.check_length(low, replaced.as_ref())?);
        }
        Ok(warnings)
    }

    /// Refuses a `file` without a proven end that is shorter than `replaced`. A longer one can be cut too, so a video
    /// gets a warning. A first version gets one only if its container could have proven the end.
    fn check_length(
        &self,
        file: &FileSummary,
        replaced: Option<&FileSummary>,
    ) -> Result<Option<String>, ValidationError> {
        let Some(truncation) = file.find_possible_truncation().filter(|_| !self.overrides.allows_shorter) else {
            return Ok(None);
        };
        let Some(replaced) = replaced else {
            return Ok((file.is_read_video() && file.facts.media_type != MediaType::MpegTs).then_some(truncation.cause));
        };
        let [new, current] = match truncation.duration.zip(replaced.duration) {
            Some((new, current)) if new + MAX_DURATION_DIFFERENCE < current => {
                [new, current].map(|duration| format!("{:.1} s", duration.as_secs_f64()))
            }
            None if file.size_bytes < replaced.size_bytes => {
                [file, replaced].map(|file| format!("{} bytes", file.size_bytes))
            }
            _ => {
                let is_video = file.is_read_video() || file.facts.content == ContentClass::UnreadVideo;
                return Ok(is_video.then_some(truncation.cause));
            }
        };
        Err(ValidationError::Shorter { cause: truncation.cause, current, new })
    }
}

fn find_type_change(file: &FileSummary, stored: &FileSummary) -> Option<ValidationError> {
    // An MP4 file that was cut after its moov box looks like an initialization segment.
    let (current, new) = if file.facts.content == ContentClass::NoSamples && stored.duration.is_some() {
        let container = if file.facts.media_type == MediaType::MpegTs { "MPEG-TS" } else { "MP4" };
        (stored.format_type(), format!("an {container} file without samples"))
    } else if !file.has_kind_of(stored) {
        (stored.format_type(), file.format_type())
    } else {
        ("a video".to_owned(), file.describe_missing_video(stored)?.to_owned())
    };
    Some(ValidationError::TypeChange { name: file.name.clone(), current, new })
}

/// Checks that `low` has the kind and the duration of `original`, and at most its size.
pub fn check_low_rendition(low: &FileSummary, original: &FileSummary) -> Result<(), ValidationError> {
    let name = low.name.clone();
    validate_low_rendition(low.size_bytes, original.size_bytes)?;
    if !low.has_kind_of(original) {
        let (original, low) = (original.facts.media_type, low.facts.media_type);
        return Err(ValidationError::LowRenditionType { name, original, low });
    }
    let is_empty = low.facts.content == ContentClass::NoSamples;
    let Some(duration) = is_empty.then_some(Duration::ZERO).or(low.facts.duration).or(low.duration) else {
        return Ok(());
    };
    // An earlier release can have stored another duration than this one measures.
    let durations = [original.duration, original.facts.duration, original.facts.duration_with_gaps];
    let mut durations = durations.into_iter().flatten().peekable();
    match durations.peek().copied() {
        Some(first) if durations.all(|expected| validate_low_duration(duration, expected).is_err()) => {
            let [original_s, low_s] = [first, duration].map(|duration| duration.as_secs_f64());
            Err(ValidationError::LowRenditionDuration { name, original_s, low_s })
        }
        _ => Ok(()),
    }
}
