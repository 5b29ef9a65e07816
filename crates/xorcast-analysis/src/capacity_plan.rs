//! Capacity planning: the served and played shares of one typical cell, with one of the venue's parameters varied at a time.
//!
//! A plan reads only what the operator knows before the match. It draws requests from the forecast, and the simulated
//! cell gets its phones' share of the origin cap.

use rayon::prelude::*;
use serde::Serialize;
use xorcast_proto::Scheme;
use xorcast_sim::{SimulationError, SimulationOptions, simulate_without_files};
use xorcast_workload::{GeneratorOptions, Workload, WorkloadError};

use crate::sample::{build_sample_options, generate_sample};

/// The served share for which a plan finds the bus rate.
pub const TARGET_SERVED_SHARE: f64 = 0.99;
/// The search for that rate ends at this multiple of the venue's rate.
pub const MAX_BUS_RATE_FACTOR: f64 = 64.0;
/// The search ends when the rates that miss and reach the target are within this ratio.
const BUS_RATE_PRECISION: f64 = 1.03;

/// A parameter that a plan varies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Parameter {
    BusMbitS,
    /// The crowd is divided into more or fewer cells, each with the venue's bus rate.
    PhonesPerCell,
    StorageMb,
    /// Actual refusals. The placement still assumes the forecast.
    RefusalPercent,
}

/// A value for each of [`Parameter::ALL`].
type Settings = [f64; 4];

impl Parameter {
    pub const ALL: [Self; 4] = [Self::BusMbitS, Self::PhonesPerCell, Self::StorageMb, Self::RefusalPercent];

    /// Returns the ascending values to simulate, which include `venue_value`.
    fn list_values(self, venue_value: f64) -> Vec<f64> {
        let mut values = match self {
            Self::BusMbitS => [0.0625, 0.25, 0.5, 1.0, 1.5, 2.0].map(|factor| factor * venue_value).to_vec(),
            Self::PhonesPerCell => [0.25, 0.5, 1.0, 2.0].map(|factor| (factor * venue_value).ceil()).to_vec(),
            Self::StorageMb => [0.25, 0.5, 1.0, 2.0].map(|factor| factor * venue_value).to_vec(),
            Self::RefusalPercent => vec![0.0, 60.0, 75.0, 90.0, venue_value],
        };
        values.sort_by(f64::total_cmp);
        values.dedup();
        values
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SweepRow {
    pub value: f64,
    /// One for each scheme of the plan.
    pub served_shares: Vec<f64>,
    /// Like `served_shares`, in either rendition.
    pub played_shares: Vec<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Sweep {
    pub parameter: Parameter,
    pub venue_value: f64,
    pub rows: Vec<SweepRow>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct CapacityPlan {
    pub schemes: Vec<Scheme>,
    /// One for each of [`Parameter::ALL`].
    pub sweeps: Vec<Sweep>,
    /// For each scheme, the lowest simulated bus rate that reaches [`TARGET_SERVED_SHARE`], if any.
    pub required_bus_mbit_s: Vec<Option<f64>>,
}

pub struct CapacityPlanner<'a> {
    /// The venue at full scale. Its events are not read.
    pub venue: &'a Workload,
    pub schemes: &'a [Scheme],
    /// The scale of the simulations.
    pub scale: u64,
    /// Simulated bursts per figure.
    pub burst_count: u32,
    /// The share of phones that arrive with a uniformly drawn part of their assignment. The scenario's `warm_up_s`
    /// lets the sharing ones complete it.
    pub partial_fill_share: f64,
    /// Called after each simulation.
    pub report_progress: &'a (dyn Fn() + Sync),
}

impl CapacityPlanner<'_> {
    pub fn compute_plan(&self) -> Result<CapacityPlan, SimulationError> {
        let parameters = self.venue.get_venue_parameters(Scheme::default());
        let venue_settings = [
            parameters.bus_mbit_s,
            parameters.phones_per_cell.into(),
            parameters.typical_quota_bytes as f64 / 1e6,
            parameters.forecast_refusal_share * 100.0,
        ];
        let list_settings = |parameter: Parameter| {
            let values = parameter.list_values(venue_settings[parameter as usize]).into_iter();
            values.map(move |value| replace_setting(venue_settings, parameter, value))
        };
        let mut distinct_settings = vec![venue_settings];
        distinct_settings
            .extend(Parameter::ALL.into_iter().flat_map(list_settings).filter(|&settings| settings != venue_settings));
        let simulate_schemes = |&settings: &Settings| -> Result<(Vec<f64>, Vec<f64>), SimulationError> {
            self.schemes.par_iter().map(|&scheme| self.measure_shares(scheme, settings)).collect()
        };
        let results: Vec<_> = distinct_settings.par_iter().map(simulate_schemes).collect::<Result<_, _>>()?;
        let sweeps = Parameter::ALL.map(|parameter| {
            let build_row = |settings: Settings| {
                let index = distinct_settings.iter().position(|&other| other == settings)?;
                let (served_shares, played_shares) = results[index].clone();
                Some(SweepRow { value: settings[parameter as usize], served_shares, played_shares })
            };
            let rows = list_settings(parameter).filter_map(build_row).collect();
            Sweep { parameter, venue_value: venue_settings[parameter as usize], rows }
        });
        let find_rate =
            |scheme_index| self.find_required_rate(scheme_index, venue_settings, &sweeps[Parameter::BusMbitS as usize]);
        let required_bus_mbit_s = (0..self.schemes.len()).into_par_iter().map(find_rate).collect::<Result<_, _>>()?;
        Ok(CapacityPlan { schemes: self.schemes.to_vec(), sweeps: sweeps.to_vec(), required_bus_mbit_s })
    }

    /// Doubles the rate until it reaches the target, and then bisects.
    fn find_required_rate(
        &self,
        scheme_index: usize,
        settings: Settings,
        sweep: &Sweep,
    ) -> Result<Option<f64>, SimulationError> {
        let missed_count =
            sweep.rows.iter().take_while(|row| row.served_shares[scheme_index] < TARGET_SERVED_SHARE).count();
        let mut high = sweep.rows.get(missed_count).map(|row| row.value);
        let mut low = sweep.rows[missed_count.saturating_sub(1)].value;
        while high.map_or(low < MAX_BUS_RATE_FACTOR * sweep.venue_value, |high| high > low * BUS_RATE_PRECISION) {
            let rate = high.map_or(2.0 * low, |high| (low * high).sqrt());
            let settings = replace_setting(settings, Parameter::BusMbitS, rate);
            if self.measure_shares(self.schemes[scheme_index], settings)?.0 < TARGET_SERVED_SHARE {
                low = rate;
            } else {
                high = Some(rate);
            }
        }
        Ok(high)
    }

    /// Returns the served share and the played share.
    fn measure_shares(&self, scheme: Scheme, settings: Settings) -> Result<(f64, f64), SimulationError> {
        let simulate_burst = |burst_index: u32| {
            let workload = self.generate_cell(settings, self.venue.scenario.seed ^ u64::from(burst_index))?;
            let report = simulate_without_files(&workload, &SimulationOptions { scheme, ..Default::default() })?;
            (self.report_progress)();
            Ok((report.figures.served_share, report.figures.played_share))
        };
        let (served, played): (Vec<f64>, Vec<f64>) =
            (0..self.burst_count).into_par_iter().map(simulate_burst).collect::<Result<_, SimulationError>>()?;
        let get_mean = |shares: Vec<f64>| shares.iter().sum::<f64>() / f64::from(self.burst_count);
        Ok((get_mean(served), get_mean(played)))
    }

    fn generate_cell(&self, settings: Settings, seed: u64) -> Result<Workload, WorkloadError> {
        let [bus_mbit_s, phone_count, storage_mb, refusal_percent] = settings;
        let options = GeneratorOptions {
            bus_mbit_s,
            storage_mb,
            refusal_share: refusal_percent / 100.0,
            partial_fill_share: self.partial_fill_share,
            ..build_sample_options(self.venue, seed, 1, phone_count as u32)
        };
        generate_sample(self.venue, &options)?.apply_scale(self.scale)
    }
}

fn replace_setting(mut settings: Settings, parameter: Parameter, value: f64) -> Settings {
    settings[parameter as usize] = value;
    settings
}
