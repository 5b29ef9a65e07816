//! The rate and the round trip of each phone's link. These stages change no other event.

use super::{Generator, round_time};
use crate::EventKind;
use crate::scenario::LINK_MBIT_S_RANGE;

/// Limits on a drawn rate, in Mbit/s.
const DRAWN_MBIT_S_RANGE: (f64, f64) = (0.1, 2000.0);
const MAX_DRAWN_RTT_MS: f64 = 2000.0;
/// The share of the median round trip that every phone has. The remainder is lognormal.
const FIXED_RTT_SHARE: f64 = 1.0 / 3.0;

impl Generator<'_> {
    pub(super) fn add_links(&mut self) {
        let options = self.options;
        for index in 0..self.workload.phones.len() {
            let mbit_s = options.link_mbit_s * self.draw_lognormal(options.link_sigma);
            let rtt_factor = FIXED_RTT_SHARE + (1.0 - FIXED_RTT_SHARE) * self.draw_lognormal(options.link_rtt_sigma);
            let rtt_ms = (options.link_rtt_ms * rtt_factor).round().min(MAX_DRAWN_RTT_MS);
            let is_slow = self.draw_bool(options.slow_link_share);
            let phone = &mut self.workload.phones[index];
            (phone.link_mbit_s, phone.link_rtt_ms) = if is_slow {
                (Some(options.slow_link_mbit_s), Some(options.slow_link_rtt_ms))
            } else {
                let mbit_s = round_time(mbit_s.clamp(DRAWN_MBIT_S_RANGE.0, DRAWN_MBIT_S_RANGE.1));
                ((options.link_mbit_s > 0.0).then_some(mbit_s), (options.link_rtt_ms > 0.0).then_some(rtt_ms))
            };
        }
    }

    /// Slows the link of `slowed_link_share` of the requesters, between their first request and its deadline.
    pub(super) fn add_link_slowdowns(&mut self) {
        let options = self.options;
        self.sort_events();
        let mut is_visited = vec![false; self.workload.phones.len()];
        for (request_s, phone, _) in Vec::from_iter(self.workload.list_requests()) {
            let is_first = !std::mem::replace(&mut is_visited[phone], true);
            let time_s = self.draw_uniform(request_s, request_s + options.deadline_s);
            let is_slowed = self.draw_bool(options.slowed_link_share);
            if let Some(mbit_s) = self.workload.phones[phone].link_mbit_s.filter(|_| is_first && is_slowed) {
                let mbit_s = round_time(mbit_s * options.slowed_link_factor).clamp(LINK_MBIT_S_RANGE.0, mbit_s);
                self.add_event(time_s, EventKind::LinkRate { phone, mbit_s });
            }
        }
    }
}
