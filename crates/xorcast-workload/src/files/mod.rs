//! Reads, validates and writes a workload directory.

mod events;
mod fields;

use std::fs::File;
use std::path::Path;

use rustc_hash::FxHashMap;
use xorcast_csv::{CsvError, CsvReader, IdIndex, Row, normalize_id};
use xorcast_proto::CellId;

use self::events::{EVENT_COLUMNS, EventParser};
use self::fields::{MAX_TIME_S, parse_cell, parse_channel, parse_in_range, parse_index, parse_optional};
use crate::error::WorkloadError;
use crate::process_state::ProcessState;
use crate::scenario::{DECODE_MB_S_RANGE, LINK_MBIT_S_RANGE, LINK_RTT_MS_RANGE};
use crate::{Clip, ParsedPhoneId, Phone, PhoneLabels, Scenario, Workload};

const CLIP_COLUMNS: [&str; 4] = ["clip_id", "size_bytes", "forecast_weight", "published_at_s"];
const CELL_FORECAST_FILE: &str = "cell_forecasts.csv";
const CELL_FORECAST_COLUMNS: [&str; 3] = ["cell", "clip_id", "forecast_weight"];
const PHONE_COLUMNS: [&str; 6] = ["phone_id", "ticket_cell", "storage_bytes", "fill_fraction", "cell", "sharing"];
const OPTIONAL_PHONE_COLUMNS: [&str; 5] = ["decode_mb_s", "link_mbit_s", "link_rtt_ms", "channel", "reports_channel"];

impl Workload {
    /// Reads and validates `directory`, applies `overrides` (each `KEY=VALUE`), and divides sizes and rates by `scale`.
    pub fn load(directory: &Path, overrides: &[String], scale: u64) -> Result<Self, WorkloadError> {
        let scenario = Scenario::load(&directory.join("scenario.toml"), overrides)?;
        let mut parser =
            EventParser { scenario: &scenario, phone_indexes: FxHashMap::default(), clip_indexes: IdIndex::default() };
        let reader = open_table(&directory.join("clips.csv"), &CLIP_COLUMNS, &[])?;
        let mut clip_count = 0;
        let mut clips = reader.reject_totals("clip_id", "size_bytes").map_rows(|row| {
            let clip = parse_clip(row, &scenario)?;
            if !parser.clip_indexes.insert_id(&clip.id, clip_count) {
                return Err(row.make_error(format!("clip_id {:?} appears twice", clip.id)));
            }
            clip_count += 1;
            if clip_count > xorcast_proto::MAX_CLIP_COUNT {
                return Err(row.make_error(format!("the limit is {} clips", xorcast_proto::MAX_CLIP_COUNT)));
            }
            Ok(clip)
        })?;
        let mut phone_labels = PhoneLabels::default();
        let reader = open_table(&directory.join("phones.csv"), &PHONE_COLUMNS, &OPTIONAL_PHONE_COLUMNS)?;
        let phones = reader.map_rows(|row| {
            let phone = parse_phone(row, &scenario)?;
            let text = row.get_text("phone_id");
            if parser.phone_indexes.insert(phone.id, parser.phone_indexes.len()).is_some() {
                let label = phone_labels.get_label(phone.id);
                return Err(row.make_error(format!(
                    "phone_id {text} is not unique: the earlier ID {label} has the same 64 bits"
                )));
            }
            phone_labels.insert_label(phone.id, text);
            Ok(phone)
        })?;
        for (file_name, row_count) in [("clips.csv", clips.len()), ("phones.csv", phones.len())] {
            if row_count == 0 {
                return Err(WorkloadError::from_read(&directory.join(file_name), "the file has no rows"));
            }
        }
        let (mut previous_s, mut are_clip_ids_exact) = (f64::NEG_INFINITY, true);
        let mut process_states: Vec<_> = phones.iter().map(ProcessState::new).collect();
        let events_path = directory.join("events.csv");
        let events = open_table(&events_path, &EVENT_COLUMNS, &[])?.map_rows(|row| {
            let event = parser.parse_row(row).map_err(|error| parser.append_unknown_ids(&events_path, error))?;
            if event.time_s < previous_s {
                return Err(row.make_error(format!("time_s {} follows {previous_s}; sort by time_s", event.time_s)));
            }
            previous_s = event.time_s;
            let clip_id = row.get_untrimmed_text("clip_id");
            are_clip_ids_exact &= parser.clip_indexes.find_index(clip_id).is_none_or(|clip| clips[clip].id == clip_id);
            if let Some(phone) = event.kind.get_phone() {
                let make_error = |cause| row.make_error(format!("phone_id {}: {cause}", row.get_text("phone_id")));
                process_states[phone].validate_event(event.kind).map_err(make_error)?;
                process_states[phone].apply_event(event.kind);
            }
            Ok(event)
        })?;
        // If the two files spell an ID differently, its spaces and its Unicode form are formatting, not content.
        if !are_clip_ids_exact {
            for (index, clip) in clips.iter_mut().enumerate() {
                let id = normalize_id(&clip.id);
                if parser.clip_indexes.find_index(&id) == Some(index) {
                    clip.id = id;
                }
            }
        }
        let parse_cell_forecast = |row: &Row| {
            let clip_id = row.get_untrimmed_text("clip_id");
            let clip = parser.clip_indexes.find_index(clip_id).map(|index| &clips[index]);
            let cause = || format!("clip_id is {clip_id:?}; expected a clip that is published before placement");
            let clip = clip.filter(|clip| clip.published_at_s.is_none()).ok_or_else(|| row.make_error(cause()))?;
            let cell = CellId(parse_index(row, "cell", scenario.cell_count)?);
            Ok((cell, clip.id.clone(), parse_in_range(row, "forecast_weight", 0.0, 1e30)?))
        };
        let cell_forecasts = match directory.join(CELL_FORECAST_FILE) {
            path if path.exists() => open_table(&path, &CELL_FORECAST_COLUMNS, &[])?.map_rows(parse_cell_forecast)?,
            _ => Vec::new(),
        };
        Self { scenario, clips, cell_forecasts, phones, phone_labels, events, scale: 1, overrides: overrides.to_vec() }
            .apply_scale(scale)
    }

    /// Writes the files, with the sizes and rates that `self` has now. Creates `directory` if necessary.
    pub fn save(&self, directory: &Path) -> Result<(), WorkloadError> {
        std::fs::create_dir_all(directory).map_err(|error| WorkloadError::from_write(directory, error))?;
        let path = directory.join("scenario.toml");
        let text = toml::to_string(&self.scenario).map_err(|error| WorkloadError::from_write(&path, error))?;
        std::fs::write(&path, text).map_err(|error| WorkloadError::from_write(&path, error))?;
        let clips =
            self.clips.iter().map(|clip| (&clip.id, clip.size_bytes, clip.forecast_weight, clip.published_at_s));
        write_table(&directory.join("clips.csv"), &CLIP_COLUMNS, clips)?;
        let path = directory.join(CELL_FORECAST_FILE);
        if !self.cell_forecasts.is_empty() || path.exists() {
            write_table(&path, &CELL_FORECAST_COLUMNS, self.cell_forecasts.iter())?;
        }
        let is_used = |&index: &usize| self.phones.iter().any(|phone| list_optional_fields(phone)[index].is_some());
        let used_indexes: Vec<_> = (0..OPTIONAL_PHONE_COLUMNS.len()).filter(is_used).collect();
        let phones = self.phones.iter().map(|phone| {
            let label = self.phone_labels.get_label(phone.id);
            let Phone { ticket_cell, storage_bytes, fill_fraction, cell, is_sharing, .. } = *phone;
            (
                label,
                ticket_cell,
                storage_bytes,
                fill_fraction,
                cell,
                is_sharing,
                Vec::from_iter(used_indexes.iter().map(|&index| list_optional_fields(phone)[index].take())),
            )
        });
        let used_columns = used_indexes.iter().map(|&index| OPTIONAL_PHONE_COLUMNS[index]);
        let phone_columns: Vec<_> = PHONE_COLUMNS.into_iter().chain(used_columns).collect();
        write_table(&directory.join("phones.csv"), &phone_columns, phones)?;
        write_table(
            &directory.join("events.csv"),
            &EVENT_COLUMNS,
            self.events.iter().map(|event| event.format_row(self)),
        )
    }
}

/// Returns the fields of [`OPTIONAL_PHONE_COLUMNS`] that differ from their defaults.
fn list_optional_fields(phone: &Phone) -> [Option<String>; OPTIONAL_PHONE_COLUMNS.len()] {
    let [decode_mb_s, link_mbit_s, link_rtt_ms] = [phone.decode_mb_s, phone.link_mbit_s, phone.link_rtt_ms]
        .map(|number| number.map(|number| format!("{number:?}")));
    let channel = phone.channel.map(|channel| channel.to_string());
    [decode_mb_s, link_mbit_s, link_rtt_ms, channel, (!phone.reports_channel).then(|| false.to_string())]
}

/// Logs a warning for each column that is in neither list.
fn open_table(path: &Path, required_columns: &[&str], optional_columns: &[&str]) -> Result<CsvReader<File>, CsvError> {
    let (reader, known_columns) =
        (CsvReader::open(path, required_columns)?, [required_columns, optional_columns].concat());
    for column in reader.list_columns().filter(|column| !known_columns.contains(column)) {
        let known_names = known_columns.join(", ");
        tracing::warn!(
            "{}: the unknown column {column:?} has no effect; expected one of {known_names}",
            path.display()
        );
    }
    Ok(reader)
}

fn write_table(
    path: &Path,
    columns: &[&str],
    mut rows: impl Iterator<Item = impl serde::Serialize>,
) -> Result<(), WorkloadError> {
    let mut write_rows = || -> csv::Result<()> {
        let mut writer = csv::Writer::from_path(path)?;
        writer.write_record(columns)?;
        rows.try_for_each(|row| writer.serialize(row))?;
        Ok(writer.flush()?)
    };
    write_rows().map_err(|error| WorkloadError::from_write(path, error))
}

fn parse_clip(row: &Row, scenario: &Scenario) -> Result<Clip, CsvError> {
    let id = row.get_untrimmed_text("clip_id").to_owned();
    if id.trim().is_empty() || id.contains(char::is_control) {
        return Err(row.make_error(format!("clip_id is {id:?}; expected non-empty text without control characters")));
    }
    // Result files repeat the ID verbatim, because programs join them with the workload by it.
    if xorcast_csv::is_formula(&id) {
        return Err(row.make_error(format!("clip_id is {id:?}, which a spreadsheet evaluates; prefix an apostrophe")));
    }
    xorcast_proto::validate_clip_id(&id).map_err(|error| row.make_error(format!("clip_id is {id:?}: {error}")))?;
    let size_bytes = row.parse_field("size_bytes")?;
    Ok(Clip {
        id,
        size_bytes,
        duration_s: scenario.compute_duration_s(size_bytes),
        forecast_weight: parse_in_range(row, "forecast_weight", 0.0, 1e30)?,
        published_at_s: parse_optional(row, "published_at_s", (-MAX_TIME_S, MAX_TIME_S))?,
    })
}

fn parse_phone(row: &Row, scenario: &Scenario) -> Result<Phone, CsvError> {
    Ok(Phone {
        id: row.parse_field::<ParsedPhoneId>("phone_id")?.0,
        ticket_cell: CellId(parse_index(row, "ticket_cell", scenario.cell_count)?),
        storage_bytes: row.parse_field("storage_bytes")?,
        fill_fraction: parse_in_range(row, "fill_fraction", 0.0, 1.0)?,
        cell: parse_cell(row, "cell", scenario)?,
        is_sharing: row.parse_field("sharing")?,
        decode_mb_s: parse_optional(row, "decode_mb_s", DECODE_MB_S_RANGE)?,
        link_mbit_s: parse_optional(row, "link_mbit_s", LINK_MBIT_S_RANGE)?,
        link_rtt_ms: parse_optional(row, "link_rtt_ms", LINK_RTT_MS_RANGE)?,
        channel: parse_channel(row, "channel")?,
        reports_channel: row.get_text("reports_channel").is_empty() || row.parse_field("reports_channel")?,
    })
}
