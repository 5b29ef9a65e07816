//! The venue's parameters, which every node shares.

use std::collections::BTreeSet;
use std::time::Duration;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::CellId;

const MAX_CELLS: u32 = 4096;
/// The largest symbol: a multiple of 64 that fits a frame with the longest header.
pub const MAX_SYMBOL_BYTES: u32 = 1344;
/// The Reed-Solomon code's limit on source pieces. It limits a clip to this many times the piece size.
pub const MAX_SOURCE_PIECES: u32 = 32_768;
/// Source pieces of a typical clip. More pieces give the XOR search more choices, and cost more planner time.
pub const TYPICAL_SOURCE_PIECES: u64 = 2240;

/// The venue's piece size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Geometry {
    /// Payload bytes of one frame.
    #[n(0)]
    pub symbol_bytes: u32,
    /// Symbols in one piece, which is also the number of stripes in a clip.
    #[n(1)]
    pub stripe_count: u16,
}

impl Geometry {
    /// Returns the geometry that cuts a clip of `typical_clip_bytes` into about [`TYPICAL_SOURCE_PIECES`] pieces.
    pub fn for_clip_size(typical_clip_bytes: u64) -> Self {
        Self::for_piece_size(typical_clip_bytes.div_ceil(TYPICAL_SOURCE_PIECES))
    }

    /// Returns the geometry nearest to `piece_bytes`. Symbols have at least 640 bytes, to bound the header overhead.
    pub fn for_piece_size(piece_bytes: u64) -> Self {
        let max_symbol_bytes = u64::from(MAX_SYMBOL_BYTES);
        let stripe_count = ((piece_bytes + max_symbol_bytes * 3 / 4) / max_symbol_bytes).clamp(1, 1024);
        let symbol_bytes = piece_bytes.div_ceil(stripe_count).next_multiple_of(64).clamp(640, max_symbol_bytes);
        Self { symbol_bytes: symbol_bytes as u32, stripe_count: stripe_count as u16 }
    }

    pub fn piece_bytes(self) -> u64 {
        u64::from(self.symbol_bytes) * u64::from(self.stripe_count)
    }

    pub fn max_clip_bytes(self) -> u64 {
        self.piece_bytes() * u64::from(MAX_SOURCE_PIECES)
    }

    /// Returns the source piece count `k`, or `None` if `clip_bytes` is 0 or above [`Self::max_clip_bytes`].
    pub fn count_source_pieces(self, clip_bytes: u64) -> Option<u32> {
        (1..=self.max_clip_bytes()).contains(&clip_bytes).then(|| clip_bytes.div_ceil(self.piece_bytes()) as u32)
    }
}

/// A combination of placement and delivery. All schemes share the engine, the admission rule and the envelope.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Scheme {
    /// No peers.
    Origin,
    /// Popular clips stored whole; each peer transmission has one receiver.
    Unicast,
    /// Popular clips stored whole; one transmission serves all requesters of a clip.
    Multicast,
    /// Erasure-coded caching with XOR partners from fixed groups of roles.
    Grouped,
    /// Every phone stores independently drawn pieces.
    Random,
    /// Balanced subsets of roles over Reed-Solomon pieces, with XOR partners from the whole cell.
    #[default]
    Coded,
}

impl Scheme {
    pub const ALL: [Self; 6] = [Self::Origin, Self::Unicast, Self::Multicast, Self::Grouped, Self::Random, Self::Coded];

    pub fn as_str(self) -> &'static str {
        match self {
            Self::Origin => "origin",
            Self::Unicast => "unicast",
            Self::Multicast => "multicast",
            Self::Grouped => "grouped",
            Self::Random => "random",
            Self::Coded => "coded",
        }
    }
}

impl std::fmt::Display for Scheme {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.pad(self.as_str())
    }
}

/// The text names no [`Scheme`].
#[derive(Debug, thiserror::Error)]
#[error("unknown scheme {0:?}; expected one of {names}", names = Scheme::ALL.map(Scheme::as_str).join(", "))]
pub struct UnknownScheme(String);

impl std::str::FromStr for Scheme {
    type Err = UnknownScheme;

    fn from_str(text: &str) -> Result<Self, UnknownScheme> {
        let is_named = |scheme: &Self| scheme.as_str().eq_ignore_ascii_case(text);
        Self::ALL.into_iter().find(is_named).ok_or_else(|| UnknownScheme(text.to_owned()))
    }
}

/// What the operator states about the venue. Sizes and rates are the real ones, after any scaling of a workload.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VenueParameters {
    pub scheme: Scheme,
    pub deadline_s: f64,
    pub cell_count: u32,
    /// Ticketed phones in a typical cell.
    pub phones_per_cell: u32,
    /// Cache quota of a typical phone.
    pub typical_quota_bytes: u64,
    /// Rate of each cell's bus, frame headers included; 0 in a venue without a broadcast radio.
    pub bus_mbit_s: f64,
    /// The cells that have only Wi-Fi or a mobile network, in a venue whose other cells have a radio.
    #[serde(default)]
    pub cells_without_radio: BTreeSet<CellId>,
    /// Expected mean frame loss. Planners start from it and then measure.
    pub bus_loss: f64,
    /// Airtime lost at each change of sender.
    pub bus_turnaround_us: f64,
    /// Egress cap of all origins together.
    pub origin_mbit_s: f64,
    /// Goodput of each Wi-Fi channel, which all bytes from the origins to its phones share; 0 ignores channels.
    /// Origins never exceed it, and measure how much of it other traffic leaves.
    #[serde(default)]
    pub channel_mbit_s: f64,
    /// Ticketed phones on a typical channel.
    #[serde(default = "get_default_channel_size")]
    pub phones_per_channel: u32,
    pub control_rtt_ms: f64,
    /// Expected requests per phone in one burst.
    pub forecast_request_share: f64,
    pub forecast_burst_s: f64,
    /// Expected share of phones that do not transmit.
    pub forecast_refusal_share: f64,
    /// Fault envelope: the share of the forecast sharers that can vanish at once in every cell.
    pub tolerated_sharer_loss: f64,
    /// Fault envelope: the number of cells that can lose their radio at once.
    pub tolerated_cell_outages: u32,
    /// Fault envelope: the share of the phones that can move at once, to any cells.
    pub tolerated_moving_share: f64,
    /// Fault envelope: the longest stall of a requester or of a cell's radio.
    #[serde(default = "get_default_stall_s")]
    pub tolerated_stall_s: f64,
    pub geometry: Geometry,
}

fn get_default_stall_s() -> f64 {
    1.5
}

fn get_default_channel_size() -> u32 {
    200
}

impl VenueParameters {
    /// Returns the reference venue with sizes and rates divided by `scale`.
    pub fn reference(scale: u64) -> Self {
        Self {
            scheme: Scheme::Coded,
            deadline_s: 20.0,
            cell_count: 40,
            phones_per_cell: 1000,
            typical_quota_bytes: 1_500_000_000 / scale,
            bus_mbit_s: 1600.0 / scale as f64,
            cells_without_radio: BTreeSet::new(),
            bus_loss: 0.05,
            bus_turnaround_us: 0.0,
            origin_mbit_s: 10_000.0 / scale as f64,
            channel_mbit_s: 0.0,
            phones_per_channel: get_default_channel_size(),
            control_rtt_ms: 40.0,
            forecast_request_share: 0.375,
            forecast_burst_s: 90.0,
            forecast_refusal_share: 0.3,
            tolerated_sharer_loss: 0.67,
            tolerated_cell_outages: 2,
            tolerated_moving_share: 0.1,
            tolerated_stall_s: get_default_stall_s(),
            geometry: Geometry::for_clip_size(150_000_000 / scale),
        }
    }

    /// Lists each numeric key with its value, its minimum and its maximum, except the rates, which a workload scales.
    pub fn list_ranges(&self) -> Vec<(&'static str, f64, f64, f64)> {
        vec![
            ("deadline_s", self.deadline_s, 1.0, 3600.0),
            ("cell_count", self.cell_count.into(), 1.0, MAX_CELLS.into()),
            ("phones_per_cell", self.phones_per_cell.into(), 1.0, 100_000.0),
            ("phones_per_channel", self.phones_per_channel.into(), 1.0, 1e6),
            (
                "cells_without_radio",
                self.cells_without_radio.last().map_or(0, |cell| cell.0).into(),
                0.0,
                self.cell_count.saturating_sub(1).into(),
            ),
            ("typical_quota_bytes", self.typical_quota_bytes as f64, 0.0, 1e13),
            ("bus_loss", self.bus_loss, 0.0, 1.0),
            ("bus_turnaround_us", self.bus_turnaround_us, 0.0, 1e6),
            ("control_rtt_ms", self.control_rtt_ms, 0.0, 10_000.0),
            ("forecast_request_share", self.forecast_request_share, 0.0, 1000.0),
            ("forecast_burst_s", self.forecast_burst_s, 0.001, 86_400.0),
            ("forecast_refusal_share", self.forecast_refusal_share, 0.0, 1.0),
            ("tolerated_sharer_loss", self.tolerated_sharer_loss, 0.0, 1.0),
            ("tolerated_moving_share", self.tolerated_moving_share, 0.0, 1.0),
            ("tolerated_stall_s", self.tolerated_stall_s, 0.0, 5.0),
            ("tolerated_cell_outages", self.tolerated_cell_outages.into(), 0.0, self.cell_count.into()),
            ("geometry.symbol_bytes", self.geometry.symbol_bytes.into(), 64.0, MAX_SYMBOL_BYTES.into()),
            ("geometry.stripe_count", self.geometry.stripe_count.into(), 1.0, 1024.0),
        ]
    }

    /// Returns whether phones of at least one cell send to each other.
    pub fn has_radio(&self) -> bool {
        self.scheme != Scheme::Origin
            && self.bus_mbit_s > 0.0
            && self.cells_without_radio.len() < self.cell_count as usize
    }

    pub fn has_radio_in(&self, cell: CellId) -> bool {
        self.has_radio() && !self.cells_without_radio.contains(&cell)
    }

    /// Returns whether some cells have a radio, and others have none.
    pub fn has_partial_radio(&self) -> bool {
        self.has_radio() && !self.cells_without_radio.is_empty()
    }

    pub fn get_deadline(&self) -> Duration {
        Duration::from_secs_f64(self.deadline_s)
    }

    pub fn control_rtt(&self) -> Duration {
        Duration::from_secs_f64(self.control_rtt_ms / 1000.0)
    }
}

/// Converts Mbit/s to bytes per second.
pub fn to_bytes_per_second(mbit_s: f64) -> f64 {
    mbit_s * 125_000.0
}
