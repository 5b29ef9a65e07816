//! The prefix lengths that the committed allocation assigns. Outside a match, a phone evicts the rest of its records
//! within seconds, so planners must not count on it.

use std::sync::{Arc, Mutex, PoisonError};

use rustc_hash::FxHashMap;
use xorcast_proto::{ContentId, Role};

use super::VenueState;
use super::phones::PhoneEntry;

/// For each role and quota, the lengths in the order of the allocation's clips.
type LengthsByEnrolment = FxHashMap<(Role, u64), Vec<u16>>;

/// Memoizes a function of one allocation, so it is neither stored nor compared. Clones of the state share it.
#[derive(Clone, Debug, Default)]
pub(super) struct AssignedLengthCache(Arc<Mutex<LengthsByEnrolment>>);

impl PartialEq for AssignedLengthCache {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl VenueState {
    /// Returns the revision of the allocation whose assignments limit the records, or `None` while phones keep their
    /// surplus: during a match, and after it until its top-up is replaced.
    pub(crate) fn get_record_limit_revision(&self) -> Option<u64> {
        (!self.is_match_in_progress() && !self.allocation.update.is_top_up).then_some(self.allocation.revision)
    }

    /// Returns the length to which the phone of `entry` is about to shorten a longer prefix of `content`, if it is.
    pub(super) fn get_record_limit(&self, entry: &PhoneEntry, content: ContentId) -> Option<u32> {
        self.get_record_limit_revision()?;
        let clip_index = *self.allocation.clip_indexes.get(&content)? as usize;
        let mut cache = self.allocation.assigned_lengths.0.lock().unwrap_or_else(PoisonError::into_inner);
        // Changes of quota leave unused keys.
        if cache.len() > 2 * self.phones.entries.len() {
            cache.clear();
        }
        let lengths = cache.entry((entry.role, entry.quota_bytes)).or_insert_with(|| {
            let piece_counts = self.get_allocation().count_pieces_per_clip(entry.role, entry.quota_bytes);
            piece_counts.iter().map(|&count| u16::try_from(count).unwrap_or(u16::MAX)).collect()
        });
        lengths.get(clip_index).map(|&length| length.into())
    }
}
