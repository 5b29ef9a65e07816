//! Clips and their versions.

use super::*;

pub type Slot = u32;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VersionEntry {
    pub clip_id: String,
    pub version: ClipVersion,
    pub slot: Slot,
    pub forecast_weight: f64,
    pub is_retired: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ClipEntry {
    pub version_count: u32,
    pub taken_down_version: u32,
    pub forecast_weight: Option<f64>,
    pub current: Option<ContentId>,
    pub publication_index: u32,
    pub low_rendition: Option<ContentId>,
    pub named_type: Option<MediaType>,
    pub title: Option<String>,
    pub poster: Option<(Hash, Poster)>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Catalog {
    pub clips: BTreeMap<String, ClipEntry>,
    pub versions: FxHashMap<ContentId, VersionEntry>,
    pub free_slots: BTreeSet<Slot>,
    pub next_content: ContentId,
    pub min_version: u32,
    pub revision: u64,
    pub weight_sum: f64,
}

impl Catalog {
    pub fn get_current(&self, clip_id: &str) -> Option<&VersionEntry> {
        self.versions.get(&self.clips.get(clip_id)?.current?)
    }

    pub fn list_current(&self) -> impl Iterator<Item = &VersionEntry> {
        self.clips.values().filter_map(|clip| self.versions.get(&clip.current?))
    }

    pub fn get_low_rendition(&self, original: ContentId) -> Option<&VersionEntry> {
        let clip = self.clips.get(&self.versions.get(&original)?.clip_id)?;
        self.versions.get(&clip.low_rendition.filter(|_| clip.current == Some(original))?)
    }

    pub fn publish_clips(&mut self, publications: &[Publication]) -> Result<Vec<ClipVersion>, CommandError> {
        validate_clips(publications, |clip| &clip.clip_id, validate_publication)?;
        publications.iter().try_for_each(|publication| self.check_expected_version(publication))?;
        let clip_count = self.list_current().count();
        let new_count = publications.iter().filter(|clip| self.get_current(&clip.clip_id).is_none()).count();
        if clip_count + new_count > MAX_CLIP_COUNT {
            return Err(CommandError::CatalogFull(clip_count + new_count));
        }
        self.validate_poster_total(publications.iter().map(|clip| (&clip.clip_id, &clip.details)))?;
        let default_weight = if self.weight_sum > 0.0 { self.weight_sum / clip_count as f64 } else { 1.0 };
        let versions = publications.iter().map(|clip| self.publish_clip(clip, default_weight)).collect();
        self.update_weight_sum();
        Ok(versions)
    }

    pub fn update_clips(&mut self, updates: &[ClipUpdate]) -> Result<Vec<ClipVersion>, CommandError> {
        self.require_clips(updates.iter().map(|update| &update.clip_id))?;
        validate_clips(updates, |update| &update.clip_id, |update| self.validate_update(update))?;
        self.validate_poster_total(updates.iter().map(|update| (&update.clip_id, &update.details)))?;
        let apply_update = |ClipUpdate { clip_id, manifest, details, .. }: &ClipUpdate| {
            if let Some(manifest) = manifest {
                let media_type = self.get_current(clip_id).map(|entry| entry.version.media_type).unwrap_or_default();
                self.set_file(clip_id, Rendition::Original, manifest, media_type);
            }
            self.apply_details(clip_id, details)
        };
        Ok(updates.iter().map(apply_update).collect())
    }

    pub fn take_down_clips(&mut self, clip_ids: &[String]) -> Result<(), CommandError> {
        self.require_clips(clip_ids.iter())?;
        for clip_id in clip_ids {
            self.retire_version(clip_id);
            let clip = self.get_clip_mut(clip_id);
            (clip.title, clip.poster, clip.taken_down_version) = (None, None, clip.version_count);
        }
        self.update_weight_sum();
        self.revision += clip_ids.len() as u64;
        Ok(())
    }

    pub fn set_forecast(&mut self, forecasts: &[Forecast]) -> Result<(), CommandError> {
        validate_clips(forecasts, |clip| &clip.clip_id, |clip| validate_weight(clip.forecast_weight))?;
        // An exported forecast stays valid after a takedown.
        let clip_ids = forecasts.iter().map(|clip| &clip.clip_id);
        self.require_clips(clip_ids.filter(|&clip_id| !self.clips.contains_key(clip_id)))?;
        forecasts.iter().for_each(|clip| self.set_weight(&clip.clip_id, clip.forecast_weight));
        self.update_weight_sum();
        Ok(())
    }

    pub fn purge_versions(&mut self, used_contents: &BTreeSet<ContentId>) -> BTreeSet<Slot> {
        let purged = self.versions.extract_if(|content, entry| entry.is_retired && !used_contents.contains(content));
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

    fn apply_details(&mut self, clip_id: &str, details: &ClipDetails) -> ClipVersion {
        let stored_low = self.get_current(clip_id).and_then(|entry| self.get_low_rendition(entry.version.content));
        let stored_hash = stored_low.map(|entry| entry.version.manifest.payload.clip_hash);
        if let Some(LowRendition { manifest, media_type }) = &details.low_rendition
            && (!details.keeps_low_file || stored_hash == Some(manifest.payload.clip_hash))
        {
            self.set_file(clip_id, Rendition::Low, manifest, *media_type);
        }
        let clip = self.get_clip_mut(clip_id);
        clip.named_type = details.named_type.or(clip.named_type);
        if let Some(title) = &details.title {
            clip.title = (!title.is_empty()).then(|| title.clone());
        }
        if let Some(poster) = &details.poster {
            clip.poster = Some((xorcast_coding::hash_bytes(&poster.data), poster.clone()));
        }
        let current = clip.current.and_then(|content| self.versions.get_mut(&content));
        let version = &mut current.expect("the clip has a current version").version;
        version.media_type = details.media_type.unwrap_or(version.media_type);
        version.clone()
    }

    fn set_file(&mut self, clip_id: &str, rendition: Rendition, manifest: &Signed<Manifest>, media_type: MediaType) {
        let clip = self.clips.get_mut(clip_id).expect("the caller has created the clip");
        let current = match rendition {
            Rendition::Original => &mut clip.current,
            Rendition::Low => &mut clip.low_rendition,
        };
        if let Some(entry) = current.and_then(|content| self.versions.get_mut(&content)) {
            if entry.version.manifest.payload == manifest.payload {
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
        };
        self.versions.insert(content, entry);
        self.revision += 1;
    }

    fn retire_version(&mut self, clip_id: &str) {
        let clip = self.get_clip_mut(clip_id);
        clip.named_type = None;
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

    fn require_clips<'a>(&self, clip_ids: impl Iterator<Item = &'a String>) -> Result<(), CommandError> {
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

    pub fn changes_segments(&self, update: &ClipUpdate) -> bool {
        let manifests = self.get_current(&update.clip_id).zip(update.manifest.as_ref());
        manifests.is_some_and(|(current, next)| current.version.manifest.payload != next.payload)
    }

    fn validate_poster_total<'a>(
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

fn create_clip_error(clip_id: &str, cause: ClipError) -> CommandError {
    CommandError::InvalidClip { clip_id: clip_id.chars().take(MAX_CLIP_ID_BYTES).collect(), cause }
}

fn validate_publication(publication: &Publication) -> Result<(), ClipError> {
    validate_clip_id(&publication.clip_id)?;
    publication.forecast_weight.map_or(Ok(()), validate_weight)?;
    validate_details(&publication.details, Some(&publication.manifest.payload))
}

fn validate_details(details: &ClipDetails, original: Option<&Manifest>) -> Result<(), ClipError> {
    details.title.as_deref().map_or(Ok(()), validate_title)?;
    if let Some(Poster { media_type, data }) = &details.poster
        && (!media_type.is_image() || !(1..=MAX_POSTER_BYTES).contains(&data.len()))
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
