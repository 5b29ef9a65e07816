//! The editor's CSV file: one row per clip.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use xorcast_api::{CellForecast, Clip, Forecast};
use xorcast_csv::{CsvError, CsvReader, Row, unescape_text};
use xorcast_proto::{CellId, validate_title, validate_weight};

use crate::catalog_index::CatalogIndex;
use crate::columns::VALUE_COLUMNS;
use crate::draft::parse_duration;
use crate::{Draft, EditorError, SubtitleFile, TimeZone, parse_clip_time, parse_clock_duration};

/// Words that show which column is meant. A clip whose time was ignored would be shown without the rights, and a weight
/// whose cell was ignored would apply to the whole venue.
const WRONG_COLUMN_NAMES: &[(&str, &str)] = &[
    ("available_from", "available_from"),
    ("publish_at", "available_from"),
    ("available_at", "available_from"),
    ("embargo", "available_from"),
    ("embargoed", "available_from"),
    ("valid_from", "available_from"),
    ("not_before", "available_from"),
    ("valid_until", "expires_at"),
    ("valid_to", "expires_at"),
    ("available_until", "expires_at"),
    ("available_to", "expires_at"),
    ("not_after", "expires_at"),
    ("expires_at", "expires_at"),
    ("expire", "expires_at"),
    ("expires", "expires_at"),
    ("expiry", "expires_at"),
    ("expiration", "expires_at"),
    ("cell", "cell"),
    ("cells", "cell"),
];

/// Reads `clip_id` and any of [`VALUE_COLUMNS`]. Paths are relative to the file's directory.
pub(crate) fn read_drafts(
    path: &Path,
    catalog: &[Clip],
    known_ids: &[String],
    time_zone: Option<&TimeZone>,
) -> Result<Vec<Draft>, EditorError> {
    let mut has_value_column = false;
    let drafts = read_table(path, &["clip_id"], VALUE_COLUMNS, catalog, known_ids, |row| {
        if !row.get_text("cell").is_empty() {
            return Err(row.make_error("only `xorcast clip forecast` reads the weights of a cell"));
        }
        has_value_column = VALUE_COLUMNS.iter().any(|column| row.has_column(column));
        let parse_path = |column| Ok(row.parse_field::<Option<String>>(column)?.map(|name| resolve_path(path, &name)));
        // A spreadsheet wraps a long title with line breaks.
        let title: Option<String> = row.parse_field("title")?;
        let title = title.map(|title| title.replace(['\n', '\t'], " "));
        title.as_deref().map_or(Ok(()), validate_title).map_err(|error| row.make_error(error))?;
        let duration = match row.get_text("duration_s") {
            text if text.contains(':') => Some(parse_clock_duration(text)),
            _ => row.parse_field::<Option<f64>>("duration_s")?.map(parse_duration),
        };
        let parse_time = |column| parse_optional_field(row, column, |text| parse_clip_time(text, time_zone));
        let parse_subtitles = |text: &str| {
            let files = text
                .split(';')
                .filter_map(|text| SubtitleFile::parse_argument(Some(text.trim()).filter(|text| !text.is_empty())?));
            Ok::<_, String>(
                files
                    .map(|file| SubtitleFile { path: resolve_path(path, &file.path.to_string_lossy()), ..file })
                    .collect(),
            )
        };
        let has_weight = !row.get_text("forecast_weight").is_empty();
        Ok(Draft {
            low_rendition: parse_path("low_rendition")?,
            poster: parse_path("poster")?,
            title,
            forecast_weight: has_weight.then(|| parse_weight(row)).transpose()?,
            duration: duration.transpose().map_err(|error| row.make_error(error))?,
            allows_shorter: row.parse_field("allow_shorter")?,
            subtitles: parse_optional_field(row, "subtitles", parse_subtitles)?,
            metadata: parse_optional_field(row, "metadata", str::parse)?,
            available_from: parse_time("available_from")?,
            expires_at: parse_time("expires_at")?,
            ..Draft::default()
        })
    })?;
    let drafts = drafts.into_iter().map(|(_, draft)| draft).collect();
    if has_value_column { Ok(drafts) } else { Err(EditorError::NoValueColumn(path.to_owned())) }
}

/// Reads the columns `clip_id` and `forecast_weight` of the rows without a `cell`. The result has the IDs as `catalog`
/// spells them. `known_ids` includes the taken-down clips.
pub fn read_forecast(path: &Path, catalog: &[Clip], known_ids: &[String]) -> Result<Vec<Forecast>, EditorError> {
    Ok(read_forecasts(path, catalog, known_ids)?.0)
}

/// Like [`read_forecast`], but also returns the rows that name a cell, if the file has the column `cell`.
pub fn read_forecasts(
    path: &Path,
    catalog: &[Clip],
    known_ids: &[String],
) -> Result<(Vec<Forecast>, Option<Vec<CellForecast>>), EditorError> {
    let mut has_cell_column = false;
    let drafts = read_table(path, &["clip_id", "forecast_weight"], &["cell"], catalog, known_ids, |row| {
        has_cell_column = row.has_column("cell");
        Ok(Draft { forecast_weight: Some(parse_weight(row)?), ..Draft::default() })
    })?;
    let (mut forecast, mut cell_forecasts) = (Vec::new(), Vec::new());
    for (cell, Draft { clip_id, forecast_weight, .. }) in drafts {
        let forecast_weight = forecast_weight.unwrap_or_default();
        match cell {
            Some(cell) => cell_forecasts.push(CellForecast { cell, clip_id, forecast_weight }),
            None => forecast.push(Forecast { clip_id, forecast_weight }),
        }
    }
    Ok((forecast, has_cell_column.then_some(cell_forecasts)))
}

/// Adds the row's cell and its ID, as `catalog` spells it if it has the clip, to each result of `parse_row`. A row may
/// repeat an earlier one.
fn read_table(
    path: &Path,
    required_columns: &[&str],
    optional_columns: &[&str],
    catalog: &[Clip],
    known_ids: &[String],
    mut parse_row: impl FnMut(&Row) -> Result<Draft, CsvError>,
) -> Result<Vec<(Option<CellId>, Draft)>, EditorError> {
    let mut drafts = BTreeMap::new();
    let clip_ids = catalog.iter().map(|clip| &clip.clip_id).chain(known_ids).map(String::as_str);
    let indexes = CatalogIndex::new(catalog, known_ids);
    let reader = CsvReader::open(path, required_columns)?.reject_totals("clip_id", "forecast_weight");
    let known_columns = [required_columns, optional_columns].concat();
    let mut wrong_names = WRONG_COLUMN_NAMES.to_vec();
    wrong_names.retain(|(_, column)| known_columns.contains(column));
    if let unknown_columns @ [_, ..] = &reader.check_columns(&known_columns, &wrong_names)?[..] {
        let (name, known_names) = (path.display(), known_columns.join(", "));
        tracing::warn!("{name}: the columns {unknown_columns:?} have no effect; this command reads {known_names}");
    }
    reader.with_known_labels(clip_ids).map_rows(|row| {
        let clip_id = match indexes.find_id(unescape_text(row.get_untrimmed_text("clip_id"))) {
            Some(clip_id) => clip_id,
            None => {
                let clip_id: String = row.parse_field("clip_id")?;
                indexes.find_id(&clip_id).unwrap_or(clip_id)
            }
        };
        let draft = Draft { clip_id, ..parse_row(row)? };
        let cell = row.parse_field::<Option<u32>>("cell")?.map(CellId);
        match drafts
            .insert((cell, draft.clip_id.clone()), (cell, draft.clone()))
            .filter(|(_, earlier)| *earlier != draft)
        {
            Some(_) => Err(row.make_error(format!("an earlier row gives clip {:?} other values", draft.clip_id))),
            None => Ok(()),
        }
    })?;
    if drafts.is_empty() { Err(EditorError::EmptyTable(path.to_owned())) } else { Ok(drafts.into_values().collect()) }
}

fn parse_optional_field<T, E: std::fmt::Display>(
    row: &Row,
    column: &str,
    parse_text: impl FnOnce(&str) -> Result<T, E>,
) -> Result<Option<T>, CsvError> {
    let text = Some(row.get_text(column)).filter(|text| !text.is_empty());
    text.map(parse_text).transpose().map_err(|error| row.make_error(format!("{column}: {error}")))
}

fn parse_weight(row: &Row) -> Result<f64, CsvError> {
    let weight = row.parse_field("forecast_weight")?;
    validate_weight(weight).map(|()| weight).map_err(|error| row.make_error(error))
}

/// A backslash separates directories, as on Windows, unless a file has it in its name.
fn resolve_path(table_path: &Path, name: &str) -> PathBuf {
    let path = table_path.with_file_name(name);
    if path.exists() { path } else { table_path.with_file_name(name.replace('\\', "/")) }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn exported_forecast_names_every_clip_of_the_catalog() {
        let clip_ids = [" goal", "'=1", "=Sum", "Total", "a;b|c", "clip_id", "goal", "goal "];
        let catalog = clip_ids.map(|clip_id| Clip { clip_id: clip_id.to_owned(), ..Clip::default() });
        // From the second row on, each weight is the sum of the rows above.
        let weights = [1.0, 1.0, 2.0, 4.0, 8.0, 16.0, 32.0, 64.0];
        let rows =
            clip_ids.iter().zip(weights).map(|(id, weight)| format!("{},{weight}\n", xorcast_csv::escape_text(id)));
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, format!("clip_id,forecast_weight\n{}", rows.collect::<String>())).unwrap();
        let forecast = read_forecast(file.path(), &catalog, &[]).unwrap();
        assert!(
            forecast.iter().map(|clip| (&*clip.clip_id, clip.forecast_weight)).eq(clip_ids.into_iter().zip(weights))
        );
    }

    #[test]
    fn spelling_of_a_taken_down_id_names_no_stored_clip() {
        let catalog = ["goal", "\u{e9}"].map(|clip_id| Clip { clip_id: clip_id.to_owned(), ..Clip::default() });
        let file = tempfile::NamedTempFile::new().unwrap();
        for (name, stored_id) in [("goal.bin", "goal"), ("goal ", "goal"), ("e\u{301}", "\u{e9}")] {
            std::fs::write(&file, format!("clip_id,forecast_weight\n{name},1\n")).unwrap();
            let read_id = |known_ids: &[_]| read_forecast(file.path(), &catalog, known_ids).unwrap().remove(0).clip_id;
            assert_eq!([read_id(&[]), read_id(&[name.to_owned()])], [stored_id, name]);
        }
    }

    #[test]
    fn misspelled_column_is_an_error_and_an_unrelated_one_is_not() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let read_column = |name: &str| {
            std::fs::write(&file, format!("clip_id,title,{name}\na,b,2030-05-31T16:00Z")).unwrap();
            read_drafts(file.path(), &[], &[], None)
                .map(|drafts| drafts[0].expires_at)
                .map_err(|error| error.to_string())
        };
        assert_eq!(read_column("Expires At").unwrap(), "2030-05-31T16:00Z".parse().ok());
        for (name, expected) in [
            ("expire_at", "expires_at"),
            ("ExpiresAt", "expires_at"),
            ("availabel_form", "available_from"),
            ("publish_at", "available_from"),
            ("Expiry Date", "expires_at"),
        ] {
            assert!(read_column(name).unwrap_err().contains(&format!("rename it to {expected}")), "{name}");
        }
        assert_eq!([read_column("recorded_at"), read_column("title2")], [Ok(None), Ok(None)]);
    }

    #[test]
    fn time_or_cell_under_a_longer_name_is_an_error() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let write_column = |name| std::fs::write(&file, format!("clip_id,forecast_weight,{name}\na,1,12")).unwrap();
        for name in ["Available From (CET)", "AvailableFromUTC", "Rights: embargo ends", "expires_at_utc"] {
            write_column(name);
            let error = read_drafts(file.path(), &[], &[], None).unwrap_err().to_string();
            assert!(error.contains("rename it to"), "{error}");
        }
        for name in ["cells", "cel", "Cell ID", "Cell #"] {
            write_column(name);
            let error = read_forecasts(file.path(), &[], &[]).unwrap_err().to_string();
            assert!(error.contains("rename it to cell"), "{error}");
        }
        write_column("cellular_views");
        assert!(read_forecasts(file.path(), &[], &[]).is_ok());
    }

    #[test]
    fn rows_with_a_cell_are_that_cell_s_forecast_and_no_publication() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let read_text = |text: &str| {
            std::fs::write(&file, text).unwrap();
            read_forecasts(file.path(), &[], &[]).map_err(|error| error.to_string())
        };
        assert_eq!(read_text("clip_id,forecast_weight\na,1\n").unwrap().1, None);
        assert_eq!(read_text("clip_id,forecast_weight,cell\na,1,\n").unwrap().1, Some(Vec::new()));
        for (rows, cause) in [("a,1,3\na,2,3", "other values"), ("a,1,north", "north")] {
            let error = read_text(&format!("clip_id,forecast_weight,cell\n{rows}\n")).unwrap_err();
            assert!(error.contains(cause), "{error}");
        }
        let (forecast, cell_forecasts) = read_text("Cell;Clip_ID;forecast_weight\r\n3;a;2,5\r\n;a;1\r\n").unwrap();
        assert_eq!(forecast, [Forecast { clip_id: "a".to_owned(), forecast_weight: 1.0 }]);
        let expected = CellForecast { cell: CellId(3), clip_id: "a".to_owned(), forecast_weight: 2.5 };
        assert_eq!(cell_forecasts, Some(vec![expected]));
        assert!(read_drafts(file.path(), &[], &[], None).unwrap_err().to_string().contains("xorcast clip forecast"));
    }

    #[test]
    fn clock_times_and_windows_paths_are_read() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("clips.csv");
        let read_duration = |text: &str| {
            std::fs::write(&path, format!("clip_id;duration_s;poster\na;{text};posters\\a.jpg")).unwrap();
            let draft = read_drafts(&path, &[], &[], None).ok()?.remove(0);
            assert_eq!(draft.poster, Some(directory.path().join("posters/a.jpg")));
            draft.duration
        };
        for text in ["90,5", "1:30.5", "00:01:30,5"] {
            assert_eq!(read_duration(text), Some(Duration::from_millis(90_500)), "{text}");
        }
        for text in ["1:75", "00:01:30:12", "-1:30", "1:", "1.5:00"] {
            assert_eq!(read_duration(text), None, "{text}");
        }
    }
}
