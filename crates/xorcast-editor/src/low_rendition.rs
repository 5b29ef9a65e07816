//! Compares a low rendition with its new or stored original.

use xorcast_proto::{Geometry, MediaType};

use crate::checked_clip::CheckedClip;
use crate::media_file::MediaFile;
use crate::{DraftError, Editor, EditorError};

impl Editor {
    /// Downloads a stored MPEG-TS original only if the durations differ, because the catalog does not list its gaps.
    pub(crate) async fn check_low_rendition(
        &self,
        clip: &mut CheckedClip,
        geometry: Geometry,
    ) -> Result<(), EditorError> {
        let (Some(low), Some(summary)) = (&mut clip.low_rendition, clip.summary) else { return Ok(()) };
        if summary.media_type == MediaType::MpegTs
            && matches!(low.check_low_rendition(summary), Err(DraftError::LowRenditionDuration { .. }))
        {
            if let Some(original) = &clip.original {
                low.omit_gaps_of(original);
            } else if let Some(current) = &clip.current
                && let Ok(original) = MediaFile::probe(self.download_clip(current).await?.path(), geometry, None)
            {
                low.omit_gaps_of(&original);
            }
        }
        low.check_low_rendition(summary).map_err(EditorError::for_clip(&clip.clip_id))
    }
}
