//! One match, its scaling, and what follows from it.

use std::time::Duration;

use rustc_hash::FxHashMap;
use xorcast_proto::{
    CellId, ChannelId, Geometry, MAX_SOURCE_PIECES, PhoneId, Playback, Rendition, Scheme, VenueParameters,
};

use crate::error::{WorkloadError, check_range};
use crate::{Event, EventKind, PhoneLabels, Scenario};

/// The default of `--scale`.
pub const DEFAULT_SCALE: u64 = 50;
/// Frames do not shrink with the scale. Far above this one, each takes longer than the protocol's timers allow.
const MAX_SCALE: f64 = 5000.0;

/// One match. Sizes, quotas and rates, in events too, have already been divided by `scale`.
#[derive(Clone, Debug, PartialEq)]
pub struct Workload {
    pub scenario: Scenario,
    pub clips: Vec<Clip>,
    /// A cell, the ID of a clip that is published before placement, and the clip's forecast weight in that cell.
    pub cell_forecasts: Vec<(CellId, String, f64)>,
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
    /// The highest rate from the origins; `None` for no limit. Only the modelled network may read the two link fields.
    pub link_mbit_s: Option<f64>,
    /// Replaces the scenario's `control_rtt_ms`.
    pub link_rtt_ms: Option<f64>,
    /// Wi-Fi channel at time 0; `None` for a phone on another network.
    pub channel: Option<ChannelId>,
    /// Whether the app can tell the library its channel. The channel limits the phone in either case.
    pub reports_channel: bool,
}

impl Phone {
    /// Returns whether the phone has a rate or a round trip of its own.
    pub fn has_link(&self) -> bool {
        self.link_mbit_s.is_some() || self.link_rtt_ms.is_some()
    }
}

impl Workload {
    /// Divides clip sizes (rounding up), quotas and rates by `scale`.
    pub fn apply_scale(mut self, scale: u64) -> Result<Self, WorkloadError> {
        check_range("scale", scale as f64, 1.0, MAX_SCALE)?;
        self.scale *= scale;
        self.scenario.bus_mbit_s /= scale as f64;
        self.scenario.origin_mbit_s /= scale as f64;
        self.scenario.channel_mbit_s /= scale as f64;
        self.clips.iter_mut().for_each(|clip| clip.size_bytes = clip.size_bytes.div_ceil(scale));
        self.phones.iter_mut().for_each(|phone| phone.storage_bytes /= scale);
        let decode_rates = self.phones.iter_mut().map(|phone| &mut phone.decode_mb_s);
        decode_rates.chain([&mut self.scenario.decode_mb_s]).flatten().for_each(|mb_s| *mb_s /= scale as f64);
        self.phones.iter_mut().flat_map(|phone| &mut phone.link_mbit_s).for_each(|mbit_s| *mbit_s /= scale as f64);
        for event in &mut self.events {
            match &mut event.kind {
                // A venue without a radio does not get one.
                EventKind::BusRate { mbit_s, .. } if self.scenario.bus_mbit_s == 0.0 => *mbit_s = 0.0,
                EventKind::BusRate { mbit_s, .. }
                | EventKind::ChannelRate { mbit_s, .. }
                | EventKind::LinkRate { mbit_s, .. } => *mbit_s /= scale as f64,
                _ => {}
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

    /// Returns what the operator knows before the match. It reads no event and no column that placement may not read.
    pub fn get_venue_parameters(&self, scheme: Scheme) -> VenueParameters {
        let scenario = &self.scenario;
        let mut ticket_counts = vec![0; scenario.cell_count as usize];
        self.phones.iter().for_each(|phone| ticket_counts[phone.ticket_cell.0 as usize] += 1);
        let cell_sizes = self.phones.iter().map(|phone| ticket_counts[phone.ticket_cell.0 as usize]);
        let mut channel_sizes = FxHashMap::default();
        let channels = self.phones.iter().filter_map(|phone| phone.channel).filter(|_| self.has_channels());
        channels.clone().for_each(|channel| *channel_sizes.entry(channel).or_insert(0) += 1);
        let parameters = scenario.build_parameters();
        VenueParameters {
            scheme,
            phones_per_channel: match channel_sizes.is_empty() {
                true => parameters.phones_per_channel,
                false => compute_median(channels.map(|channel| channel_sizes[&channel])) as u32,
            },
            phones_per_cell: compute_median(cell_sizes) as u32,
            typical_quota_bytes: compute_median(self.phones.iter().map(|phone| phone.storage_bytes)),
            geometry: self.choose_geometry(),
            ..parameters
        }
    }

    /// Returns the round trip between the servers and the phone with index `phone`.
    pub fn get_round_trip_s(&self, phone: usize) -> f64 {
        self.phones[phone].link_rtt_ms.unwrap_or(self.scenario.control_rtt_ms) / 1000.0
    }

    /// Returns whether channels limit the phones. Otherwise channels and `channel_rate` events have no effect.
    pub fn has_channels(&self) -> bool {
        self.scenario.channel_mbit_s > 0.0
    }

    /// Returns the earliest of 0, the warm-up's start, and the first event or publication. Uncapped placement ends by then.
    pub fn get_start_time_s(&self) -> f64 {
        let publish_times = self.clips.iter().filter_map(|clip| clip.published_at_s);
        publish_times.chain(self.events.first().map(|event| event.time_s)).fold(0.0 - self.scenario.warm_up_s, f64::min)
    }

    /// Returns the time, the phone index and the clip index of each `request` or `play` event, in the order of requests.csv.
    pub fn list_requests(&self) -> impl Iterator<Item = (f64, usize, usize)> {
        self.events.iter().filter_map(|event| event.kind.get_request().map(|(phone, clip)| (event.time_s, phone, clip)))
    }

    /// Returns the latest time at which a byte of a request or a play is due, if no phone is paused; 0 without any.
    pub fn get_last_deadline_s(&self) -> f64 {
        // The events are visited from the last to the first, so this has each clip's next cancel on each phone.
        let mut cancel_times = FxHashMap::default();
        let deadlines = self.events.iter().rev().filter_map(|&Event { time_s, kind }| match kind {
            EventKind::Request { .. } => Some(time_s + self.scenario.deadline_s),
            EventKind::Play { phone, clip } => {
                let deadline_s = time_s + self.scenario.deadline_s + self.clips[clip].duration_s;
                Some(cancel_times.get(&(phone, clip)).map_or(deadline_s, |&cancel_s| deadline_s.min(cancel_s)))
            }
            EventKind::Cancel { phone, clip } => cancel_times.insert((phone, clip), time_s).and(None),
            _ => None,
        });
        deadlines.reduce(f64::max).unwrap_or(0.0)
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
