//! What an editor asks for one clip, before any check.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use xorcast_api::{ClipMetadata, ClipTime};

use crate::SubtitleFile;

const DURATION_RANGE_S: RangeInclusive<f64> = 0.001..=86_400.0;

/// `None` keeps what the catalog has.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Draft {
    pub clip_id: String,
    /// `clip_id` comes from a URL that other files can share, so the file may replace no other.
    pub has_generic_id: bool,
    /// The original. Without it, the draft changes the stored version.
    pub file: Option<PathBuf>,
    pub low_rendition: Option<PathBuf>,
    pub poster: Option<PathBuf>,
    pub title: Option<String>,
    pub forecast_weight: Option<f64>,
    /// For a file that states none. It is taken to play at a constant rate.
    pub duration: Option<Duration>,
    /// A file without a proven end may replace a longer one.
    pub allows_shorter: Option<bool>,
    pub subtitles: Option<Vec<SubtitleFile>>,
    pub metadata: Option<ClipMetadata>,
    pub available_from: Option<ClipTime>,
    pub expires_at: Option<ClipTime>,
}

impl Draft {
    /// Replaces the values that `other` has.
    pub(crate) fn merge_values(&mut self, other: Self) {
        self.low_rendition = other.low_rendition.or(self.low_rendition.take());
        self.poster = other.poster.or(self.poster.take());
        self.title = other.title.or(self.title.take());
        self.forecast_weight = other.forecast_weight.or(self.forecast_weight);
        self.duration = other.duration.or(self.duration);
        self.allows_shorter = other.allows_shorter.or(self.allows_shorter);
        self.subtitles = other.subtitles.or(self.subtitles.take());
        self.metadata = other.metadata.or(self.metadata.take());
        self.available_from = other.available_from.or(self.available_from);
        self.expires_at = other.expires_at.or(self.expires_at);
    }

    /// Returns whether the draft changes a stored version, apart from its weight and segments.
    pub(crate) fn has_details(&self) -> bool {
        let Self { clip_id, forecast_weight, duration, allows_shorter, .. } = self.clone();
        *self != Self { clip_id, forecast_weight, duration, allows_shorter, ..Self::default() }
    }
}

/// Converts a clip's duration from seconds.
pub(crate) fn parse_duration(duration_s: f64) -> Result<Duration, String> {
    if DURATION_RANGE_S.contains(&duration_s) {
        return Ok(Duration::from_secs_f64(duration_s));
    }
    Err(format!(
        "the duration is {duration_s}; expected {} to {} seconds",
        DURATION_RANGE_S.start(),
        DURATION_RANGE_S.end()
    ))
}

/// Parses a clip's duration in the form `SECONDS`, `M:SS` or `H:MM:SS`. The seconds can have a fraction.
pub fn parse_clock_duration(text: &str) -> Result<Duration, String> {
    let parse_seconds = || {
        let Some((head, seconds)) = text.rsplit_once(':') else { return text.parse().ok() };
        let minutes = match head.split_once(':') {
            Some((hours, minutes)) => {
                60 * u64::from(hours.parse::<u32>().ok()?)
                    + minutes.parse().ok().filter(|&minutes: &u64| minutes < 60)?
            }
            None => head.parse().ok()?,
        };
        let seconds: f64 = seconds.replace(',', ".").parse().ok().filter(|seconds| (0.0..60.0).contains(seconds))?;
        Some(60.0 * minutes as f64 + seconds)
    };
    parse_duration(
        parse_seconds().ok_or_else(|| format!("the duration is {text:?}; expected seconds, M:SS or H:MM:SS"))?,
    )
}
