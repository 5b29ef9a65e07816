//! What a restore from a backup moves back, and how the state gets past it.
//!
//! | Value | Who remembers a later one | After the restore |
//! | --- | --- | --- |
//! | Write revision | phones' listings, origins, clients' retries | the Unix time in microseconds |
//! | Allocation and configuration revisions | phones, servers | the Unix time in seconds |
//! | Content IDs | phones' caches and listings, origins | past the time since the last skip, and past each origin's |
//! | Version numbers | phones, apps' URLs | from the next content ID, which no version number exceeds |
//! | Revocations, staff tokens, clips | origins | merged from each origin's [`CatalogRecord`] and revocations |
//! | Roles, placement records | phones | phones state them again |
//!
//! Any new Raft history can lack writes too, for example after a rollback of all disks. So each skips write revisions,
//! and an origin that remembers a skipped one shows the loss, however many writes have followed. Each also skips
//! allocation revisions.
//!
//! Planners' epochs derive from the time, and Raft's terms and indexes are the coordinator's concern.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use xorcast_api::{CatalogRecord, RecordedFile, RecordedToken};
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
/// A loss is recognized until this many later histories have begun.
const MAX_GAP_COUNT: usize = 64;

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
    /// The Raft history for which write revisions were last skipped.
    history_id: u64,
    /// The write revisions that each history has skipped, oldest first, until an origin shows that they were used.
    revision_gaps: Vec<Range<u64>>,
    /// The last write revision from before format version 4, or zero.
    upgrade_revision: u64,
    /// Identifies each restore that has been recorded.
    restore_ids: BTreeSet<Timestamp>,
    /// The revisions that the writes can have had which the last restore has lost.
    lost_revisions: Range<u64>,
    /// The highest revision of a lost record that has been merged since, or zero.
    merged_revision: u64,
    merged_origins: BTreeSet<u8>,
    /// The write revision of each clip's last publication or takedown since the restore, or since the first history.
    decided_clips: BTreeMap<String, u64>,
    /// Orders the last known publication or takedown of each clip, also a lost one, among those of all histories.
    /// A record's own revision cannot: a history that has not read some origin has later records that know less.
    clip_revisions: BTreeMap<String, u64>,
    /// With the clip's files after the change. Until the clip is decided, or the operator sets the phase.
    pub(super) lost_changes: BTreeMap<String, (LostChange, BTreeSet<Hash>)>,
    /// By clip ID, until the clip is decided.
    retained_files: BTreeMap<String, BTreeSet<Hash>>,
}

impl Restoration {
    /// Returns when the latest history began, or zero if no write had preceded it.
    pub(super) fn get_history_start_time(&self) -> Timestamp {
        Timestamp(self.revision_gaps.last().filter(|gap| gap.start > 1).map_or(0, |gap| gap.end))
    }

    /// Returns `Greater` if `record` accounts for a later change of `clip_id` than the state.
    fn compare_clip_revisions(&self, record: &CatalogRecord, clip_id: &str) -> Ordering {
        record.clip_revisions.get(clip_id).cmp(&self.clip_revisions.get(clip_id))
    }
}

impl VenueState {
    /// Call for a publication or a takedown.
    pub(super) fn record_decision(&mut self, clip_id: &str) {
        self.restoration.decided_clips.insert(clip_id.to_owned(), self.write_revisions.latest);
        let revision = self.restoration.clip_revisions.entry(clip_id.to_owned()).or_default();
        *revision = self.write_revisions.latest.max(*revision).saturating_add(1);
        self.restoration.lost_changes.remove(clip_id);
        self.restoration.retained_files.remove(clip_id);
    }

    /// Removes the lost changes whose clips have the lost files again. Another update decides nothing.
    pub(super) fn remove_repeated_changes(&mut self) {
        if !self.restoration.lost_changes.is_empty() {
            let current_files = self.group_current_files();
            let Restoration { lost_changes, retained_files, .. } = &mut self.restoration;
            for (clip_id, _) in lost_changes.extract_if(.., |id, (_, hashes)| current_files.get(id) == Some(hashes)) {
                retained_files.remove(&clip_id);
            }
        }
    }

    pub fn get_history_id(&self) -> u64 {
        self.restoration.history_id
    }

    /// Returns when the replicas recorded the last restore, or zero.
    pub fn get_restore_time(&self) -> Timestamp {
        self.restoration.skipped_at
    }

    pub fn has_recorded_restore(&self, restored_at: Timestamp) -> bool {
        // The second is all that a state of format version 3 has.
        self.restoration.restore_ids.contains(&restored_at) || self.operations.restored_at == restored_at
    }

    /// Returns whether the state lacks the memory of an origin whose record has `revision`.
    pub fn needs_origin_memory(&self, origin_index: u8, revision: u64) -> bool {
        self.get_unmerged_restore_time(origin_index).is_some() || self.find_lost_revisions(revision).is_some()
    }

    /// Returns the time of the last restore, unless the memory of `origin_index` has been merged since.
    pub fn get_unmerged_restore_time(&self, origin_index: u8) -> Option<Timestamp> {
        let Restoration { skipped_at, merged_origins, .. } = &self.restoration;
        let restored_at = self.get_unconfirmed_restore_time().unwrap_or_default().max(*skipped_at);
        (restored_at > Timestamp(0) && !merged_origins.contains(&origin_index)).then_some(restored_at)
    }

    pub fn list_lost_changes(&self, kind: LostChange) -> impl Iterator<Item = &str> {
        let changes = self.restoration.lost_changes.iter();
        changes.filter(move |(_, (change, _))| *change == kind).map(|(clip_id, _)| clip_id.as_str())
    }

    /// Returns whether `content` was published before the last skip of content IDs.
    pub(super) fn is_content_restored(&self, content: ContentId) -> bool {
        self.restoration.skipped_at.0 > 0 && content.0 < self.catalog.min_version
    }

    /// Returns whether origins keep files of `clip_id` that a restore has dropped from the catalog.
    pub(super) fn has_retained_files(&self, clip_id: &str) -> bool {
        self.restoration.retained_files.contains_key(clip_id)
    }

    /// The record keeps the lost changes that the operator has not decided on, so that another restore names them too.
    pub fn build_catalog_record(&self) -> CatalogRecord {
        let (mut current_files, mut retained_files) =
            (self.group_current_files(), self.restoration.retained_files.clone());
        for (clip_id, (change, hashes)) in &self.restoration.lost_changes {
            current_files.insert(clip_id.clone(), hashes.clone());
            if *change == LostChange::Takedown {
                retained_files.remove(clip_id);
            }
        }
        let list_files = |files: &BTreeMap<String, BTreeSet<Hash>>| {
            let pairs = files.iter().flat_map(|(clip_id, hashes)| hashes.iter().map(move |&hash| (clip_id, hash)));
            pairs.map(|(clip_id, encoding_hash)| RecordedFile { clip_id: clip_id.clone(), encoding_hash }).collect()
        };
        CatalogRecord {
            revision: self.get_write_revision(),
            history_id: self.get_history_id(),
            upgrade_revision: self.restoration.upgrade_revision,
            next_content: self.catalog.next_content,
            current_files: list_files(&current_files),
            retained_files: list_files(&retained_files),
            clip_revisions: self.restoration.clip_revisions.clone(),
            staff_tokens: self.list_recorded_tokens(),
        }
    }

    pub(super) fn begin_history(&mut self, history_id: u64, now: Timestamp) {
        if std::mem::replace(&mut self.restoration.history_id, history_id) != history_id {
            // A restore by format version 3 skips no write revisions, but supersedes the records from before it too.
            let first_revision = self.get_write_revision().max(self.operations.restored_at.min(now).0) + 1;
            self.skip_write_revisions(now.0);
            // No origin shows a loss of enrolments and placement reports, so the phones must state them again.
            if self.allocation.revision > 0 {
                self.skip_allocation_revisions(now);
            }
            let gaps = &mut self.restoration.revision_gaps;
            gaps.push(first_revision..self.write_revisions.latest);
            gaps.drain(..gaps.len().saturating_sub(MAX_GAP_COUNT));
        }
    }

    /// `restored_at` is from the clock of the restore's host, which nothing has checked. So it orders no restores.
    pub(super) fn record_restore(&mut self, restored_at: Timestamp, now: Timestamp) {
        if !self.has_recorded_restore(restored_at) {
            self.restoration.restore_ids.insert(restored_at);
            self.operations.require_confirmation(restored_at.min(now));
            self.skip_identifiers(now, self.get_write_revision() + 1..u64::MAX);
        }
    }

    /// A record with a revision that the state has not had shows that writes have been lost without a backup, which
    /// counts as a restore.
    pub(super) fn merge_origin_memory(
        &mut self,
        now: Timestamp,
        origin_index: u8,
        revoked_token_ids: &[u64],
        record: &CatalogRecord,
    ) {
        let is_unmerged = self.get_unmerged_restore_time(origin_index).is_some();
        // After a restore, a record beyond the state shows only that an earlier clock was ahead.
        match self.find_lost_revisions(record.revision).filter(|lost| !is_unmerged || lost.end < u64::MAX) {
            Some(lost_revisions) => {
                // A cluster that has started on empty directories has revived nothing that an operator must review.
                if lost_revisions.start > 1 && !self.catalog.clips.is_empty() {
                    self.operations.require_confirmation(now);
                }
                self.restoration.revision_gaps.retain(|gap| *gap != lost_revisions);
                self.skip_identifiers(now, lost_revisions);
            }
            None if !is_unmerged => return,
            None => {}
        }
        self.restoration.merged_origins.insert(origin_index);
        self.revoked_token_ids.extend(revoked_token_ids);
        for RecordedToken { token, signer } in &record.staff_tokens {
            self.operations.insert_token(token, *signer);
        }
        let is_lost_record = self.restoration.lost_revisions.contains(&record.revision);
        // The backup can be from after an earlier restore, which has not read this origin.
        let has_unknown_change = record
            .clip_revisions
            .keys()
            .any(|clip_id| self.restoration.compare_clip_revisions(record, clip_id).is_gt());
        if is_lost_record || has_unknown_change {
            self.skip_contents(record.next_content.0.into());
            self.compare_record(record, is_lost_record);
            // The origins ask for a new record, with the retained files.
            self.skip_write_revisions(record.revision);
        }
    }

    /// Returns the unused write revisions around `revision`, if the state has never had it.
    fn find_lost_revisions(&self, revision: u64) -> Option<Range<u64>> {
        // Until `begin_history` has accounted for it, a restore by format version 3 supersedes the earlier records here.
        let restored_at = if self.restoration.revision_gaps.is_empty() && self.restoration.skipped_at.0 == 0 {
            self.operations.restored_at.0
        } else {
            0
        };
        let later_revisions = self.get_write_revision().max(restored_at) + 1..u64::MAX;
        let mut ranges = self.restoration.revision_gaps.iter().cloned().chain([later_revisions]);
        ranges.find(|range| range.contains(&revision.min(MAX_SKIPPED_REVISION)))
    }

    /// Moves every counter past the values that the lost writes, which preceded `now`, can have used.
    fn skip_identifiers(&mut self, now: Timestamp, lost_revisions: Range<u64>) {
        let now_unix_s = now.0 / 1_000_000;
        let elapsed_s = now_unix_s.saturating_sub(CONTENT_EPOCH_UNIX_S.max(self.restoration.skipped_at.0 / 1_000_000));
        self.skip_contents(u64::from(self.catalog.next_content.0) + SKIPPED_CONTENTS_PER_SECOND * elapsed_s);
        self.skip_allocation_revisions(now);
        self.skip_write_revisions(now.0);
        let restoration = &mut self.restoration;
        restoration.decided_clips.retain(|_, revision| *revision >= lost_revisions.end);
        restoration.merged_origins.clear();
        (restoration.skipped_at, restoration.lost_revisions, restoration.merged_revision) = (now, lost_revisions, 0);
    }

    /// The leader commits fewer than one allocation a second. Each phone enrols again when the revision changes.
    fn skip_allocation_revisions(&mut self, now: Timestamp) {
        self.allocation.revision = (self.allocation.revision + 1).max(now.0 / 1_000_000);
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

    /// `is_lost_record` means that the record is later than the restored state.
    fn compare_record(&mut self, record: &CatalogRecord, is_lost_record: bool) {
        let (current_files, restoration) = (self.group_current_files(), &mut self.restoration);
        let [recorded_files, retained_files] = [&record.current_files, &record.retained_files]
            .map(|files| group_files(files.iter().map(|file| (file.clip_id.clone(), file.encoding_hash))));
        let is_latest_record = is_lost_record && record.revision > restoration.merged_revision;
        // An earlier release has continued on copies of the directories from before the record's upgrade.
        let has_later_legacy_writes =
            restoration.restore_ids.is_empty() && restoration.upgrade_revision > record.upgrade_revision;
        let groups = [&current_files, &recorded_files, &retained_files];
        let clip_ids = groups.into_iter().flat_map(BTreeMap::keys).chain(record.clip_revisions.keys());
        for clip_id in BTreeSet::from_iter(clip_ids) {
            let order = restoration.compare_clip_revisions(record, clip_id);
            if has_later_legacy_writes && !record.clip_revisions.contains_key(clip_id) {
                continue;
            }
            if order.is_gt() {
                restoration.clip_revisions.insert(clip_id.clone(), record.clip_revisions[clip_id]);
            }
            if restoration.decided_clips.contains_key(clip_id) || order.is_lt() || !(is_lost_record || order.is_gt()) {
                continue;
            }
            let [current, recorded, retained] = groups.map(|files| files.get(clip_id).cloned().unwrap_or_default());
            for &hash in recorded.union(&retained).filter(|hash| !current.contains(*hash)) {
                restoration.retained_files.entry(clip_id.clone()).or_default().insert(hash);
            }
            if order.is_eq() && !is_latest_record {
                continue;
            }
            // A takedown also ends the retention, so a clip with retained files has not been taken down.
            let is_taken_down = recorded.is_empty() && retained.is_empty();
            if is_taken_down && order.is_gt() {
                restoration.retained_files.remove(clip_id);
            }
            // After the confirmation of an earlier backup without the clip, only the retained files show its replacement.
            let is_changed = order.is_gt() || restoration.lost_changes.contains_key(clip_id);
            let recorded = if recorded.is_empty() && !current.is_empty() && is_changed { retained } else { recorded };
            let change = match (recorded.is_subset(&current), current.is_empty()) {
                (false, true) => Some(LostChange::Publication),
                (false, false) => Some(LostChange::Replacement),
                (true, false) if is_taken_down => Some(LostChange::Takedown),
                (true, _) => None,
            };
            match change {
                Some(change) => restoration.lost_changes.insert(clip_id.clone(), (change, recorded)),
                None => restoration.lost_changes.remove(clip_id),
            };
        }
        if is_latest_record {
            restoration.merged_revision = record.revision;
        }
    }

    fn group_current_files(&self) -> BTreeMap<String, BTreeSet<Hash>> {
        group_files(self.list_origin_clips().into_iter().map(|clip| (clip.clip_id, clip.encoding_hash)))
    }
}

fn group_files(files: impl Iterator<Item = (String, Hash)>) -> BTreeMap<String, BTreeSet<Hash>> {
    let mut groups = BTreeMap::<_, BTreeSet<_>>::new();
    for (clip_id, encoding_hash) in files {
        groups.entry(clip_id).or_default().insert(encoding_hash);
    }
    groups
}
