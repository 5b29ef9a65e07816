//! Matches IDs that look the same but have different bytes.

use std::collections::HashMap;

use icu_normalizer::ComposingNormalizerBorrowed;

/// Trims `id`, replaces no-break spaces with spaces, and converts it to Unicode NFC.
pub fn normalize_id(id: &str) -> String {
    ComposingNormalizerBorrowed::new_nfc().normalize(id.trim()).replace(['\u{a0}', '\u{202f}'], " ")
}

/// Maps IDs to indexes.
#[derive(Default)]
pub struct IdIndex {
    exact: HashMap<String, usize>,
    /// `None` if the normalized ID has several indexes.
    normalized: HashMap<String, Option<usize>>,
}

impl IdIndex {
    /// Returns `false`, and changes nothing, if exactly this ID is present.
    pub fn insert_id(&mut self, id: &str, index: usize) -> bool {
        if self.exact.contains_key(id) {
            return false;
        }
        self.exact.insert(id.to_owned(), index);
        self.normalized.entry(normalize_id(id)).and_modify(|entry| *entry = None).or_insert(Some(index));
        true
    }

    /// Returns the index of exactly `id`, or else that of the only ID with the same normalized form.
    pub fn find_index(&self, id: &str) -> Option<usize> {
        self.exact.get(id).copied().or_else(|| *self.normalized.get(&normalize_id(id))?)
    }
}

impl<T: AsRef<str>> FromIterator<T> for IdIndex {
    fn from_iter<I: IntoIterator<Item = T>>(ids: I) -> Self {
        let mut indexes = Self::default();
        ids.into_iter().enumerate().for_each(|(index, id)| _ = indexes.insert_id(id.as_ref(), index));
        indexes
    }
}
