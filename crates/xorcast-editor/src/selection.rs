//! Turns the paths and options of a command into drafts.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use xorcast_api::{Clip, ClipMetadata, ClipTime, Forecast, KnownClipIds};
use xorcast_csv::IdIndex;
use xorcast_proto::{MediaKind, MediaType};

use crate::catalog_index::CatalogIndex;
use crate::listing::{Listing, list_path};
use crate::table::read_drafts;
use crate::{Draft, EditorError, SubtitleFile, TimeZone};

/// A command's options. Those for one clip are errors with several.
#[derive(Clone, Debug, Default)]
pub struct Selection {
    /// For one clip.
    pub clip_id: Option<String>,
    /// For one clip.
    pub title: Option<String>,
    /// A file for one clip, or a directory whose images are named like their clips.
    pub poster: Option<PathBuf>,
    /// A file for one clip, or a directory whose files are named like their clips.
    pub low_rendition: Option<PathBuf>,
    pub forecast_weight: Option<f64>,
    pub duration: Option<std::time::Duration>,
    pub allows_shorter: bool,
    /// A CSV file, whose values override the other options.
    pub table: Option<PathBuf>,
    /// Of the CSV file's times that have no offset.
    pub time_zone: Option<TimeZone>,
    /// For one clip.
    pub subtitles: Option<Vec<SubtitleFile>>,
    pub metadata: Option<ClipMetadata>,
    pub available_from: Option<ClipTime>,
    pub expires_at: Option<ClipTime>,
}

/// The drafts that a directory or a CSV file describes, without originals.
type Source<'a> = (&'a Path, Vec<Draft>);

/// The result of [`select_new_clips`].
pub struct NewClips {
    pub drafts: Vec<Draft>,
    /// The files that are in no clip, other than hidden and CSV files.
    pub skipped_files: Vec<PathBuf>,
    /// The CSV file's rows that have only a weight and name none of the files, as those of an exported forecast can.
    pub other_weights: Vec<Forecast>,
}

/// Returns a draft for each clip at or below `paths`, except the posters and low renditions of `selection`.
pub fn select_new_clips(paths: &[PathBuf], selection: &Selection) -> Result<NewClips, EditorError> {
    select_new_clips_with_known_ids(paths, Vec::new(), selection)
}

/// Like [`select_new_clips`], but an ID gets its spelling in `known_ids`, and a CSV row that has exactly one of them keeps it.
pub fn select_new_clips_with_known_ids(
    paths: &[PathBuf],
    mut known_ids: Vec<String>,
    selection: &Selection,
) -> Result<NewClips, EditorError> {
    let mut selection = selection.resolve_low_rendition()?;
    let stored_ids: BTreeSet<_> = known_ids.iter().cloned().collect();
    let mut listings = paths.iter().map(|path| list_path(path)).collect::<Result<Vec<_>, _>>()?;
    let mut spellings = KnownClipIds::new(known_ids.iter().cloned());
    let listed_ids = listings.iter_mut().flat_map(|listing| &mut listing.clips).map(|(clip_id, _)| clip_id);
    selection.clip_id.iter_mut().chain(listed_ids).for_each(|clip_id| spellings.resolve_id(clip_id));
    let listed_ids = listings.iter().flat_map(|listing| &listing.clips).map(|(clip_id, _)| clip_id.clone());
    known_ids.extend(selection.clip_id.clone().map_or_else(|| listed_ids.collect(), |clip_id| vec![clip_id]));
    let sources = selection.read_sources(&[], &known_ids)?;
    let described =
        sources.iter().flat_map(|(_, drafts)| drafts).flat_map(|draft| [&draft.poster, &draft.low_rendition]);
    let attachments = described.chain([&selection.poster, &selection.low_rendition]).flatten();
    let attachments: BTreeSet<_> = attachments.filter_map(|path| path.canonicalize().ok()).collect();
    let is_original = |file: &Path| !file.canonicalize().is_ok_and(|file| attachments.contains(&file));
    let (mut files, mut skipped_files) = (Vec::new(), Vec::new());
    for (path, Listing { mut clips, companions, skipped, .. }) in paths.iter().zip(listings) {
        clips.retain(|(_, file)| file == path || is_original(file));
        files.extend(require_files(path, clips)?);
        skipped_files
            .extend(companions.into_iter().map(|(_, file)| file).chain(skipped).filter(|file| is_original(file)));
    }
    let create_draft = |(clip_id, file)| Draft {
        clip_id,
        file: Some(file),
        forecast_weight: selection.forecast_weight,
        duration: selection.duration,
        allows_shorter: Some(selection.allows_shorter),
        ..selection.build_common_draft()
    };
    if let Some(option) = selection.find_single_clip_option().filter(|_| files.len() != 1) {
        return Err(EditorError::NotOneClip { option, file_count: files.len() });
    }
    let mut drafts: Vec<_> = reject_duplicates(files)?.into_iter().map(create_draft).collect();
    if let [draft] = &mut drafts[..] {
        selection.apply_single_clip_options(draft);
    }
    let mut indexes: IdIndex = drafts.iter().map(|draft| &draft.clip_id).collect();
    for (index, draft) in drafts.iter().enumerate() {
        if let Some(extension) = draft.file.as_deref().and_then(Path::extension) {
            indexes.insert_id(&format!("{}.{}", draft.clip_id, extension.display()), index);
        }
    }
    let selected_ids: BTreeSet<_> = drafts.iter().map(|draft| draft.clip_id.clone()).collect();
    let find_index = |clip_id: &str| {
        indexes.find_index(clip_id).filter(|_| selected_ids.contains(clip_id) || !stored_ids.contains(clip_id))
    };
    let mut other_weights = Vec::new();
    for (path, mut values) in sources {
        values.retain(|draft| {
            let forecast = get_sole_weight(draft).filter(|_| find_index(&draft.clip_id).is_none());
            forecast.map(|forecast| other_weights.push(forecast)).is_none()
        });
        let clip_ids = merge_drafts(&mut drafts, find_index, values)?;
        if !clip_ids.is_empty() {
            return Err(EditorError::UnselectedClips { path: path.to_owned(), clip_ids });
        }
    }
    Ok(NewClips { drafts, skipped_files, other_weights })
}

fn get_sole_weight(draft: &Draft) -> Option<Forecast> {
    let (clip_id, forecast_weight) = (draft.clip_id.clone(), draft.forecast_weight?);
    let weight_only = Draft { clip_id: clip_id.clone(), forecast_weight: Some(forecast_weight), ..Draft::default() };
    (*draft == weight_only).then_some(Forecast { clip_id, forecast_weight })
}

/// Returns a draft for each clip of `catalog` that `selection` changes. `known_ids` includes the taken-down clips.
pub fn select_stored_clips(
    catalog: &[Clip],
    known_ids: &[String],
    selection: &Selection,
) -> Result<Vec<Draft>, EditorError> {
    let selection = &selection.resolve_low_rendition()?;
    let mut sources: Vec<_> =
        selection.read_sources(catalog, known_ids)?.into_iter().map(|(_, drafts)| drafts).collect();
    let common_option = selection.build_common_draft().has_details().then_some("in an update, a time or --metadata");
    if let Some(option) = selection.find_single_clip_option().or(common_option) {
        selection.clip_id.as_ref().ok_or(EditorError::MissingClipId(option))?;
        sources.insert(0, vec![selection.build_common_draft()]);
        selection.apply_single_clip_options(&mut sources[0][0]);
    }
    let allows_shorter = Some(selection.allows_shorter);
    let mut drafts: Vec<_> = catalog
        .iter()
        .map(|clip| Draft { clip_id: clip.clip_id.clone(), allows_shorter, ..Draft::default() })
        .collect();
    let (indexes, mut unknown_ids) = (CatalogIndex::new(catalog, known_ids), Vec::new());
    for mut values in sources {
        // A row with only a weight changes nothing here, and can name a clip that has been taken down.
        values.retain(|draft| get_sole_weight(draft).is_none() || indexes.find_index(&draft.clip_id).is_some());
        unknown_ids.extend(merge_drafts(&mut drafts, |clip_id| indexes.find_index(clip_id), values)?);
    }
    if !unknown_ids.is_empty() {
        return Err(EditorError::UnknownClips(unknown_ids));
    }
    drafts.retain(|draft| {
        selection
            .clip_id
            .as_ref()
            .is_none_or(|clip_id| indexes.find_index(clip_id) == indexes.find_index(&draft.clip_id))
            && draft.has_details()
    });
    Ok(drafts)
}

impl Selection {
    /// The directory of one HLS video is a low rendition itself, and not a directory of them.
    fn resolve_low_rendition(&self) -> Result<Self, EditorError> {
        Ok(Self { low_rendition: self.low_rendition.clone().map(resolve_clip_path).transpose()?, ..self.clone() })
    }

    /// Later sources override earlier ones.
    fn read_sources(&self, catalog: &[Clip], known_ids: &[String]) -> Result<Vec<Source<'_>>, EditorError> {
        let is_image = |(_, file): &(String, PathBuf)| MediaType::from_path(file).get_kind() == MediaKind::Image;
        let mut sources = Vec::new();
        if let Some(directory) = self.poster.as_deref().filter(|path| path.is_dir()) {
            let create_draft = |(clip_id, file)| Draft { clip_id, poster: Some(file), ..Draft::default() };
            let Listing { clips, companions, .. } = list_path(directory)?;
            // The first image in an HLS video's directory is its poster, unless one is named like the video.
            let inner_images: BTreeMap<_, _> = companions.into_iter().filter(is_image).rev().collect();
            let named_images = reject_duplicates(clips.into_iter().filter(is_image).collect())?;
            let files = require_files(directory, inner_images.into_iter().chain(named_images).collect())?;
            sources.push((directory, files.into_iter().map(create_draft).collect()));
        }
        if let Some(directory) = self.low_rendition.as_deref().filter(|path| path.is_dir()) {
            let create_draft = |(clip_id, file)| Draft { clip_id, low_rendition: Some(file), ..Draft::default() };
            let files = reject_duplicates(require_files(directory, list_path(directory)?.clips)?)?;
            sources.push((directory, files.into_iter().map(create_draft).collect()));
        }
        if let Some(path) = self.table.as_deref() {
            let mut drafts = read_drafts(path, catalog, known_ids, self.time_zone.as_ref())?;
            for draft in &mut drafts {
                draft.low_rendition = draft.low_rendition.take().map(resolve_clip_path).transpose()?;
            }
            sources.push((path, drafts));
        }
        Ok(sources)
    }

    /// Returns the details that every selected clip gets.
    fn build_common_draft(&self) -> Draft {
        let Self { available_from, expires_at, .. } = *self;
        Draft { metadata: self.metadata.clone(), available_from, expires_at, ..Draft::default() }
    }

    fn find_single_clip_option(&self) -> Option<&'static str> {
        let options = [
            ("--id", self.clip_id.is_some()),
            ("--title", self.title.is_some()),
            ("--subtitles", self.subtitles.is_some()),
            ("--poster with a file", get_file(&self.poster).is_some()),
            ("--low-rendition with a file", get_file(&self.low_rendition).is_some()),
        ];
        options.into_iter().find_map(|(option, is_present)| is_present.then_some(option))
    }

    fn apply_single_clip_options(&self, draft: &mut Draft) {
        self.clip_id.iter().for_each(|clip_id| draft.clip_id.clone_from(clip_id));
        draft.title.clone_from(&self.title);
        draft.subtitles.clone_from(&self.subtitles);
        (draft.poster, draft.low_rendition) = (get_file(&self.poster), get_file(&self.low_rendition));
    }
}

/// Replaces the directory of one HLS video with its main playlist.
fn resolve_clip_path(path: PathBuf) -> Result<PathBuf, EditorError> {
    let listing = path.is_dir().then(|| list_path(&path)).transpose()?.filter(|listing| listing.is_one_clip);
    Ok(listing.and_then(|mut listing| listing.clips.pop()).map_or(path, |(_, playlist)| playlist))
}

fn require_files(path: &Path, files: Vec<(String, PathBuf)>) -> Result<Vec<(String, PathBuf)>, EditorError> {
    if files.is_empty() { Err(EditorError::NoFiles(path.to_owned())) } else { Ok(files) }
}

fn get_file(path: &Option<PathBuf>) -> Option<PathBuf> {
    path.clone().filter(|path| !path.is_dir())
}

/// Merges each of `values`, which have one source, into the draft that it names. Returns the IDs that name none.
fn merge_drafts(
    drafts: &mut [Draft],
    find_index: impl Fn(&str) -> Option<usize>,
    values: Vec<Draft>,
) -> Result<Vec<String>, EditorError> {
    let (mut unknown_ids, mut merged_values) = (Vec::new(), BTreeMap::new());
    for values in values {
        let Some(index) = find_index(&values.clip_id) else {
            unknown_ids.push(values.clip_id);
            continue;
        };
        // Under one spelling, a later value overrides an earlier one on purpose.
        if let Some(earlier) = merged_values.insert(index, values.clone())
            && earlier.clip_id != values.clip_id
            && (Draft { clip_id: values.clip_id.clone(), ..earlier.clone() }) != values
        {
            return Err(EditorError::ConflictingValues([earlier.clip_id, values.clip_id]));
        }
        drafts[index].merge_values(values);
    }
    Ok(unknown_ids)
}

fn reject_duplicates(files: Vec<(String, PathBuf)>) -> Result<Vec<(String, PathBuf)>, EditorError> {
    let mut paths = BTreeMap::new();
    for (clip_id, file) in &files {
        if let Some(earlier) = paths.insert(clip_id, file) {
            return Err(EditorError::DuplicateId { clip_id: clip_id.clone(), paths: [earlier.clone(), file.clone()] });
        }
    }
    Ok(files)
}
