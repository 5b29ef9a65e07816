//! The CSV files of a result directory. Sizes are scaled bytes; times are seconds from the start of halftime.

use std::fs::File;
use std::marker::PhantomData;
use std::path::{Path, PathBuf};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize};
use xorcast_csv::CsvReader;
use xorcast_proto::{CellId, PhoneId, RefusalReason, Rendition, SourceBytes};

use crate::phone_labels::deserialize_phone_id;
use crate::{PhoneLabels, WorkloadError};

/// Rates are averaged over consecutive windows of this length.
pub(crate) const RATE_WINDOW_S: f64 = 5.0;

/// The columns that a result file may omit.
const OPTIONAL_COLUMNS: [&str; 3] = ["rendition", "refusal_reason", "applied_at_s"];

/// A row of one result file.
pub trait Record: DeserializeOwned {
    const FILE_NAME: &'static str;
    const COLUMNS: &'static [&'static str];

    /// Returns the fields in the order of `COLUMNS`.
    fn format_row(&self, labels: &PhoneLabels) -> impl Serialize;
}

macro_rules! define_records {
    ($($(#[$attribute:meta])* $name:ident in $file_name:literal {
        $($(#[$field_attribute:meta])* $field:ident: $type:ty $(=> $label_method:ident)?,)*
    })*) => {
        $(
            $(#[$attribute])*
            #[derive(Clone, Debug, Default, PartialEq, Deserialize)]
            pub struct $name {
                $($(#[$field_attribute])* pub $field: $type,)*
            }

            impl Record for $name {
                const FILE_NAME: &'static str = $file_name;
                const COLUMNS: &'static [&'static str] = &[$(stringify!($field)),*];

                fn format_row(&self, _labels: &PhoneLabels) -> impl Serialize {
                    $(let $field = &self.$field; $(let $field = _labels.$label_method(*$field);)?)*
                    ($($field,)*)
                }
            }
        )*

        const RECORD_FILE_NAMES: &[&str] = &[$($file_name),*];
    };
}

define_records! {
    /// A published clip version, recorded by the publisher.
    VersionRecord in "versions.csv" {
        clip_id: String,
        /// Counted from 1.
        version: u32,
        size_bytes: u64,
        /// BLAKE3, in hexadecimal.
        hash: String,
        /// When the publish call returned; `None` for a version published before placement.
        published_at_s: Option<f64>,
        #[serde(default, deserialize_with = "deserialize_rendition")]
        rendition: Rendition,
    }

    /// The result of one `request` event, recorded by the client. Rows are in the order of events.csv.
    RequestRecord in "requests.csv" {
        #[serde(deserialize_with = "deserialize_phone_id")]
        phone_id: PhoneId => get_label,
        clip_id: String,
        outcome: Outcome,
        /// When the client learned of acceptance or refusal.
        decided_at_s: Option<f64>,
        finished_at_s: Option<f64>,
        version: Option<u32>,
        /// The client's own BLAKE3 of the bytes that it received, in hexadecimal.
        hash: Option<String>,
        cache_bytes: Option<u64>,
        origin_bytes: Option<u64>,
        xor_bytes: Option<u64>,
        plain_bytes: Option<u64>,
        #[serde(default, deserialize_with = "deserialize_rendition")]
        rendition: Rendition,
        /// `None` unless the phone has refused the request.
        #[serde(default)]
        refusal_reason: Option<RefusalReason>,
    }

    /// A longer verified prefix of a clip that the client could read. The file is optional, in any order.
    PlaybackRecord in "playback.csv" {
        /// Counts the rows of requests.csv from 0.
        request_index: usize,
        time_s: f64,
        readable_bytes: u64,
    }

    /// What an accepted request or play lacks, sampled by its phone if the workload limits a link or has channels. The
    /// file is optional. Each request's rows are in time order, and those of one sample have the same `time_s`.
    RemainderRecord in "remainders.csv" {
        request_index: usize,
        time_s: f64,
        /// The offset of a play's segment; 0 for all segments of a request.
        offset_bytes: u64,
        missing_bytes: u64,
    }

    /// A `seek` event of an accepted request, recorded by the client. The file is optional, in any order.
    SeekRecord in "seeks.csv" {
        request_index: usize,
        time_s: f64,
        /// The earliest time from which the client could play from the new position without a stall.
        playable_at_s: f64,
    }

    /// Capped origin egress in one whole second. Rows with the same `second` add up.
    OriginRecord in "origin.csv" {
        second: i64,
        sent_bytes: u64,
    }

    /// A frame that went on air, recorded by the bus. The file is optional, and its rows can have any order.
    FrameRecord in "frames.csv" {
        time_s: f64,
        cell: CellId,
        #[serde(deserialize_with = "deserialize_phone_id")]
        sender: PhoneId => get_label,
        /// Includes the header.
        frame_bytes: u32,
        clip_count: u32,
        /// Requesters of the frame's clips that it reached.
        receiver_count: u32,
    }

    /// Counters of one sender's frames within one rate window, recorded by the bus instead of frames.csv.
    TrafficRecord in "traffic.csv" {
        first_frame_s: f64,
        last_frame_s: f64,
        cell: CellId,
        #[serde(deserialize_with = "deserialize_phone_id")]
        sender: PhoneId => get_label,
        sent_bytes: u64,
        max_frame_bytes: u32,
        /// Sum of `frame_bytes` times `receiver_count` over the frames of several clips.
        xor_received_bytes: u64,
        plain_received_bytes: u64,
    }

    /// Frame bytes that one phone sent, recorded by the bus. The file is optional; rows of one phone add up.
    SenderRecord in "senders.csv" {
        #[serde(deserialize_with = "deserialize_phone_id")]
        phone_id: PhoneId => get_label,
        sent_bytes: u64,
    }

    /// An order to transmit, recorded by the planner when it issued it. The file is optional, in any order.
    OrderRecord in "orders.csv" {
        time_s: f64,
        cell: CellId,
        #[serde(deserialize_with = "deserialize_phone_id")]
        phone_id: PhoneId => get_label,
        transmission_count: u32,
    }

    /// When the harness replayed one event of a phone. The file is optional, in any order.
    ReplayRecord in "replay.csv" {
        /// Counts the rows of events.csv from 0.
        event_index: usize,
        #[serde(deserialize_with = "deserialize_phone_id")]
        phone_id: PhoneId => get_label,
        host: String,
        replayed_at_s: f64,
        /// When the harness read the phone's report that an `opt_out` or `opt_in` was on disk.
        confirmed_at_s: Option<f64>,
        /// When the phone's library had that change, recorded by the phone.
        #[serde(default)]
        applied_at_s: Option<f64>,
    }

    /// Frames that left a phone, or its purge of them, recorded by the bus. The file is optional, in any order.
    RadioCommandRecord in "radio_commands.csv" {
        /// When the phone wrote the command to its radio, on the phone's clock.
        sent_at_s: f64,
        received_at_s: f64,
        #[serde(deserialize_with = "deserialize_phone_id")]
        phone_id: PhoneId => get_label,
        command: RadioCommandKind,
        frame_count: u32,
    }

    /// A period in which a host did not run a thread that was ready. The file is optional, in any order.
    StallRecord in "stalls.csv" {
        host: String,
        start_s: f64,
        end_s: f64,
    }

    /// A placement report that the coordinator acknowledged, recorded by the phone. The file is optional.
    PlacementAckRecord in "placement_acks.csv" {
        #[serde(deserialize_with = "deserialize_phone_id")]
        phone_id: PhoneId => get_label,
        sequence: u64,
        /// Pieces of all clips in the phone's reports up to `sequence`: prefix lengths less retractions.
        piece_count: u64,
    }

    /// A phone's placement in the replicated state at the end of the run. Required with placement_acks.csv.
    PlacementStateRecord in "placement_records.csv" {
        #[serde(deserialize_with = "deserialize_phone_id")]
        phone_id: PhoneId => get_label,
        /// The last report that the state has applied.
        sequence: u64,
        piece_count: u64,
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Outcome {
    Completed,
    Refused,
    Cancelled,
    /// The requester itself crashed.
    Interrupted,
    #[default]
    Unfinished,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RadioCommandKind {
    #[default]
    Transmit,
    Purge,
}

fn deserialize_rendition<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Rendition, D::Error> {
    Option::deserialize(deserializer).map(Option::unwrap_or_default)
}

pub(crate) fn get_window_index(time_s: f64) -> i64 {
    (time_s / RATE_WINDOW_S).floor() as i64
}

impl From<&FrameRecord> for TrafficRecord {
    fn from(frame: &FrameRecord) -> Self {
        let mut record =
            Self { first_frame_s: frame.time_s, cell: frame.cell, sender: frame.sender, ..Self::default() };
        record.add_frame(frame);
        record
    }
}

impl TrafficRecord {
    /// Returns whether `frame`, of the same sender, is in this row's cell and rate window.
    pub fn can_include(&self, frame: &FrameRecord) -> bool {
        frame.cell == self.cell && get_window_index(frame.time_s) == get_window_index(self.first_frame_s)
    }

    pub fn add_frame(&mut self, frame: &FrameRecord) {
        self.last_frame_s = frame.time_s;
        self.sent_bytes += u64::from(frame.frame_bytes);
        self.max_frame_bytes = self.max_frame_bytes.max(frame.frame_bytes);
        let received_bytes =
            if frame.clip_count > 1 { &mut self.xor_received_bytes } else { &mut self.plain_received_bytes };
        *received_bytes += u64::from(frame.frame_bytes) * u64::from(frame.receiver_count);
    }
}

impl PlaybackRecord {
    /// `progress` has the `(time_s, readable_bytes)` pairs of each row of requests.csv.
    pub fn from_progress<'a>(progress: impl Iterator<Item = &'a [(f64, u64)]>) -> Vec<Self> {
        let build_rows = |(request_index, pairs): (usize, &'a [(f64, u64)])| {
            pairs.iter().map(move |&(time_s, readable_bytes)| Self { request_index, time_s, readable_bytes })
        };
        progress.enumerate().flat_map(build_rows).collect()
    }
}

impl RequestRecord {
    /// Records the client's comparison of an incomplete play's bytes with the publisher's.
    pub fn record_wrong_prefix(&mut self, is_wrong: bool) {
        self.hash = is_wrong.then(|| "wrong bytes in the readable prefix".to_owned());
    }

    pub fn get_source_bytes(&self) -> SourceBytes {
        let [cache, origin, xor, plain] =
            [self.cache_bytes, self.origin_bytes, self.xor_bytes, self.plain_bytes].map(Option::unwrap_or_default);
        SourceBytes { cache, origin, xor, plain }
    }

    pub fn set_source_bytes(&mut self, bytes: SourceBytes) {
        [self.cache_bytes, self.origin_bytes, self.xor_bytes, self.plain_bytes] =
            [bytes.cache, bytes.origin, bytes.xor, bytes.plain].map(Some);
    }
}

/// Writes one result file row by row.
pub struct RecordWriter<T> {
    path: PathBuf,
    writer: csv::Writer<File>,
    labels: PhoneLabels,
    record_type: PhantomData<T>,
}

impl<T: Record> RecordWriter<T> {
    /// Creates or truncates the file of `T` in `directory`, and writes its header.
    pub fn create(directory: &Path, labels: &PhoneLabels) -> Result<Self, WorkloadError> {
        let path = directory.join(T::FILE_NAME);
        let writer = csv::WriterBuilder::new().has_headers(false).buffer_capacity(1 << 18).from_path(&path);
        let mut writer = writer.map_err(|error| WorkloadError::from_write(&path, error))?;
        writer.write_record(T::COLUMNS).map_err(|error| WorkloadError::from_write(&path, error))?;
        Ok(Self { path, writer, labels: labels.clone(), record_type: PhantomData })
    }

    pub fn write(&mut self, record: &T) -> Result<(), WorkloadError> {
        self.writer
            .serialize(record.format_row(&self.labels))
            .map_err(|error| WorkloadError::from_write(&self.path, error))
    }

    pub fn flush(&mut self) -> Result<(), WorkloadError> {
        self.writer.flush().map_err(|error| WorkloadError::from_write(&self.path, error))
    }
}

/// Creates `directory`, and removes the result files of an earlier run so that a check cannot mix two runs.
pub fn prepare_output_directory(directory: &Path) -> Result<(), WorkloadError> {
    std::fs::create_dir_all(directory).map_err(|error| WorkloadError::from_write(directory, error))?;
    let paths = RECORD_FILE_NAMES.iter().chain(&["report.json", "report.html"]).map(|name| directory.join(name));
    paths
        .filter(|path| path.exists())
        .try_for_each(|path| std::fs::remove_file(&path).map_err(|error| WorkloadError::from_write(&path, error)))
}

/// Writes the whole file of `T` in `directory`.
pub fn write_records<T: Record>(directory: &Path, labels: &PhoneLabels, records: &[T]) -> Result<(), WorkloadError> {
    let mut writer = RecordWriter::create(directory, labels)?;
    records.iter().try_for_each(|record| writer.write(record))?;
    writer.flush()
}

fn open_reader<T: Record>(directory: &Path) -> Result<CsvReader<File>, WorkloadError> {
    let required_columns: Vec<_> =
        T::COLUMNS.iter().copied().filter(|column| !OPTIONAL_COLUMNS.contains(column)).collect();
    Ok(CsvReader::open(&directory.join(T::FILE_NAME), &required_columns)?)
}

/// Reads the whole file of `T` in `directory`.
pub fn read_records<T: Record>(directory: &Path) -> Result<Vec<T>, WorkloadError> {
    Ok(open_reader::<T>(directory)?.map_rows(|row| row.deserialize())?)
}

/// Passes each row of an optional file to `visit`, in constant memory. Returns whether the file exists.
pub fn visit_records<T: Record>(directory: &Path, mut visit: impl FnMut(T)) -> Result<bool, WorkloadError> {
    if !directory.join(T::FILE_NAME).exists() {
        return Ok(false);
    }
    let mut reader = open_reader::<T>(directory)?;
    while let Some(row) = reader.read_row()? {
        visit(row.deserialize()?);
    }
    Ok(true)
}
