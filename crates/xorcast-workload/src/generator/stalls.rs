//! Short stalls of requesters and radios. They are fitted between the other events, and change none of them.

use std::collections::BTreeMap;
use std::ops::Range;

use xorcast_proto::CellId;

use super::{Generator, STARTUP_S, round_time};
use crate::EventKind::{self, BusRate, PhoneCrash, PhonePause, PhoneRestart, PhoneResume, Play, Request};
use crate::check::{EVENT_TOLERANCE_S, MAX_REFUSAL_DELAY_S};

/// A phone or a cell has no stall if this many drawn periods overlap its other events.
const MAX_DRAW_COUNT: usize = 20;

#[derive(Default)]
struct PhoneSchedule {
    /// The clip of each request or play, and the time from it until a play's fan leaves.
    request_periods: Vec<(usize, Range<f64>)>,
    reserved_periods: Vec<Range<f64>>,
}

impl Generator<'_> {
    /// Pauses `stalled_requester_share` of the requesters once, between one of their requests and its deadline, or
    /// while they watch a play.
    pub(super) fn add_requester_stalls(&mut self) {
        self.sort_events();
        for (phone, schedule) in self.build_phone_schedules() {
            if schedule.request_periods.is_empty() || !self.draw_bool(self.options.stalled_requester_share) {
                continue;
            }
            let (_, period) = &schedule.request_periods[self.rng.usize(..schedule.request_periods.len())];
            let starts = period.start..(period.start + self.options.deadline_s).max(period.end - self.options.stall_s);
            self.add_stall(starts, &schedule.reserved_periods, PhonePause { phone }, PhoneResume { phone });
        }
    }

    /// Stops the radio of `stalled_radio_share` of the cells once, before the last deadline.
    pub(super) fn add_radio_stalls(&mut self) {
        let options = self.options;
        for cell in (0..options.cell_count).map(|index| Some(CellId(index))) {
            if !self.draw_bool(options.stalled_radio_share) {
                continue;
            }
            let is_rate_change = |kind| matches!(kind, BusRate { cell: other, .. } if other == cell);
            let times =
                self.workload.events.iter().filter(|event| is_rate_change(event.kind)).map(|event| event.time_s);
            let fault_period = times.clone().fold(f64::INFINITY, f64::min)..times.fold(f64::NEG_INFINITY, f64::max);
            let (stop, restart) = (BusRate { cell, mbit_s: 0.0 }, BusRate { cell, mbit_s: options.bus_mbit_s });
            self.add_stall(0.0..options.burst_s + options.deadline_s, &[fault_period], stop, restart);
        }
    }

    fn add_stall(&mut self, starts: Range<f64>, reserved_periods: &[Range<f64>], first: EventKind, last: EventKind) {
        for _ in 0..MAX_DRAW_COUNT {
            let start_s = self.draw_uniform(starts.start, starts.end);
            let end_s = round_time(start_s + self.options.stall_s);
            if reserved_periods.iter().all(|period| end_s < period.start || period.end < start_s) {
                self.add_event(start_s, first);
                return self.add_event(end_s, last);
            }
        }
    }

    /// A stall must not cover an event of its phone, a downtime, a pause, or the time limit of a refusal.
    fn build_phone_schedules(&self) -> BTreeMap<usize, PhoneSchedule> {
        let (mut schedules, mut stop_times) = (BTreeMap::<_, PhoneSchedule>::new(), BTreeMap::new());
        for &crate::Event { time_s, kind } in &self.workload.events {
            let Some(phone) = kind.get_phone() else { continue };
            let schedule = schedules.entry(phone).or_default();
            schedule.reserved_periods.push(time_s..time_s);
            match kind {
                Request { clip, .. } | Play { clip, .. } => {
                    let duration_s = if kind.is_play() { self.workload.clips[clip].duration_s } else { 0.0 };
                    let limit_s = time_s + MAX_REFUSAL_DELAY_S;
                    schedule.request_periods.push((clip, time_s..time_s + duration_s));
                    schedule.reserved_periods.push(limit_s - EVENT_TOLERANCE_S..limit_s);
                }
                EventKind::Cancel { clip, .. } => {
                    let periods = schedule.request_periods.iter_mut().filter(|(other, _)| *other == clip);
                    periods.for_each(|(_, period)| period.end = period.end.min(time_s));
                }
                PhoneCrash { .. } | PhonePause { .. } => _ = stop_times.insert(phone, time_s),
                PhoneRestart { .. } | PhoneResume { .. } => {
                    schedule.reserved_periods.extend(stop_times.remove(&phone).map(|stop_s| stop_s..time_s + STARTUP_S))
                }
                _ => {}
            }
        }
        schedules
    }
}
