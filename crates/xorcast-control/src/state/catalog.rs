//! Clips and their versions.
//!
//! A version has an entry for its original file, and can have a second one for its low rendition. An entry whose file
//! has been replaced or taken down is *retired*. It stays known until it is purged, because accepted requests and
//! placement records still refer to it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use xorcast_api::{ClipDetails, ClipMetadata, ClipUpdate, ExpectedVersion, LowRendition, Poster, Subtitles};
use xorcast_proto::{
    ClipError, ContentId, Hash, MAX_CLIP_COUNT, MAX_CLIP_ID_BYTES, MAX_POSTER_BYTES, MAX_TOTAL_POSTER_BYTES,
    MAX_TOTAL_SUBTITLE_BYTES, Manifest, MediaKind, MediaType, Rendition, Signed, validate_clip_id,
    validate_low_duration, validate_low_rendition, validate_playback_times, validate_weight,
};

use super::availability_window::Availability;
use crate::{ClipVersion, Command, CommandError, Forecast, Publication};

/// An entry's index in every phone's array of records. Purged entries free theirs, so the arrays stay short.
pub(super) type Slot = u32;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct VersionEntry {
    pub(super) clip_id: String,
    pub(super) version: ClipVersion,
    pub(super) slot: Slot,
    /// The clip's weight, in both renditions.
    pub(super) forecast_weight: f64,
    pub(super) is_retired: bool,
    /// The days that have begun since the retirement. It is `None` for 0, and below command level 2.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) retired_day_count: Option<u8>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ClipEntry {
    /// It survives a take-down, so a version number never names two files.
    pub(super) version_count: u32,
    /// The version that was current at the last take-down, or 0.
    pub(super) taken_down_version: u32,
    /// It survives a take-down too.
    pub(super) forecast_weight: Option<f64>,
    /// The current version's original.
    pub(super) current: Option<ContentId>,
    /// The first content ID of the latest version, which new segments do not change.
    pub(super) publication_index: u32,
    pub(super) low_rendition: Option<ContentId>,
    pub(super) named_type: Option<MediaType>,
    pub(super) title: Option<String>,
    /// The title that a take-down has removed. Only the figures of the current match show it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) removed_title: Option<String>,
    /// With the hash of its data.
    pub(super) poster: Option<(Hash, Poster)>,
    /// Of the current version, each with the hash of its text.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(super) subtitles: Vec<(Hash, Arc<Subtitles>)>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) metadata: Option<ClipMetadata>,
    /// It survives a take-down, so that a later publication cannot evade it by accident.
    #[serde(default, skip_serializing_if = "Availability::is_unlimited")]
    pub(super) availability: Availability,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Catalog {
    pub(super) clips: BTreeMap<String, ClipEntry>,
    pub(super) versions: FxHashMap<ContentId, VersionEntry>,
    pub(super) free_slots: BTreeSet<Slot>,
    pub(super) next_content: ContentId,
    /// The lowest number of a new version. Lower ones can have named other files before a restore.
    pub(super) min_version: u32,
    /// Counts the changes that call for a new allocation.
    pub(super) revision: u64,
    /// Counts the changes of embargoes.
    #[serde(default)]
    pub(super) embargo_revision: u64,
    /// Over the current originals.
    pub(super) weight_sum: f64,
    #[serde(default)]
    pub(super) sections: Vec<super::section::Section>,
}

impl super::VenueState {
    /// Lists the IDs of the stored and the taken-down clips.
    pub fn list_known_clip_ids(&self) -> Vec<String> {
        self.catalog.clips.keys().cloned().collect()
    }

    pub fn check_expected_versions(&self, publications: &[Publication]) -> Result<(), CommandError> {
        publications.iter().try_for_each(|publication| self.catalog.check_expected_version(publication))
    }

    /// Maps the ID of each clip that has ever been taken down to the version that its last takedown removed.
    pub fn list_takedowns(&self) -> BTreeMap<String, u32> {
        let clips = self.catalog.clips.iter().filter(|(_, clip)| clip.taken_down_version > 0);
        clips.map(|(clip_id, clip)| (clip_id.clone(), clip.taken_down_version)).collect()
    }
}

impl Catalog {
    /// Returns the original of the clip's current version.
    pub(super) fn get_current(&self, clip_id: &str) -> Option<&VersionEntry> {
        self.versions.get(&self.clips.get(clip_id)?.current?)
    }

    /// Lists the current originals by clip ID.
    pub(super) fn list_current(&self) -> impl Iterator<Item = &VersionEntry> {
        self.clips.values().filter_map(|clip| self.versions.get(&clip.current?))
    }

    /// Returns `None` unless `original` is current.
    pub(super) fn get_low_rendition(&self, original: ContentId) -> Option<&VersionEntry> {
        let clip = self.clips.get(&self.versions.get(&original)?.clip_id)?;
        self.versions.get(&clip.low_rendition.filter(|_| clip.current == Some(original))?)
    }

    pub(super) fn publish_clips(&mut self, publications: &[Publication]) -> Result<Vec<ClipVersion>, CommandError> {
        validate_clips(publications, |clip| &clip.clip_id, validate_publication)?;
        publications.iter().try_for_each(|publication| self.check_expected_version(publication))?;
        let clip_count = self.list_current().count();
        let new_count = publications.iter().filter(|clip| self.get_current(&clip.clip_id).is_none()).count();
        if clip_count + new_count > MAX_CLIP_COUNT {
            return Err(CommandError::CatalogFull(clip_count + new_count));
        }
        self.validate_poster_total(publications.iter().map(|clip| (&clip.clip_id, &clip.details)))?;
        self.validate_subtitle_total(publications.iter().map(|clip| (&clip.clip_id, &clip.details)))?;
        let default_weight = if self.weight_sum > 0.0 { self.weight_sum / clip_count as f64 } else { 1.0 };
        let versions = publications.iter().map(|clip| self.publish_clip(clip, default_weight)).collect();
        self.update_weight_sum();
        Ok(versions)
    }

    pub(super) fn update_clips(&mut self, updates: &[ClipUpdate]) -> Result<Vec<ClipVersion>, CommandError> {
        self.require_clips(updates.iter().map(|update| &update.clip_id))?;
        validate_clips(updates, |update| &update.clip_id, |update| self.validate_update(update))?;
        self.validate_poster_total(updates.iter().map(|update| (&update.clip_id, &update.details)))?;
        self.validate_subtitle_total(updates.iter().map(|update| (&update.clip_id, &update.details)))?;
        let apply_update = |ClipUpdate { clip_id, manifest, details, .. }: &ClipUpdate| {
            if let Some(manifest) = manifest {
                let media_type = self.get_current(clip_id).map(|entry| entry.version.media_type).unwrap_or_default();
                self.set_file(clip_id, Rendition::Original, manifest, media_type);
            }
            self.apply_details(clip_id, details)
        };
        Ok(updates.iter().map(apply_update).collect())
    }

    pub(super) fn take_down_clips(&mut self, clip_ids: &[String]) -> Result<(), CommandError> {
        self.require_clips(clip_ids.iter())?;
        for clip_id in clip_ids {
            self.retire_version(clip_id);
            let clip = self.get_clip_mut(clip_id);
            clip.removed_title = clip.title.take();
            (clip.poster, clip.metadata, clip.taken_down_version) = (None, None, clip.version_count);
        }
        self.update_weight_sum();
        self.revision += clip_ids.len() as u64;
        Ok(())
    }

    pub(super) fn set_forecast(&mut self, forecasts: &[Forecast]) -> Result<(), CommandError> {
        validate_clips(forecasts, |clip| &clip.clip_id, |clip| validate_weight(clip.forecast_weight))?;
        // An exported forecast stays valid after a takedown.
        let clip_ids = forecasts.iter().map(|clip| &clip.clip_id);
        self.require_clips(clip_ids.filter(|&clip_id| !self.clips.contains_key(clip_id)))?;
        forecasts.iter().for_each(|clip| self.set_weight(&clip.clip_id, clip.forecast_weight));
        self.update_weight_sum();
        Ok(())
    }

    /// Replaces the entry of `content` with one of the same file and segments, unless it is retired.
    pub(super) fn renew_content(&mut self, content: ContentId) {
        let Some(entry) = self.versions.get_mut(&content).filter(|entry| !entry.is_retired) else { return };
        entry.is_retired = true;
        let VersionEntry { clip_id, version, .. } = entry.clone();
        self.set_file(&clip_id, version.rendition, &version.manifest, version.media_type);
    }

    pub(super) fn age_retired_versions(&mut self) {
        for entry in self.versions.values_mut().filter(|entry| entry.is_retired) {
            entry.retired_day_count = Some(entry.retired_day_count.unwrap_or(0).saturating_add(1));
        }
    }

    /// Removes the entries that are not in `used_contents` and have been retired for `min_day_count`, and returns their
    /// slots.
    pub(super) fn purge_versions(&mut self, used_contents: &BTreeSet<ContentId>, min_day_count: u8) -> BTreeSet<Slot> {
        let purged = self.versions.extract_if(|content, entry| {
            entry.is_retired
                && entry.retired_day_count.unwrap_or(0) >= min_day_count
                && !used_contents.contains(content)
        });
        let slots: BTreeSet<_> = purged.map(|(_, entry)| entry.slot).collect();
        self.free_slots.extend(&slots);
        slots
    }

    fn publish_clip(&mut self, publication: &Publication, default_weight: f64) -> ClipVersion {
        let Publication { clip_id, manifest, forecast_weight, details, .. } = publication;
        let current_hash = self.get_current(clip_id).map(|entry| entry.version.manifest.payload.clip_hash);
        let last_weight = self.clips.entry(clip_id.clone()).or_default().forecast_weight;
        if current_hash != Some(manifest.payload.clip_hash) {
            self.retire_version(clip_id);
            let (min_version, content, clip) = (self.min_version, self.next_content, self.get_clip_mut(clip_id));
            clip.publication_index = content.0;
            clip.version_count = min_version.max(clip.version_count + 1);
            self.set_file(clip_id, Rendition::Original, manifest, MediaType::Opaque);
        }
        self.set_weight(clip_id, forecast_weight.or(last_weight).unwrap_or(default_weight));
        self.apply_details(clip_id, details)
    }

    /// The clip must have a current version, whose original this returns.
    fn apply_details(&mut self, clip_id: &str, details: &ClipDetails) -> ClipVersion {
        let stored_low = self.get_current(clip_id).and_then(|entry| self.get_low_rendition(entry.version.content));
        let stored_hash = stored_low.map(|entry| entry.version.manifest.payload.clip_hash);
        if let Some(LowRendition { manifest, media_type }) = &details.low_rendition
            && (!details.keeps_low_file || stored_hash == Some(manifest.payload.clip_hash))
        {
            self.set_file(clip_id, Rendition::Low, manifest, *media_type);
        }
        self.embargo_revision += u64::from(details.available_from.is_some());
        let clip = self.get_clip_mut(clip_id);
        clip.named_type = details.named_type.or(clip.named_type);
        if let Some(title) = &details.title {
            clip.title = (!title.is_empty()).then(|| title.clone());
        }
        if let Some(poster) = &details.poster {
            clip.poster = Some((xorcast_coding::hash_bytes(&poster.data), poster.clone()));
        }
        if let Some(subtitles) = &details.subtitles {
            let add_hash =
                |file: &Subtitles| (xorcast_coding::hash_bytes(file.text.as_bytes()), Arc::new(file.clone()));
            clip.subtitles = subtitles.iter().map(add_hash).collect();
        }
        if let Some(metadata) = &details.metadata {
            clip.metadata = (!metadata.is_empty()).then(|| metadata.clone());
        }
        clip.availability = clip.availability.merge_details(details);
        let current = clip.current.and_then(|content| self.versions.get_mut(&content));
        let version = &mut current.expect("the clip has a current version").version;
        version.media_type = details.media_type.unwrap_or(version.media_type);
        version.clone()
    }

    /// Gives one rendition of the clip's latest version a new entry, unless it already has this manifest.
    fn set_file(&mut self, clip_id: &str, rendition: Rendition, manifest: &Signed<Manifest>, media_type: MediaType) {
        let clip = self.clips.get_mut(clip_id).expect("the caller has created the clip");
        let current = match rendition {
            Rendition::Original => &mut clip.current,
            Rendition::Low => &mut clip.low_rendition,
        };
        if let Some(entry) = current.and_then(|content| self.versions.get_mut(&content)) {
            if !entry.is_retired && entry.version.manifest.payload == manifest.payload {
                entry.version.media_type = media_type;
                return;
            }
            entry.is_retired = true;
        }
        let content = *current.insert(self.next_content);
        self.next_content.0 += 1;
        let manifest = Arc::new(manifest.clone());
        let entry = VersionEntry {
            clip_id: clip_id.to_owned(),
            version: ClipVersion { content, version: clip.version_count, rendition, media_type, manifest },
            slot: self.free_slots.pop_first().unwrap_or(self.versions.len() as Slot),
            forecast_weight: clip.forecast_weight.unwrap_or_default(),
            is_retired: false,
            retired_day_count: None,
        };
        self.versions.insert(content, entry);
        self.revision += 1;
    }

    fn retire_version(&mut self, clip_id: &str) {
        let clip = self.get_clip_mut(clip_id);
        (clip.named_type, clip.subtitles) = (None, Vec::new());
        for content in [clip.current.take(), clip.low_rendition.take()].into_iter().flatten() {
            self.versions.entry(content).and_modify(|entry| entry.is_retired = true);
        }
    }

    fn set_weight(&mut self, clip_id: &str, forecast_weight: f64) {
        let clip = self.get_clip_mut(clip_id);
        let is_changed = clip.forecast_weight.replace(forecast_weight).is_some_and(|last| last != forecast_weight);
        for content in [clip.current, clip.low_rendition].into_iter().flatten() {
            self.versions.entry(content).and_modify(|entry| entry.forecast_weight = forecast_weight);
        }
        self.revision += u64::from(is_changed);
    }

    fn update_weight_sum(&mut self) {
        self.weight_sum = self.list_current().map(|entry| entry.forecast_weight).sum();
    }

    fn get_clip_mut(&mut self, clip_id: &str) -> &mut ClipEntry {
        self.clips.get_mut(clip_id).expect("the caller has checked or created the clip")
    }

    pub(super) fn require_clips<'a>(&self, clip_ids: impl Iterator<Item = &'a String>) -> Result<(), CommandError> {
        let unknown_ids: Vec<_> = clip_ids.filter(|clip_id| self.get_current(clip_id).is_none()).cloned().collect();
        if unknown_ids.is_empty() { Ok(()) } else { Err(CommandError::UnknownClips(unknown_ids)) }
    }

    fn check_expected_version(&self, publication: &Publication) -> Result<(), CommandError> {
        let clip_id = &publication.clip_id;
        let actual = self.get_current(clip_id).map_or(0, |entry| entry.version.version);
        let taken_down_version = self.clips.get(clip_id).map_or(0, |clip| clip.taken_down_version);
        let expected = match publication.expected_version {
            ExpectedVersion::Any => actual,
            ExpectedVersion::Current(version) => version,
            ExpectedVersion::TakenDown(version) if actual == 0 && taken_down_version > version => {
                return Err(CommandError::LaterTakedown { clip_id: clip_id.clone(), version: taken_down_version });
            }
            ExpectedVersion::TakenDown(_) => 0,
            ExpectedVersion::Contents(content, low_content) => match self.clips.get(clip_id) {
                Some(clip) if (clip.current, clip.low_rendition) == (Some(content), low_content) => actual,
                _ => return Err(CommandError::UnexpectedContents { clip_id: clip_id.clone() }),
            },
        };
        match expected == actual {
            true => Ok(()),
            false => Err(CommandError::UnexpectedVersion { clip_id: clip_id.clone(), expected, actual }),
        }
    }

    fn validate_update(&self, update: &ClipUpdate) -> Result<(), ClipError> {
        let current = &self.get_current(&update.clip_id).expect("the caller has checked the clip").version;
        if current.version != update.version {
            return Err(ClipError::VersionChanged { expected: update.version, actual: current.version });
        }
        let original = &current.manifest.payload;
        if update.manifest.as_ref().is_some_and(|manifest| manifest.payload.clip_hash != original.clip_hash) {
            return Err(ClipError::OtherFile);
        }
        validate_details(&update.details, Some(update.manifest.as_ref().map_or(original, |signed| &signed.payload)))
    }

    /// Returns whether `update` would give its clip's original other pieces.
    pub(super) fn changes_segments(&self, update: &ClipUpdate) -> bool {
        let manifests = self.get_current(&update.clip_id).zip(update.manifest.as_ref());
        manifests.is_some_and(|(current, next)| current.version.manifest.payload != next.payload)
    }

    pub(super) fn validate_subtitle_total<'a>(
        &'a self,
        changes: impl Iterator<Item = (&'a String, &'a ClipDetails)>,
    ) -> Result<(), CommandError> {
        let changed: BTreeMap<_, _> =
            changes.filter_map(|(clip_id, details)| Some((clip_id, details.subtitles.as_ref()?))).collect();
        let Some(clip_id) = changed.keys().next() else { return Ok(()) };
        let kept = self
            .clips
            .iter()
            .filter(|(clip_id, _)| !changed.contains_key(clip_id))
            .flat_map(|(_, clip)| &clip.subtitles);
        let files = kept.map(|(_, file)| &**file).chain(changed.values().copied().flatten());
        match files.map(|file| file.text.len()).sum() {
            0..=MAX_TOTAL_SUBTITLE_BYTES => Ok(()),
            total_bytes => Err(create_clip_error(clip_id, ClipError::SubtitlesTooLarge(total_bytes))),
        }
    }

    pub(super) fn validate_poster_total<'a>(
        &'a self,
        changes: impl Iterator<Item = (&'a String, &'a ClipDetails)>,
    ) -> Result<(), CommandError> {
        let stored = self.clips.iter().filter_map(|(clip_id, clip)| Some((clip_id, &clip.poster.as_ref()?.1)));
        let changed = changes.filter_map(|(clip_id, details)| Some((clip_id, details.poster.as_ref()?)));
        let posters: BTreeMap<_, _> = stored.chain(changed).collect();
        match posters.values().map(|poster| poster.data.len()).sum() {
            total_bytes if total_bytes > MAX_TOTAL_POSTER_BYTES => Err(CommandError::PostersTooLarge(total_bytes)),
            _ => Ok(()),
        }
    }
}

/// Makes the checks of a catalog command that need no state, so that an invalid one need not enter the log.
pub(super) fn validate_catalog_command(command: &Command) -> Result<(), CommandError> {
    // A stored ID can break the other rules, because earlier releases had fewer.
    let validate_length = |clip_id: &String| match clip_id.len() {
        0..=MAX_CLIP_ID_BYTES => Ok(()),
        byte_count => Err(ClipError::InvalidId(byte_count)),
    };
    match command {
        Command::Publish(clips) => validate_clips(clips, |clip| &clip.clip_id, validate_publication),
        Command::UpdateClips(clips) => validate_clips(
            clips,
            |clip| &clip.clip_id,
            |clip| {
                validate_length(&clip.clip_id)?;
                validate_details(&clip.details, clip.manifest.as_ref().map(|signed| &signed.payload))
            },
        ),
        Command::SetForecast(clips) => validate_clips(
            clips,
            |clip| &clip.clip_id,
            |clip| validate_length(&clip.clip_id).and(validate_weight(clip.forecast_weight)),
        ),
        Command::TakeDown { clip_ids } => clip_ids
            .iter()
            .try_for_each(|clip_id| validate_length(clip_id).map_err(|cause| create_clip_error(clip_id, cause))),
        _ => Ok(()),
    }
}

/// The error has only the start of an ID that is too long.
pub(super) fn create_clip_error(clip_id: &str, cause: ClipError) -> CommandError {
    CommandError::InvalidClip { clip_id: clip_id.chars().take(MAX_CLIP_ID_BYTES).collect(), cause }
}

fn validate_publication(publication: &Publication) -> Result<(), ClipError> {
    validate_clip_id(&publication.clip_id)?;
    publication.forecast_weight.map_or(Ok(()), validate_weight)?;
    validate_details(&publication.details, Some(&publication.manifest.payload))
}

fn validate_details(details: &ClipDetails, original: Option<&Manifest>) -> Result<(), ClipError> {
    details.validate_texts()?;
    if let Some(Poster { media_type, data }) = &details.poster
        && (media_type.get_kind() != MediaKind::Image || !(1..=MAX_POSTER_BYTES).contains(&data.len()))
    {
        return Err(ClipError::InvalidPoster(data.len()));
    }
    let low = details.low_rendition.as_ref().map(|low| &low.manifest.payload);
    original.iter().chain(&low).flat_map(|manifest| &manifest.playback).try_for_each(validate_playback_times)?;
    let Some((low, original)) = low.zip(original) else { return Ok(()) };
    validate_low_rendition(low.size_bytes, original.size_bytes)?;
    let playbacks = low.playback.as_ref().zip(original.playback.as_ref());
    playbacks.map_or(Ok(()), |(low, original)| validate_low_duration(low.duration, original.duration))
}

/// Checks that no ID is repeated, and that each of `clips` passes `validate_clip`.
fn validate_clips<T>(
    clips: &[T],
    get_id: fn(&T) -> &String,
    validate_clip: impl Fn(&T) -> Result<(), ClipError>,
) -> Result<(), CommandError> {
    let mut seen_ids = BTreeSet::new();
    clips.iter().try_for_each(|clip| {
        let result = if seen_ids.insert(get_id(clip)) { validate_clip(clip) } else { Err(ClipError::DuplicateId) };
        result.map_err(|cause| create_clip_error(get_id(clip), cause))
    })
}
