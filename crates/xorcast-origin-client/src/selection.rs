//! Turns an editor's files, directories and forecast CSV into uploads.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use walkdir::{DirEntry, WalkDir};
use xorcast_api::Forecast;
use xorcast_csv::{CsvError, CsvReader, IdIndex};

use crate::{ClipContent, ClipUpload};

#[derive(Debug, thiserror::Error)]
pub enum SelectionError {
    #[error("{0}")]
    Walk(walkdir::Error),
    #[error("{} has no files to publish", .0.display())]
    NoFiles(PathBuf),
    #[error("the name of {} is not UTF-8, so it cannot be a clip ID", .0.display())]
    InvalidName(PathBuf),
    #[error("the forecast names {0:?}, which is not among the clips to publish")]
    UnknownClip(String),
    #[error("{} has no rows below its header", .0.display())]
    EmptyForecast(PathBuf),
    #[error(transparent)]
    Csv(#[from] CsvError),
}

/// Returns an upload for the file at `path`, or for each file below the directory at `path` except hidden and CSV
/// files. A clip's ID is its path relative to the directory, without the extension.
pub fn select_clips(path: &Path) -> Result<Vec<ClipUpload>, SelectionError> {
    let is_excluded = |entry: &DirEntry| {
        entry.file_name().as_encoded_bytes().starts_with(b".")
            || entry.path().extension().is_some_and(|extension| extension.eq_ignore_ascii_case("csv"))
    };
    let entries = WalkDir::new(path).follow_links(true).sort_by_file_name().into_iter();
    let mut clips = Vec::new();
    for entry in entries.filter_entry(|entry| entry.depth() == 0 || !is_excluded(entry)) {
        let entry = entry.map_err(SelectionError::Walk)?;
        if entry.file_type().is_file() {
            let stem = entry.path().with_extension("");
            let names = stem.iter().skip(stem.iter().count() - entry.depth().max(1)).map(|name| name.to_str());
            let names: Vec<_> =
                names.collect::<Option<_>>().ok_or_else(|| SelectionError::InvalidName(entry.path().to_owned()))?;
            clips.push(ClipUpload {
                clip_id: names.join("/"),
                content: ClipContent::File(entry.into_path()),
                playback: None,
                forecast_weight: None,
            });
        }
    }
    if clips.is_empty() { Err(SelectionError::NoFiles(path.to_owned())) } else { Ok(clips) }
}

/// Reads the columns `clip_id` and `forecast_weight`.
pub fn read_forecast(path: &Path) -> Result<Vec<Forecast>, SelectionError> {
    let mut weights = BTreeMap::new();
    let reader = CsvReader::open(path, &["clip_id", "forecast_weight"])?;
    reader.reject_totals("clip_id", "forecast_weight").map_rows(|row| {
        let (clip_id, weight): (String, f64) = (row.parse_field("clip_id")?, row.parse_field("forecast_weight")?);
        if weight <= 0.0 {
            return Err(row.make_error(format!("forecast_weight is {weight}; expected a positive number")));
        }
        match weights.insert(clip_id.clone(), weight).filter(|&earlier| earlier != weight) {
            Some(earlier) => Err(row.make_error(format!("clip {clip_id:?} already has the weight {earlier}"))),
            None => Ok(()),
        }
    })?;
    if weights.is_empty() {
        return Err(SelectionError::EmptyForecast(path.to_owned()));
    }
    Ok(weights.into_iter().map(|(clip_id, forecast_weight)| Forecast { clip_id, forecast_weight }).collect())
}

/// Sets the weights of the clips that `forecast` names by ID, with or without the file's extension.
/// IDs are compared in Unicode NFC, because macOS can decompose accented letters in file names.
pub fn apply_forecast(clips: &mut [ClipUpload], forecast: Vec<Forecast>) -> Result<(), SelectionError> {
    let mut indexes: IdIndex = clips.iter().map(|clip| &clip.clip_id).collect();
    for (index, clip) in clips.iter().enumerate() {
        if let ClipContent::File(path) = &clip.content
            && let Some(extension) = path.extension()
        {
            indexes.insert_id(&format!("{}.{}", clip.clip_id, extension.display()), index);
        }
    }
    for Forecast { clip_id, forecast_weight } in forecast {
        let index = indexes.find_index(&clip_id).ok_or(SelectionError::UnknownClip(clip_id))?;
        clips[index].forecast_weight = Some(forecast_weight);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forecast_matches_a_file_name_in_another_normalization_form() {
        let content = ClipContent::File("cafe\u{301}.mp4".into());
        let mut clips = [ClipUpload { clip_id: "cafe\u{301}".into(), content, playback: None, forecast_weight: None }];
        apply_forecast(&mut clips, vec![Forecast { clip_id: "caf\u{e9}".into(), forecast_weight: 3.0 }]).unwrap();
        assert_eq!(clips[0].forecast_weight, Some(3.0));
    }
}
