//! scenario.toml.

use std::path::Path;

use serde::{Deserialize, Serialize};
use toml::Table;

use crate::error::{WorkloadError, check_range};

/// Limit on every rate.
pub(crate) const MAX_MBIT_S: f64 = 1e9;

const DEFAULTS: &str = "
forecast_request_share = 0.375
forecast_burst_s = 90
forecast_refusal_share = 0.3
tolerated_sharer_loss = 0.67
tolerated_moving_share = 0.1
bus_turnaround_us = 0
origin_count = 1
";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// Seeds clip content and radio loss.
    pub seed: u64,
    pub deadline_s: f64,
    pub cell_count: u32,
    pub coordinator_count: u8,
    /// Origin processes, which share `origin_mbit_s`.
    pub origin_count: u8,
    pub bus_mbit_s: f64,
    pub bus_loss: f64,
    pub bus_loss_burst_frames: f64,
    pub origin_mbit_s: f64,
    pub control_rtt_ms: f64,
    pub forecast_request_share: f64,
    pub forecast_burst_s: f64,
    pub forecast_refusal_share: f64,
    pub tolerated_sharer_loss: f64,
    pub tolerated_moving_share: f64,
    /// Defaults to `cell_count / 20`.
    pub tolerated_cell_outages: Option<u32>,
    pub bus_turnaround_us: f64,
}

impl Scenario {
    /// Reads the file at `path`, then applies `overrides`, each of the form `KEY=VALUE`.
    pub(crate) fn load(path: &Path, overrides: &[String]) -> Result<Self, WorkloadError> {
        let text = std::fs::read_to_string(path).map_err(|error| WorkloadError::from_read(path, error))?;
        let mut table: Table = DEFAULTS.parse().expect("DEFAULTS is valid TOML");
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

    pub(crate) fn validate(&self) -> Result<(), WorkloadError> {
        [
            ("deadline_s", self.deadline_s, 1.0, 3600.0),
            ("cell_count", self.cell_count.into(), 1.0, 4096.0),
            ("coordinator_count", self.coordinator_count.into(), 1.0, 7.0),
            ("origin_count", self.origin_count.into(), 1.0, 64.0),
            ("bus_mbit_s", self.bus_mbit_s, 0.0, MAX_MBIT_S),
            ("bus_loss", self.bus_loss, 0.0, 1.0),
            ("bus_loss_burst_frames", self.bus_loss_burst_frames, 1.0, 1e6),
            ("origin_mbit_s", self.origin_mbit_s, 0.0, MAX_MBIT_S),
            ("control_rtt_ms", self.control_rtt_ms, 0.0, 10_000.0),
            ("forecast_request_share", self.forecast_request_share, 0.0, 100.0),
            ("forecast_burst_s", self.forecast_burst_s, 0.001, 86_400.0),
            ("forecast_refusal_share", self.forecast_refusal_share, 0.0, 1.0),
            ("tolerated_sharer_loss", self.tolerated_sharer_loss, 0.0, 1.0),
            ("tolerated_moving_share", self.tolerated_moving_share, 0.0, 1.0),
            ("tolerated_cell_outages", self.tolerated_cell_outages.unwrap_or(0).into(), 0.0, self.cell_count.into()),
            ("bus_turnaround_us", self.bus_turnaround_us, 0.0, 1e6),
        ]
        .into_iter()
        .try_for_each(|(name, value, minimum, maximum)| check_range(name, value, minimum, maximum))
    }
}
