//! The generator's parameters and their limits. Sizes and rates are at full scale.

use super::Fault;
use crate::check::MAX_REFUSAL_DELAY_S;
use crate::error::{WorkloadError, check_range};
use crate::scenario::{DECODE_MB_S_RANGE, LINK_MBIT_S_RANGE, LINK_RTT_MS_RANGE};

const MAX_PHONE_COUNT: f64 = 1e6;
const MAX_EVENT_COUNT: f64 = 1e7;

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
    /// Phones of each cell, instead of --cell-size; further cells are empty
    #[arg(long, value_delimiter = ',', value_name = "N,N,...", help_heading = "Venue")]
    pub cell_sizes: Vec<u32>,
    /// Time from a request to its deadline
    #[arg(long, help_heading = "Venue")]
    pub deadline_s: f64,
    /// Number of coordinator replicas
    #[arg(long = "coordinators", help_heading = "Venue")]
    pub coordinator_count: u8,
    /// Number of origins [default: 2 with the fault origin-crash, otherwise 1]
    #[arg(long = "origins", help_heading = "Venue")]
    pub origin_count: Option<u8>,
    /// Rate of each cell's bus
    #[arg(long, help_heading = "Venue")]
    pub bus_mbit_s: f64,
    /// Number of cells, the last ones, that have no radio
    #[arg(long = "cells-without-radio", help_heading = "Venue")]
    pub wifi_cell_count: u32,
    /// Mean frame loss of each receiver
    #[arg(long, help_heading = "Venue")]
    pub bus_loss: f64,
    /// Mean length of a loss burst
    #[arg(long, help_heading = "Venue")]
    pub bus_loss_burst_frames: f64,
    /// Airtime lost at each change of sender
    #[arg(long, help_heading = "Venue")]
    pub bus_turnaround_us: f64,
    /// Unfinished fills may continue from this long before time 0
    #[arg(long, help_heading = "Venue")]
    pub warm_up_s: f64,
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
    /// Playback rate of an original
    #[arg(long, help_heading = "Clips")]
    pub clip_mbit_s: f64,
    /// Size of every version's low rendition, relative to the original; 0 for none
    #[arg(long, help_heading = "Clips")]
    pub low_rendition_ratio: f64,
    /// Publish clips with their duration, so that they play before they are complete
    #[arg(long, action = clap::ArgAction::Set, help_heading = "Clips")]
    pub segmented_delivery: bool,
    /// Zipf exponent of the true popularity
    #[arg(long = "zipf", alias = "popularity", help_heading = "Clips")]
    pub zipf_exponent: f64,
    /// Sigma of the lognormal error of each forecast weight
    #[arg(long, help_heading = "Clips")]
    pub forecast_error: f64,
    /// Share of requests for six highlights that are published during the first half
    #[arg(long, help_heading = "Clips")]
    pub highlight_share: f64,
    /// The forecast weight with which a highlight is published
    #[arg(long, help_heading = "Clips")]
    pub highlight_weight: HighlightWeight,
    /// Length of the first half, which ends at time 0
    #[arg(long, help_heading = "Clips")]
    pub first_half_s: f64,
    /// Share of requests for one clip that is published 1 s before time 0
    #[arg(long, help_heading = "Clips")]
    pub unplaced_share: f64,
    /// Number of clips that are published in the first half of the burst, each as popular as the top clip
    #[arg(long = "new-clips", help_heading = "Clips")]
    pub new_clip_count: u32,
    /// Number of times that a clip, drawn by popularity, is republished during the burst
    #[arg(long, help_heading = "Clips")]
    pub republish_count: u32,
    /// Request count as a multiple of the forecast, which is 0.375 per phone
    #[arg(long, help_heading = "Requests")]
    pub demand: f64,
    /// Sigma of the lognormal distribution of the ticket cells' demand per phone
    #[arg(long, help_heading = "Requests")]
    pub cell_demand_sigma: f64,
    /// Requests per phone in the first half
    #[arg(long, help_heading = "Requests")]
    pub first_half_requests: f64,
    /// Number of cells, the last ones, whose fans rank the clips differently, and which have a forecast of their own
    #[arg(long = "away-cells", help_heading = "Requests")]
    pub away_cell_count: u32,
    /// Share of phones that also request the last published clip, from 1 s after its publication
    #[arg(long, help_heading = "Requests")]
    pub flash_crowd_share: f64,
    /// Time over which the requests of --flash-crowd-share arrive
    #[arg(long, help_heading = "Requests")]
    pub flash_crowd_s: f64,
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
    /// Share of requests whose player jumps to a random position within 5 s
    #[arg(long, help_heading = "Requests")]
    pub seek_share: f64,
    /// Share of the taps that are plays instead of requests; it changes neither their times nor their clips
    #[arg(long, help_heading = "Requests")]
    pub play_share: f64,
    /// Each requester swipes through up to this many clips, and cancels each that it leaves; 0 for no feed
    #[arg(long = "feed-taps", help_heading = "Requests")]
    pub feed_tap_count: u32,
    /// Share of a feed's taps that are watched to the end; the others last a log-uniform time from 1 s to the end
    #[arg(long, help_heading = "Requests")]
    pub full_watch_share: f64,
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
    /// Share of phones that move to a concourse cell during the burst
    #[arg(long, help_heading = "Phones")]
    pub moving_share: f64,
    /// One in this many cells is a concourse cell
    #[arg(long, help_heading = "Phones")]
    pub concourse_interval: u32,
    /// Share of phones that decode at --slow-decode-mb-s
    #[arg(long, help_heading = "Phones")]
    pub slow_decoder_share: f64,
    /// Decoding rate of the slow phones
    #[arg(long, help_heading = "Phones")]
    pub slow_decode_mb_s: f64,
    /// Share of phones with a frame loss of 20% to 40%
    #[arg(long, help_heading = "Phones")]
    pub lossy_share: f64,
    /// Share of apps that run only from 0.5 to 10 s before a request until --foreground-s after it
    #[arg(long, help_heading = "Phones")]
    pub suspended_share: f64,
    /// Each ticket cell's suspended share differs from the mean by up to this much
    #[arg(long, help_heading = "Phones")]
    pub suspended_spread: f64,
    /// At time 0, those apps have been suspended for at most this time, or a shorter --first-half-s
    #[arg(long, help_heading = "Phones")]
    pub suspension_s: f64,
    /// The shortest of those suspensions, as a share of the longest; with 1, all of them start at once
    #[arg(long, help_heading = "Phones")]
    pub min_suspension_share: f64,
    /// Time from a request until its app is suspended again
    #[arg(long, help_heading = "Phones")]
    pub foreground_s: f64,
    /// What the apps of --suspended-share do outside the foreground; both values leave the same sharers
    #[arg(long = "background", help_heading = "Phones")]
    pub background_state: BackgroundState,
    /// Median of the lognormal rate from the origins to a phone; 0 for no limit
    #[arg(long, help_heading = "Links")]
    pub link_mbit_s: f64,
    /// Sigma of that rate
    #[arg(long, help_heading = "Links")]
    pub link_sigma: f64,
    /// Median round trip of a phone, of which a third is fixed and the rest lognormal; 0 for --control-rtt-ms
    #[arg(long, help_heading = "Links")]
    pub link_rtt_ms: f64,
    /// Sigma of that round trip
    #[arg(long, help_heading = "Links")]
    pub link_rtt_sigma: f64,
    /// Share of phones that have --slow-link-mbit-s and --slow-link-rtt-ms instead
    #[arg(long, help_heading = "Links")]
    pub slow_link_share: f64,
    /// Rate of the slow links
    #[arg(long, help_heading = "Links")]
    pub slow_link_mbit_s: f64,
    /// Round trip of the slow links
    #[arg(long, help_heading = "Links")]
    pub slow_link_rtt_ms: f64,
    /// Share of the requesters whose limited link slows for good, between their first request and its deadline
    #[arg(long, help_heading = "Links")]
    pub slowed_link_share: f64,
    /// Share of its rate that such a link keeps
    #[arg(long, help_heading = "Links")]
    pub slowed_link_factor: f64,
    /// Ticketed phones on each Wi-Fi channel, in the order of their cells; 0 for no channels
    #[arg(long, help_heading = "Channels")]
    pub channel_size: u32,
    /// Goodput of each channel
    #[arg(long, help_heading = "Channels")]
    pub channel_mbit_s: f64,
    /// Share of phones that are on no channel
    #[arg(long, help_heading = "Channels")]
    pub cellular_share: f64,
    /// Share of phones whose app cannot tell its channel
    #[arg(long, help_heading = "Channels")]
    pub unknown_channel_share: f64,
    /// Share of phones that roam to a neighboring channel during the burst, and stay in their cell
    #[arg(long, help_heading = "Channels")]
    pub roaming_share: f64,
    /// Share of channels that other traffic slows to --contended-mbit-s, from a random time in the first half of the burst
    #[arg(long, help_heading = "Channels")]
    pub contended_share: f64,
    /// Goodput of the contended channels
    #[arg(long, help_heading = "Channels")]
    pub contended_mbit_s: f64,
    /// Share of phones that transmit wrong payloads
    #[arg(long, help_heading = "Faults")]
    pub malicious_share: f64,
    /// Share of phones with 10% to 100% of their stored pieces damaged
    #[arg(long, help_heading = "Faults")]
    pub corrupt_share: f64,
    /// Share of phones that the mass-move fault moves
    #[arg(long, help_heading = "Faults")]
    pub mass_move_share: f64,
    /// Number of cells to which the mass-move fault moves phones
    #[arg(long = "mass-move-cells", help_heading = "Faults")]
    pub mass_move_cell_count: u32,
    /// Share of the requesters that stall once, at a random time between a request and its deadline
    #[arg(long, help_heading = "Faults")]
    pub stalled_requester_share: f64,
    /// Share of the cells whose radio stalls once, at a random time
    #[arg(long, help_heading = "Faults")]
    pub stalled_radio_share: f64,
    /// Duration of each stall
    #[arg(long, help_heading = "Faults")]
    pub stall_s: f64,
    /// Inject a fault, by default at 40% of the burst for 25 s (mass-move: 20 s); repeatable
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
pub enum HighlightWeight {
    /// The true weight with --forecast-error, like any other clip's
    Estimated,
    Exact,
    /// The lowest weight of the catalog
    Lowest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum BackgroundState {
    Suspended,
    /// The app keeps running, and does not share
    OptedOut,
}

impl GeneratorOptions {
    pub(super) fn count_phones(&self) -> f64 {
        match self.cell_sizes.is_empty() {
            true => f64::from(self.cell_count) * f64::from(self.cell_size),
            false => self.cell_sizes.iter().take(self.cell_count as usize).copied().map(f64::from).sum(),
        }
    }

    pub(super) fn validate(&self) -> Result<(), WorkloadError> {
        let tap_count = self.demand * f64::from(self.feed_tap_count.max(1));
        let event_count = self.count_phones() * (tap_count + self.burst_s / 60.0 + self.faults.len() as f64);
        [
            ("--seed", self.seed as f64, 0.0, 9e18),
            ("--cells", self.cell_count.into(), 1.0, 4096.0),
            ("the phone count of --cells with --cell-size or --cell-sizes", self.count_phones(), 1.0, MAX_PHONE_COUNT),
            ("--cell-size-sigma", self.cell_size_sigma, 0.0, 3.0),
            ("--clips", self.clip_count.into(), 1.0, xorcast_proto::MAX_CLIP_COUNT as f64),
            ("--min-clip-mb", self.min_clip_mb, 1e-6, 1e5),
            ("--max-clip-mb", self.max_clip_mb, self.min_clip_mb, 1e5),
            ("--zipf", self.zipf_exponent, 0.0, 10.0),
            ("--forecast-error", self.forecast_error, 0.0, 5.0),
            ("--highlight-share", self.highlight_share, 0.0, 1.0),
            ("--first-half-s", self.first_half_s, 1.0, 86_400.0),
            ("--unplaced-share", self.unplaced_share, 0.0, 1.0 - self.highlight_share),
            ("--republish-count", self.republish_count.into(), 0.0, 1e4),
            ("--new-clips", self.new_clip_count.into(), 0.0, 1e4),
            ("--cell-demand-sigma", self.cell_demand_sigma, 0.0, 3.0),
            ("--first-half-requests", self.first_half_requests, 0.0, 100.0),
            ("--away-cells", self.away_cell_count.into(), 0.0, self.cell_count.into()),
            ("--flash-crowd-share", self.flash_crowd_share, 0.0, 1.0),
            ("--flash-crowd-s", self.flash_crowd_s, 0.0, 86_400.0),
            ("--demand", self.demand, 0.0, 100.0),
            ("--burst-s", self.burst_s, 0.001, 86_400.0),
            ("--repeat-share", self.repeat_share, 0.0, 1.0),
            ("--cancel-share", self.cancel_share, 0.0, 1.0),
            ("--seek-share", self.seek_share, 0.0, 1.0),
            ("--play-share", self.play_share, 0.0, 1.0),
            ("--feed-taps", self.feed_tap_count.into(), 0.0, 1e3),
            ("--full-watch-share", self.full_watch_share, 0.0, 1.0),
            ("--storage-mb", self.storage_mb, 0.0, 1e6),
            ("--refusals", self.refusal_share, 0.0, 1.0),
            ("--refusal-spread", self.refusal_spread, 0.0, 1.0),
            ("--absent-share", self.absent_share, 0.0, 1.0),
            ("--partial-fill-share", self.partial_fill_share, 0.0, 1.0),
            ("--small-cache-share", self.small_cache_share, 0.0, 1.0),
            ("--moving-share", self.moving_share, 0.0, 1.0),
            ("--concourse-interval", self.concourse_interval.into(), 1.0, 4096.0),
            ("--slow-decoder-share", self.slow_decoder_share, 0.0, 1.0),
            ("--slow-decode-mb-s", self.slow_decode_mb_s, DECODE_MB_S_RANGE.0, DECODE_MB_S_RANGE.1),
            ("--suspended-share", self.suspended_share, 0.0, 1.0),
            ("--min-suspension-share", self.min_suspension_share, 0.0, 1.0),
            ("--suspended-spread", self.suspended_spread, 0.0, 1.0),
            ("--suspension-s", self.suspension_s, 0.0, 86_400.0),
            ("--foreground-s", self.foreground_s, MAX_REFUSAL_DELAY_S, 86_400.0),
            ("--link-mbit-s", self.link_mbit_s, 0.0, LINK_MBIT_S_RANGE.1),
            ("--link-sigma", self.link_sigma, 0.0, 3.0),
            ("--link-rtt-ms", self.link_rtt_ms, LINK_RTT_MS_RANGE.0, LINK_RTT_MS_RANGE.1),
            ("--link-rtt-sigma", self.link_rtt_sigma, 0.0, 3.0),
            ("--slow-link-share", self.slow_link_share, 0.0, 1.0),
            ("--slow-link-mbit-s", self.slow_link_mbit_s, LINK_MBIT_S_RANGE.0, LINK_MBIT_S_RANGE.1),
            ("--slow-link-rtt-ms", self.slow_link_rtt_ms, LINK_RTT_MS_RANGE.0, LINK_RTT_MS_RANGE.1),
            ("--slowed-link-share", self.slowed_link_share, 0.0, 1.0),
            ("--slowed-link-factor", self.slowed_link_factor, 0.0, 1.0),
            ("--channel-mbit-s", self.channel_mbit_s, LINK_MBIT_S_RANGE.0, LINK_MBIT_S_RANGE.1),
            ("--cellular-share", self.cellular_share, 0.0, 1.0),
            ("--unknown-channel-share", self.unknown_channel_share, 0.0, 1.0),
            ("--roaming-share", self.roaming_share, 0.0, 1.0),
            ("--contended-share", self.contended_share, 0.0, 1.0),
            ("--contended-mbit-s", self.contended_mbit_s, LINK_MBIT_S_RANGE.0, LINK_MBIT_S_RANGE.1),
            ("--mass-move-share", self.mass_move_share, 0.0, 1.0),
            ("--mass-move-cells", self.mass_move_cell_count.into(), 1.0, 4096.0),
            ("--lossy-share", self.lossy_share, 0.0, 1.0),
            ("--malicious-share", self.malicious_share, 0.0, 1.0),
            ("--corrupt-share", self.corrupt_share, 0.0, 1.0),
            ("--stalled-requester-share", self.stalled_requester_share, 0.0, 1.0),
            ("--stalled-radio-share", self.stalled_radio_share, 0.0, 1.0),
            ("--stall-s", self.stall_s, 0.001, 86_400.0),
            ("the estimated event count", event_count.round(), 0.0, MAX_EVENT_COUNT),
        ]
        .into_iter()
        .try_for_each(|(name, value, minimum, maximum)| check_range(name, value, minimum, maximum))
    }
}
