//! Warns of clip IDs that differ only in their spelling.

use std::collections::BTreeMap;

use xorcast_csv::normalize_id;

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
