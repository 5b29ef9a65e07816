//! A workload directory: reading, validation, scaling and writing.

use std::path::Path;
use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_csv::{CsvError, CsvReader, IdIndex, Row, normalize_id};
use xorcast_proto::{CellId, Geometry, MAX_SOURCE_PIECES, PhoneId, Playback, Rendition, Scheme, VenueParameters};

use crate::error::{WorkloadError, check_range};
use crate::event::{EVENT_COLUMNS, EventParser};
use crate::process_state::ProcessState;
use crate::scenario::DECODE_MB_S_RANGE;
use crate::{Event, EventKind, ParsedPhoneId, PhoneLabels, Scenario};

/// The default of `--scale`.
pub const DEFAULT_SCALE: u64 = 50;
/// Frames do not shrink with the scale. Far above this one, each takes longer than the protocol's timers allow.
const MAX_SCALE: f64 = 5000.0;
/// Limit on the magnitude of every time.
pub(crate) const MAX_TIME_S: f64 = 604_800.0;
const CLIP_COLUMNS: [&str; 4] = ["clip_id", "size_bytes", "forecast_weight", "published_at_s"];
const PHONE_COLUMNS: [&str; 6] = ["phone_id", "ticket_cell", "storage_bytes", "fill_fraction", "cell", "sharing"];
const DECODE_RATE_COLUMN: &str = "decode_mb_s";

/// One match. Sizes, quotas and rates, in events too, have already been divided by `scale`.
#[derive(Clone, Debug, PartialEq)]
pub struct Workload {
    pub scenario: Scenario,
    pub clips: Vec<Clip>,
    pub phones: Vec<Phone>,
    pub phone_labels: PhoneLabels,
    /// Sorted by time.
    pub events: Vec<Event>,
    pub scale: u64,
    /// The `KEY=VALUE` overrides that `scenario` includes.
    pub overrides: Vec<String>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Clip {
    pub id: String,
    /// Size of the original rendition.
    pub size_bytes: u64,
    /// Playback time of both renditions, at any scale.
    pub duration_s: f64,
    pub forecast_weight: f64,
    /// `None` for a clip that is published before placement.
    pub published_at_s: Option<f64>,
}

/// Placement may read only `id`, `ticket_cell` and `storage_bytes`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Phone {
    pub id: PhoneId,
    pub ticket_cell: CellId,
    pub storage_bytes: u64,
    /// Share of its assignment that the phone downloads before time 0.
    pub fill_fraction: f64,
    /// Cell at time 0; `None` for an absent phone.
    pub cell: Option<CellId>,
    pub is_sharing: bool,
    /// Replaces the scenario's `decode_mb_s`.
    pub decode_mb_s: Option<f64>,
}

impl Workload {
    /// Reads and validates `directory`, applies `overrides` (each `KEY=VALUE`), and divides sizes and rates by `scale`.
    pub fn load(directory: &Path, overrides: &[String], scale: u64) -> Result<Self, WorkloadError> {
        let scenario = Scenario::load(&directory.join("scenario.toml"), overrides)?;
        let mut parser =
            EventParser { scenario: &scenario, phone_indexes: FxHashMap::default(), clip_indexes: IdIndex::default() };
        let reader = CsvReader::open(&directory.join("clips.csv"), &CLIP_COLUMNS)?;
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
        let phones = CsvReader::open(&directory.join("phones.csv"), &PHONE_COLUMNS)?.map_rows(|row| {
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
        let events = CsvReader::open(&events_path, &EVENT_COLUMNS)?.map_rows(|row| {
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
        Self { scenario, clips, phones, phone_labels, events, scale: 1, overrides: overrides.to_vec() }
            .apply_scale(scale)
    }

    /// Divides clip sizes (rounding up), quotas and rates by `scale`.
    pub fn apply_scale(mut self, scale: u64) -> Result<Self, WorkloadError> {
        check_range("scale", scale as f64, 1.0, MAX_SCALE)?;
        self.scale *= scale;
        self.scenario.bus_mbit_s /= scale as f64;
        self.scenario.origin_mbit_s /= scale as f64;
        self.clips.iter_mut().for_each(|clip| clip.size_bytes = clip.size_bytes.div_ceil(scale));
        self.phones.iter_mut().for_each(|phone| phone.storage_bytes /= scale);
        let decode_rates = self.phones.iter_mut().map(|phone| &mut phone.decode_mb_s);
        decode_rates.chain([&mut self.scenario.decode_mb_s]).flatten().for_each(|mb_s| *mb_s /= scale as f64);
        for event in &mut self.events {
            if let EventKind::BusRate { mbit_s, .. } = &mut event.kind {
                *mbit_s /= scale as f64;
            }
        }
        let max_clip_bytes = self.choose_geometry().max_clip_bytes() as f64;
        for clip in &self.clips {
            check_range(
                &format!("the scaled size_bytes of {:?}", clip.id),
                clip.size_bytes as f64,
                1.0,
                max_clip_bytes,
            )?;
        }
        Ok(self)
    }

    /// Writes the four files, with the sizes and rates that `self` has now. Creates `directory` if necessary.
    pub fn save(&self, directory: &Path) -> Result<(), WorkloadError> {
        std::fs::create_dir_all(directory).map_err(|error| WorkloadError::from_write(directory, error))?;
        let path = directory.join("scenario.toml");
        let text = toml::to_string(&self.scenario).map_err(|error| WorkloadError::from_write(&path, error))?;
        std::fs::write(&path, text).map_err(|error| WorkloadError::from_write(&path, error))?;
        let clips =
            self.clips.iter().map(|clip| (&clip.id, clip.size_bytes, clip.forecast_weight, clip.published_at_s));
        write_table(&directory.join("clips.csv"), &CLIP_COLUMNS, clips)?;
        let optional_column_count = usize::from(self.phones.iter().any(|phone| phone.decode_mb_s.is_some()));
        let phones = self.phones.iter().map(|phone| {
            let label = self.phone_labels.get_label(phone.id);
            let Phone { ticket_cell, storage_bytes, fill_fraction, cell, is_sharing, decode_mb_s, .. } = *phone;
            (
                label,
                ticket_cell,
                storage_bytes,
                fill_fraction,
                cell,
                is_sharing,
                vec![decode_mb_s; optional_column_count],
            )
        });
        let phone_columns = [&PHONE_COLUMNS, &[DECODE_RATE_COLUMN][..optional_column_count]].concat();
        write_table(&directory.join("phones.csv"), &phone_columns, phones)?;
        write_table(
            &directory.join("events.csv"),
            &EVENT_COLUMNS,
            self.events.iter().map(|event| event.format_row(self)),
        )
    }

    /// Returns what the operator knows before the match. It reads no event and no column that placement may not read.
    pub fn get_venue_parameters(&self, scheme: Scheme) -> VenueParameters {
        let scenario = &self.scenario;
        let mut ticket_counts = vec![0; scenario.cell_count as usize];
        self.phones.iter().for_each(|phone| ticket_counts[phone.ticket_cell.0 as usize] += 1);
        let cell_sizes = self.phones.iter().map(|phone| ticket_counts[phone.ticket_cell.0 as usize]);
        VenueParameters {
            scheme,
            phones_per_cell: compute_median(cell_sizes) as u32,
            typical_quota_bytes: compute_median(self.phones.iter().map(|phone| phone.storage_bytes)),
            geometry: self.choose_geometry(),
            ..scenario.build_parameters()
        }
    }

    /// Returns the earliest of 0, the warm-up's start, and the first event or publication. Uncapped placement ends by then.
    pub fn get_start_time_s(&self) -> f64 {
        let publish_times = self.clips.iter().filter_map(|clip| clip.published_at_s);
        publish_times.chain(self.events.first().map(|event| event.time_s)).fold(0.0 - self.scenario.warm_up_s, f64::min)
    }

    /// Returns the time, the phone index and the clip index of each `request` event, in the order of requests.csv.
    pub fn list_requests(&self) -> impl Iterator<Item = (f64, usize, usize)> {
        self.events.iter().filter_map(|event| match event.kind {
            EventKind::Request { phone, clip } => Some((event.time_s, phone, clip)),
            _ => None,
        })
    }

    /// Returns the renditions of every version, the original first.
    pub fn list_renditions(&self) -> &'static [Rendition] {
        if self.scenario.low_rendition_ratio > 0.0 {
            &[Rendition::Original, Rendition::Low]
        } else {
            &[Rendition::Original]
        }
    }

    /// Returns the size of `rendition` of the clip with index `clip`.
    pub fn get_rendition_size(&self, clip: usize, rendition: Rendition) -> u64 {
        let size_bytes = self.clips[clip].size_bytes;
        match rendition {
            Rendition::Original => size_bytes,
            Rendition::Low => (size_bytes as f64 * self.scenario.low_rendition_ratio).ceil() as u64,
        }
    }

    /// Returns the playback with which `rendition` of the clip with index `clip` is published in `geometry`.
    pub fn build_playback(&self, clip: usize, rendition: Rendition, geometry: Geometry) -> Option<Playback> {
        let duration = Duration::from_secs_f64(self.clips[clip].duration_s).max(Duration::from_micros(1));
        let size_bytes = self.get_rendition_size(clip, rendition);
        self.scenario.segmented_delivery.then(|| Playback::at_constant_rate(geometry, size_bytes, duration))
    }

    /// Returns `byte_count` pseudo-random bytes for `rendition` of `version` of the clip with index `clip`.
    pub fn generate_content(&self, clip: usize, version: u32, rendition: Rendition, byte_count: usize) -> Vec<u8> {
        let original_serial = u64::from(version) * self.clips.len() as u64 + clip as u64;
        let serial = if rendition == Rendition::Low { !original_serial } else { original_serial };
        let mut content = vec![0; byte_count];
        fastrand::Rng::with_seed(fastrand::Rng::with_seed(self.scenario.seed).u64(..) ^ serial).fill(&mut content);
        // The serial keeps the hashes of very short clips distinct.
        content.iter_mut().zip((serial as u32).to_le_bytes()).for_each(|(byte, serial_byte)| *byte = serial_byte);
        content
    }

    /// Sizes pieces for the median clip, or larger if the largest clip would exceed the code's limit.
    fn choose_geometry(&self) -> Geometry {
        let sizes = self.clips.iter().map(|clip| clip.size_bytes);
        let largest_bytes = sizes.clone().max().unwrap_or(0);
        let geometry = Geometry::for_clip_size(compute_median(sizes));
        if largest_bytes <= geometry.max_clip_bytes() {
            return geometry;
        }
        Geometry::for_piece_size(largest_bytes / u64::from(MAX_SOURCE_PIECES / 2))
    }
}

fn compute_median(values: impl Iterator<Item = u64>) -> u64 {
    let mut values: Vec<_> = values.collect();
    values.sort_unstable();
    values.get(values.len() / 2).copied().unwrap_or(0)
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
        decode_mb_s: parse_optional(row, DECODE_RATE_COLUMN, DECODE_MB_S_RANGE)?,
    })
}

pub(crate) fn parse_in_range(row: &Row, column: &str, minimum: f64, maximum: f64) -> Result<f64, CsvError> {
    let value = row.parse_field(column)?;
    check_range(column, value, minimum, maximum).map(|()| value).map_err(|error| row.make_error(error))
}

/// Parses a number in a range, or an empty field.
fn parse_optional(row: &Row, column: &str, (minimum, maximum): (f64, f64)) -> Result<Option<f64>, CsvError> {
    (!row.get_text(column).is_empty()).then(|| parse_in_range(row, column, minimum, maximum)).transpose()
}

/// Parses an integer below `count`.
pub(crate) fn parse_index(row: &Row, column: &str, count: u32) -> Result<u32, CsvError> {
    parse_in_range(row, column, 0.0, f64::from(count) - 1.0).and_then(|_| row.parse_field(column))
}

/// Parses a cell of `scenario`, or an empty field.
pub(crate) fn parse_cell(row: &Row, column: &str, scenario: &Scenario) -> Result<Option<CellId>, CsvError> {
    (!row.get_text(column).is_empty()).then(|| parse_index(row, column, scenario.cell_count).map(CellId)).transpose()
}
