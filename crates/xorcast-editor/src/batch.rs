//! Drafts that have passed every check that needs no upload.

use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;
use xorcast_api::{Clip, ExpectedVersion, Forecast, Overrides};
use xorcast_proto::{ClipError, Geometry, Hash, MAX_CLIP_COUNT, MAX_TOTAL_POSTER_BYTES, MAX_TOTAL_SUBTITLE_BYTES};

use crate::checked_clip::CheckedClip;
use crate::{Draft, EditorError, list_similar_id_warnings};

/// The result of [`crate::Editor::check_drafts`].
#[derive(Debug)]
pub struct Batch {
    pub(crate) clips: Vec<CheckedClip>,
    /// The weights of clips that the batch does not publish.
    pub(crate) other_weights: Vec<Forecast>,
    /// By clip ID.
    pub(crate) findings: BTreeMap<String, CatalogFinding>,
    /// The takedowns as listed after the catalog. `findings` have those that were listed before it.
    later_takedowns: BTreeMap<String, u32>,
    /// What remains of the catalog's limit after the batch.
    pub(crate) free_poster_bytes: usize,
    /// Consequences that the editor may not expect.
    pub warnings: Vec<String>,
}

/// What a command has read of the catalog before its sources, whose transfer can take any time.
#[derive(Debug, Default)]
pub struct InitialCatalog {
    /// These clips must still be in the catalog.
    pub stored_ids: BTreeSet<String>,
    /// From [`xorcast_api::ApiClient::list_takedowns`]. The commit undoes no later takedown.
    pub takedowns: Option<BTreeMap<String, u32>>,
}

impl InitialCatalog {
    /// Returns the findings that precede those of `batch`.
    pub(crate) fn list_findings(&self, batch: &Batch) -> BTreeMap<String, CatalogFinding> {
        let create_finding = |clip_id: &String| {
            let taken_down_version =
                self.takedowns.as_ref().map(|versions| versions.get(clip_id).copied().unwrap_or(0));
            let expected_version = match self.stored_ids.contains(clip_id) {
                true => ExpectedVersion::Any,
                false => ExpectedVersion::TakenDown(taken_down_version?),
            };
            Some((
                clip_id.clone(),
                CatalogFinding { expected_version, taken_down_version, ..CatalogFinding::default() },
            ))
        };
        batch.findings.keys().filter_map(create_finding).collect()
    }
}

/// What a check has found in the catalog for one clip.
#[derive(Clone, Copy, Debug, Default)]
pub struct CatalogFinding {
    pub(crate) expected_version: ExpectedVersion,
    /// The version that the last takedown removed, or 0. `None` if it has not been read.
    taken_down_version: Option<u32>,
    /// For the original and the low rendition, the stored file's hash.
    stored_hashes: [Option<Hash>; 2],
    /// For the original and the low rendition, the hash of the batch's file.
    new_hashes: [Option<Hash>; 2],
}

impl CatalogFinding {
    fn new(clip: &CheckedClip, takedowns: &BTreeMap<String, u32>) -> Self {
        let taken_down_version = takedowns.get(&clip.clip_id).copied().unwrap_or(0);
        let stored_low = clip.current.as_ref().and_then(|current| current.low_rendition.as_deref());
        let expected_version = match &clip.current {
            // The version keeps its original's segments, but takes the publication's low rendition.
            Some(current) if clip.is_unchanged && clip.low_rendition.is_some() => {
                ExpectedVersion::Contents(current.content, stored_low.map(|low| low.content))
            }
            Some(current) => ExpectedVersion::Current(current.version),
            None => ExpectedVersion::TakenDown(taken_down_version),
        };
        Self {
            expected_version,
            taken_down_version: Some(taken_down_version),
            stored_hashes: [clip.current.as_ref(), stored_low].map(|stored| Some(stored?.clip_hash)),
            new_hashes: [&clip.original, &clip.low_rendition].map(|file| Some(file.as_ref()?.summary.clip_hash)),
        }
    }

    /// Returns whether the batch would replace a rendition that was its own file at the check of `earlier`.
    fn reverts_replacement(&self, earlier: &Self) -> bool {
        let was_unchanged =
            |&index: &usize| earlier.stored_hashes[index].is_some_and(|hash| earlier.new_hashes[index] == Some(hash));
        // A changed original replaces the whole version, with its low rendition.
        (0..self.stored_hashes.len())
            .take_while(was_unchanged)
            .any(|index| ![earlier.stored_hashes[index], self.new_hashes[index]].contains(&self.stored_hashes[index]))
    }
}

impl Batch {
    /// Checks each draft alone, and the limits of the catalog.
    pub(crate) fn new(
        drafts: Vec<Draft>,
        catalog: Vec<Clip>,
        takedowns: &BTreeMap<String, u32>,
        later_takedowns: BTreeMap<String, u32>,
        allows_type_change: bool,
        geometry: Geometry,
    ) -> Result<Self, EditorError> {
        let mut poster_bytes: usize = catalog.iter().filter_map(|clip| clip.poster_bytes).sum();
        let catalog: BTreeMap<_, _> = catalog.into_iter().map(|clip| (clip.clip_id.clone(), clip)).collect();
        let mut clip_ids = BTreeSet::new();
        if let Some(draft) = drafts.iter().find(|draft| !clip_ids.insert(&draft.clip_id)) {
            return Err(EditorError::for_clip(&draft.clip_id)(ClipError::DuplicateId));
        }
        let clip_count = catalog.len() + drafts.iter().filter(|draft| !catalog.contains_key(&draft.clip_id)).count();
        if clip_count > MAX_CLIP_COUNT {
            return Err(EditorError::CatalogFull(clip_count));
        }
        let replaced = drafts.iter().filter(|draft| draft.poster.is_some());
        poster_bytes -= replaced.filter_map(|draft| catalog.get(&draft.clip_id)?.poster_bytes).sum::<usize>();
        if let Some(draft) = drafts.iter().find(|draft| draft.file.is_none() && !catalog.contains_key(&draft.clip_id)) {
            return Err(EditorError::UnknownClips(vec![draft.clip_id.clone()]));
        }
        let check_draft = |draft: &Draft| {
            let current = catalog.get(&draft.clip_id).cloned();
            CheckedClip::new(draft, current, allows_type_change, geometry)
                .map_err(EditorError::for_clip(&draft.clip_id))
        };
        // The first error in the order of the drafts is reported.
        let results: Vec<_> = drafts.par_iter().map(check_draft).collect();
        let mut clips = results.into_iter().collect::<Result<Vec<_>, _>>()?;
        let posters = clips.iter().filter_map(|clip| clip.details.poster.as_ref());
        poster_bytes += posters.map(|poster| poster.data.len()).sum::<usize>();
        let free_poster_bytes = MAX_TOTAL_POSTER_BYTES.checked_sub(poster_bytes).ok_or(EditorError::PostersTooLarge)?;
        // The catalog does not list the sizes of the stored subtitles, which the replica adds.
        let subtitles = clips.iter().flat_map(|clip| clip.details.subtitles.iter().flatten());
        let subtitle_bytes = subtitles.map(|file| file.text.len()).sum();
        if subtitle_bytes > MAX_TOTAL_SUBTITLE_BYTES {
            return Err(EditorError::Limit(ClipError::SubtitlesTooLarge(subtitle_bytes)));
        }
        let mut warnings: Vec<_> = clips.iter_mut().flat_map(|clip| clip.warnings.drain(..)).collect();
        let republished = clips.iter().filter(|clip| clip.current.is_none() && takedowns.contains_key(&clip.clip_id));
        if let clip_ids @ [_, ..] = &Vec::from_iter(republished.map(|clip| &clip.clip_id))[..] {
            warnings.push(format!("these clips were taken down, and are published again: {clip_ids:?}"));
        }
        let new_ids = drafts.iter().map(|draft| &draft.clip_id).filter(|&clip_id| !catalog.contains_key(clip_id));
        warnings
            .extend(list_similar_id_warnings(drafts.iter().map(|draft| &draft.clip_id), catalog.keys().chain(new_ids)));
        let findings = clips.iter().map(|clip| (clip.clip_id.clone(), CatalogFinding::new(clip, takedowns))).collect();
        Ok(Self { findings, clips, other_weights: Vec::new(), later_takedowns, free_poster_bytes, warnings })
    }

    /// Follows a low rendition that the clip at `index` has got since its check.
    pub(crate) fn update_expected_version(&mut self, index: usize) {
        let clip = &self.clips[index];
        if let Some(finding) = self.findings.get_mut(&clip.clip_id).filter(|_| clip.is_unchanged) {
            finding.expected_version = CatalogFinding::new(clip, &BTreeMap::new()).expected_version;
        }
    }

    /// Returns a warning for each low rendition and for the subtitles that a new version will lack.
    pub(crate) fn list_lost_files(&self, is_low_deferred: bool) -> impl Iterator<Item = String> {
        let replaced = self.clips.iter().filter(|clip| clip.original.is_some() && !clip.is_unchanged);
        replaced.filter_map(|clip| Some((clip, clip.current.as_ref()?))).flat_map(move |(clip, current)| {
            let losses = [
                (current.low_rendition.is_some() && clip.low_rendition.is_none() && !is_low_deferred, "low rendition"),
                (!current.subtitle_languages.is_empty() && clip.details.subtitles.is_none(), "subtitles"),
            ];
            let names = losses.into_iter().filter(|&(is_lost, _)| is_lost);
            names.map(|(_, name)| format!("the new version of {:?} has no {name}", clip.clip_id))
        })
    }

    /// Lists the clips whose current version the batch replaces.
    pub fn list_replaced_ids(&self) -> Vec<&str> {
        let replaced =
            self.clips.iter().filter(|clip| clip.original.is_some() && clip.current.is_some() && !clip.is_unchanged);
        replaced.map(|clip| clip.clip_id.as_str()).collect()
    }

    /// Returns the findings of this check, by clip ID. Fails if the commit would undo a change since the check of
    /// `earlier_findings`: a takedown, or the replacement of a file that the batch was to leave as it was.
    pub fn compare_findings(
        &self,
        earlier_findings: &BTreeMap<String, CatalogFinding>,
    ) -> Result<BTreeMap<String, CatalogFinding>, EditorError> {
        for (clip_id, finding) in &self.findings {
            let Some(earlier) = earlier_findings.get(clip_id) else { continue };
            if matches!(finding.expected_version, ExpectedVersion::TakenDown(_))
                && finding.expected_version != earlier.expected_version
            {
                return Err(EditorError::LaterTakedown(clip_id.clone()));
            } else if earlier
                .taken_down_version
                .is_some_and(|version| self.later_takedowns.get(clip_id) > Some(&version))
            {
                return Err(EditorError::LaterRepublication(clip_id.clone()));
            } else if finding.reverts_replacement(earlier) {
                return Err(EditorError::LaterReplacement(clip_id.clone()));
            }
        }
        Ok(self.findings.clone())
    }

    /// Returns the overrides that any clip has. They apply to a whole request.
    pub(crate) fn merge_overrides(&self) -> Overrides {
        Overrides {
            allows_shorter: self.clips.iter().any(|clip| clip.overrides.allows_shorter),
            allows_type_change: self.clips.iter().any(|clip| clip.overrides.allows_type_change),
        }
    }

    pub fn count_upload_bytes(&self) -> u64 {
        self.clips.iter().flat_map(CheckedClip::list_files).map(|file| file.summary.size_bytes).sum()
    }
}
