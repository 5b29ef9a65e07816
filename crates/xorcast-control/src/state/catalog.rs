//! Clips and their versions.
//!
//! A version that has been replaced or taken down is *retired*. It stays known until it is purged, because accepted
//! requests and placement records still refer to it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use xorcast_proto::{ContentId, MAX_CLIP_ID_BYTES};

use crate::{ClipVersion, CommandError, Forecast, MAX_CLIP_COUNT, Publication};

/// A version's index in every phone's array of records. Purged versions free theirs, so the arrays stay short.
pub(super) type Slot = u32;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct VersionEntry {
    pub(super) clip_id: String,
    pub(super) version: ClipVersion,
    pub(super) slot: Slot,
    pub(super) forecast_weight: f64,
    pub(super) is_retired: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ClipEntry {
    /// It survives a take-down, so a version number never names two contents.
    pub(super) version_count: u32,
    pub(super) current: Option<ContentId>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Catalog {
    pub(super) clips: BTreeMap<String, ClipEntry>,
    pub(super) versions: FxHashMap<ContentId, VersionEntry>,
    pub(super) free_slots: BTreeSet<Slot>,
    pub(super) next_content: ContentId,
    /// Counts the changes that call for a new allocation.
    pub(super) revision: u64,
    /// Over the current versions.
    pub(super) weight_sum: f64,
}

impl Catalog {
    pub(super) fn get_current(&self, clip_id: &str) -> Option<&VersionEntry> {
        self.versions.get(&self.clips.get(clip_id)?.current?)
    }

    /// Lists the current versions by clip ID.
    pub(super) fn list_current(&self) -> impl Iterator<Item = &VersionEntry> {
        self.clips.values().filter_map(|clip| self.versions.get(&clip.current?))
    }

    pub(super) fn publish_clips(&mut self, publications: &[Publication]) -> Result<Vec<ClipVersion>, CommandError> {
        validate_clips(publications.iter().map(|clip| (&clip.clip_id, clip.forecast_weight)))?;
        let clip_count = self.list_current().count();
        let new_count = publications.iter().filter(|clip| self.get_current(&clip.clip_id).is_none()).count();
        if clip_count + new_count > MAX_CLIP_COUNT {
            return Err(CommandError::CatalogFull(clip_count + new_count));
        }
        let default_weight = if self.weight_sum > 0.0 { self.weight_sum / clip_count as f64 } else { 1.0 };
        let versions = publications.iter().map(|clip| self.publish_clip(clip, default_weight)).collect();
        self.update_weight_sum();
        Ok(versions)
    }

    fn publish_clip(&mut self, publication: &Publication, default_weight: f64) -> ClipVersion {
        let Publication { clip_id, manifest, forecast_weight } = publication;
        let current = self.get_current(clip_id);
        let forecast_weight = forecast_weight.or(current.map(|entry| entry.forecast_weight)).unwrap_or(default_weight);
        if let Some(entry) = current.filter(|entry| entry.version.manifest.payload == manifest.payload) {
            let version = entry.version.clone();
            self.set_weight(version.content, forecast_weight);
            return version;
        }
        self.retire_current(clip_id);
        let content = self.next_content;
        self.next_content.0 += 1;
        let clip = self.clips.entry(clip_id.clone()).or_default();
        *clip = ClipEntry { version_count: clip.version_count + 1, current: Some(content) };
        let version = ClipVersion { content, version: clip.version_count, manifest: Arc::new(manifest.clone()) };
        let slot = self.free_slots.pop_first().unwrap_or(self.versions.len() as Slot);
        let entry = VersionEntry {
            clip_id: clip_id.clone(),
            version: version.clone(),
            slot,
            forecast_weight,
            is_retired: false,
        };
        self.versions.insert(content, entry);
        self.revision += 1;
        version
    }

    pub(super) fn take_down_clips(&mut self, clip_ids: &[String]) -> Result<(), CommandError> {
        clip_ids.iter().try_for_each(|clip_id| self.require_current(clip_id).map(drop))?;
        clip_ids.iter().for_each(|clip_id| self.retire_current(clip_id));
        self.update_weight_sum();
        self.revision += clip_ids.len() as u64;
        Ok(())
    }

    pub(super) fn set_forecast(&mut self, forecasts: &[Forecast]) -> Result<(), CommandError> {
        validate_clips(forecasts.iter().map(|clip| (&clip.clip_id, Some(clip.forecast_weight))))?;
        let contents: Result<Vec<_>, _> = forecasts.iter().map(|clip| self.require_current(&clip.clip_id)).collect();
        contents?.into_iter().zip(forecasts).for_each(|(content, clip)| self.set_weight(content, clip.forecast_weight));
        self.update_weight_sum();
        Ok(())
    }

    /// Removes the retired versions that are not in `used_contents`, and returns their slots.
    pub(super) fn purge_versions(&mut self, used_contents: &BTreeSet<ContentId>) -> BTreeSet<Slot> {
        let purged = self.versions.extract_if(|content, entry| entry.is_retired && !used_contents.contains(content));
        let slots: BTreeSet<_> = purged.map(|(_, entry)| entry.slot).collect();
        self.free_slots.extend(&slots);
        slots
    }

    fn require_current(&self, clip_id: &str) -> Result<ContentId, CommandError> {
        let entry = self.get_current(clip_id).ok_or_else(|| CommandError::UnknownClip(clip_id.to_owned()))?;
        Ok(entry.version.content)
    }

    fn retire_current(&mut self, clip_id: &str) {
        if let Some(content) = self.clips.get_mut(clip_id).and_then(|clip| clip.current.take()) {
            self.versions.entry(content).and_modify(|entry| entry.is_retired = true);
        }
    }

    fn set_weight(&mut self, content: ContentId, forecast_weight: f64) {
        if let Some(entry) = self.versions.get_mut(&content).filter(|entry| entry.forecast_weight != forecast_weight) {
            entry.forecast_weight = forecast_weight;
            self.revision += 1;
        }
    }

    fn update_weight_sum(&mut self) {
        self.weight_sum = self.list_current().map(|entry| entry.forecast_weight).sum();
    }
}

fn validate_clips<'a>(clips: impl Iterator<Item = (&'a String, Option<f64>)>) -> Result<(), CommandError> {
    let mut seen_ids = BTreeSet::new();
    for (clip_id, weight) in clips {
        if !(1..=MAX_CLIP_ID_BYTES).contains(&clip_id.len()) || clip_id.contains(char::is_control) {
            return Err(CommandError::InvalidClipId(clip_id.clone()));
        }
        if let Some(weight) = weight.filter(|weight| !(0.0..=crate::MAX_FORECAST_WEIGHT).contains(weight)) {
            return Err(CommandError::InvalidWeight { clip_id: clip_id.clone(), weight });
        }
        if !seen_ids.insert(clip_id) {
            return Err(CommandError::DuplicateClipId(clip_id.clone()));
        }
    }
    Ok(())
}
