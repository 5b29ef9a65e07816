//! Apps that are suspended until their fan taps. The stage runs last, and changes only their phones' consent events.

use std::ops::Range;

use super::{BackgroundState, Generator, STARTUP_S, round_time};
use crate::EventKind::{self, *};
use crate::check::STARTUP_TARGET_S;
use crate::{Event, Phone};

/// An app resumes this long before a request.
const RESUME_LEAD_S: Range<f64> = 0.5..10.0;

impl Generator<'_> {
    pub(super) fn add_suspensions(&mut self) {
        let options = self.options;
        if options.suspended_share == 0.0 {
            return;
        }
        let draw_share = |_| options.suspended_share + self.draw_uniform(-1.0, 1.0) * options.suspended_spread;
        let cell_shares: Vec<_> = (0..options.cell_count).map(draw_share).collect();
        let mut phone_events = vec![Vec::new(); self.workload.phones.len()];
        for event in &self.workload.events {
            event.kind.get_phone().inspect(|&phone| phone_events[phone].push(*event));
        }
        let (mut is_suspended, mut new_events) = (vec![false; phone_events.len()], Vec::new());
        for (phone, events) in phone_events.iter().enumerate() {
            let Phone { ticket_cell, cell, is_sharing, .. } = self.workload.phones[phone];
            let periods = self.draw_background_periods(events);
            is_suspended[phone] = self.draw_bool(cell_shares[ticket_cell.0 as usize]) && cell.is_some();
            if is_suspended[phone] {
                new_events.extend(list_app_events(phone, is_sharing, events, &periods, options.background_state));
            }
        }
        self.workload.events.retain(|event| match event.kind {
            OptOut { phone } | OptIn { phone } => !is_suspended[phone],
            _ => true,
        });
        self.workload.events.append(&mut new_events);
        self.sort_events();
    }

    /// Returns the periods between those of `events` that need a running app. A requester's app resumes after the last
    /// deadline, so that a late request ends. The last period of any other app has no end.
    fn draw_background_periods(&mut self, events: &[Event]) -> Vec<Range<f64>> {
        let options = self.options;
        let max_suspension_s = options.suspension_s.min(options.first_half_s);
        let mut start_s = -self.draw_uniform(options.min_suspension_share * max_suspension_s, max_suspension_s);
        let (mut foreground_periods, mut stopped_at_s, mut end_s) = (Vec::new(), None, f64::INFINITY);
        for &Event { time_s, kind } in events {
            match kind {
                Request { phone, clip } | Play { phone, clip } => {
                    let playback_end_s = time_s + STARTUP_TARGET_S + self.workload.clips[clip].duration_s;
                    let cancel =
                        events.iter().find(|event| event.time_s >= time_s && event.kind == Cancel { phone, clip });
                    let watch_end_s = cancel.map_or(playback_end_s, |cancel| cancel.time_s.min(playback_end_s));
                    foreground_periods.extend(kind.is_play().then_some(time_s..watch_end_s + STARTUP_S));
                    let lead_s = self.draw_uniform(RESUME_LEAD_S.start, RESUME_LEAD_S.end);
                    foreground_periods.push(time_s - lead_s..time_s + options.foreground_s);
                    end_s = options.burst_s + options.deadline_s;
                }
                PhoneCrash { .. } | PhonePause { .. } => _ = stopped_at_s.get_or_insert(time_s),
                OptOut { .. } | OptIn { .. } | Move { .. } | PhoneLoss { .. } => {}
                _ => {
                    let is_start = matches!(kind, PhoneRestart { .. } | PhoneResume { .. });
                    let first_s = stopped_at_s.take_if(|_| is_start).unwrap_or(time_s);
                    foreground_periods.push(first_s - RESUME_LEAD_S.start..time_s + STARTUP_S);
                }
            }
        }
        foreground_periods.extend(stopped_at_s.map(|time_s| time_s - RESUME_LEAD_S.start..f64::INFINITY));
        foreground_periods.push(end_s..f64::INFINITY);
        foreground_periods.sort_by(|left, right| left.start.total_cmp(&right.start));
        let mut periods = Vec::new();
        for foreground in foreground_periods {
            periods.extend(Some(round_time(start_s)..round_time(foreground.start)).filter(|period| !period.is_empty()));
            start_s = start_s.max(foreground.end);
        }
        periods
    }
}

/// Returns the pauses and the consent events of a phone that is in `state` during `periods`.
/// A choice that the fan makes during such a period takes effect at its end.
fn list_app_events(
    phone: usize,
    is_initially_sharing: bool,
    events: &[Event],
    periods: &[Range<f64>],
    state: BackgroundState,
) -> Vec<Event> {
    let build_event = |time_s, kind: EventKind| Event { time_s, kind };
    let boundaries = periods.iter().flat_map(|period| {
        [build_event(period.start, PhonePause { phone }), build_event(period.end, PhoneResume { phone })]
    });
    let choices = events.iter().copied().filter(|event| matches!(event.kind, OptOut { .. } | OptIn { .. }));
    let mut changes: Vec<_> = boundaries.filter(|event| event.time_s.is_finite()).chain(choices).collect();
    changes.sort_by(|left, right| left.time_s.total_cmp(&right.time_s));
    let (mut has_consent, mut is_sharing, mut is_in_background) = (is_initially_sharing, is_initially_sharing, false);
    let mut app_events = Vec::new();
    for change @ Event { time_s, kind } in changes {
        if matches!(kind, OptOut { .. } | OptIn { .. }) {
            has_consent = matches!(kind, OptIn { .. });
        } else {
            is_in_background = matches!(kind, PhonePause { .. });
            app_events.extend((state == BackgroundState::Suspended).then_some(change));
        }
        let is_paused = is_in_background && state == BackgroundState::Suspended;
        if !is_paused && is_sharing != (has_consent && !is_in_background) {
            is_sharing = !is_sharing;
            app_events.push(build_event(time_s, if is_sharing { OptIn { phone } } else { OptOut { phone } }));
        }
    }
    app_events
}
