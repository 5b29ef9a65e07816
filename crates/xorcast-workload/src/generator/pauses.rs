//! The `phone-pause` fault. It selects phones by their requests, so it runs after every other stage.

use std::collections::BTreeSet;

use super::{FaultKind, Generator, round_time};
use crate::EventKind::{Cancel, PhoneCrash, PhonePause, PhoneResume, Play, Request};
use crate::check::MAX_REFUSAL_DELAY_S;

/// The share of the phones with an open request that one fault pauses.
const PAUSED_SHARE: f64 = 0.5;
/// A phone's events during its pause are postponed until this long after it resumes.
const POSTPONED_EVENT_DELAY_S: f64 = 0.001;

impl Generator<'_> {
    pub(super) fn add_phone_pauses(&mut self) {
        let faults = self.options.faults.iter().filter(|fault| fault.kind == FaultKind::PhonePause);
        let mut periods: Vec<_> = faults.map(|fault| fault.get_period(self.options.burst_s)).collect();
        periods.sort_by(|left, right| left.start.total_cmp(&right.start));
        for period in periods {
            let (start_s, end_s) = (round_time(period.start), round_time(period.end));
            self.sort_events();
            let mut phones = self.list_pause_candidates(start_s, end_s);
            phones.retain(|_| self.draw_bool(PAUSED_SHARE));
            for event in self.workload.events.iter_mut().filter(|event| (start_s..=end_s).contains(&event.time_s)) {
                if event.kind.get_phone().is_some_and(|phone| phones.contains(&phone)) {
                    event.time_s = round_time(end_s + POSTPONED_EVENT_DELAY_S);
                }
            }
            for phone in phones {
                self.add_event(start_s, PhonePause { phone });
                self.add_event(end_s, PhoneResume { phone });
            }
        }
    }

    /// Returns the phones that run from `start_s` to `end_s` and have a request that can be open at `start_s`.
    /// A phone that can still be waiting for admission is left out, because a pause does not excuse a slow refusal.
    fn list_pause_candidates(&self, start_s: f64, end_s: f64) -> BTreeSet<usize> {
        let (mut open_requests, mut excluded_phones) = (BTreeSet::new(), BTreeSet::new());
        let earliest_s = start_s - self.workload.scenario.deadline_s;
        for &crate::Event { time_s, kind } in self.workload.events.iter().filter(|event| event.time_s > earliest_s) {
            match kind {
                Request { phone, clip } | Play { phone, clip } if time_s < start_s - MAX_REFUSAL_DELAY_S => {
                    _ = open_requests.insert((phone, clip))
                }
                Request { phone, .. } | Play { phone, .. } if time_s < start_s => _ = excluded_phones.insert(phone),
                Cancel { phone, clip } if time_s < start_s => _ = open_requests.remove(&(phone, clip)),
                PhoneCrash { phone } if time_s <= end_s => _ = excluded_phones.insert(phone),
                PhoneResume { phone } if time_s >= start_s => _ = excluded_phones.insert(phone),
                _ => {}
            }
        }
        open_requests.into_iter().map(|(phone, _)| phone).filter(|phone| !excluded_phones.contains(phone)).collect()
    }
}
