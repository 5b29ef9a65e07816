//! Signs of a truncation that a complete file can have too. They are a warning, unless a longer version would be lost.

use std::path::PathBuf;
use std::time::Duration;

use xorcast_api::Clip;

use crate::DraftError;

/// An index can change a file's duration by a few frames.
const MAX_DURATION_DIFFERENCE_S: f64 = 0.2;

#[derive(Debug, thiserror::Error)]
pub enum TruncationSign {
    #[error("it does not mark its end, as the output of `ffmpeg -i INPUT -c copy OUTPUT.mp4` does")]
    UnmarkedEnd,
    #[error("it has no EXT-X-ENDLIST tag")]
    MissingEndTag,
    #[error("its timestamps cover less than its EXTINF tag states")]
    ShortSegment,
}

#[derive(Debug, thiserror::Error)]
#[error("{} may be truncated: {sign}; the clip has media for {duration:.1?}", path.display())]
pub struct PossibleTruncation {
    pub(crate) path: PathBuf,
    pub(crate) sign: TruncationSign,
    /// Of the file's variant or clip, without what seems to be missing.
    pub(crate) duration: Duration,
}

impl PossibleTruncation {
    /// Returns a warning, or an error if `replaced` is longer.
    pub(crate) fn check_replacement(self, replaced: Option<&Clip>) -> Result<String, DraftError> {
        match replaced.and_then(|clip| clip.duration_s) {
            Some(current_s) if self.duration.as_secs_f64() + MAX_DURATION_DIFFERENCE_S < current_s => {
                Err(DraftError::Truncated { cause: self, current_s })
            }
            _ => Ok(self.to_string()),
        }
    }
}
