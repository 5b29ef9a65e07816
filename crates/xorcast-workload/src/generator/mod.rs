//! The workload generator. Equal options give an equal workload.
//!
//! Each stage has its own random stream, so workloads that differ in one option share the other stages' choices.
//! Clip IDs and their order are independent of the true popularity, and phone IDs of the seat.

mod faults;
mod options;
mod pauses;

use std::ops::Range;

use fastrand::Rng;
use xorcast_proto::{CellId, PhoneId, VenueParameters};

pub use faults::{Fault, FaultKind};
pub use options::{ArrivalShape, GeneratorOptions, Preset};

use crate::timeline::Timeline;
use crate::{Clip, Event, EventKind, Phone, Scenario, Workload, WorkloadError};

const HIGHLIGHT_COUNT: u32 = 6;
/// Mean interval at which a fan redraws the choice to share.
const CONSENT_REDRAW_S: f64 = 60.0;
/// A phone gets no other event for this long after its restart.
const STARTUP_S: f64 = 2.0;

/// The behavior of a phone that is in the venue.
struct Fan {
    phone: usize,
    cell: Timeline<CellId>,
    /// The fan's own choice, which `forced_opt_outs` overrides.
    is_sharing: Timeline<bool>,
    forced_opt_outs: Vec<Range<f64>>,
    downtimes: Vec<Range<f64>>,
    idle_periods: Vec<Range<f64>>,
}

impl Fan {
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
    fans: Vec<Fan>,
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
        phones: Vec::new(),
        events: Vec::new(),
        scale: 1,
        overrides: Vec::new(),
    };
    let mut seeds = Rng::with_seed(options.seed);
    let mut generator =
        Generator { options, rng: seeds.fork(), workload, cumulative_shares: Vec::new(), fans: Vec::new() };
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
    Scenario {
        seed: options.seed,
        deadline_s: reference.deadline_s,
        cell_count: options.cell_count,
        coordinator_count: 3,
        origin_count: if options.faults.iter().any(|fault| fault.kind == FaultKind::OriginCrash) { 2 } else { 1 },
        bus_mbit_s: options.bus_mbit_s,
        bus_loss: reference.bus_loss,
        bus_loss_burst_frames: 8.0,
        origin_mbit_s: options.origin_mbit_s.unwrap_or(origin_mbit_s),
        control_rtt_ms: options.control_rtt_ms,
        forecast_request_share: reference.forecast_request_share,
        forecast_burst_s: options.burst_s,
        forecast_refusal_share: reference.forecast_refusal_share,
        tolerated_sharer_loss: reference.tolerated_sharer_loss,
        tolerated_moving_share: reference.tolerated_moving_share,
        tolerated_cell_outages: Some(outage_count),
        bus_turnaround_us: reference.bus_turnaround_us,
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

    fn draw_clip(&mut self) -> usize {
        let quantile = self.rng.f64();
        self.cumulative_shares.partition_point(|&share| share <= quantile).min(self.cumulative_shares.len() - 1)
    }

    fn add_clips(&mut self) {
        let options = self.options;
        let weights = (1..=options.clip_count).map(|rank| f64::from(rank).powf(-options.zipf_exponent));
        let share_per_weight = (1.0 - options.highlight_share - options.unplaced_share) / weights.clone().sum::<f64>();
        let mut clips: Vec<_> = weights.map(|weight| (weight * share_per_weight, None)).collect();
        if options.highlight_share > 0.0 {
            for _ in 0..HIGHLIGHT_COUNT {
                let time_s = self.draw_uniform(-options.first_half_s, -0.02 * options.first_half_s);
                clips.push((options.highlight_share / f64::from(HIGHLIGHT_COUNT), Some(time_s)));
            }
        }
        if options.unplaced_share > 0.0 {
            clips.push((options.unplaced_share, Some(-1.0)));
        }
        self.rng.shuffle(&mut clips);
        for (index, (share, published_at_s)) in clips.into_iter().enumerate() {
            self.cumulative_shares.push(self.cumulative_shares.last().unwrap_or(&0.0) + share);
            let size_mb = options.min_clip_mb * (options.max_clip_mb / options.min_clip_mb).powf(self.rng.f64());
            let forecast_weight = share * self.draw_lognormal(options.forecast_error);
            let size_bytes = (size_mb * 1e6).ceil() as u64;
            self.workload.clips.push(Clip {
                id: format!("clip-{index:03}"),
                size_bytes,
                forecast_weight,
                published_at_s,
            });
        }
    }

    fn add_phones(&mut self) {
        let options = self.options;
        let weights: Vec<_> = (0..options.cell_count).map(|_| self.draw_lognormal(options.cell_size_sigma)).collect();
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
            };
            self.workload.phones.push(phone);
            let is_sharing = self.draw_consent(phone.is_sharing, refusal_share);
            if let Some(cell) = phone.cell.map(Timeline::new) {
                self.fans.push(Fan {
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

    fn add_moves(&mut self) {
        for index in 0..self.fans.len() {
            let time_s = self.draw_uniform(0.0, self.options.burst_s);
            let cell = CellId(self.rng.u32(..self.options.cell_count.div_ceil(8)) * 8);
            if self.draw_bool(self.options.moving_share) && cell != self.fans[index].cell.get_value(time_s) {
                self.fans[index].cell.push(time_s, cell);
                self.add_event(time_s, EventKind::Move { phone: self.fans[index].phone, cell });
            }
        }
    }

    fn add_faults(&mut self) {
        self.options.faults.iter().for_each(|&fault| self.add_fault(fault));
    }

    /// Defects start in the first third of the burst, so some precede a phone's request and others interrupt it.
    fn add_phone_defects(&mut self) {
        let options = self.options;
        for index in 0..self.fans.len() {
            let phone = self.fans[index].phone;
            for (probability, kind) in [
                (options.lossy_share, EventKind::PhoneLoss { phone, loss: self.draw_uniform(0.2, 0.4) }),
                (options.malicious_share, EventKind::PhoneMalicious { phone }),
                (options.corrupt_share, EventKind::PhoneCorrupt { phone, share: self.draw_uniform(0.1, 1.0) }),
            ] {
                let time_s = self.draw_uniform(0.0, options.burst_s / 3.0);
                if self.draw_bool(probability) && self.fans[index].is_running_at(time_s) {
                    self.add_event(time_s, kind);
                }
            }
        }
    }

    fn add_consent_changes(&mut self) {
        for fan in &self.fans {
            let forced_times = fan.forced_opt_outs.iter().flat_map(|period| [period.start, period.end]);
            let restart_times = fan.downtimes.iter().map(|downtime| downtime.end + STARTUP_S);
            let mut times: Vec<_> =
                fan.is_sharing.list_change_times().chain(forced_times).chain(restart_times).collect();
            times.sort_by(f64::total_cmp);
            let (phone, mut is_sharing) = (fan.phone, self.workload.phones[fan.phone].is_sharing);
            for time_s in times {
                if fan.is_running_at(time_s) && fan.is_sharing_at(time_s) != is_sharing {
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
        let mut fans = std::mem::take(&mut self.fans);
        self.rng.shuffle(&mut fans);
        let (mut candidates, mut requester) = (fans.iter().cycle(), None);
        for time_s in times {
            let previous = requester.filter(|_| self.draw_bool(options.repeat_share));
            requester =
                previous.into_iter().chain(candidates.by_ref().take(fans.len())).find(|fan| fan.can_request_at(time_s));
            let Some(&Fan { phone, .. }) = requester else { continue };
            let (clip, cancel_s) = (self.draw_clip(), time_s + self.draw_uniform(0.01, 10.0));
            self.add_event(time_s, EventKind::Request { phone, clip });
            if self.draw_bool(options.cancel_share) {
                self.add_event(cancel_s, EventKind::Cancel { phone, clip });
            }
        }
    }

    fn add_republications(&mut self) {
        for _ in 0..self.options.republish_count {
            let (time_s, clip) = (self.draw_uniform(0.0, self.options.burst_s), self.draw_clip());
            self.add_event(time_s, EventKind::Republish { clip });
        }
    }
}
