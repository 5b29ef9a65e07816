//! scenario.toml.

use std::collections::BTreeSet;
use std::path::Path;

use serde::{Deserialize, Serialize};
use toml::Table;
use xorcast_proto::{CellId, VenueParameters, to_bytes_per_second};

use crate::error::{WorkloadError, check_range};

/// Limit on every rate.
pub(crate) const MAX_MBIT_S: f64 = 1e9;

/// Limits on a decoding rate, in MB/s.
pub(crate) const DECODE_MB_S_RANGE: (f64, f64) = (0.001, 1e9);
pub(crate) const LINK_MBIT_S_RANGE: (f64, f64) = (0.001, MAX_MBIT_S);
pub(crate) const LINK_RTT_MS_RANGE: (f64, f64) = (0.0, 60_000.0);
pub(crate) const DEFAULT_CLIP_MBIT_S: f64 = 20.0;
pub(crate) const DEFAULT_SEGMENTED_DELIVERY: bool = true;

/// The venue parameters that a file may omit. They default to the reference venue's.
const OPTIONAL_PARAMETER_PREFIXES: [&str; 3] = ["forecast_", "tolerated_", "bus_turnaround_"];

/// Takes the fields that a scenario shares with [`VenueParameters`].
macro_rules! define_scenario {
    ($($key:ident: $type:ty,)*) => {
        #[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
        #[serde(deny_unknown_fields)]
        pub struct Scenario {
            /// Seeds clip content and radio loss.
            pub seed: u64,
            $(pub $key: $type,)*
            /// Goodput of each Wi-Fi channel; 0 for no limit.
            #[serde(default, skip_serializing_if = "is_zero")]
            pub channel_mbit_s: f64,
            #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
            pub cells_without_radio: BTreeSet<CellId>,
            /// Defaults to `cell_count / 20`.
            pub tolerated_cell_outages: Option<u32>,
            pub coordinator_count: u8,
            /// Origin processes, which share `origin_mbit_s`.
            pub origin_count: u8,
            pub bus_loss_burst_frames: f64,
            /// Playback rate of an original at full scale. `--scale` does not change it.
            #[serde(skip_serializing_if = "is_default_clip_rate")]
            pub clip_mbit_s: f64,
            /// Size of every version's low rendition, relative to the original; 0 for none.
            #[serde(skip_serializing_if = "is_zero")]
            pub low_rendition_ratio: f64,
            /// Unfinished fills may continue from this long before time 0.
            #[serde(skip_serializing_if = "is_zero")]
            pub warm_up_s: f64,
            /// If false, versions are published without a duration, so each is one segment that plays only when complete.
            #[serde(skip_serializing_if = "is_default_delivery")]
            pub segmented_delivery: bool,
            /// Decoding rate of the simulated phones that have none in phones.csv.
            pub decode_mb_s: Option<f64>,
        }

        const PARAMETER_KEYS: &[&str] = &[$(stringify!($key)),*];

        impl Scenario {
            /// Returns the parameters that the scenario states. The others are the reference venue's.
            pub(crate) fn build_parameters(&self) -> VenueParameters {
                VenueParameters {
                    $($key: self.$key,)*
                    channel_mbit_s: self.channel_mbit_s,
                    cells_without_radio: self.cells_without_radio.clone(),
                    tolerated_cell_outages: self.count_tolerated_outages(),
                    ..VenueParameters::reference(1)
                }
            }
        }
    };
}

define_scenario! {
    deadline_s: f64,
    cell_count: u32,
    bus_mbit_s: f64,
    bus_loss: f64,
    bus_turnaround_us: f64,
    origin_mbit_s: f64,
    control_rtt_ms: f64,
    forecast_request_share: f64,
    forecast_burst_s: f64,
    forecast_refusal_share: f64,
    tolerated_sharer_loss: f64,
    tolerated_moving_share: f64,
    tolerated_stall_s: f64,
}

fn is_default_clip_rate(mbit_s: &f64) -> bool {
    *mbit_s == DEFAULT_CLIP_MBIT_S
}

fn is_default_delivery(is_segmented: &bool) -> bool {
    *is_segmented == DEFAULT_SEGMENTED_DELIVERY
}

fn is_zero(value: &f64) -> bool {
    *value == 0.0
}

/// Returns the values of the optional keys.
fn build_defaults() -> Table {
    let mut table = Table::try_from(VenueParameters::reference(1)).expect("the parameters are a TOML table");
    let is_optional = |key: &str| OPTIONAL_PARAMETER_PREFIXES.iter().any(|prefix| key.starts_with(prefix));
    table.retain(|key, _| PARAMETER_KEYS.contains(&key) && is_optional(key));
    let numbers = [("clip_mbit_s", DEFAULT_CLIP_MBIT_S), ("low_rendition_ratio", 0.0), ("warm_up_s", 0.0)];
    table.extend(numbers.map(|(key, value)| (key.to_owned(), value.into())));
    table.insert("origin_count".to_owned(), 1.into());
    table.insert("segmented_delivery".to_owned(), DEFAULT_SEGMENTED_DELIVERY.into());
    table
}

impl Scenario {
    /// Reads the file at `path`, then applies `overrides`, each of the form `KEY=VALUE`.
    pub(crate) fn load(path: &Path, overrides: &[String]) -> Result<Self, WorkloadError> {
        let text = std::fs::read_to_string(path).map_err(|error| WorkloadError::from_read(path, error))?;
        let mut table = build_defaults();
        let mut merge_keys = |text: &str| {
            table.extend(text.parse::<Table>()?.into_iter().map(|(key, value)| (key.to_lowercase(), value)));
            table.clone().try_into::<Self>()
        };
        let mut scenario = merge_keys(&text).map_err(|error| WorkloadError::from_read(path, error))?;
        for text in overrides {
            scenario = merge_keys(text).map_err(|error| WorkloadError::InvalidOverride {
                text: text.clone(),
                cause: error.message().to_owned(),
            })?;
        }
        scenario.validate()?;
        Ok(scenario)
    }

    pub(crate) fn count_tolerated_outages(&self) -> u32 {
        self.tolerated_cell_outages.unwrap_or(self.cell_count / 20)
    }

    /// Returns the playback time of an original that has `size_bytes` at full scale.
    pub(crate) fn compute_duration_s(&self, size_bytes: u64) -> f64 {
        size_bytes as f64 / to_bytes_per_second(1.0) / self.clip_mbit_s
    }

    pub(crate) fn validate(&self) -> Result<(), WorkloadError> {
        let own_ranges = [
            ("coordinator_count", self.coordinator_count.into(), 1.0, 7.0),
            ("origin_count", self.origin_count.into(), 1.0, 64.0),
            ("bus_mbit_s", self.bus_mbit_s, 0.0, MAX_MBIT_S),
            ("bus_loss_burst_frames", self.bus_loss_burst_frames, 1.0, 1e6),
            ("origin_mbit_s", self.origin_mbit_s, 0.0, MAX_MBIT_S),
            ("channel_mbit_s", self.channel_mbit_s, 0.0, MAX_MBIT_S),
            ("clip_mbit_s", self.clip_mbit_s, 0.001, MAX_MBIT_S),
            ("low_rendition_ratio", self.low_rendition_ratio, 0.0, 1.0),
            ("warm_up_s", self.warm_up_s, 0.0, 86_400.0),
            ("decode_mb_s", self.decode_mb_s.unwrap_or(1.0), DECODE_MB_S_RANGE.0, DECODE_MB_S_RANGE.1),
        ];
        (self.build_parameters().list_ranges().into_iter().chain(own_ranges))
            .try_for_each(|(name, value, minimum, maximum)| check_range(name, value, minimum, maximum))
    }
}
