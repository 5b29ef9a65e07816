//! The workload generator. Equal options give an equal workload.
//!
//! Each stage has its own random stream, so workloads that differ in one option share the other stages' choices.
//! Clip IDs and their order are independent of the true popularity, and phone IDs of the seat.

mod audiences;
mod channels;
mod faults;
mod links;
mod moves;
mod options;
mod pauses;
mod plays;
mod presets;
mod random_presets;
mod seeks;
mod stalls;
mod suspensions;

use std::ops::Range;

use fastrand::Rng;
use xorcast_proto::{CellId, PhoneId, VenueParameters};

pub use faults::{Fault, FaultKind};
pub use options::{ArrivalShape, BackgroundState, GeneratorOptions, HighlightWeight};
pub use presets::Preset;

use crate::timeline::Timeline;
use crate::{Clip, Event, EventKind, Phone, Scenario, Workload, WorkloadError};

const HIGHLIGHT_COUNT: u32 = 6;
/// Time from a clip's publication to the first request of its flash crowd.
const FLASH_CROWD_DELAY_S: f64 = 1.0;
/// Mean interval at which an attendee redraws the choice to share.
const CONSENT_REDRAW_S: f64 = 60.0;
/// A phone gets no other event for this long after its restart.
const STARTUP_S: f64 = 2.0;

/// The behavior of a phone that is in the venue.
struct Attendee {
    phone: usize,
    cell: Timeline<CellId>,
    /// The attendee's own choice, which `forced_opt_outs` overrides.
    is_sharing: Timeline<bool>,
    forced_opt_outs: Vec<Range<f64>>,
    downtimes: Vec<Range<f64>>,
    idle_periods: Vec<Range<f64>>,
}

impl Attendee {
    fn is_sharing_at(&self, time_s: f64) -> bool {
        self.is_sharing.get_value(time_s) && !self.forced_opt_outs.iter().any(|period| period.contains(&time_s))
    }

    fn can_request_at(&self, time_s: f64) -> bool {
        self.is_running_at(time_s) && !self.idle_periods.iter().any(|period| period.contains(&time_s))
    }

    fn is_running_at(&self, time_s: f64) -> bool {
        !self.downtimes.iter().any(|downtime| (downtime.start..downtime.end + STARTUP_S).contains(&time_s))
    }
}

struct Generator<'a> {
    options: &'a GeneratorOptions,
    rng: Rng,
    workload: Workload,
    /// Running sum of the clips' true request shares.
    cumulative_shares: Vec<f64>,
    attendees: Vec<Attendee>,
}

/// Returns a workload at full scale.
pub fn generate_workload(options: &GeneratorOptions) -> Result<Workload, WorkloadError> {
    options.validate()?;
    let scenario = build_scenario(options);
    scenario.validate()?;
    let workload = Workload {
        phone_labels: Default::default(),
        scenario,
        clips: Vec::new(),
        cell_forecasts: Vec::new(),
        phones: Vec::new(),
        events: Vec::new(),
        scale: 1,
        overrides: Vec::new(),
    };
    let mut seeds = Rng::with_seed(options.seed);
    let mut generator =
        Generator { options, rng: seeds.fork(), workload, cumulative_shares: Vec::new(), attendees: Vec::new() };
    for run_stage in [
        Generator::add_clips,
        Generator::add_phones,
        Generator::add_moves,
        Generator::add_faults,
        Generator::add_phone_defects,
        Generator::add_consent_changes,
        Generator::add_requests,
        Generator::add_republications,
        Generator::add_phone_pauses,
        Generator::add_slow_decoders,
        Generator::add_busiest_cell_outages,
        Generator::add_requester_stalls,
        Generator::add_radio_stalls,
        Generator::add_seeks,
        Generator::add_links,
        Generator::add_suspensions,
        Generator::add_channels,
        Generator::add_link_slowdowns,
    ] {
        generator.rng = seeds.fork();
        run_stage(&mut generator);
    }
    generator.sort_events();
    Ok(generator.workload)
}

fn build_scenario(options: &GeneratorOptions) -> Scenario {
    let reference = VenueParameters::reference(1);
    let GeneratorOptions { min_clip_mb, max_clip_mb, .. } = *options;
    let mean_clip_mb = if min_clip_mb < max_clip_mb {
        (max_clip_mb - min_clip_mb) / (max_clip_mb / min_clip_mb).ln()
    } else {
        min_clip_mb
    };
    let demand_mbit_s =
        options.count_phones() * reference.forecast_request_share * mean_clip_mb.ceil() * 8.0 / options.burst_s;
    let (mut origin_mbit_s, mut outage_count) = (demand_mbit_s / 20.0, options.cell_count / 20);
    if outage_count == 0 && options.faults.iter().any(|fault| fault.kind.is_cell_fault()) {
        // The matching envelope of a reduced venue: one outage, with the origin cap of 20 cells.
        (origin_mbit_s, outage_count) = (demand_mbit_s / f64::from(options.cell_count), 1);
    }
    let has_origin_crash = options.faults.iter().any(|fault| fault.kind == FaultKind::OriginCrash);
    Scenario {
        seed: options.seed,
        deadline_s: options.deadline_s,
        cell_count: options.cell_count,
        coordinator_count: options.coordinator_count,
        origin_count: options.origin_count.unwrap_or(if has_origin_crash { 2 } else { 1 }),
        bus_mbit_s: options.bus_mbit_s,
        cells_without_radio: (options.cell_count.saturating_sub(options.wifi_cell_count)..options.cell_count)
            .map(CellId)
            .collect(),
        bus_loss: options.bus_loss,
        bus_loss_burst_frames: options.bus_loss_burst_frames,
        origin_mbit_s: options.origin_mbit_s.unwrap_or(origin_mbit_s),
        channel_mbit_s: if options.channel_size > 0 { options.channel_mbit_s } else { 0.0 },
        control_rtt_ms: options.control_rtt_ms,
        forecast_request_share: reference.forecast_request_share,
        forecast_burst_s: options.burst_s,
        forecast_refusal_share: reference.forecast_refusal_share,
        tolerated_sharer_loss: reference.tolerated_sharer_loss,
        tolerated_moving_share: reference.tolerated_moving_share,
        tolerated_stall_s: reference.tolerated_stall_s,
        tolerated_cell_outages: Some(outage_count),
        bus_turnaround_us: options.bus_turnaround_us,
        clip_mbit_s: options.clip_mbit_s,
        low_rendition_ratio: options.low_rendition_ratio,
        warm_up_s: options.warm_up_s,
        segmented_delivery: options.segmented_delivery,
        decode_mb_s: None,
    }
}

/// Rounds to milliseconds.
fn round_time(time_s: f64) -> f64 {
    (time_s * 1000.0).round() / 1000.0
}

impl Generator<'_> {
    fn add_event(&mut self, time_s: f64, kind: EventKind) {
        self.workload.events.push(Event { time_s: round_time(time_s), kind });
    }

    /// Events of equal time keep their order.
    fn sort_events(&mut self) {
        self.workload.events.sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
    }

    fn draw_bool(&mut self, probability: f64) -> bool {
        self.rng.f64() < probability
    }

    /// Returns a value with three decimals.
    fn draw_uniform(&mut self, minimum: f64, maximum: f64) -> f64 {
        round_time(minimum + self.rng.f64() * (maximum - minimum))
    }

    /// Returns a lognormal value with median 1, by the Box-Muller transform.
    fn draw_lognormal(&mut self, sigma: f64) -> f64 {
        let radius = (-2.0 * (1.0 - self.rng.f64()).ln()).sqrt();
        (sigma * radius * (std::f64::consts::TAU * self.rng.f64()).cos()).exp()
    }

    /// Draws by popularity among the clips that are published by `time_s`.
    fn draw_clip(&mut self, time_s: f64) -> usize {
        let total_share = self.cumulative_shares.last().copied().unwrap_or_default().max(1.0);
        loop {
            let quantile = self.rng.f64() * total_share;
            let clip =
                self.cumulative_shares.partition_point(|&share| share <= quantile).min(self.workload.clips.len() - 1);
            if self.workload.clips[clip].published_at_s.is_none_or(|published_s| published_s <= time_s) {
                return clip;
            }
        }
    }

    fn add_clips(&mut self) {
        let options = self.options;
        let weights = (1..=options.clip_count).map(|rank| f64::from(rank).powf(-options.zipf_exponent));
        let share_per_weight = (1.0 - options.highlight_share - options.unplaced_share) / weights.clone().sum::<f64>();
        let mut clips: Vec<_> = weights.map(|weight| (weight * share_per_weight, None, false)).collect();
        if options.highlight_share > 0.0 {
            for _ in 0..HIGHLIGHT_COUNT {
                let time_s = self.draw_uniform(-options.first_half_s, -0.02 * options.first_half_s);
                clips.push((options.highlight_share / f64::from(HIGHLIGHT_COUNT), Some(time_s), true));
            }
        }
        if options.unplaced_share > 0.0 {
            clips.push((options.unplaced_share, Some(-1.0), false));
        }
        for _ in 0..options.new_clip_count {
            clips.push((share_per_weight, Some(self.draw_uniform(0.0, options.burst_s / 2.0)), false));
        }
        self.rng.shuffle(&mut clips);
        for (index, &(share, published_at_s, _)) in clips.iter().enumerate() {
            self.cumulative_shares.push(self.cumulative_shares.last().unwrap_or(&0.0) + share);
            let size_mb = options.min_clip_mb * (options.max_clip_mb / options.min_clip_mb).powf(self.rng.f64());
            let forecast_weight = share * self.draw_lognormal(options.forecast_error);
            let size_bytes = (size_mb * 1e6).ceil() as u64;
            self.workload.clips.push(Clip {
                id: format!("clip-{index:03}"),
                size_bytes,
                duration_s: self.workload.scenario.compute_duration_s(size_bytes),
                forecast_weight,
                published_at_s,
            });
        }
        let lowest_weight = self.workload.clips.iter().map(|clip| clip.forecast_weight).fold(f64::INFINITY, f64::min);
        for (clip, (share, _, is_highlight)) in self.workload.clips.iter_mut().zip(clips) {
            match options.highlight_weight {
                HighlightWeight::Exact if is_highlight => clip.forecast_weight = share,
                HighlightWeight::Lowest if is_highlight => clip.forecast_weight = lowest_weight,
                _ => {}
            }
        }
    }

    fn add_phones(&mut self) {
        let options = self.options;
        let draw_weight = |cell| match options.cell_sizes.is_empty() {
            true => self.draw_lognormal(options.cell_size_sigma),
            false => options.cell_sizes.get(cell).copied().unwrap_or(0).into(),
        };
        let weights: Vec<_> = (0..options.cell_count as usize).map(draw_weight).collect();
        let phones_per_weight = options.count_phones() / weights.iter().sum::<f64>();
        let (mut seats, mut seat_count) = (Vec::new(), 0.0);
        for (cell, weight) in (0..).map(CellId).zip(weights) {
            let refusal_share =
                options.refusal_share + self.draw_uniform(-options.refusal_spread, options.refusal_spread);
            seat_count += weight * phones_per_weight;
            seats.resize(seat_count.round() as usize, (cell, refusal_share));
        }
        self.rng.shuffle(&mut seats);
        for (index, (ticket_cell, refusal_share)) in seats.into_iter().enumerate() {
            let (small_factor, partial_fraction) = (self.draw_uniform(0.1, 0.5), self.draw_uniform(0.0, 1.0));
            let storage_factor = if self.draw_bool(options.small_cache_share) { small_factor } else { 1.0 };
            let phone = Phone {
                id: PhoneId(index as u64 + 1),
                ticket_cell,
                storage_bytes: (options.storage_mb * storage_factor * 1e6).round() as u64,
                fill_fraction: if self.draw_bool(options.partial_fill_share) { partial_fraction } else { 1.0 },
                cell: (!self.draw_bool(options.absent_share)).then_some(ticket_cell),
                is_sharing: !self.draw_bool(refusal_share),
                decode_mb_s: None,
                link_mbit_s: None,
                link_rtt_ms: None,
                channel: None,
                reports_channel: true,
            };
            self.workload.phones.push(phone);
            let is_sharing = self.draw_consent(phone.is_sharing, refusal_share);
            if let Some(cell) = phone.cell.map(Timeline::new) {
                self.attendees.push(Attendee {
                    phone: index,
                    cell,
                    is_sharing,
                    forced_opt_outs: Vec::new(),
                    downtimes: Vec::new(),
                    idle_periods: Vec::new(),
                });
            }
        }
    }

    /// Redraws the choice at the times of a Poisson process, until the last deadline.
    fn draw_consent(&mut self, is_sharing: bool, refusal_share: f64) -> Timeline<bool> {
        let (mut timeline, mut time_s) = (Timeline::new(is_sharing), 0.0);
        loop {
            time_s -= CONSENT_REDRAW_S * (1.0 - self.rng.f64()).ln();
            if time_s > self.options.burst_s + self.workload.scenario.deadline_s {
                return timeline;
            }
            timeline.push(round_time(time_s), !self.draw_bool(refusal_share));
        }
    }

    fn add_faults(&mut self) {
        self.options.faults.iter().for_each(|&fault| self.add_fault(fault));
    }

    /// Defects start in the first third of the burst, so some precede a phone's request and others interrupt it.
    fn add_phone_defects(&mut self) {
        let options = self.options;
        for index in 0..self.attendees.len() {
            let phone = self.attendees[index].phone;
            for (probability, kind) in [
                (options.lossy_share, EventKind::PhoneLoss { phone, loss: self.draw_uniform(0.2, 0.4) }),
                (options.malicious_share, EventKind::PhoneMalicious { phone }),
                (options.corrupt_share, EventKind::PhoneCorrupt { phone, share: self.draw_uniform(0.1, 1.0) }),
            ] {
                let time_s = self.draw_uniform(0.0, options.burst_s / 3.0);
                if self.draw_bool(probability) && self.attendees[index].is_running_at(time_s) {
                    self.add_event(time_s, kind);
                }
            }
        }
    }

    fn add_consent_changes(&mut self) {
        for attendee in &self.attendees {
            let forced_times = attendee.forced_opt_outs.iter().flat_map(|period| [period.start, period.end]);
            let restart_times = attendee.downtimes.iter().map(|downtime| downtime.end + STARTUP_S);
            let mut times: Vec<_> =
                attendee.is_sharing.list_change_times().chain(forced_times).chain(restart_times).collect();
            times.sort_by(f64::total_cmp);
            let (phone, mut is_sharing) = (attendee.phone, self.workload.phones[attendee.phone].is_sharing);
            for time_s in times {
                if attendee.is_running_at(time_s) && attendee.is_sharing_at(time_s) != is_sharing {
                    is_sharing = !is_sharing;
                    let kind = if is_sharing { EventKind::OptIn { phone } } else { EventKind::OptOut { phone } };
                    self.workload.events.push(Event { time_s: round_time(time_s), kind });
                }
            }
        }
    }

    /// Except for repeats, no phone makes a second request before every running phone has made one.
    fn add_requests(&mut self) {
        let options = self.options;
        let request_count = options.count_phones() * self.workload.scenario.forecast_request_share * options.demand;
        let draw_time = |_| {
            let fraction = match options.arrival_shape {
                ArrivalShape::Uniform => self.rng.f64(),
                ArrivalShape::FrontLoaded => 1.0 - self.rng.f64().sqrt(),
                ArrivalShape::Peaked => f64::midpoint(self.rng.f64(), self.rng.f64()),
            };
            round_time(fraction * options.burst_s)
        };
        let mut times: Vec<_> = (0..request_count.round() as usize).map(draw_time).collect();
        times.sort_by(f64::total_cmp);
        let mut attendees = std::mem::take(&mut self.attendees);
        self.rng.shuffle(&mut attendees);
        if options.cell_demand_sigma > 0.0 {
            self.select_requesters(&mut attendees, times.len());
        }
        let (mut candidates, mut requester) = (attendees.iter().cycle(), None);
        for time_s in times {
            let previous = requester.filter(|_| self.draw_bool(options.repeat_share));
            requester = previous
                .into_iter()
                .chain(candidates.by_ref().take(attendees.len()))
                .find(|attendee| attendee.can_request_at(time_s));
            let Some(&Attendee { phone, .. }) = requester else { continue };
            let (clip, cancel_s) = (self.draw_clip(time_s), time_s + self.draw_uniform(0.01, 10.0));
            self.add_event(time_s, EventKind::Request { phone, clip });
            if self.draw_bool(options.cancel_share) {
                self.add_event(cancel_s, EventKind::Cancel { phone, clip });
            }
        }
        self.add_first_half_requests(&attendees);
        self.add_away_section();
        self.add_flash_crowd(&attendees);
        self.add_feed_taps(&attendees);
        self.convert_requests_to_plays();
    }

    /// Moves `count` attendees to the front, drawn in proportion to their ticket cells' demand, in random order.
    fn select_requesters(&mut self, attendees: &mut [Attendee], count: usize) {
        let options = self.options;
        let demands: Vec<_> = (0..options.cell_count).map(|_| self.draw_lognormal(options.cell_demand_sigma)).collect();
        // Sorting by exponential variates draws without replacement. The bits of a non-negative float sort like it.
        attendees.sort_by_cached_key(|attendee| {
            let demand = demands[self.workload.phones[attendee.phone].ticket_cell.0 as usize];
            ((1.0 - self.rng.f64()).ln().abs() / demand).to_bits()
        });
        let count = count.min(attendees.len());
        self.rng.shuffle(&mut attendees[..count]);
    }

    fn add_flash_crowd(&mut self, attendees: &[Attendee]) {
        let publish_times = self.workload.clips.iter().map(|clip| clip.published_at_s.unwrap_or(f64::NEG_INFINITY));
        let last_clip = publish_times.enumerate().max_by(|left, right| left.1.total_cmp(&right.1));
        let (clip, published_s) = last_clip.expect("the options require a clip");
        let start_s = (published_s + FLASH_CROWD_DELAY_S).max(0.0);
        for attendee in attendees {
            let time_s = self.draw_uniform(start_s, start_s + self.options.flash_crowd_s);
            if self.draw_bool(self.options.flash_crowd_share) && attendee.can_request_at(time_s) {
                self.add_event(time_s, EventKind::Request { phone: attendee.phone, clip });
            }
        }
    }

    fn add_slow_decoders(&mut self) {
        for index in 0..self.workload.phones.len() {
            let is_slow = self.draw_bool(self.options.slow_decoder_share);
            self.workload.phones[index].decode_mb_s = is_slow.then_some(self.options.slow_decode_mb_s);
        }
    }

    fn add_republications(&mut self) {
        for _ in 0..self.options.republish_count {
            let time_s = self.draw_uniform(0.0, self.options.burst_s);
            let clip = self.draw_clip(time_s);
            self.add_event(time_s, EventKind::Republish { clip });
        }
    }
}
