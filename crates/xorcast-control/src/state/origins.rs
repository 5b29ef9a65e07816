//! Which origins are alive, and which clips they lack.

use std::collections::{BTreeMap, BTreeSet};

use xorcast_api::{OriginClip, OriginStatus};
use xorcast_coding::{format_hash, hash_encoding};
use xorcast_proto::{ContentId, Rendition};

use super::VenueState;
use super::catalog::VersionEntry;
use crate::OriginHealth;

impl VenueState {
    /// Indexed by origin. It is empty until the first leader has observed the origins.
    pub fn get_origin_health(&self) -> &[OriginHealth] {
        &self.origin_health
    }

    pub(super) fn is_held_by_origin(&self, content: ContentId) -> bool {
        let holds_content = |origin: &OriginHealth| origin.is_alive && !origin.missing_contents.contains(&content);
        self.origin_health.is_empty() || self.origin_health.iter().any(holds_content)
    }

    pub fn list_origin_statuses(&self) -> Vec<OriginStatus> {
        let describe_origin = |origin: &OriginHealth| OriginStatus {
            is_alive: origin.is_alive,
            missing_clip_count: self.list_clip_ids(origin.missing_contents.iter().copied()).len(),
        };
        self.origin_health.iter().map(describe_origin).collect()
    }

    /// Returns the clips with a file that every live origin lacks. Without a live origin, it returns none.
    pub fn list_lost_clips(&self) -> BTreeSet<&str> {
        let candidates = self.origin_health.iter().find(|origin| origin.is_alive).into_iter();
        let candidates = candidates.flat_map(|origin| origin.missing_contents.iter().copied());
        self.list_clip_ids(candidates.filter(|&content| !self.is_held_by_origin(content)))
    }

    fn list_clip_ids(&self, contents: impl Iterator<Item = ContentId>) -> BTreeSet<&str> {
        let entries = contents.filter_map(|content| self.catalog.versions.get(&content));
        entries.filter(|entry| !entry.is_retired).map(|entry| entry.clip_id.as_str()).collect()
    }

    /// Lists every rendition of every current version.
    pub fn list_origin_clips(&self) -> Vec<OriginClip> {
        let mut replaced_hashes = self.list_replaced_hashes();
        let describe_entry = |entry: &VersionEntry| OriginClip {
            clip_id: entry.clip_id.clone(),
            content: entry.version.content,
            encoding_hash: hash_encoding(&entry.version.manifest.payload),
            size_bytes: entry.version.manifest.payload.size_bytes,
            forecast_weight: entry.forecast_weight,
            is_embargoed: self.catalog.is_embargoed(&entry.clip_id),
            expires_at: self.catalog.clips.get(&entry.clip_id).and_then(|clip| clip.availability.expires_at),
            replaced_hashes: replaced_hashes.remove(&entry.version.content).unwrap_or_default(),
        };
        self.catalog.versions.values().filter(|entry| !entry.is_retired).map(describe_entry).collect()
    }

    /// Returns [`OriginClip::replaced_hashes`] by the content of the current original.
    fn list_replaced_hashes(&self) -> BTreeMap<ContentId, Vec<String>> {
        let mut hashes = BTreeMap::<_, Vec<_>>::new();
        for VersionEntry { clip_id, version, .. } in self.catalog.versions.values().filter(|entry| entry.is_retired) {
            if let Some(clip) = self.catalog.clips.get(clip_id)
                && let Some(current) = clip.current
                && version.rendition == Rendition::Original
                && version.version > clip.taken_down_version
            {
                hashes.entry(current).or_default().push(format_hash(&hash_encoding(&version.manifest.payload)));
            }
        }
        hashes
    }

    /// Returns the ID of the next file to be published.
    pub fn get_next_content(&self) -> ContentId {
        self.catalog.next_content
    }
}
