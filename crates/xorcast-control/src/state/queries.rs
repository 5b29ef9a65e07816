//! Reads of the replicated state, for phones and for the operator API.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use xorcast_api::{Clip, PhonePlacement, PlacementProgress};
use xorcast_placement::ClipAllocation;
use xorcast_proto::{Assignment, AssignmentEntry, CellId, ContentId, Holding, KeptLength, PhoneId, Role};

use super::VenueState;
use super::phones::{PhoneEntry, check_claimed_role};
use crate::{ClipVersion, Phase};

impl VenueState {
    pub fn get_phase(&self) -> Phase {
        self.phase
    }

    /// A closed match still delivers its accepted requests from the caches, and the origins keep their cap.
    pub(crate) fn is_match_in_progress(&self) -> bool {
        self.phase != Phase::Placement
    }

    /// During a live match, this and all later versions were published after its start.
    pub fn get_first_live_content(&self) -> ContentId {
        self.first_live_content
    }

    pub fn is_peering_enabled(&self) -> bool {
        self.is_peering_enabled
    }

    pub fn get_revoked_token_ids(&self) -> &BTreeSet<u64> {
        &self.revoked_token_ids
    }

    pub fn get_seats(&self) -> &BTreeMap<String, CellId> {
        &self.seats
    }

    /// Returns the version that a phone can request. An embargoed clip has none.
    pub fn get_current_version(&self, clip_id: &str) -> Option<&ClipVersion> {
        self.get_published_version(clip_id).filter(|_| !self.catalog.is_embargoed(clip_id))
    }

    /// Like [`Self::get_current_version`], but also during an embargo.
    pub fn get_published_version(&self, clip_id: &str) -> Option<&ClipVersion> {
        self.catalog.get_current(clip_id).map(|entry| &entry.version)
    }

    /// Returns whether the clip is in the catalog or has been taken down.
    pub(crate) fn is_known_clip(&self, clip_id: &str) -> bool {
        self.catalog.clips.contains_key(clip_id)
    }

    /// Returns the low rendition of the current version whose original is `original`.
    pub fn get_low_rendition(&self, original: ContentId) -> Option<&ClipVersion> {
        self.catalog.get_low_rendition(original).map(|entry| &entry.version)
    }

    /// Also finds a low rendition, and a version that has been replaced or taken down during this match.
    pub fn get_version(&self, content: ContentId) -> Option<&ClipVersion> {
        self.catalog.versions.get(&content).map(|entry| &entry.version)
    }

    pub fn count_clips(&self) -> usize {
        self.catalog.list_current().count()
    }

    pub fn count_enrolled_phones(&self) -> usize {
        self.phones.entries.len()
    }

    pub fn count_open_requests(&self) -> usize {
        self.open_requests.len()
    }

    pub fn list_clips(&self) -> Vec<Clip> {
        self.catalog.list_current().map(|entry| self.describe_version(&entry.clip_id, &entry.version)).collect()
    }

    /// Unless `version` is current, the result has only what `version` itself states.
    pub fn describe_version(&self, clip_id: &str, version: &ClipVersion) -> Clip {
        let (content, manifest) = (version.content, &version.manifest.payload);
        let entry = self.catalog.versions.get(&content);
        let details = self.catalog.clips.get(clip_id).filter(|clip| clip.current == Some(content));
        let availability = details.map(|clip| clip.availability).unwrap_or_default();
        let mean_piece_count = self.allocation.get_clip(content).map_or(0.0, ClipAllocation::get_mean_piece_count);
        Clip {
            clip_id: clip_id.to_owned(),
            version: version.version,
            content,
            size_bytes: manifest.size_bytes,
            clip_hash: manifest.clip_hash,
            encoding_hash: xorcast_coding::hash_encoding(manifest),
            forecast_weight: entry.map_or(0.0, |entry| entry.forecast_weight),
            stored_fraction: mean_piece_count / f64::from(manifest.source_piece_count),
            holder_count: entry.map_or(0, |entry| self.phones.count_holders(entry.slot)),
            media_type: version.media_type,
            named_type: details.and_then(|clip| clip.named_type),
            duration_s: manifest.playback.as_ref().map(|playback| playback.duration.as_secs_f64()),
            title: details.and_then(|clip| clip.title.clone()),
            poster_bytes: details.and_then(|clip| Some(clip.poster.as_ref()?.1.data.len())),
            has_generated_poster: self.command_level >= crate::CommandLevel::VERSION_0_6
                && details.and_then(|clip| clip.poster.as_ref()).is_some_and(|(_, poster)| poster.is_generated()),
            low_rendition: self.get_low_rendition(content).map(|low| Box::new(self.describe_version(clip_id, low))),
            subtitle_languages: details
                .iter()
                .flat_map(|clip| &clip.subtitles)
                .map(|(_, file)| file.language.clone())
                .collect(),
            metadata: details.and_then(|clip| clip.metadata.clone()),
            available_from: availability.available_from.map(|time| xorcast_api::ClipTime(Some(time))),
            expires_at: availability.expires_at.map(|time| xorcast_api::ClipTime(Some(time))),
            is_embargoed: availability.is_embargoed,
        }
    }

    /// Returns the assignment of an enrolled phone, without a fill grant.
    pub fn get_assignment(&self, phone: PhoneId) -> Option<Assignment> {
        let entry = self.phones.entries.get(&phone)?;
        // During a burst, the allocation still has the retired versions.
        let retired_contents = self.list_retired_contents();
        let allocation = self.select_allocation(self.find_allocation_index(entry.ticket_cell));
        let mut entries = allocation.build_assignment(entry.role, entry.quota_bytes);
        entries.retain(|entry| {
            let index = retired_contents.partition_point(|range| range.end <= entry.layout.content);
            retired_contents.get(index).is_none_or(|range| !range.contains(&entry.layout.content))
        });
        // A version whose requests are still open keeps its space, but no origin fills it any more.
        let unfilled_entries = entries.extract_if(.., |entry| self.is_retired(entry.layout.content));
        let kept_lengths = Vec::from_iter(unfilled_entries.map(|entry| KeptLength {
            content: entry.layout.content,
            piece_count: entry.piece_count,
            min_piece_count: 0,
        }));
        Some(Assignment {
            role: entry.role,
            revision: self.allocation.revision,
            report_sequence: entry.report_sequence,
            entries,
            kept_lengths,
            retired_contents,
            fill_grant: None,
            first_live_content: self.is_match_in_progress().then_some(self.first_live_content),
            enrolment_serial: 0,
        })
    }

    fn is_retired(&self, content: ContentId) -> bool {
        self.catalog.versions.get(&content).is_some_and(|entry| entry.is_retired)
    }

    pub(crate) fn get_ticket_and_quota(&self, phone: PhoneId) -> Option<(CellId, u64)> {
        self.phones.entries.get(&phone).map(|entry| (entry.ticket_cell, entry.quota_bytes))
    }

    /// Returns the role of `phone`, and the sequence of its last recorded report.
    pub(crate) fn get_enrolment(&self, phone: PhoneId) -> Option<(Role, u64)> {
        self.phones.entries.get(&phone).map(|entry| (entry.role, entry.report_sequence))
    }

    /// Returns the gaps between the content IDs that are current or requested, so purged versions are included.
    pub(crate) fn list_retired_contents(&self) -> Vec<Range<ContentId>> {
        let mut used_contents: Vec<_> = (self.catalog.versions.iter())
            .filter(|(_, entry)| !entry.is_retired)
            .map(|(&content, _)| content)
            .chain(self.open_requests.values().map(|request| request.content))
            .chain([self.catalog.next_content])
            .collect();
        used_contents.sort_unstable();
        used_contents.dedup();
        let starts =
            [ContentId(0)].into_iter().chain(used_contents.iter().map(|used| ContentId(used.0.saturating_add(1))));
        starts.zip(&used_contents).map(|(start, &end)| start..end).filter(|gap| !gap.is_empty()).collect()
    }

    /// Returns whether a request is open for a retired version that only phones' completed copies hold. A new
    /// allocation waits for it, because no later one would tell the phones to delete them.
    pub(crate) fn has_unallocated_retired_request(&self) -> bool {
        self.open_requests
            .values()
            .any(|request| self.allocation.get_clip(request.content).is_none() && self.is_retired(request.content))
    }

    pub(crate) fn is_enrolled(
        &self,
        phone: PhoneId,
        ticket_cell: CellId,
        quota_bytes: u64,
        cached_role: Option<Role>,
    ) -> bool {
        let entry = self.phones.entries.get(&phone);
        entry.is_some_and(|entry| {
            (entry.ticket_cell, entry.quota_bytes) == (ticket_cell, quota_bytes)
                && check_claimed_role(cached_role).is_none_or(|role| role == entry.role)
        })
    }

    /// Counts the pieces of `assignment` that the records of `phone` lack.
    pub(crate) fn count_missing_pieces(&self, phone: PhoneId, assignment: &[AssignmentEntry]) -> u64 {
        let records = self.phones.entries.get(&phone);
        let count_missing = |entry: &AssignmentEntry| {
            let version = self.catalog.versions.get(&entry.layout.content);
            let recorded_count = records.zip(version).map_or(0, |(records, version)| {
                let retracted_count = records.get_retracted(version.slot).len() as u32;
                records.get_prefix_length(version.slot).min(entry.piece_count).saturating_sub(retracted_count)
            });
            u64::from(entry.piece_count - recorded_count)
        };
        assignment.iter().map(count_missing).sum()
    }

    /// Returns whether the records of `phone` lack the rebuild minimum of an entry of `assignment`.
    fn has_entry_below_minimum(&self, phone: PhoneId, assignment: &[AssignmentEntry]) -> bool {
        let records = self.phones.entries.get(&phone);
        assignment.iter().any(|entry| {
            let version = self.catalog.versions.get(&entry.layout.content).filter(|version| !version.is_retired);
            records
                .zip(version)
                .is_some_and(|(records, version)| records.get_prefix_length(version.slot) < entry.min_piece_count)
        })
    }

    /// Reads every record: call it on a clone, not under a lock.
    pub fn get_placement_progress(&self) -> PlacementProgress {
        let mut progress = PlacementProgress {
            allocation_revision: self.allocation.revision,
            is_allocation_current: self.is_allocation_current(),
            enrolled_phone_count: self.list_expected_phones().count(),
            unplaced_clip_count: self
                .catalog
                .list_current()
                .filter(|clip| self.phones.count_holders(clip.slot) == 0)
                .count(),
            possibly_revoked_phone_count: self.count_possibly_revoked_phones(),
            ..PlacementProgress::default()
        };
        let get_key =
            |entry: &PhoneEntry| (self.find_allocation_index(entry.ticket_cell), entry.role, entry.quota_bytes);
        let mut phones: Vec<_> = self.list_expected_phones().map(|(phone, entry)| (get_key(entry), phone)).collect();
        phones.sort_unstable();
        let count_pieces =
            |entries: &[AssignmentEntry]| entries.iter().map(|entry| u64::from(entry.piece_count)).sum::<u64>();
        // Phones with the same allocation, role and quota have the same assignment.
        for group in phones.chunk_by(|first, second| first.0 == second.0) {
            let (index, role, quota_bytes) = group[0].0;
            let mut assignment = self.select_allocation(index).build_assignment(role, quota_bytes);
            assignment.retain(|entry| !self.is_retired(entry.layout.content));
            let assigned_count = count_pieces(&assignment);
            let (prematch_entries, other_entries): (Vec<_>, Vec<_>) = (assignment.into_iter())
                .partition(|entry| self.is_match_in_progress() && entry.layout.content < self.first_live_content);
            for &(_, phone) in group {
                let [prematch_missing_count, other_missing_count] =
                    [&prematch_entries, &other_entries].map(|entries| self.count_missing_pieces(phone, entries));
                let is_finished =
                    prematch_missing_count == 0 || !self.has_entry_below_minimum(phone, &prematch_entries);
                progress.assigned_piece_count += assigned_count;
                progress.recorded_piece_count += assigned_count - prematch_missing_count - other_missing_count;
                progress.complete_phone_count += usize::from(is_finished && other_missing_count == 0);
            }
        }
        progress
    }

    /// In ascending order.
    pub fn list_phones(&self) -> Vec<PhoneId> {
        let mut phones: Vec<_> = self.phones.entries.keys().copied().collect();
        phones.sort_unstable();
        phones
    }

    /// The holdings are in ascending order of content ID, and none is empty.
    pub fn get_phone_placement(&self, phone: PhoneId) -> Option<PhonePlacement> {
        let entry = self.phones.entries.get(&phone)?;
        let mut holdings: Vec<_> = (self.catalog.versions.iter())
            .map(|(&content, version)| Holding {
                content,
                prefix_length: entry.get_prefix_length(version.slot),
                retracted: entry.get_retracted(version.slot).to_vec(),
            })
            .filter(|holding| holding.prefix_length > 0)
            .collect();
        holdings.sort_unstable_by_key(|holding| holding.content);
        let (ticket_cell, role, quota_bytes) = (entry.ticket_cell, entry.role, entry.quota_bytes);
        Some(PhonePlacement { phone, ticket_cell, role, quota_bytes, sequence: entry.report_sequence, holdings })
    }
}
