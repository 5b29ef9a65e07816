//! Moves every counter past the values that lost log entries can have used.
//!
//! A restore can lose entries, and so can a start without the logs of all replicas. Others have seen their effects:
//!
//! | Value | Who remembers a later one | Continues from |
//! | --- | --- | --- |
//! | Write revision | phones' listings, clients' retries | the Unix time in microseconds |
//! | Allocation and configuration revisions | phones, servers | the Unix time in seconds |
//! | Content IDs | phones' caches and listings | past the time since the last skip |
//! | Version numbers | phones, apps' URLs | the next content ID, which no version number exceeds |
//!
//! A restore also continues after the values in the archives that it has read.
//! Each phone enrols and reports again when the allocation revision changes, which restores its role and its records.
//! Planners' epochs derive from the time, and Raft's terms and indexes are the Raft layer's concern.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use xorcast_proto::{ContentId, Timestamp};

use super::VenueState;
use crate::MAX_CLIP_COUNT;

/// The IDs of one publication of a whole catalog in both renditions.
const CONTENT_MARGIN: u64 = 2 * MAX_CLIP_COUNT as u64;
/// A skip covers this many IDs for each second since [`CONTENT_EPOCH_UNIX_S`] or the previous skip.
const SKIPPED_CONTENTS_PER_SECOND: u64 = 2;
/// 2026-01-01. With the rate above, 32 bits last until 2089.
const CONTENT_EPOCH_UNIX_S: u64 = 1_767_225_600;
/// No skip passes this ID, so that a wrong clock leaves IDs for publications.
const MAX_SKIPPED_CONTENT: u64 = u32::MAX as u64 - (1 << 28);
/// Write revisions stay exact in JSON, and cannot overflow.
const MAX_SKIPPED_REVISION: u64 = 1 << 52;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Restoration {
    /// The time of the last skip of content IDs, or zero.
    pub(super) skipped_at: Timestamp,
    /// The Raft timeline for which revisions were last skipped.
    pub(super) history_id: u64,
    /// When that timeline began, or zero if no write had preceded it.
    #[serde(default)]
    pub(super) history_started_at: Timestamp,
    /// Identifies each restore that has been recorded.
    pub(super) restore_ids: BTreeSet<Timestamp>,
    /// The latest revision of the configuration that the last restore has read. Release 0.5.0 did not record it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) config_revision: Option<u64>,
}

impl VenueState {
    pub fn get_history_id(&self) -> u64 {
        self.restoration.history_id
    }

    pub fn has_recorded_restore(&self, restored_at: Timestamp) -> bool {
        self.restoration.restore_ids.contains(&restored_at)
    }

    /// Returns the latest revision of the configuration that the last restore has read.
    pub fn get_restored_config_revision(&self) -> Option<u64> {
        self.restoration.config_revision
    }

    pub fn set_restored_config_revision(&mut self, revision: u64) {
        self.restoration.config_revision = Some(revision);
    }

    /// Returns whether a restore or a start without all replicas can ever have lost a write.
    pub fn can_lack_writes(&self) -> bool {
        self.restoration.skipped_at.max(self.operations.restored_at).0 > 0
    }

    /// Returns whether `content` was published before the last skip of content IDs.
    pub(super) fn is_content_restored(&self, content: ContentId) -> bool {
        self.restoration.skipped_at.0 > 0 && content.0 < self.catalog.min_version
    }

    /// Continues after the identifiers of `discarded`, a state that a restore replaces. They can be ahead of the time.
    pub fn skip_identifiers_of(&mut self, discarded: &Self) {
        self.catalog.next_content = self.catalog.next_content.max(discarded.catalog.next_content);
        self.restoration.skipped_at = self.restoration.skipped_at.max(discarded.restoration.skipped_at);
        self.allocation.revision = self.allocation.revision.max(discarded.allocation.revision);
        self.write_revisions.latest = self.write_revisions.latest.max(discarded.write_revisions.latest);
    }

    /// See [`crate::Command::BeginHistory`].
    pub(super) fn begin_history(&mut self, history_id: u64, lossy_history_id: u64, now: Timestamp) {
        let previous_id = std::mem::replace(&mut self.restoration.history_id, history_id);
        if previous_id == history_id {
            return;
        }
        if self.get_write_revision() > 0 {
            self.restoration.history_started_at = now;
        }
        match previous_id < lossy_history_id {
            true => self.skip_identifiers(now),
            false => self.skip_revisions(now),
        }
    }

    /// `restored_at` is from the clock of the restore's host, which nothing has checked. So it orders no restores.
    pub(super) fn record_restore(&mut self, restored_at: Timestamp, now: Timestamp) {
        if self.restoration.restore_ids.insert(restored_at) {
            self.operations.require_confirmation(restored_at.min(now));
            // The timelines of two generations have no order.
            self.restoration.history_id = 0;
            self.skip_identifiers(now);
        }
    }

    /// The lost entries have preceded `now`.
    fn skip_identifiers(&mut self, now: Timestamp) {
        let skipped_at = std::mem::replace(&mut self.restoration.skipped_at, now);
        self.clear_returned_phones();
        if self.command_level >= crate::CommandLevel::VERSION_0_6 {
            self.assign_record_ids(now);
        }
        let elapsed_s = (now.0 / 1_000_000).saturating_sub(CONTENT_EPOCH_UNIX_S.max(skipped_at.0 / 1_000_000));
        let used_count = u64::from(self.catalog.next_content.0) + SKIPPED_CONTENTS_PER_SECOND * elapsed_s;
        let next_content = ContentId((used_count + CONTENT_MARGIN).min(MAX_SKIPPED_CONTENT) as u32);
        self.catalog.next_content = self.catalog.next_content.max(next_content);
        self.catalog.min_version = self.catalog.next_content.0;
        // The lost entries can include the first allocation.
        self.allocation.revision = self.allocation.revision.max(1);
        self.skip_revisions(now);
    }

    /// The leader commits fewer than one allocation a second.
    fn skip_revisions(&mut self, now: Timestamp) {
        self.write_revisions.latest = self.write_revisions.latest.max(now.0.min(MAX_SKIPPED_REVISION)) + 1;
        if self.allocation.revision > 0 {
            self.allocation.revision = (self.allocation.revision + 1).max(now.0 / 1_000_000);
        }
    }
}
