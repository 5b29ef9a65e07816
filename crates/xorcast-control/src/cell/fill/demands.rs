//! What the phones of a cell still need.

use rustc_hash::FxHashMap;
use xorcast_proto::{ContentId, PhoneId};

/// For each phone, the clip versions of which it lacks pieces, in ascending order. No list is empty.
#[derive(Default)]
pub(super) struct Demands(pub(super) FxHashMap<PhoneId, Vec<ContentId>>);

impl Demands {
    pub(super) fn list_phones(&self, content: ContentId) -> impl Iterator<Item = PhoneId> {
        self.0.iter().filter(move |(_, contents)| contents.binary_search(&content).is_ok()).map(|(&phone, _)| phone)
    }

    pub(super) fn set_contents(&mut self, phone: PhoneId, mut contents: Vec<ContentId>) {
        contents.sort_unstable();
        contents.dedup();
        if contents.is_empty() {
            self.0.remove(&phone);
        } else {
            self.0.insert(phone, contents);
        }
    }

    pub(super) fn remove_content(&mut self, phone: PhoneId, content: ContentId) {
        let Some(contents) = self.0.get_mut(&phone) else { return };
        contents.retain(|&other| other != content);
        if contents.is_empty() {
            self.0.remove(&phone);
        }
    }
}
