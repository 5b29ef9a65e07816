//! Limits on what an editor publishes. The command line checks them before it uploads, and the coordinator again.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::segment::MAX_PLAYBACK_TIME;
use crate::{Playback, Timestamp};

/// Limit on the clips in the catalog. Low renditions and posters do not count.
pub const MAX_CLIP_COUNT: usize = 10_000;
/// Limit on a forecast weight. It keeps the sum of the weights finite.
pub const MAX_FORECAST_WEIGHT: f64 = 1e300;
pub const MAX_TITLE_BYTES: usize = 500;
pub const MAX_POSTER_BYTES: usize = 64 << 10;
/// Limit on the sum of all posters, which every replica and every phone stores.
pub const MAX_TOTAL_POSTER_BYTES: usize = 40_000_000;
/// Limit on a clip's metadata as compact JSON. Every phone gets it with the listing.
pub const MAX_METADATA_BYTES: usize = 2048;
pub const MAX_SUBTITLE_COUNT: usize = 16;
/// Subtitles reach a phone as posters do.
pub const MAX_SUBTITLE_BYTES: usize = MAX_POSTER_BYTES;
pub const MAX_TOTAL_SUBTITLE_BYTES: usize = 20_000_000;
/// RFC 5646 recommends this limit.
const MAX_LANGUAGE_BYTES: usize = 35;
/// Encoders pad the audio and round to whole frames, so renditions differ by up to this share of the duration plus 1 s.
const DURATION_TOLERANCE_SHARE: f64 = 0.02;
/// Limit on the UTF-8 length of a clip ID.
pub const MAX_CLIP_ID_BYTES: usize = 255;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum ClipError {
    #[error("the clip ID has {0} bytes; an ID must have 1 to {MAX_CLIP_ID_BYTES} bytes and no control characters")]
    InvalidId(usize),
    #[error("the clip ID is \".\" or \"..\", which a URL cannot have as a path segment")]
    DotSegmentId,
    #[error("the clip ID occurs more than once")]
    DuplicateId,
    #[error("the forecast weight is {0}; expected 0 to {MAX_FORECAST_WEIGHT:e}")]
    InvalidWeight(f64),
    #[error("the title has {0} bytes; a title may have up to {MAX_TITLE_BYTES} bytes and no control characters")]
    InvalidTitle(usize),
    #[error("the poster has {0} bytes; expected an image of 1 to {MAX_POSTER_BYTES} bytes")]
    InvalidPoster(usize),
    #[error("the low rendition has {low_bytes} bytes; expected at most the original's {original_bytes}")]
    LowRenditionTooLarge { low_bytes: u64, original_bytes: u64 },
    #[error("the clip has been replaced: its version is {actual}, not {expected}")]
    VersionChanged { expected: u32, actual: u32 },
    #[error("the manifest describes another file than the clip's current version")]
    OtherFile,
    #[error("the manifest has a playback time of {} s; the limit is {} s", .0.as_secs(), MAX_PLAYBACK_TIME.as_secs())]
    PlaybackTooLong(Duration),
    #[error("the low rendition lasts {:.1} s, but the original lasts {:.1} s", low.as_secs_f64(), original.as_secs_f64())]
    OtherDuration { low: Duration, original: Duration },
    #[error("the metadata has {0} bytes as compact JSON; the limit is {MAX_METADATA_BYTES}")]
    MetadataTooLarge(usize),
    #[error("the subtitles' language is {0:?}; expected a language tag such as \"en\" or \"pt-BR\", once per clip")]
    InvalidLanguage(String),
    #[error(
        "the subtitles in {language:?} have {byte_count} bytes; expected a WebVTT file of up to {MAX_SUBTITLE_BYTES}"
    )]
    InvalidSubtitles { language: String, byte_count: usize },
    #[error("the clip has subtitles in {0} languages; the limit is {MAX_SUBTITLE_COUNT}")]
    TooManySubtitles(usize),
    #[error("the subtitles of all clips would have {0} bytes; the limit is {MAX_TOTAL_SUBTITLE_BYTES}")]
    SubtitlesTooLarge(usize),
    #[error("its `expires_at` passed {} s ago; give it a later one, or none", .0.as_secs())]
    Expired(Duration),
    #[error("its `available_from` is not before its `expires_at`")]
    NeverAvailable,
}

pub fn validate_clip_id(clip_id: &str) -> Result<(), ClipError> {
    if !(1..=MAX_CLIP_ID_BYTES).contains(&clip_id.len()) || clip_id.contains(char::is_control) {
        return Err(ClipError::InvalidId(clip_id.len()));
    }
    // Percent-encoding protects every other ID from URL normalization.
    if matches!(clip_id, "." | "..") { Err(ClipError::DotSegmentId) } else { Ok(()) }
}

pub fn validate_weight(weight: f64) -> Result<(), ClipError> {
    if (0.0..=MAX_FORECAST_WEIGHT).contains(&weight) { Ok(()) } else { Err(ClipError::InvalidWeight(weight)) }
}

pub fn validate_title(title: &str) -> Result<(), ClipError> {
    let is_valid = title.len() <= MAX_TITLE_BYTES && !title.contains(char::is_control);
    if is_valid { Ok(()) } else { Err(ClipError::InvalidTitle(title.len())) }
}

/// `subtitles` has the language and the text of each of a clip's files.
pub fn validate_subtitles<'a>(subtitles: impl ExactSizeIterator<Item = (&'a str, &'a str)>) -> Result<(), ClipError> {
    if subtitles.len() > MAX_SUBTITLE_COUNT {
        return Err(ClipError::TooManySubtitles(subtitles.len()));
    }
    let mut languages = std::collections::BTreeSet::new();
    for (language, text) in subtitles {
        if !is_language_tag(language) || !languages.insert(language.to_ascii_lowercase()) {
            return Err(ClipError::InvalidLanguage(language.chars().take(MAX_LANGUAGE_BYTES).collect()));
        }
        if text.len() > MAX_SUBTITLE_BYTES || !text.trim_start_matches('\u{feff}').starts_with("WEBVTT") {
            return Err(ClipError::InvalidSubtitles { language: language.to_owned(), byte_count: text.len() });
        }
    }
    Ok(())
}

/// Checks only the form of a BCP 47 tag.
pub fn is_language_tag(text: &str) -> bool {
    let is_subtag = |(index, subtag): (usize, &str)| match index {
        0 => (2..=3).contains(&subtag.len()) && subtag.bytes().all(|byte| byte.is_ascii_alphabetic()),
        _ => (1..=8).contains(&subtag.len()) && subtag.bytes().all(|byte| byte.is_ascii_alphanumeric()),
    };
    text.len() <= MAX_LANGUAGE_BYTES && text.split('-').enumerate().all(is_subtag)
}

pub fn validate_availability(
    available_from: Option<Timestamp>,
    expires_at: Option<Timestamp>,
    now: Timestamp,
) -> Result<(), ClipError> {
    match expires_at {
        Some(time) if time <= now => Err(ClipError::Expired(now - time)),
        Some(time) if available_from >= Some(time) => Err(ClipError::NeverAvailable),
        _ => Ok(()),
    }
}

pub fn validate_low_rendition(low_bytes: u64, original_bytes: u64) -> Result<(), ClipError> {
    if low_bytes <= original_bytes {
        Ok(())
    } else {
        Err(ClipError::LowRenditionTooLarge { low_bytes, original_bytes })
    }
}

pub fn validate_low_duration(low: Duration, original: Duration) -> Result<(), ClipError> {
    let is_valid = low.abs_diff(original).as_secs_f64() <= 1.0 + DURATION_TOLERANCE_SHARE * original.as_secs_f64();
    if is_valid { Ok(()) } else { Err(ClipError::OtherDuration { low, original }) }
}

pub fn validate_playback_times(playback: &Playback) -> Result<(), ClipError> {
    let start_times = playback.segments.iter().map(|segment| segment.start_time);
    let last_time = start_times.fold(playback.duration, Duration::max);
    if last_time <= MAX_PLAYBACK_TIME { Ok(()) } else { Err(ClipError::PlaybackTooLong(last_time)) }
}

/// Returns the error message for `clip_ids`, which are not in the catalog.
pub fn format_unknown_clips(clip_ids: &[String]) -> String {
    let quoted_ids: Vec<_> = clip_ids.iter().map(|clip_id| format!("{clip_id:?}")).collect();
    match &quoted_ids[..] {
        [quoted_id] => format!("clip {quoted_id} is not in the catalog"),
        _ => format!("{} clips are not in the catalog: {}", clip_ids.len(), quoted_ids.join(", ")),
    }
}
