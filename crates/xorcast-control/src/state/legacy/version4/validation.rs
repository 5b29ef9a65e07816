//! The limits on a publication.

use super::*;

pub const MAX_CLIP_COUNT: usize = 10_000;
pub const MAX_FORECAST_WEIGHT: f64 = 1e300;
pub const MAX_TITLE_BYTES: usize = 500;
pub const MAX_POSTER_BYTES: usize = 64 << 10;
pub const MAX_TOTAL_POSTER_BYTES: usize = 40_000_000;
pub const MAX_PLAYBACK_TIME: Duration = Duration::from_hours(1000);
const DURATION_TOLERANCE_SHARE: f64 = 0.02;
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClipError {
    InvalidId(usize),
    DotSegmentId,
    DuplicateId,
    InvalidWeight(f64),
    InvalidTitle(usize),
    InvalidPoster(usize),
    LowRenditionTooLarge { low_bytes: u64, original_bytes: u64 },
    VersionChanged { expected: u32, actual: u32 },
    OtherFile,
    PlaybackTooLong(Duration),
    OtherDuration { low: Duration, original: Duration },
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
