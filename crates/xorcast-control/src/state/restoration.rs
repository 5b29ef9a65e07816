//! What a restore from a backup moves back, and how the state gets past it.
//!
//! | Value | Who remembers a later one | After the restore |
//! | --- | --- | --- |
//! | Write revision | phones' listings, origins, clients' retries | the Unix time in microseconds |
//! | Allocation and configuration revisions | phones, servers | the Unix time in seconds |
//! | Content IDs | phones' caches and listings, origins | past the time since the last skip, and past each origin's |
//! | Version numbers | phones, apps' URLs | from the next content ID, which no version number exceeds |
//! | Revocations, clips | origins | merged from each origin's [`CatalogRecord`] and revocations |
//! | Roles, placement records | phones | phones state them again |
//!
//! Planners' epochs derive from the time, and Raft's terms and indexes are the coordinator's concern.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use xorcast_api::{CatalogRecord, RecordedFile};
use xorcast_proto::{ContentId, Hash, Timestamp};

use super::VenueState;
use crate::MAX_CLIP_COUNT;

/// The IDs of one publication of a whole catalog in both renditions, which an origin can have missed.
const CONTENT_MARGIN: u64 = 2 * MAX_CLIP_COUNT as u64;
/// A restore skips this many IDs for each second since [`CONTENT_EPOCH_UNIX_S`] or the previous restore.
const SKIPPED_CONTENTS_PER_SECOND: u64 = 2;
/// 2026-01-01. With the rate above, 32 bits last until 2089.
const CONTENT_EPOCH_UNIX_S: u64 = 1_767_225_600;
/// No skip passes this ID, so that a wrong clock leaves IDs for publications.
const MAX_SKIPPED_CONTENT: u64 = u32::MAX as u64 - (1 << 28);
/// Write revisions stay exact in JSON, and cannot overflow.
const MAX_SKIPPED_REVISION: u64 = 1 << 52;

/// What had happened to a clip between the backup and the restore.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LostChange {
    Publication,
    Replacement,
    Takedown,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Restoration {
    /// The time of the last skip of identifiers, or zero.
    pub(super) skipped_at: Timestamp,
    /// The write revision of the backup.
    backup_revision: u64,
    /// The highest revision of a record that has been merged since, or `backup_revision`.
    merged_revision: u64,
    merged_origins: BTreeSet<u8>,
    /// The clips that have been published or taken down since the restore.
    decided_clip_ids: BTreeSet<String>,
    /// Until the clip is decided, or the operator sets the phase.
    pub(super) lost_changes: BTreeMap<String, LostChange>,
    /// By clip ID, until the clip is decided.
    retained_files: BTreeMap<String, BTreeSet<Hash>>,
}

impl Restoration {
    /// Call for a publication or a takedown.
    pub(super) fn record_decision(&mut self, clip_id: &str) {
        if self.skipped_at > Timestamp(0) {
            self.decided_clip_ids.insert(clip_id.to_owned());
            self.lost_changes.remove(clip_id);
            self.retained_files.remove(clip_id);
        }
    }
}

impl VenueState {
    /// Returns the time of the last restore, unless the memory of `origin_index` has been merged since.
    pub fn get_unmerged_restore_time(&self, origin_index: u8) -> Option<Timestamp> {
        let Restoration { skipped_at, merged_origins, .. } = &self.restoration;
        let restored_at = self.get_unconfirmed_restore_time().unwrap_or_default().max(*skipped_at);
        (restored_at > Timestamp(0) && !merged_origins.contains(&origin_index)).then_some(restored_at)
    }

    pub fn list_lost_changes(&self, kind: LostChange) -> impl Iterator<Item = &str> {
        let changes = self.restoration.lost_changes.iter();
        changes.filter(move |&(_, &change)| change == kind).map(|(clip_id, _)| clip_id.as_str())
    }

    /// Returns whether origins keep files of `clip_id` that a restore has dropped from the catalog.
    pub(super) fn has_retained_files(&self, clip_id: &str) -> bool {
        self.restoration.retained_files.contains_key(clip_id)
    }

    pub fn build_catalog_record(&self) -> CatalogRecord {
        let list_files = |files: &BTreeMap<String, BTreeSet<Hash>>| {
            let pairs = files.iter().flat_map(|(clip_id, hashes)| hashes.iter().map(move |&hash| (clip_id, hash)));
            pairs.map(|(clip_id, encoding_hash)| RecordedFile { clip_id: clip_id.clone(), encoding_hash }).collect()
        };
        CatalogRecord {
            revision: self.get_write_revision(),
            next_content: self.catalog.next_content,
            current_files: list_files(&self.group_current_files()),
            retained_files: list_files(&self.restoration.retained_files),
        }
    }

    /// Moves every counter past the values that the lost writes, which preceded `now`, can have used.
    pub(super) fn skip_identifiers(&mut self, now: Timestamp) {
        let (now_unix_s, backup_revision) = (now.0 / 1_000_000, self.get_write_revision());
        let elapsed_s = now_unix_s.saturating_sub(CONTENT_EPOCH_UNIX_S.max(self.restoration.skipped_at.0 / 1_000_000));
        self.skip_contents(u64::from(self.catalog.next_content.0) + SKIPPED_CONTENTS_PER_SECOND * elapsed_s);
        // The leader commits fewer than one allocation a second.
        self.allocation.revision = self.allocation.revision.max(now_unix_s);
        self.skip_write_revisions(now.0);
        self.restoration = Restoration {
            skipped_at: now,
            backup_revision,
            merged_revision: backup_revision,
            retained_files: std::mem::take(&mut self.restoration.retained_files),
            ..Restoration::default()
        };
    }

    /// A record that is later than the state shows that writes have been lost without a backup, which counts as a restore.
    pub(super) fn merge_origin_memory(
        &mut self,
        now: Timestamp,
        origin_index: u8,
        revoked_token_ids: &[u64],
        record: &CatalogRecord,
    ) {
        if self.get_write_revision() < record.revision.min(MAX_SKIPPED_REVISION) {
            // A cluster that has started on empty directories has revived nothing that an operator must review.
            if !self.catalog.clips.is_empty() {
                self.operations.require_confirmation(now);
            }
            self.skip_identifiers(now);
        }
        if self.get_unmerged_restore_time(origin_index).is_none() {
            return;
        }
        self.restoration.merged_origins.insert(origin_index);
        self.revoked_token_ids.extend(revoked_token_ids);
        if record.revision > self.restoration.backup_revision {
            self.skip_contents(record.next_content.0.into());
            self.compare_record(record);
            // The origins ask for a new record, with the retained files.
            self.skip_write_revisions(record.revision);
        }
    }

    fn skip_write_revisions(&mut self, used_revision: u64) {
        self.write_revisions.latest = self.write_revisions.latest.max(used_revision.min(MAX_SKIPPED_REVISION)) + 1;
    }

    /// Continues the content IDs and the version numbers well after `used_count`.
    fn skip_contents(&mut self, used_count: u64) {
        let next_content = ContentId((used_count + CONTENT_MARGIN).min(MAX_SKIPPED_CONTENT) as u32);
        self.catalog.next_content = self.catalog.next_content.max(next_content);
        self.catalog.min_version = self.catalog.next_content.0;
    }

    fn compare_record(&mut self, record: &CatalogRecord) {
        let (current_files, restoration) = (self.group_current_files(), &mut self.restoration);
        let is_lost = |file: &&RecordedFile| {
            let is_current =
                current_files.get(&file.clip_id).is_some_and(|hashes| hashes.contains(&file.encoding_hash));
            !is_current && !restoration.decided_clip_ids.contains(&file.clip_id)
        };
        for file in record.current_files.iter().chain(&record.retained_files).filter(is_lost) {
            restoration.retained_files.entry(file.clip_id.clone()).or_default().insert(file.encoding_hash);
        }
        if record.revision <= restoration.merged_revision {
            return;
        }
        let recorded_ids = BTreeSet::from_iter(record.current_files.iter().map(|file| &file.clip_id));
        let is_revived =
            |clip_id: &&String| !recorded_ids.contains(clip_id) && !restoration.decided_clip_ids.contains(*clip_id);
        let takedowns = current_files.keys().filter(is_revived).map(|clip_id| (clip_id.clone(), LostChange::Takedown));
        let describe_file = |file: &RecordedFile| match current_files.contains_key(&file.clip_id) {
            true => (file.clip_id.clone(), LostChange::Replacement),
            false => (file.clip_id.clone(), LostChange::Publication),
        };
        restoration.lost_changes =
            record.current_files.iter().filter(is_lost).map(describe_file).chain(takedowns).collect();
        restoration.merged_revision = record.revision;
    }

    fn group_current_files(&self) -> BTreeMap<String, BTreeSet<Hash>> {
        let mut files = BTreeMap::<_, BTreeSet<_>>::new();
        for clip in self.list_origin_clips() {
            files.entry(clip.clip_id).or_default().insert(clip.encoding_hash);
        }
        files
    }
}
