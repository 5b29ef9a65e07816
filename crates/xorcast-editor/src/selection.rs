//! Turns the paths and options of a command into drafts.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use walkdir::{DirEntry, WalkDir};
use xorcast_api::Clip;
use xorcast_csv::IdIndex;
use xorcast_proto::{MediaKind, MediaType};

use crate::media_file::get_named_type;
use crate::table::read_drafts;
use crate::{Draft, EditorError};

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
    /// A CSV file, whose values override the other options.
    pub table: Option<PathBuf>,
}

/// The drafts that a directory or a CSV file describes, without originals.
type Source<'a> = (&'a Path, Vec<Draft>);

/// Returns a draft for each file of `paths`, and for each file below a directory of `paths` except hidden files, CSV
/// files, posters and low renditions. A clip's ID is its path relative to the directory, without the extension.
pub fn select_new_clips(paths: &[PathBuf], selection: &Selection) -> Result<Vec<Draft>, EditorError> {
    let sources = selection.read_sources()?;
    let described =
        sources.iter().flat_map(|(_, drafts)| drafts).flat_map(|draft| [&draft.poster, &draft.low_rendition]);
    let attachments = described.chain([&selection.poster, &selection.low_rendition]).flatten();
    let attachments: BTreeSet<_> = attachments.filter_map(|path| path.canonicalize().ok()).collect();
    let is_original = |file: &Path| !file.canonicalize().is_ok_and(|file| attachments.contains(&file));
    let mut files = Vec::new();
    for path in paths {
        files.extend(list_files(path, |file| file == path || is_original(file))?);
    }
    let create_draft = |(clip_id, file)| Draft {
        clip_id,
        file: Some(file),
        forecast_weight: selection.forecast_weight,
        duration: selection.duration,
        ..Draft::default()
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
    for (path, values) in sources {
        merge_drafts(&mut drafts, &indexes, values)
            .map_err(|clip_ids| EditorError::UnselectedClips { path: path.to_owned(), clip_ids })?;
    }
    Ok(drafts)
}

/// Returns a draft for each clip of `catalog` that `selection` changes.
pub fn select_stored_clips(catalog: &[Clip], selection: &Selection) -> Result<Vec<Draft>, EditorError> {
    let mut values: Vec<_> = selection.read_sources()?.into_iter().flat_map(|(_, drafts)| drafts).collect();
    if let Some(option) = selection.find_single_clip_option() {
        selection.clip_id.as_ref().ok_or(EditorError::MissingClipId(option))?;
        values.insert(0, Draft::default());
        selection.apply_single_clip_options(&mut values[0]);
    }
    let mut drafts: Vec<_> =
        catalog.iter().map(|clip| Draft { clip_id: clip.clip_id.clone(), ..Draft::default() }).collect();
    let indexes = catalog.iter().map(|clip| &clip.clip_id).collect();
    merge_drafts(&mut drafts, &indexes, values).map_err(EditorError::UnknownClips)?;
    drafts.retain(|draft| {
        selection
            .clip_id
            .as_ref()
            .is_none_or(|clip_id| indexes.find_index(clip_id) == indexes.find_index(&draft.clip_id))
            && (draft.title.is_some() || draft.poster.is_some() || draft.low_rendition.is_some())
    });
    Ok(drafts)
}

impl Selection {
    /// Later sources override earlier ones.
    fn read_sources(&self) -> Result<Vec<Source<'_>>, EditorError> {
        let is_image = |file: &Path| get_named_type(file).get_kind() == MediaKind::Image;
        let mut sources = Vec::new();
        if let Some(directory) = self.poster.as_deref().filter(|path| path.is_dir()) {
            let create_draft = |(clip_id, file)| Draft { clip_id, poster: Some(file), ..Draft::default() };
            let files = reject_duplicates(list_files(directory, is_image)?)?;
            sources.push((directory, files.into_iter().map(create_draft).collect()));
        }
        if let Some(directory) = self.low_rendition.as_deref().filter(|path| path.is_dir()) {
            let create_draft = |(clip_id, file)| Draft { clip_id, low_rendition: Some(file), ..Draft::default() };
            let files = reject_duplicates(list_files(directory, |_| true)?)?;
            sources.push((directory, files.into_iter().map(create_draft).collect()));
        }
        if let Some(path) = self.table.as_deref() {
            sources.push((path, read_drafts(path)?));
        }
        Ok(sources)
    }

    fn find_single_clip_option(&self) -> Option<&'static str> {
        let options = [
            ("--id", self.clip_id.is_some()),
            ("--title", self.title.is_some()),
            ("--poster with a file", get_file(&self.poster).is_some()),
            ("--low-rendition with a file", get_file(&self.low_rendition).is_some()),
        ];
        options.into_iter().find_map(|(option, is_present)| is_present.then_some(option))
    }

    fn apply_single_clip_options(&self, draft: &mut Draft) {
        self.clip_id.iter().for_each(|clip_id| draft.clip_id.clone_from(clip_id));
        draft.title.clone_from(&self.title);
        (draft.poster, draft.low_rendition) = (get_file(&self.poster), get_file(&self.low_rendition));
    }
}

fn get_file(path: &Option<PathBuf>) -> Option<PathBuf> {
    path.clone().filter(|path| !path.is_dir())
}

/// Merges each of `values` into the draft that it names. The error lists the IDs that `indexes` lacks.
fn merge_drafts(drafts: &mut [Draft], indexes: &IdIndex, values: Vec<Draft>) -> Result<(), Vec<String>> {
    let mut unknown_ids = Vec::new();
    for values in values {
        match indexes.find_index(&values.clip_id) {
            Some(index) => drafts[index].merge_values(values),
            None => unknown_ids.push(values.clip_id),
        }
    }
    if unknown_ids.is_empty() { Ok(()) } else { Err(unknown_ids) }
}

/// Returns the ID and the path of each file at or below `path` that `is_selected`.
fn list_files(path: &Path, is_selected: impl Fn(&Path) -> bool) -> Result<Vec<(String, PathBuf)>, EditorError> {
    let is_excluded = |entry: &DirEntry| {
        entry.file_name().as_encoded_bytes().starts_with(b".")
            || entry.path().extension().is_some_and(|extension| extension.eq_ignore_ascii_case("csv"))
    };
    let entries = WalkDir::new(path).follow_links(true).sort_by_file_name().into_iter();
    let mut files = Vec::new();
    for entry in entries.filter_entry(|entry| entry.depth() == 0 || !is_excluded(entry)) {
        let entry = entry.map_err(EditorError::Walk)?;
        if entry.file_type().is_file() && is_selected(entry.path()) {
            let stem = entry.path().with_extension("");
            let names = stem.iter().skip(stem.iter().count() - entry.depth().max(1)).map(|name| name.to_str());
            let names: Vec<_> =
                names.collect::<Option<_>>().ok_or_else(|| EditorError::InvalidName(entry.path().to_owned()))?;
            files.push((names.join("/"), entry.into_path()));
        }
    }
    if files.iter().any(|(_, file)| get_named_type(file) == MediaType::HlsPlaylist) {
        keep_distinguishing_extensions(&mut files);
    }
    if files.is_empty() { Err(EditorError::NoFiles(path.to_owned())) } else { Ok(files) }
}

/// A playlist refers to its files by name, so they cannot be renamed. Beside `main.m3u8`, both `main.ts` and
/// `main.m3u8.key` keep their extensions, because their IDs would be the playlist's ID and its name.
fn keep_distinguishing_extensions(files: &mut [(String, PathBuf)]) {
    let format_name = |(clip_id, file): &(String, PathBuf)| Some(format!("{clip_id}.{}", file.extension()?.display()));
    let names: BTreeSet<_> = files.iter().filter_map(format_name).collect();
    let mut file_counts = BTreeMap::new();
    files.iter().for_each(|(clip_id, _)| *file_counts.entry(clip_id.clone()).or_insert(0) += 1);
    for entry in files {
        let (clip_id, file) = &*entry;
        let is_shared = file_counts[clip_id] > 1 && get_named_type(file) != MediaType::HlsPlaylist;
        if let Some(name) = format_name(entry).filter(|_| is_shared || names.contains(clip_id)) {
            entry.0 = name;
        }
    }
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
