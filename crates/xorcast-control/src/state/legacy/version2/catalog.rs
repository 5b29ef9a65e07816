//! Clips and their versions.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::state::legacy::common::{Hash, MAX_CLIP_COUNT, Manifest, validate_clips};

const MAX_TITLE_BYTES: usize = 500;
const MAX_POSTER_BYTES: usize = 64 << 10;
const MAX_TOTAL_POSTER_BYTES: usize = 40_000_000;

/// The index of a variant.
type MediaType = u32;
pub const OPAQUE_TYPE: MediaType = 0;
const IMAGE_TYPES: RangeInclusive<MediaType> = 12..=17;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Rendition {
    Original,
    Low,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SignedManifest {
    pub base: Manifest,
    pub playback: Option<Playback>,
    pub signature: [Hash; 2],
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Playback {
    pub duration: Duration,
    pub extents: Vec<Range<u64>>,
    /// The source piece count and the start time.
    pub segments: Vec<(u32, Duration)>,
}

#[derive(Deserialize)]
pub struct Publication {
    pub clip_id: String,
    manifest: SignedManifest,
    forecast_weight: Option<f64>,
    details: Details,
}

#[derive(Deserialize)]
pub struct ClipUpdate {
    pub clip_id: String,
    version: u32,
    manifest: Option<SignedManifest>,
    details: Details,
}

#[derive(Deserialize)]
struct Details {
    media_type: Option<MediaType>,
    named_type: Option<MediaType>,
    title: Option<String>,
    poster: Option<(MediaType, Bytes)>,
    low_rendition: Option<(SignedManifest, MediaType)>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Clip {
    pub version_count: u32,
    pub forecast_weight: Option<f64>,
    pub current: Option<u32>,
    pub low_rendition: Option<u32>,
    pub named_type: Option<MediaType>,
    pub title: Option<String>,
    pub poster: Option<(Hash, MediaType, Bytes)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Version {
    pub clip_id: String,
    pub content: u32,
    pub version: u32,
    pub rendition: Rendition,
    pub media_type: MediaType,
    pub manifest: SignedManifest,
    pub slot: u32,
    pub forecast_weight: f64,
    pub is_retired: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Catalog {
    pub clips: BTreeMap<String, Clip>,
    pub versions: BTreeMap<u32, Version>,
    pub free_slots: BTreeSet<u32>,
    pub next_content: u32,
    pub revision: u64,
    pub weight_sum: f64,
}

impl SignedManifest {
    pub fn has_same_payload(&self, other: &Self) -> bool {
        self.base == other.base && self.playback == other.playback
    }
}

impl Details {
    fn is_valid(&self, original: &SignedManifest) -> bool {
        self.title.as_ref().is_none_or(|title| title.len() <= MAX_TITLE_BYTES && !title.contains(char::is_control))
            && (self.poster.as_ref()).is_none_or(|(media_type, data)| {
                IMAGE_TYPES.contains(media_type) && (1..=MAX_POSTER_BYTES).contains(&data.len())
            })
            && self.low_rendition.as_ref().is_none_or(|(low, _)| low.base.size_bytes <= original.base.size_bytes)
    }
}

impl Catalog {
    pub fn get_current(&self, clip_id: &str) -> Option<&Version> {
        self.versions.get(&self.clips.get(clip_id)?.current?)
    }

    /// Returns the IDs of the clips that have never been published before.
    pub fn publish_clips(&mut self, clips: Vec<Publication>) -> Option<Vec<String>> {
        validate_clips(clips.iter().map(|clip| (&clip.clip_id, clip.forecast_weight)))?;
        let is_valid =
            |clip: &Publication| !matches!(&*clip.clip_id, "." | "..") && clip.details.is_valid(&clip.manifest);
        let clip_count = self.clips.values().filter_map(|clip| clip.current).count();
        let added_count = clips.iter().filter(|clip| self.get_current(&clip.clip_id).is_none()).count();
        (clips.iter().all(is_valid) && clip_count + added_count <= MAX_CLIP_COUNT).then_some(())?;
        self.validate_poster_total(clips.iter().map(|clip| (&clip.clip_id, &clip.details)))?;
        let mean_weight = if self.weight_sum > 0.0 { self.weight_sum / clip_count as f64 } else { 1.0 };
        let mut new_ids = Vec::new();
        for Publication { clip_id, manifest, forecast_weight, details } in clips {
            let Clip { version_count, forecast_weight: last_weight, .. } = *self.get_clip_mut(&clip_id);
            if self.get_current(&clip_id).is_none_or(|entry| entry.manifest.base.clip_hash != manifest.base.clip_hash) {
                self.retire_version(&clip_id);
                self.get_clip_mut(&clip_id).version_count += 1;
                self.set_file(&clip_id, Rendition::Original, manifest, OPAQUE_TYPE);
            }
            self.set_weight(&clip_id, forecast_weight.or(last_weight).unwrap_or(mean_weight));
            self.apply_details(&clip_id, details);
            new_ids.extend((version_count == 0).then_some(clip_id));
        }
        self.sum_weights();
        Some(new_ids)
    }

    pub fn update_clips(&mut self, updates: Vec<ClipUpdate>) -> Option<()> {
        validate_clips(updates.iter().map(|update| (&update.clip_id, None)))?;
        for ClipUpdate { clip_id, version, manifest, details } in &updates {
            let current = self.get_current(clip_id)?;
            let is_same_file =
                manifest.as_ref().is_none_or(|new| new.base.clip_hash == current.manifest.base.clip_hash);
            (current.version == *version && is_same_file && details.is_valid(&current.manifest)).then_some(())?;
        }
        self.validate_poster_total(updates.iter().map(|update| (&update.clip_id, &update.details)))?;
        for ClipUpdate { clip_id, manifest, details, .. } in updates {
            if let Some(manifest) = manifest {
                self.set_file(&clip_id, Rendition::Original, manifest, self.get_current(&clip_id)?.media_type);
            }
            self.apply_details(&clip_id, details);
        }
        Some(())
    }

    pub fn take_down_clips(&mut self, clip_ids: &[String]) -> Option<()> {
        clip_ids.iter().try_for_each(|clip_id| self.get_current(clip_id).map(drop))?;
        for clip_id in clip_ids {
            self.retire_version(clip_id);
            let clip = self.get_clip_mut(clip_id);
            (clip.title, clip.poster) = (None, None);
        }
        self.sum_weights();
        self.revision += clip_ids.len() as u64;
        Some(())
    }

    pub fn set_forecast(&mut self, clips: &[(String, f64)]) -> Option<()> {
        validate_clips(clips.iter().map(|(clip_id, weight)| (clip_id, Some(*weight))))?;
        clips.iter().try_for_each(|(clip_id, _)| self.get_current(clip_id).map(drop))?;
        clips.iter().for_each(|(clip_id, weight)| self.set_weight(clip_id, *weight));
        self.sum_weights();
        Some(())
    }

    fn apply_details(&mut self, clip_id: &str, details: Details) {
        if let Some((manifest, media_type)) = details.low_rendition {
            self.set_file(clip_id, Rendition::Low, manifest, media_type);
        }
        let clip = self.get_clip_mut(clip_id);
        clip.named_type = details.named_type.or(clip.named_type);
        if let Some(title) = details.title {
            clip.title = (!title.is_empty()).then_some(title);
        }
        if let Some((media_type, data)) = details.poster {
            clip.poster = Some((xorcast_coding::hash_bytes(&data), media_type, data));
        }
        if let (Some(content), Some(media_type)) = (clip.current, details.media_type) {
            self.versions.entry(content).and_modify(|entry| entry.media_type = media_type);
        }
    }

    fn set_file(&mut self, clip_id: &str, rendition: Rendition, manifest: SignedManifest, media_type: MediaType) {
        let clip = self.clips.entry(clip_id.to_owned()).or_default();
        let current = if rendition == Rendition::Low { &mut clip.low_rendition } else { &mut clip.current };
        if let Some(entry) = current.and_then(|content| self.versions.get_mut(&content)) {
            if entry.manifest.has_same_payload(&manifest) {
                return entry.media_type = media_type;
            }
            entry.is_retired = true;
        }
        let entry = Version {
            clip_id: clip_id.to_owned(),
            content: *current.insert(self.next_content),
            version: clip.version_count,
            rendition,
            media_type,
            manifest,
            slot: self.free_slots.pop_first().unwrap_or(self.versions.len() as u32),
            forecast_weight: clip.forecast_weight.unwrap_or_default(),
            is_retired: false,
        };
        self.versions.insert(self.next_content, entry);
        (self.next_content, self.revision) = (self.next_content + 1, self.revision + 1);
    }

    fn retire_version(&mut self, clip_id: &str) {
        let clip = self.get_clip_mut(clip_id);
        clip.named_type = None;
        for content in clip.current.take().into_iter().chain(clip.low_rendition.take()) {
            self.versions.entry(content).and_modify(|entry| entry.is_retired = true);
        }
    }

    pub fn set_weight(&mut self, clip_id: &str, weight: f64) {
        let clip = self.get_clip_mut(clip_id);
        let last_weight = clip.forecast_weight.replace(weight);
        for content in clip.current.into_iter().chain(clip.low_rendition) {
            self.versions.entry(content).and_modify(|entry| entry.forecast_weight = weight);
        }
        self.revision += u64::from(last_weight.is_some_and(|last_weight| last_weight != weight));
    }

    pub fn sum_weights(&mut self) {
        self.weight_sum = self.clips.keys().filter_map(|id| Some(self.get_current(id)?.forecast_weight)).sum();
    }

    fn get_clip_mut(&mut self, clip_id: &str) -> &mut Clip {
        self.clips.entry(clip_id.to_owned()).or_default()
    }

    fn validate_poster_total<'a>(&'a self, changes: impl Iterator<Item = (&'a String, &'a Details)>) -> Option<()> {
        let stored = self.clips.iter().filter_map(|(clip_id, clip)| Some((clip_id, clip.poster.as_ref()?.2.len())));
        let changed = changes.filter_map(|(clip_id, details)| Some((clip_id, details.poster.as_ref()?.1.len())));
        let sizes: BTreeMap<_, _> = stored.chain(changed).collect();
        (sizes.values().sum::<usize>() <= MAX_TOTAL_POSTER_BYTES).then_some(())
    }
}
