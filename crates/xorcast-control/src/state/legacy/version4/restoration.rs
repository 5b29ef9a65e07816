//! Restores, and merges of the origins' memory.

use super::*;

impl State {
    pub fn list_origin_clips(&self) -> Vec<OriginClip> {
        let describe_entry = |entry: &VersionEntry| OriginClip {
            clip_id: entry.clip_id.clone(),
            content: entry.version.content,
            encoding_hash: hash_encoding(&entry.version.manifest.payload),
            size_bytes: entry.version.manifest.payload.size_bytes,
            forecast_weight: entry.forecast_weight,
        };
        self.catalog.versions.values().filter(|entry| !entry.is_retired).map(describe_entry).collect()
    }
}

const CONTENT_MARGIN: u64 = 2 * MAX_CLIP_COUNT as u64;
const SKIPPED_CONTENTS_PER_SECOND: u64 = 2;
const CONTENT_EPOCH_UNIX_S: u64 = 1_767_225_600;
const MAX_SKIPPED_CONTENT: u64 = u32::MAX as u64 - (1 << 28);
const MAX_SKIPPED_REVISION: u64 = 1 << 52;
const MAX_GAP_COUNT: usize = 64;
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LostChange {
    Publication,
    Replacement,
    Takedown,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Restoration {
    pub skipped_at: Timestamp,
    pub history_id: u64,
    pub revision_gaps: Vec<Range<u64>>,
    pub upgrade_revision: u64,
    pub restore_ids: BTreeSet<Timestamp>,
    pub lost_revisions: Range<u64>,
    pub merged_revision: u64,
    pub merged_origins: BTreeSet<u8>,
    pub decided_clips: BTreeMap<String, u64>,
    pub clip_revisions: BTreeMap<String, u64>,
    pub lost_changes: BTreeMap<String, (LostChange, BTreeSet<Hash>)>,
    pub retained_files: BTreeMap<String, BTreeSet<Hash>>,
}

impl Restoration {
    pub fn for_upgrade(upgrade_revision: u64) -> Self {
        Self { upgrade_revision, ..Self::default() }
    }

    fn compare_clip_revisions(&self, record: &CatalogRecord, clip_id: &str) -> Ordering {
        record.clip_revisions.get(clip_id).cmp(&self.clip_revisions.get(clip_id))
    }
}

impl State {
    pub fn record_decision(&mut self, clip_id: &str) {
        self.restoration.decided_clips.insert(clip_id.to_owned(), self.write_revisions.latest);
        let revision = self.restoration.clip_revisions.entry(clip_id.to_owned()).or_default();
        *revision = self.write_revisions.latest.max(*revision).saturating_add(1);
        self.restoration.lost_changes.remove(clip_id);
        self.restoration.retained_files.remove(clip_id);
    }

    pub fn remove_repeated_changes(&mut self) {
        if !self.restoration.lost_changes.is_empty() {
            let current_files = self.group_current_files();
            let Restoration { lost_changes, retained_files, .. } = &mut self.restoration;
            for (clip_id, _) in lost_changes.extract_if(.., |id, (_, hashes)| current_files.get(id) == Some(hashes)) {
                retained_files.remove(&clip_id);
            }
        }
    }

    pub fn has_recorded_restore(&self, restored_at: Timestamp) -> bool {
        // The second is all that a state of format version 3 has.
        self.restoration.restore_ids.contains(&restored_at) || self.operations.restored_at == restored_at
    }

    pub fn get_unmerged_restore_time(&self, origin_index: u8) -> Option<Timestamp> {
        let Restoration { skipped_at, merged_origins, .. } = &self.restoration;
        let restored_at = self.get_unconfirmed_restore_time().unwrap_or_default().max(*skipped_at);
        (restored_at > Timestamp(0) && !merged_origins.contains(&origin_index)).then_some(restored_at)
    }

    pub fn is_content_restored(&self, content: ContentId) -> bool {
        self.restoration.skipped_at.0 > 0 && content.0 < self.catalog.min_version
    }

    pub fn has_retained_files(&self, clip_id: &str) -> bool {
        self.restoration.retained_files.contains_key(clip_id)
    }

    pub fn begin_history(&mut self, history_id: u64, now: Timestamp) {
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

    pub fn record_restore(&mut self, restored_at: Timestamp, now: Timestamp) {
        if !self.has_recorded_restore(restored_at) {
            self.restoration.restore_ids.insert(restored_at);
            self.operations.require_confirmation(restored_at.min(now));
            self.skip_identifiers(now, self.get_write_revision() + 1..u64::MAX);
        }
    }

    pub fn merge_origin_memory(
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

    fn skip_allocation_revisions(&mut self, now: Timestamp) {
        self.allocation.revision = (self.allocation.revision + 1).max(now.0 / 1_000_000);
    }

    fn skip_write_revisions(&mut self, used_revision: u64) {
        self.write_revisions.latest = self.write_revisions.latest.max(used_revision.min(MAX_SKIPPED_REVISION)) + 1;
    }

    fn skip_contents(&mut self, used_count: u64) {
        let next_content = ContentId((used_count + CONTENT_MARGIN).min(MAX_SKIPPED_CONTENT) as u32);
        self.catalog.next_content = self.catalog.next_content.max(next_content);
        self.catalog.min_version = self.catalog.next_content.0;
    }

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
