//! Applies the checks of `xorcast-validation` before any upload. The replica that commits applies them again.

use std::collections::HashMap;

use xorcast_origin_client::{Inspection, InspectionQuery};

use crate::checked_clip::CheckedClip;
use crate::{Batch, Editor, EditorError};

impl Editor {
    /// Adds the warnings to `batch`.
    pub(crate) async fn validate_files(&self, batch: &mut Batch) -> Result<(), EditorError> {
        let changes = Vec::from_iter(batch.clips.iter().map(CheckedClip::describe_change));
        let needed = changes.iter().filter(|change| change.needs_stored_facts());
        let stored_clips = Vec::from_iter(needed.filter_map(|change| change.current.as_ref()));
        let queries = Vec::from_iter(stored_clips.iter().copied().map(InspectionQuery::for_clip));
        let stored_ids = stored_clips.iter().map(|clip| &clip.clip_id);
        let inspections: HashMap<_, _> = stored_ids.zip(self.publisher.inspect_files(&queries).await?).collect();
        for (clip, change) in batch.clips.iter_mut().zip(&changes) {
            let stored_facts = inspections.get(&clip.clip_id).and_then(Inspection::get_facts);
            batch.warnings.extend(change.validate(stored_facts).map_err(EditorError::for_clip(&clip.clip_id))?);
            clip.low_rendition.iter_mut().for_each(|low| low.adopt_duration(clip.duration));
        }
        Ok(())
    }
}
