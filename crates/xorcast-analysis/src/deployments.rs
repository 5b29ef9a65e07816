//! Compares what a venue can install: nothing but its Wi-Fi, an origin inside the venue, or a broadcast radio.

use rayon::prelude::*;
use serde::Serialize;
use xorcast_proto::Scheme;
use xorcast_sim::{SimulationError, SimulationOptions, simulate_without_files};
use xorcast_workload::{Figures, GeneratorOptions, Workload};

use crate::sample::{build_sample_options, generate_sample};

/// A sample has at least this many phones. With fewer, the origin's share would carry only one or two originals at a time.
const MIN_SAMPLE_PHONE_COUNT: u32 = 2000;
/// From this many cells on, a sample reserves for an outage as the venue does. It has them if they have at most
/// [`MAX_SAMPLE_PHONE_COUNT`] phones. The reserve costs larger cells about a point.
const OUTAGE_CELL_COUNT: u32 = 20;
const MAX_SAMPLE_PHONE_COUNT: u32 = 4000;
/// An origin in the venue has this multiple of the channels' total rate, so that admission's reserves leave all of that.
const VENUE_ORIGIN_FACTOR: f64 = 2.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Deployment {
    /// The venue's channels and origin cap, without a radio.
    WifiAlone,
    /// An origin that only the channels limit, without a radio.
    VenueOrigin,
    /// The venue's channels and origin cap, and a radio in every cell.
    BroadcastRadio,
}

/// Means over the simulated bursts. Shares are of all requests.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct DeploymentResult {
    pub deployment: Deployment,
    pub origin_mbit_s: f64,
    pub bus_mbit_s: f64,
    /// In either rendition.
    pub played_share: f64,
    /// In the original.
    pub served_share: f64,
    /// Played with a startup time of at most 1 s.
    pub started_share: f64,
    pub startup_p99_s: f64,
    /// XORs have carried most of the transmitted bytes.
    pub coded_share: f64,
    /// What the origins send to the whole venue in one burst.
    pub origin_sent_bytes: f64,
}

pub struct DeploymentComparison<'a> {
    /// The venue at full scale, with channels. Its events and its bus rate are not read.
    pub venue: &'a Workload,
    /// The rate of each cell's radio in [`Deployment::BroadcastRadio`].
    pub bus_mbit_s: f64,
    pub scale: u64,
    pub burst_count: u32,
    /// See [`crate::CapacityPlanner::partial_fill_share`].
    pub partial_fill_share: f64,
    /// Called after each simulation.
    pub report_progress: &'a (dyn Fn() + Sync),
}

impl DeploymentComparison<'_> {
    pub fn compare_deployments(&self) -> Result<Vec<DeploymentResult>, SimulationError> {
        let deployments = [Deployment::WifiAlone, Deployment::VenueOrigin, Deployment::BroadcastRadio];
        deployments.into_par_iter().map(|deployment| self.measure_deployment(deployment)).collect()
    }

    /// Returns the whole venue as `deployment` equips it.
    pub fn equip_venue(&self, deployment: Deployment) -> Workload {
        let mut venue = self.venue.clone();
        venue.scenario.bus_mbit_s = if deployment == Deployment::BroadcastRadio { self.bus_mbit_s } else { 0.0 };
        if deployment == Deployment::VenueOrigin {
            let parameters = venue.get_venue_parameters(Scheme::default());
            let channel_count = (venue.phones.len() as f64 / f64::from(parameters.phones_per_channel)).ceil();
            venue.scenario.origin_mbit_s =
                parameters.origin_mbit_s.max(VENUE_ORIGIN_FACTOR * channel_count * parameters.channel_mbit_s);
        }
        venue
    }

    fn measure_deployment(&self, deployment: Deployment) -> Result<DeploymentResult, SimulationError> {
        let venue = self.equip_venue(deployment);
        let cell_size = venue.get_venue_parameters(Scheme::default()).phones_per_cell.max(1);
        let needs_outage_reserve =
            venue.scenario.bus_mbit_s > 0.0 && OUTAGE_CELL_COUNT * cell_size <= MAX_SAMPLE_PHONE_COUNT;
        let min_cell_count = if needs_outage_reserve { OUTAGE_CELL_COUNT } else { 1 };
        let cell_count = MIN_SAMPLE_PHONE_COUNT.div_ceil(cell_size).max(min_cell_count).min(venue.scenario.cell_count);
        let simulate_burst = |burst_index: u32| {
            let options =
                build_sample_options(&venue, venue.scenario.seed ^ u64::from(burst_index), cell_count, cell_size);
            let options = GeneratorOptions { partial_fill_share: self.partial_fill_share, ..options };
            let sample = generate_sample(&venue, &options)?.apply_scale(self.scale)?;
            let report = simulate_without_files(&sample, &SimulationOptions::default())?;
            (self.report_progress)();
            Ok(report.figures)
        };
        let bursts: Vec<Figures> =
            (0..self.burst_count).into_par_iter().map(simulate_burst).collect::<Result<_, SimulationError>>()?;
        let compute_mean =
            |get_value: fn(&Figures) -> f64| bursts.iter().map(get_value).sum::<f64>() / bursts.len() as f64;
        let venue_factor = self.scale as f64 * venue.phones.len() as f64 / f64::from(cell_count * cell_size);
        Ok(DeploymentResult {
            deployment,
            origin_mbit_s: venue.scenario.origin_mbit_s,
            bus_mbit_s: venue.scenario.bus_mbit_s,
            played_share: compute_mean(|figures| figures.played_share),
            served_share: compute_mean(|figures| figures.served_share),
            started_share: compute_mean(|figures| figures.started_share),
            startup_p99_s: compute_mean(|figures| figures.startup_p99_s),
            coded_share: compute_mean(|figures| figures.coded_share),
            origin_sent_bytes: venue_factor * compute_mean(|figures| figures.origin_sent_bytes as f64),
        })
    }
}
