//! Compares a low rendition with its new or stored original.

use xorcast_proto::{Geometry, MediaType, validate_low_duration};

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
        low.check_low_rendition(summary).map_err(EditorError::for_clip(&clip.clip_id))?;
        self.check_last_low_block(clip, geometry).await
    }

    /// A caption gives a cut file its full duration, so its last block must be near the original's end or last block.
    async fn check_last_low_block(&self, clip: &CheckedClip, geometry: Geometry) -> Result<(), EditorError> {
        let (Some(low), Some(summary)) = (&clip.low_rendition, clip.summary) else { return Ok(()) };
        let (Some(low_time), Some(duration)) = (low.last_block_time, summary.duration) else { return Ok(()) };
        let reaches_time = |time| low_time >= time || validate_low_duration(low_time, time).is_ok();
        if reaches_time(duration) {
            return Ok(());
        }
        let original_time = match (&clip.original, &clip.current) {
            (Some(original), _) => original.last_block_time,
            (None, Some(current)) if matches!(current.media_type, MediaType::Matroska | MediaType::WebM) => {
                let original = MediaFile::probe(self.download_clip(current).await?.path(), geometry, None);
                original.ok().and_then(|original| original.last_block_time)
            }
            (None, _) => None,
        };
        if original_time.is_some_and(reaches_time) {
            return Ok(());
        }
        let (path, original_s, low_s) = (low.path.clone(), duration.as_secs_f64(), low_time.as_secs_f64());
        Err(DraftError::LowRenditionDuration { path, original_s, low_s }).map_err(EditorError::for_clip(&clip.clip_id))
    }
}
