//! The named sets of generator options.

use super::{ArrivalShape, BackgroundState, GeneratorOptions, HighlightWeight};
use crate::scenario::{DEFAULT_CLIP_MBIT_S, DEFAULT_SEGMENTED_DELIVERY};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Preset {
    /// 40,000 phones in 40 cells, 600 clips of about 150 MB, 15,000 requests in 90 s
    Reference,
    /// One cell of 200 phones, 120 clips of about 60 MB, 75 requests in 30 s
    Demo,
    /// Reference with front-loaded arrivals, 15% highlights, 10% absent, 30% partial fills and 20% moving
    Realistic,
    /// Realistic with a forecast error of 0.7, clips of 40 to 400 MB, uneven demand and highlights at the lowest weight
    Unforecast,
    /// Unforecast with 80% to 90% of the apps suspended, unequal links with a median of 40 Mbit/s and 60 ms, and two origins
    Crowd,
    /// Reference with uneven cells, clips of 15 to 600 MB, small caches and refusals that differ by cell
    Uneven,
    /// Reference with moving phones, several requests per phone, cancels, lossy receivers and republished clips
    Churn,
    /// Uneven and churn together, with front-loaded arrivals, absent phones and partial fills
    Mixed,
    /// Reference with clips of 10 to 120 s; each fan plays up to 4 of them, for 1 s up to their end
    Feed,
    /// Reference without a radio: 200 phones per channel of 100 Mbit/s, 20% roaming, 5% on no channel, low renditions of 1/8
    Wifi,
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
    /// Like random, with an unplaced clip, 8 republications and malicious phones
    RandomUnplaced,
    /// 1 to 4 cells of 0 to 200 phones, with extreme rates, losses, round trips, deadlines and clip sizes
    RandomCombinations,
    /// 1 to 3 cells of 0 to 200 phones, with new clips, moves, cancels, and lossy and malicious phones
    RandomMixed,
    /// Like random-mixed, with 10% to 90% of the phones requesting one new clip within 0.2 to 15 s
    RandomCrowds,
    /// Like random, which has suspended apps and unequal links in half of its seeds, with them in all
    RandomLinks,
    /// Like random, on shared Wi-Fi channels with roaming, two origins, and in most seeds no radio
    RandomChannels,
    /// Like random-channels, with the unequal links of crowd
    RandomChannelLinks,
    /// Like random-links, with radios that stop answering instead of the fault of sharers or cells, and with moves
    RandomRadioPauses,
    /// Like random-links, with limited links that slow down after a request
    RandomLinkSlowdowns,
}

impl GeneratorOptions {
    pub(super) const REFERENCE: Self = Self {
        seed: 1,
        cell_count: 40,
        cell_size: 1000,
        cell_size_sigma: 0.0,
        cell_sizes: Vec::new(),
        deadline_s: 20.0,
        coordinator_count: 3,
        origin_count: None,
        bus_mbit_s: 1600.0,
        bus_loss: 0.05,
        bus_loss_burst_frames: 8.0,
        bus_turnaround_us: 0.0,
        warm_up_s: 0.0,
        origin_mbit_s: None,
        control_rtt_ms: 40.0,
        clip_count: 600,
        min_clip_mb: 135.0,
        max_clip_mb: 166.0,
        clip_mbit_s: DEFAULT_CLIP_MBIT_S,
        low_rendition_ratio: 0.0,
        segmented_delivery: DEFAULT_SEGMENTED_DELIVERY,
        zipf_exponent: 0.8,
        forecast_error: 0.0,
        highlight_share: 0.0,
        highlight_weight: HighlightWeight::Estimated,
        first_half_s: 2700.0,
        unplaced_share: 0.0,
        new_clip_count: 0,
        republish_count: 0,
        demand: 1.0,
        cell_demand_sigma: 0.0,
        first_half_requests: 0.0,
        away_cell_count: 0,
        flash_crowd_share: 0.0,
        flash_crowd_s: 3.0,
        burst_s: 90.0,
        arrival_shape: ArrivalShape::Uniform,
        repeat_share: 0.0,
        cancel_share: 0.0,
        seek_share: 0.0,
        play_share: 0.0,
        feed_tap_count: 0,
        full_watch_share: 0.2,
        storage_mb: 1500.0,
        refusal_share: 0.3,
        refusal_spread: 0.0,
        absent_share: 0.0,
        partial_fill_share: 0.0,
        small_cache_share: 0.0,
        moving_share: 0.0,
        concourse_interval: 8,
        slow_decoder_share: 0.0,
        slow_decode_mb_s: 100.0,
        lossy_share: 0.0,
        suspended_share: 0.0,
        suspended_spread: 0.0,
        suspension_s: 600.0,
        min_suspension_share: 0.2,
        foreground_s: 30.0,
        background_state: BackgroundState::Suspended,
        link_mbit_s: 0.0,
        link_sigma: 1.6,
        link_rtt_ms: 0.0,
        link_rtt_sigma: 1.4,
        slow_link_share: 0.0,
        slow_link_mbit_s: 0.5,
        slow_link_rtt_ms: 1000.0,
        slowed_link_share: 0.0,
        slowed_link_factor: 0.25,
        wifi_cell_count: 0,
        channel_size: 0,
        channel_mbit_s: 100.0,
        cellular_share: 0.0,
        unknown_channel_share: 0.0,
        roaming_share: 0.0,
        contended_share: 0.0,
        contended_mbit_s: 50.0,
        malicious_share: 0.0,
        corrupt_share: 0.0,
        mass_move_share: 0.6,
        mass_move_cell_count: 3,
        stalled_requester_share: 0.0,
        stalled_radio_share: 0.0,
        stall_s: 1.5,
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
            Preset::Unforecast => Self {
                forecast_error: 0.7,
                min_clip_mb: 40.0,
                max_clip_mb: 400.0,
                cell_demand_sigma: 0.3,
                highlight_weight: HighlightWeight::Lowest,
                ..self.apply_preset(Preset::Realistic)
            },
            Preset::Crowd => Self {
                suspended_share: 0.85,
                suspended_spread: 0.05,
                link_mbit_s: 40.0,
                link_rtt_ms: 60.0,
                origin_count: Some(2),
                ..self.apply_preset(Preset::Unforecast)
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
            Preset::Feed => Self { min_clip_mb: 25.0, max_clip_mb: 300.0, feed_tap_count: 4, play_share: 1.0, ..self },
            Preset::Wifi => Self {
                bus_mbit_s: 0.0,
                channel_size: 200,
                cellular_share: 0.05,
                roaming_share: 0.2,
                low_rendition_ratio: 0.125,
                ..self
            },
            Preset::Overload => Self { demand: 3.0, ..self },
            Preset::Unplaced => Self { unplaced_share: 0.4, ..self },
            Preset::Malicious => Self { malicious_share: 0.02, corrupt_share: 0.05, ..self },
            Preset::Random | Preset::RandomExcessive => {
                Self::draw_fault_schedule(self.seed, preset == Preset::Random).draw_conditions()
            }
            Preset::RandomLinks => self.apply_preset(Preset::Random).draw_links(),
            Preset::RandomChannels => self.apply_preset(Preset::Random).remove_links().draw_channels(),
            Preset::RandomChannelLinks => {
                let Self { link_mbit_s, link_rtt_ms, .. } = Self::from_preset(Preset::Crowd);
                Self { link_mbit_s, link_rtt_ms, ..self.apply_preset(Preset::RandomChannels) }
            }
            Preset::RandomRadioPauses => self.apply_preset(Preset::RandomLinks).draw_radio_pauses(),
            Preset::RandomLinkSlowdowns => self.apply_preset(Preset::RandomLinks).draw_link_slowdowns(),
            Preset::RandomPauses => Self::draw_pause_schedule(self.seed).draw_conditions(),
            Preset::RandomUnplaced => Self::draw_unplaced_venue(self.seed).draw_conditions(),
            Preset::RandomCombinations => Self::draw_combination(self.seed).draw_conditions(),
            Preset::RandomMixed | Preset::RandomCrowds => {
                Self::draw_mixed_venue(self.seed, preset == Preset::RandomCrowds).draw_conditions()
            }
        }
    }
}
