//! IDs that differ only in their Unicode normalization form look alike, so they name one clip. macOS decomposes the
//! accents of a file name, and a keyboard composes them. A clip keeps the spelling of its first publication.

use std::collections::{HashMap, HashSet};

use icu_normalizer::ComposingNormalizerBorrowed;

/// Returns the NFC form of `clip_id`.
pub fn compose_clip_id(clip_id: &str) -> String {
    ComposingNormalizerBorrowed::new_nfc().normalize(clip_id).into_owned()
}

/// The IDs of the stored and the taken-down clips. Releases up to 0.4 can have stored several spellings of one.
pub struct KnownClipIds {
    exact: HashSet<String>,
    by_composed_form: HashMap<String, String>,
}

impl KnownClipIds {
    pub fn new(clip_ids: impl IntoIterator<Item = String>) -> Self {
        let mut known_ids = Self { exact: HashSet::new(), by_composed_form: HashMap::new() };
        for clip_id in clip_ids {
            known_ids.by_composed_form.entry(compose_clip_id(&clip_id)).or_insert_with(|| clip_id.clone());
            known_ids.exact.insert(clip_id);
        }
        known_ids
    }

    /// Replaces an unknown `clip_id` with its known spelling. If it has none, it becomes the known spelling, so two
    /// spellings in one batch end as duplicates.
    pub fn resolve_id(&mut self, clip_id: &mut String) {
        if !self.exact.contains(clip_id) {
            let spelling = self.by_composed_form.entry(compose_clip_id(clip_id)).or_insert_with(|| clip_id.clone());
            clip_id.clone_from(spelling);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exact_id_precedes_another_spelling() {
        let mut known_ids = KnownClipIds::new(["u\u{308}", "\u{e9}", "e\u{301}"].map(String::from));
        let resolve_id = |clip_id: &str| {
            let mut clip_id = clip_id.to_owned();
            known_ids.resolve_id(&mut clip_id);
            clip_id
        };
        assert_eq!(
            ["\u{fc}", "\u{e9}", "e\u{301}", "o\u{308}", "\u{f6}", "u"].map(resolve_id),
            ["u\u{308}", "\u{e9}", "e\u{301}", "o\u{308}", "o\u{308}", "u"]
        );
    }
}
