//! Viewers who jump to a random position. The stage changes no other event.

use super::Generator;
use crate::EventKind::{Request, Seek};
use crate::process_state::ProcessState;

/// A viewer seeks within this time of the request.
const MAX_SEEK_DELAY_S: f64 = 5.0;

impl Generator<'_> {
    pub(super) fn add_seeks(&mut self) {
        for event in self.workload.events.clone() {
            let Request { phone, clip } = event.kind else { continue };
            let (delay_s, share) = (self.draw_uniform(0.01, MAX_SEEK_DELAY_S), self.draw_uniform(0.0, 1.0));
            if self.draw_bool(self.options.seek_share) {
                self.add_event(event.time_s + delay_s, Seek { phone, clip, share });
            }
        }
        self.sort_events();
        let mut states: Vec<_> = self.workload.phones.iter().map(ProcessState::new).collect();
        self.workload.events.retain(|event| {
            let Some(phone) = event.kind.get_phone() else { return true };
            states[phone].apply_event(event.kind);
            states[phone].is_running() || !matches!(event.kind, Seek { .. })
        });
    }
}
