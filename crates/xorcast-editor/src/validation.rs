//! Applies the checks of `xorcast-validation` before any upload. The replica that commits applies them again.

use std::collections::{BTreeMap, HashMap};

use xorcast_csv::normalize_id;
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

/// Returns a warning for each of `clip_ids` that differs from another of `stored_ids` only in its spaces, or, if an
/// earlier release has stored both, in its Unicode normalization form.
pub fn list_similar_id_warnings<'a>(
    clip_ids: impl Iterator<Item = &'a String>,
    stored_ids: impl Iterator<Item = &'a String>,
) -> Vec<String> {
    let mut spellings = BTreeMap::<_, Vec<_>>::new();
    stored_ids.for_each(|clip_id| spellings.entry(normalize_id(clip_id)).or_default().push(clip_id));
    let format_warning = |clip_id: &String| {
        let other = spellings.get(&normalize_id(clip_id))?.iter().find(|&&other| other != clip_id)?;
        Some(format!(
            "\"{}\" looks like \"{}\", which is another clip",
            clip_id.escape_default(),
            other.escape_default()
        ))
    };
    clip_ids.filter_map(format_warning).collect()
}
