//! What an editor asks for one clip, before any check.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

const DURATION_RANGE_S: RangeInclusive<f64> = 0.001..=86_400.0;

/// `None` keeps what the catalog has.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Draft {
    pub clip_id: String,
    /// The original. Without it, the draft changes the stored version.
    pub file: Option<PathBuf>,
    pub low_rendition: Option<PathBuf>,
    pub poster: Option<PathBuf>,
    pub title: Option<String>,
    pub forecast_weight: Option<f64>,
    /// For a file that states none. It is taken to play at a constant rate.
    pub duration: Option<Duration>,
}

impl Draft {
    /// Replaces the values that `other` has.
    pub(crate) fn merge_values(&mut self, other: Self) {
        self.low_rendition = other.low_rendition.or(self.low_rendition.take());
        self.poster = other.poster.or(self.poster.take());
        self.title = other.title.or(self.title.take());
        self.forecast_weight = other.forecast_weight.or(self.forecast_weight);
        self.duration = other.duration.or(self.duration);
    }
}

/// Converts a clip's duration from seconds.
pub fn parse_duration(duration_s: f64) -> Result<Duration, String> {
    if DURATION_RANGE_S.contains(&duration_s) {
        return Ok(Duration::from_secs_f64(duration_s));
    }
    Err(format!(
        "the duration is {duration_s}; expected {} to {} seconds",
        DURATION_RANGE_S.start(),
        DURATION_RANGE_S.end()
    ))
}
