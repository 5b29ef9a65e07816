//! The rows of events.csv.

use std::collections::BTreeSet;
use std::path::Path;

use rustc_hash::FxHashMap;
use xorcast_csv::{CsvError, CsvReader, IdIndex, Row};
use xorcast_proto::{CellId, PhoneId};

use super::fields::{MAX_TIME_S, parse_cell, parse_channel, parse_in_range, parse_index};
use crate::scenario::{LINK_MBIT_S_RANGE, MAX_MBIT_S};
use crate::{Event, EventKind, ParsedPhoneId, PartitionDirection, ReplicaTarget, Scenario, Workload};

pub(crate) const EVENT_COLUMNS: [&str; 6] = ["time_s", "event", "phone_id", "clip_id", "cell", "value"];

impl Event {
    /// Returns the fields in the order of [`EVENT_COLUMNS`].
    pub(crate) fn format_row(&self, workload: &Workload) -> [String; 6] {
        use EventKind::*;
        let format_target = |target| match target {
            ReplicaTarget::Index(index) => Some(index.to_string()),
            ReplicaTarget::Leader => Some("leader".to_owned()),
            ReplicaTarget::Follower => Some("follower".to_owned()),
        };
        let (name, clip, cell, value) = match self.kind {
            Request { clip, .. } => ("request", Some(clip), None, None),
            Play { clip, .. } => ("play", Some(clip), None, None),
            Cancel { clip, .. } => ("cancel", Some(clip), None, None),
            Seek { clip, share, .. } => ("seek", Some(clip), None, Some(share.to_string())),
            Prefetch { clip, .. } => ("prefetch", Some(clip), None, None),
            OptOut { .. } => ("opt_out", None, None, None),
            OptIn { .. } => ("opt_in", None, None, None),
            Move { cell, channel, .. } => ("move", None, Some(cell), channel.map(|channel| channel.to_string())),
            PhoneCrash { .. } => ("phone_crash", None, None, None),
            PhoneRestart { .. } => ("phone_restart", None, None, None),
            PhonePause { .. } => ("phone_pause", None, None, None),
            PhoneResume { .. } => ("phone_resume", None, None, None),
            PhoneCorrupt { share, .. } => ("phone_corrupt", None, None, Some(share.to_string())),
            PhoneMalicious { .. } => ("phone_malicious", None, None, None),
            PhoneLoss { loss, .. } => ("phone_loss", None, None, Some(loss.to_string())),
            LinkRate { mbit_s, .. } => ("link_rate", None, None, Some(mbit_s.to_string())),
            Republish { clip } => ("republish", Some(clip), None, None),
            BusLoss { cell, loss } => ("bus_loss", None, cell, Some(loss.to_string())),
            BusRate { cell, mbit_s } => ("bus_rate", None, cell, Some(mbit_s.to_string())),
            BusPause { cell } => ("bus_pause", None, cell, None),
            BusResume { cell } => ("bus_resume", None, cell, None),
            ChannelRate { mbit_s, .. } => ("channel_rate", None, None, Some(mbit_s.to_string())),
            CoordinatorCrash { target } => ("coordinator_crash", None, None, format_target(target)),
            CoordinatorPause { target } => ("coordinator_pause", None, None, format_target(target)),
            CoordinatorRecover { is_wiped } => ("coordinator_recover", None, None, is_wiped.then(|| "wipe".to_owned())),
            CoordinatorPartition { target, direction } => {
                let name = match direction {
                    PartitionDirection::Both => "coordinator_partition",
                    PartitionDirection::Inbound => "coordinator_partition_inbound",
                    PartitionDirection::Outbound => "coordinator_partition_outbound",
                };
                (name, None, None, format_target(target))
            }
            CoordinatorHeal => ("coordinator_heal", None, None, None),
            OriginCrash { origin } => ("origin_crash", None, None, Some(origin.to_string())),
            OriginRecover => ("origin_recover", None, None, None),
        };
        [
            Some(self.time_s.to_string()),
            Some(name.to_owned()),
            self.kind.get_phone().map(|phone| workload.phone_labels.get_label(workload.phones[phone].id).to_string()),
            clip.map(|clip| workload.clips[clip].id.clone()),
            match self.kind {
                ChannelRate { channel, .. } => channel.map(|channel| channel.to_string()),
                _ => cell.map(|cell| cell.to_string()),
            },
            value,
        ]
        .map(Option::unwrap_or_default)
    }
}

/// Resolves the identifiers in events.csv against the other three files.
/// A file of another workload can have tens of thousands of unknown IDs.
const MAX_LISTED_IDS: usize = 100;

pub(crate) struct EventParser<'a> {
    pub scenario: &'a Scenario,
    pub phone_indexes: FxHashMap<PhoneId, usize>,
    pub clip_indexes: IdIndex,
}

impl EventParser<'_> {
    /// If the file at `path` has several unknown IDs, adds them to `error`, so that one edit can correct them all.
    pub fn append_unknown_ids(&self, path: &Path, mut error: CsvError) -> CsvError {
        let mut unknown_ids = BTreeSet::new();
        _ = CsvReader::open(path, &EVENT_COLUMNS).and_then(|reader| {
            reader.map_rows(|row| {
                let (clip_id, phone_id) = (row.get_untrimmed_text("clip_id"), row.parse_field("phone_id"));
                if !clip_id.trim().is_empty() && self.clip_indexes.find_index(clip_id).is_none() {
                    unknown_ids.insert(format!("clip_id {clip_id:?}"));
                }
                if phone_id.is_ok_and(|ParsedPhoneId(id)| !self.phone_indexes.contains_key(&id)) {
                    unknown_ids.insert(format!("phone_id {}", row.get_text("phone_id")));
                }
                Ok(())
            })
        });
        if let (CsvError::InvalidRow { message, .. }, id_count @ 2..) = (&mut error, unknown_ids.len()) {
            let listed_ids: Vec<_> = unknown_ids.into_iter().take(MAX_LISTED_IDS).collect();
            let ellipsis = if id_count > MAX_LISTED_IDS { ", ..." } else { "" };
            *message += &format!("; the file has {id_count} unknown IDs: {}{ellipsis}", listed_ids.join(", "));
        }
        error
    }

    pub fn parse_row(&self, row: &Row) -> Result<Event, CsvError> {
        use EventKind::*;
        let parse_phone = || {
            let ParsedPhoneId(id) = row.parse_field("phone_id")?;
            let index = self.phone_indexes.get(&id).copied();
            index.ok_or_else(|| row.make_error(format!("phone_id {} is not in phones.csv", row.get_text("phone_id"))))
        };
        let parse_clip = || {
            let id = row.get_untrimmed_text("clip_id");
            let index = self.clip_indexes.find_index(id);
            index.ok_or_else(|| row.make_error(format!("clip_id {id:?} is not in clips.csv")))
        };
        let parse_cells = || parse_cell(row, "cell", self.scenario);
        let parse_share = || parse_in_range(row, "value", 0.0, 1.0);
        let parse_link_rate = || parse_in_range(row, "value", LINK_MBIT_S_RANGE.0, LINK_MBIT_S_RANGE.1);
        let value = row.get_text("value");
        let parse_target = || match value.to_ascii_lowercase().as_str() {
            "leader" => Ok(ReplicaTarget::Leader),
            "follower" => Ok(ReplicaTarget::Follower),
            _ if value.parse::<f64>().is_err() => {
                Err(row.make_error(format!("value is {value:?}; expected a replica index, leader or follower")))
            }
            _ => parse_index(row, "value", self.scenario.coordinator_count.into())
                .map(|index| ReplicaTarget::Index(index as u8)),
        };
        let parse_partition = |direction| parse_target().map(|target| CoordinatorPartition { target, direction });
        let kind = match row.get_text("event").to_ascii_lowercase().as_str() {
            "request" => Request { phone: parse_phone()?, clip: parse_clip()? },
            "play" => Play { phone: parse_phone()?, clip: parse_clip()? },
            "cancel" => Cancel { phone: parse_phone()?, clip: parse_clip()? },
            "seek" => Seek { phone: parse_phone()?, clip: parse_clip()?, share: parse_share()? },
            "prefetch" => Prefetch { phone: parse_phone()?, clip: parse_clip()? },
            "opt_out" => OptOut { phone: parse_phone()? },
            "opt_in" => OptIn { phone: parse_phone()? },
            "move" => Move {
                phone: parse_phone()?,
                cell: CellId(parse_index(row, "cell", self.scenario.cell_count)?),
                channel: parse_channel(row, "value")?,
            },
            "phone_crash" => PhoneCrash { phone: parse_phone()? },
            "phone_restart" => PhoneRestart { phone: parse_phone()? },
            "phone_pause" => PhonePause { phone: parse_phone()? },
            "phone_resume" => PhoneResume { phone: parse_phone()? },
            "phone_corrupt" => PhoneCorrupt { phone: parse_phone()?, share: parse_share()? },
            "phone_malicious" => PhoneMalicious { phone: parse_phone()? },
            "phone_loss" => PhoneLoss { phone: parse_phone()?, loss: parse_share()? },
            "link_rate" => LinkRate { phone: parse_phone()?, mbit_s: parse_link_rate()? },
            "republish" => Republish { clip: parse_clip()? },
            "bus_loss" => BusLoss { cell: parse_cells()?, loss: parse_share()? },
            "bus_rate" => BusRate { cell: parse_cells()?, mbit_s: parse_in_range(row, "value", 0.0, MAX_MBIT_S)? },
            "bus_pause" => BusPause { cell: parse_cells()? },
            "bus_resume" => BusResume { cell: parse_cells()? },
            "channel_rate" => ChannelRate { channel: parse_channel(row, "cell")?, mbit_s: parse_link_rate()? },
            "coordinator_crash" => CoordinatorCrash { target: parse_target()? },
            "coordinator_pause" => CoordinatorPause { target: parse_target()? },
            "coordinator_recover" if value.is_empty() => CoordinatorRecover { is_wiped: false },
            "coordinator_recover" if value.eq_ignore_ascii_case("wipe") => CoordinatorRecover { is_wiped: true },
            "coordinator_recover" => {
                return Err(row.make_error(format!("value is {value:?}; expected wipe or nothing")));
            }
            "coordinator_partition" => parse_partition(PartitionDirection::Both)?,
            "coordinator_partition_inbound" => parse_partition(PartitionDirection::Inbound)?,
            "coordinator_partition_outbound" => parse_partition(PartitionDirection::Outbound)?,
            "coordinator_heal" => CoordinatorHeal,
            "origin_crash" => {
                OriginCrash { origin: parse_index(row, "value", self.scenario.origin_count.into())? as u8 }
            }
            "origin_recover" => OriginRecover,
            name => return Err(row.make_error(format!("unknown event {name:?}"))),
        };
        Ok(Event { time_s: parse_in_range(row, "time_s", -MAX_TIME_S, MAX_TIME_S)?, kind })
    }
}
