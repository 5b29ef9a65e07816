//! The generator's parameters and presets. Sizes and rates are at full scale.

use fastrand::Rng;

use super::{Fault, FaultKind};
use crate::error::{WorkloadError, check_range};

const MAX_PHONE_COUNT: f64 = 1e6;
const MAX_EVENT_COUNT: f64 = 1e7;
/// An earlier pause would find almost no accepted request.
const MIN_PAUSE_START_S: f64 = 5.0;

#[derive(Clone, Debug, PartialEq, clap::Args)]
pub struct GeneratorOptions {
    /// Seed of every random choice
    #[arg(long)]
    pub seed: u64,
    /// Number of radio cells
    #[arg(long = "cells", help_heading = "Venue")]
    pub cell_count: u32,
    /// Mean number of phones per cell
    #[arg(long, help_heading = "Venue")]
    pub cell_size: u32,
    /// Sigma of the lognormal distribution of cell sizes
    #[arg(long, help_heading = "Venue")]
    pub cell_size_sigma: f64,
    /// Rate of each cell's bus
    #[arg(long, help_heading = "Venue")]
    pub bus_mbit_s: f64,
    /// Origin cap [default: the reference venue's share of the forecast demand, 5%]
    #[arg(long, help_heading = "Venue")]
    pub origin_mbit_s: Option<f64>,
    /// Round trip from a phone to a replica or an origin
    #[arg(long, help_heading = "Venue")]
    pub control_rtt_ms: f64,
    /// Number of clips that are published before placement
    #[arg(long = "clips", help_heading = "Clips")]
    pub clip_count: u32,
    /// Lower limit of the log-uniform clip size
    #[arg(long, help_heading = "Clips")]
    pub min_clip_mb: f64,
    /// Upper limit of the log-uniform clip size
    #[arg(long, help_heading = "Clips")]
    pub max_clip_mb: f64,
    /// Zipf exponent of the true popularity
    #[arg(long = "zipf", alias = "popularity", help_heading = "Clips")]
    pub zipf_exponent: f64,
    /// Sigma of the lognormal error of each forecast weight
    #[arg(long, help_heading = "Clips")]
    pub forecast_error: f64,
    /// Share of requests for six highlights that are published during the first half
    #[arg(long, help_heading = "Clips")]
    pub highlight_share: f64,
    /// Length of the first half, which ends at time 0
    #[arg(long, help_heading = "Clips")]
    pub first_half_s: f64,
    /// Share of requests for one clip that is published 1 s before time 0
    #[arg(long, help_heading = "Clips")]
    pub unplaced_share: f64,
    /// Number of times that a clip, drawn by popularity, is republished during the burst
    #[arg(long, help_heading = "Clips")]
    pub republish_count: u32,
    /// Request count as a multiple of the forecast, which is 0.375 per phone
    #[arg(long, help_heading = "Requests")]
    pub demand: f64,
    /// Length of the burst of requests
    #[arg(long, help_heading = "Requests")]
    pub burst_s: f64,
    /// Distribution of the request times over the burst
    #[arg(long = "arrivals", help_heading = "Requests")]
    pub arrival_shape: ArrivalShape,
    /// Share of requests that come from the phone of the previous request
    #[arg(long, help_heading = "Requests")]
    pub repeat_share: f64,
    /// Share of requests that are cancelled within 10 s
    #[arg(long, help_heading = "Requests")]
    pub cancel_share: f64,
    /// Cache quota of a phone
    #[arg(long, help_heading = "Phones")]
    pub storage_mb: f64,
    /// Share of phones that are opted out at any time; the forecast is 0.3
    #[arg(long = "refusals", help_heading = "Phones")]
    pub refusal_share: f64,
    /// Each ticket cell's refusal share differs from the mean by up to this much
    #[arg(long, help_heading = "Phones")]
    pub refusal_spread: f64,
    /// Share of phones that are not in the venue
    #[arg(long, help_heading = "Phones")]
    pub absent_share: f64,
    /// Share of phones that download a uniformly drawn part of their assignment
    #[arg(long, help_heading = "Phones")]
    pub partial_fill_share: f64,
    /// Share of phones with 10% to 50% of the quota
    #[arg(long, help_heading = "Phones")]
    pub small_cache_share: f64,
    /// Share of phones that move to a concourse cell (one cell in eight) during the burst
    #[arg(long, help_heading = "Phones")]
    pub moving_share: f64,
    /// Share of phones with a frame loss of 20% to 40%
    #[arg(long, help_heading = "Phones")]
    pub lossy_share: f64,
    /// Share of phones that transmit wrong payloads
    #[arg(long, help_heading = "Faults")]
    pub malicious_share: f64,
    /// Share of phones with 10% to 100% of their stored pieces damaged
    #[arg(long, help_heading = "Faults")]
    pub corrupt_share: f64,
    /// Inject a fault, by default at 40% of the burst for 25 s; repeatable
    #[arg(long = "fault", value_name = "KIND[@START_S[+DURATION_S]]", help_heading = "Faults")]
    pub faults: Vec<Fault>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum ArrivalShape {
    Uniform,
    /// The rate falls linearly from twice the mean to 0
    FrontLoaded,
    /// The rate rises linearly to twice the mean in the middle, then falls
    Peaked,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Preset {
    /// 40,000 phones in 40 cells, 600 clips of about 150 MB, 15,000 requests in 90 s
    Reference,
    /// One cell of 200 phones, 120 clips of about 60 MB, 75 requests in 30 s
    Demo,
    /// Reference with front-loaded arrivals, 15% highlights, 10% absent, 30% partial fills and 20% moving
    Realistic,
    /// Reference with uneven cells, clips of 15 to 600 MB, small caches and refusals that differ by cell
    Uneven,
    /// Reference with moving crowds, several requests per phone, cancels, lossy receivers and republished clips
    Churn,
    /// Uneven and churn together, with front-loaded arrivals, absent phones and partial fills
    Mixed,
    /// Reference with 3 times the demand
    Overload,
    /// Reference with 40% of the requests for one unplaced clip
    Unplaced,
    /// Reference with 2% of phones sending wrong payloads and 5% of caches damaged
    Malicious,
    /// A small venue whose traffic mix and faults are drawn from the seed, inside the fault envelope
    Random,
    /// Like random, with further faults beyond the envelope
    RandomExcessive,
    /// Like random, with a phone pause of 1 to 25 s instead of the fault of sharers or cells
    RandomPauses,
}

impl GeneratorOptions {
    const REFERENCE: Self = Self {
        seed: 1,
        cell_count: 40,
        cell_size: 1000,
        cell_size_sigma: 0.0,
        bus_mbit_s: 1600.0,
        origin_mbit_s: None,
        control_rtt_ms: 40.0,
        clip_count: 600,
        min_clip_mb: 135.0,
        max_clip_mb: 166.0,
        zipf_exponent: 0.8,
        forecast_error: 0.0,
        highlight_share: 0.0,
        first_half_s: 2700.0,
        unplaced_share: 0.0,
        republish_count: 0,
        demand: 1.0,
        burst_s: 90.0,
        arrival_shape: ArrivalShape::Uniform,
        repeat_share: 0.0,
        cancel_share: 0.0,
        storage_mb: 1500.0,
        refusal_share: 0.3,
        refusal_spread: 0.0,
        absent_share: 0.0,
        partial_fill_share: 0.0,
        small_cache_share: 0.0,
        moving_share: 0.0,
        lossy_share: 0.0,
        malicious_share: 0.0,
        corrupt_share: 0.0,
        faults: Vec::new(),
    };

    pub fn from_preset(preset: Preset) -> Self {
        Self::from_seeded_preset(preset, Self::REFERENCE.seed)
    }

    pub fn from_seeded_preset(preset: Preset, seed: u64) -> Self {
        Self { seed, ..Self::REFERENCE }.apply_preset(preset)
    }

    fn apply_preset(self, preset: Preset) -> Self {
        match preset {
            Preset::Reference => self,
            Preset::Demo => Self {
                cell_count: 1,
                cell_size: 200,
                clip_count: 120,
                min_clip_mb: 54.0,
                max_clip_mb: 65.0,
                storage_mb: 600.0,
                burst_s: 30.0,
                bus_mbit_s: 384.0,
                ..self
            },
            Preset::Realistic => Self {
                arrival_shape: ArrivalShape::FrontLoaded,
                highlight_share: 0.15,
                absent_share: 0.1,
                partial_fill_share: 0.3,
                moving_share: 0.2,
                ..self
            },
            Preset::Uneven => Self {
                cell_size_sigma: 0.5,
                min_clip_mb: 15.0,
                max_clip_mb: 600.0,
                small_cache_share: 0.2,
                refusal_spread: 0.25,
                ..self
            },
            Preset::Churn => Self {
                moving_share: 0.2,
                repeat_share: 0.15,
                cancel_share: 0.1,
                lossy_share: 0.02,
                republish_count: 4,
                ..self
            },
            Preset::Mixed => Self {
                highlight_share: 0.0,
                ..[Preset::Realistic, Preset::Uneven, Preset::Churn].into_iter().fold(self, Self::apply_preset)
            },
            Preset::Overload => Self { demand: 3.0, ..self },
            Preset::Unplaced => Self { unplaced_share: 0.4, ..self },
            Preset::Malicious => Self { malicious_share: 0.02, corrupt_share: 0.05, ..self },
            Preset::Random | Preset::RandomExcessive => Self::draw_fault_schedule(self.seed, preset == Preset::Random),
            Preset::RandomPauses => {
                let mut options = self.apply_preset(Preset::Random);
                for fault in options.faults.iter_mut().filter(|fault| FaultKind::PEER_FAULTS.contains(&fault.kind)) {
                    fault.kind = FaultKind::PhonePause;
                    fault.start_s = fault.start_s.map(|start_s| start_s + MIN_PAUSE_START_S);
                }
                options
            }
        }
    }

    /// Returns a small overloaded venue with a traffic mix and a fault schedule drawn from `seed`.
    pub fn draw_fault_schedule(seed: u64, is_inside_envelope: bool) -> Self {
        let mut rng = Rng::with_seed(!seed);
        let mut draw_share = |limit: f64| if rng.u8(..3) == 0 { rng.f64() * limit } else { 0.0 };
        let mut options = Self {
            seed,
            cell_size: 150,
            cell_size_sigma: draw_share(0.5),
            clip_count: 60,
            min_clip_mb: 20.0 - draw_share(17.0),
            max_clip_mb: 20.0 + draw_share(60.0),
            storage_mb: 120.0,
            burst_s: 30.0,
            bus_mbit_s: 100.0,
            demand: 1.0 + draw_share(2.0),
            forecast_error: draw_share(1.5),
            unplaced_share: draw_share(0.4),
            republish_count: draw_share(4.0) as u32,
            repeat_share: draw_share(0.3),
            cancel_share: draw_share(0.2),
            absent_share: draw_share(0.1),
            partial_fill_share: draw_share(0.3),
            small_cache_share: draw_share(0.3),
            moving_share: draw_share(0.2),
            lossy_share: draw_share(0.03),
            malicious_share: draw_share(0.02),
            corrupt_share: draw_share(0.05),
            cell_count: rng.u32(1..=4),
            arrival_shape: [ArrivalShape::Uniform, ArrivalShape::FrontLoaded, ArrivalShape::Peaked][rng.usize(..3)],
            ..Self::REFERENCE
        };
        let mut add_fault = |rng: &mut Rng, kinds: &[FaultKind], start_s: f64, max_duration_s: u32| {
            let (kind, duration_s) = (kinds[rng.usize(..kinds.len())], rng.u32(1..=max_duration_s).into());
            options.faults.push(Fault { kind, start_s: Some(start_s), duration_s });
            start_s + duration_s
        };
        // The envelope has one server fault at a time, at most three in a request's lifetime, and one peer fault.
        let mut start_s = rng.f64() * 20.0;
        for _ in 0..rng.u8(..4) {
            start_s = (add_fault(&mut rng, FaultKind::SERVER_FAULTS, start_s, 10) + 4.0).max(start_s + 9.0);
        }
        let start_s = rng.f64() * 30.0;
        add_fault(&mut rng, FaultKind::PEER_FAULTS, start_s, 25);
        if !is_inside_envelope {
            for kinds in [FaultKind::EXCESSIVE_FAULTS, FaultKind::SERVER_FAULTS, FaultKind::PEER_FAULTS] {
                let start_s = rng.f64() * 30.0;
                add_fault(&mut rng, kinds, start_s, 25);
            }
        }
        options
    }

    pub(super) fn count_phones(&self) -> f64 {
        f64::from(self.cell_count) * f64::from(self.cell_size)
    }

    pub(super) fn validate(&self) -> Result<(), WorkloadError> {
        let event_count = self.count_phones() * (self.demand + self.burst_s / 60.0 + self.faults.len() as f64);
        [
            ("--seed", self.seed as f64, 0.0, 9e18),
            ("--cells", self.cell_count.into(), 1.0, 4096.0),
            ("--cells times --cell-size", self.count_phones(), 1.0, MAX_PHONE_COUNT),
            ("--cell-size-sigma", self.cell_size_sigma, 0.0, 3.0),
            ("--clips", self.clip_count.into(), 1.0, 1e5),
            ("--min-clip-mb", self.min_clip_mb, 1e-6, 1e5),
            ("--max-clip-mb", self.max_clip_mb, self.min_clip_mb, 1e5),
            ("--zipf", self.zipf_exponent, 0.0, 10.0),
            ("--forecast-error", self.forecast_error, 0.0, 5.0),
            ("--highlight-share", self.highlight_share, 0.0, 1.0),
            ("--first-half-s", self.first_half_s, 1.0, 86_400.0),
            ("--unplaced-share", self.unplaced_share, 0.0, 1.0 - self.highlight_share),
            ("--republish-count", self.republish_count.into(), 0.0, 1e4),
            ("--demand", self.demand, 0.0, 100.0),
            ("--burst-s", self.burst_s, 0.001, 86_400.0),
            ("--repeat-share", self.repeat_share, 0.0, 1.0),
            ("--cancel-share", self.cancel_share, 0.0, 1.0),
            ("--storage-mb", self.storage_mb, 0.0, 1e6),
            ("--refusals", self.refusal_share, 0.0, 1.0),
            ("--refusal-spread", self.refusal_spread, 0.0, 1.0),
            ("--absent-share", self.absent_share, 0.0, 1.0),
            ("--partial-fill-share", self.partial_fill_share, 0.0, 1.0),
            ("--small-cache-share", self.small_cache_share, 0.0, 1.0),
            ("--moving-share", self.moving_share, 0.0, 1.0),
            ("--lossy-share", self.lossy_share, 0.0, 1.0),
            ("--malicious-share", self.malicious_share, 0.0, 1.0),
            ("--corrupt-share", self.corrupt_share, 0.0, 1.0),
            ("the estimated event count", event_count.round(), 0.0, MAX_EVENT_COUNT),
        ]
        .into_iter()
        .try_for_each(|(name, value, minimum, maximum)| check_range(name, value, minimum, maximum))
    }
}
