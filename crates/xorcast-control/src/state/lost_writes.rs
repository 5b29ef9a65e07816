//! Names the writes that a restore discards, by comparing two states. The log between them can have been compacted.

use std::collections::BTreeSet;

use xorcast_api::{StaffToken, TokenScope};

use super::VenueState;

impl VenueState {
    /// Describes what `later` has and this state lacks, apart from the configuration and the revocations, which a restore
    /// keeps. Users' text is quoted and escaped.
    pub fn describe_lost_writes(&self, later: &Self) -> Vec<String> {
        let clip_ids = BTreeSet::from_iter(self.catalog.clips.keys().chain(later.catalog.clips.keys()));
        let mut writes = Vec::from_iter(clip_ids.into_iter().filter_map(|clip_id| {
            Some(format!("the {} of clip {clip_id:?}", self.describe_clip_change(later, clip_id)?))
        }));
        writes.extend(self.list_lost_tokens(later).map(|StaffToken { token_id, scope, .. }| {
            format!("the issue of {scope:?} token {token_id}, which the restore revokes")
        }));
        let is_report_lost = |&(phone, entry): &(_, &super::phones::PhoneEntry)| {
            self.phones.entries.get(phone).is_none_or(|own| own.report_sequence != entry.report_sequence)
        };
        let phone_count = later.phones.entries.iter().filter(is_report_lost).count();
        let (match_count, peering) = (
            later.get_match_number().saturating_sub(self.get_match_number()),
            if later.is_peering_enabled { "on" } else { "off" },
        );
        let settings = [
            (self.phase != later.phase, format!("`xorcast phase {}`", later.phase.as_str())),
            (self.is_peering_enabled != later.is_peering_enabled, format!("`xorcast peering {peering}`")),
            (
                self.seats != later.seats || self.seat_channels != later.seat_channels,
                format!("the import of a map of {} seats", later.seats.len()),
            ),
            (self.catalog.sections != later.catalog.sections, "the change of the cells' forecasts".to_owned()),
            (match_count > 0, format!("the statistics of {match_count} matches")),
            (
                self.get_allocation().clips != later.get_allocation().clips,
                "the latest allocation, so phones can evict pieces and download others".to_owned(),
            ),
            (phone_count > 0, format!("the placement records of {phone_count} phones, until those report again")),
        ];
        writes.extend(settings.into_iter().filter_map(|(is_lost, description)| is_lost.then_some(description)));
        writes
    }

    /// Lists the valid staff tokens that only `later` has recorded, except the origins', which can be in use.
    pub fn list_lost_tokens<'a>(&'a self, later: &'a Self) -> impl Iterator<Item = &'a StaffToken> {
        later.list_staff_tokens().filter(|token| {
            token.scope != TokenScope::Origin
                && !self.has_staff_token(token.token_id)
                && !later.revoked_token_ids.contains(&token.token_id)
        })
    }

    fn describe_clip_change(&self, later: &Self, clip_id: &str) -> Option<String> {
        let [own, other] = [self, later].map(|state| state.catalog.clips.get(clip_id).cloned().unwrap_or_default());
        let changes = match (own.current, other.current) {
            // If the histories have diverged, this state can have the publication or the takedown that `later` lacks.
            _ if other.version_count == 0 => return None,
            (None, _) if own.version_count >= other.version_count => [(false, ""); 8],
            (None, Some(_)) => return Some("publication".to_owned()),
            (Some(_), None) => return Some("takedown".to_owned()),
            (None, None) => return Some("publication and takedown".to_owned()),
            (Some(_), Some(_)) => [
                (own.current != other.current, "file"),
                (own.low_rendition != other.low_rendition, "low rendition"),
                (own.named_type != other.named_type, "type"),
                (own.title != other.title, "title"),
                (own.poster != other.poster, "poster"),
                (own.subtitles != other.subtitles, "subtitles"),
                (own.metadata != other.metadata, "metadata"),
                (!own.availability.has_times_of(&other.availability), "times"),
            ],
        };
        let changes = changes.into_iter().chain([(own.forecast_weight != other.forecast_weight, "forecast weight")]);
        let names = Vec::from_iter(changes.filter_map(|(has_changed, name)| has_changed.then_some(name)));
        (!names.is_empty()).then(|| format!("new {}", names.join(", ")))
    }
}
