//! Names the writes that a restore discards, by comparing two states. The log between them can have been compacted.
//!
//! Two histories that have diverged assign the same IDs, version numbers and sequences to different things, so only
//! content is compared. The patterns name every field, so a new one does not compile until it is compared or excluded.

mod tokens;

use std::collections::BTreeSet;

use xorcast_api::StaffToken;
use xorcast_proto::{ContentId, Manifest, MediaType};

use super::VenueState;
use super::catalog::{Catalog, ClipEntry};

impl VenueState {
    /// Describes what `later` has and this state lacks, apart from the configuration and the revocations, which a restore
    /// keeps. Users' text is quoted and escaped.
    pub fn describe_lost_writes(&self, later: &Self) -> Vec<String> {
        let Self {
            catalog,
            phase,
            is_peering_enabled,
            seats,
            seat_channels,
            issued_tokens,
            phones,
            // Compared through their accessors.
            allocation: _,
            operations: _,
            totals: _,
            // A restore keeps these, or continues after them.
            config: _,
            revoked_token_ids: _,
            command_level: _,
            restoration: _,
            // Phones and origins report these again.
            open_requests: _,
            expired_requests: _,
            reservations: _,
            origin_ledger: _,
            channel_ledger: _,
            arrivals: _,
            origin_health: _,
            attendance: _,
            retention: _,
            // These only order or repeat other writes.
            first_live_content: _,
            placement_revision: _,
            changed_phones: _,
            write_revisions: _,
            applied_writes: _,
            staged_parts: _,
            first_reopening_at: _,
            min_admitted_deadline: _,
        } = later;
        let mut writes = self.catalog.describe_lost_writes(catalog);
        writes.extend(self.list_lost_tokens(later).map(|StaffToken { token_id, scope, .. }| {
            format!("the issue of {scope:?} token {token_id}, which the restore revokes")
        }));
        let phone_count =
            phones.entries.iter().filter(|&(phone, entry)| self.phones.entries.get(phone) != Some(entry)).count();
        let phone_token_count =
            issued_tokens.list_missing_from(&self.issued_tokens).filter(|&id| !later.has_staff_token(id)).count();
        let match_count = later.get_match_number().saturating_sub(self.get_match_number());
        let has_other_totals = !later.get_cell_totals().is_empty() && later.get_cell_totals() != self.get_cell_totals();
        let peering = if *is_peering_enabled { "on" } else { "off" };
        let settings = [
            (self.phase != *phase, format!("`xorcast phase {}`", phase.as_str())),
            (self.is_peering_enabled != *is_peering_enabled, format!("`xorcast peering {peering}`")),
            (
                self.is_renewal_suspended() && !later.is_renewal_suspended(),
                "`xorcast keys renew-old-tokens`".to_owned(),
            ),
            (
                self.seats != *seats || self.seat_channels != *seat_channels,
                format!("the import of a map of {} seats", seats.len()),
            ),
            (match_count > 0, format!("the statistics of {match_count} matches")),
            (has_other_totals, "the statistics of the current match".to_owned()),
            (
                self.get_allocation().clips != later.get_allocation().clips,
                "the latest allocation, so phones can evict pieces and download others".to_owned(),
            ),
            (phone_count > 0, format!("the placement records of {phone_count} phones, until those report again")),
            (phone_token_count > 0, format!("the record of {phone_token_count} phone tokens, which stay valid")),
        ];
        writes.extend(settings.into_iter().filter_map(|(is_lost, description)| is_lost.then_some(description)));
        writes
    }
}

impl Catalog {
    fn describe_lost_writes(&self, later: &Self) -> Vec<String> {
        let Self {
            clips,
            sections,
            // Compared through `clips`. A retired version is no write.
            versions: _,
            // These follow from the clips.
            free_slots: _,
            next_content: _,
            min_version: _,
            revision: _,
            embargo_revision: _,
            weight_sum: _,
        } = later;
        let mut writes = Vec::from_iter(clips.keys().filter_map(|clip_id| self.describe_clip_change(later, clip_id)));
        if self.sections != *sections {
            writes.push("the change of the cells' forecasts".to_owned());
        }
        writes
    }

    /// `later` must have an entry for `clip_id`.
    fn describe_clip_change(&self, later: &Self, clip_id: &str) -> Option<String> {
        let own = self.clips.get(clip_id).cloned().unwrap_or_default();
        let ClipEntry {
            version_count,
            current,
            low_rendition,
            named_type,
            title,
            poster,
            subtitles,
            metadata,
            availability,
            forecast_weight,
            // These follow from the publications and takedowns.
            taken_down_version: _,
            publication_index: _,
            removed_title: _,
        } = &later.clips[clip_id];
        let file = later.get_file(*current);
        let mut changes = match (self.get_file(own.current), file) {
            // If the histories have diverged, this state can have the takedown that `later` lacks.
            (None, Some((manifest, _))) if own.version_count >= *version_count => {
                if !self.list_retired_hashes(clip_id).contains(&manifest.clip_hash) {
                    return Some(format!(
                        "version {version_count} of clip {clip_id:?}, which is restored as taken down"
                    ));
                }
                Vec::new()
            }
            (None, None) if own.version_count >= *version_count => Vec::new(),
            (None, Some(_)) => return Some(format!("the publication of clip {clip_id:?}")),
            (Some(_), None) => return Some(format!("the takedown of clip {clip_id:?}")),
            (None, None) => return Some(format!("the publication and takedown of clip {clip_id:?}")),
            (Some((own_manifest, own_type)), Some((manifest, media_type))) => vec![
                (own_manifest != manifest, "file"),
                (self.get_file(own.low_rendition) != later.get_file(*low_rendition), "low rendition"),
                (own.named_type != *named_type || (own_manifest == manifest && own_type != media_type), "type"),
                (own.title != *title, "title"),
                (own.poster != *poster, "poster"),
                (own.subtitles != *subtitles, "subtitles"),
                (own.metadata != *metadata, "metadata"),
            ],
        };
        changes.push((!own.availability.has_times_of(availability), "times"));
        changes.push((own.forecast_weight != *forecast_weight, "forecast weight"));
        let names = Vec::from_iter(changes.into_iter().filter_map(|(has_changed, name)| has_changed.then_some(name)));
        (!names.is_empty()).then(|| format!("the new {} of clip {clip_id:?}", names.join(", ")))
    }

    fn get_file(&self, content: Option<ContentId>) -> Option<(&Manifest, MediaType)> {
        let version = &self.versions.get(&content?)?.version;
        Some((&version.manifest.payload, version.media_type))
    }

    fn list_retired_hashes(&self, clip_id: &str) -> BTreeSet<xorcast_proto::Hash> {
        let entries = self.versions.values().filter(|entry| entry.clip_id == clip_id);
        entries.map(|entry| entry.version.manifest.payload.clip_hash).collect()
    }
}
