//! Verifies the whole cache, so that all damage is retracted in one report.
//!
//! Every read checks its piece, so a scrub only spares other phones the orders that would fail. It reads the whole
//! quota, and therefore runs once per start while the phone charges, and otherwise only after a sign of damage.

use std::sync::Arc;
use std::time::Instant;

use super::Driver;
use crate::files::run_blocking;

/// After a scrub, the next one waits this many times its duration, so a failing disk cannot occupy the phone.
const SCRUB_PAUSE_FACTOR: u32 = 4;

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum FirstScrub {
    #[default]
    Deferred,
    /// The phone reports nothing to the coordinator until it has ended.
    Running,
    Complete,
}

#[derive(Default)]
pub(crate) struct ScrubState {
    /// `None` until the app has reported its battery.
    pub is_charging: Option<bool>,
    /// Stands in for an unknown `is_charging`, because apps permit the fill while they charge.
    pub is_fill_allowed: bool,
    pub(super) first_scrub: FirstScrub,
}

impl Driver {
    pub fn update_scrub_conditions(&self, update: impl FnOnce(&mut ScrubState)) {
        let state = &mut self.placement.lock().scrub;
        update(state);
        if state.first_scrub == FirstScrub::Deferred && state.is_charging.unwrap_or(state.is_fill_allowed) {
            state.first_scrub = FirstScrub::Running;
            self.storage.scrub_due.notify_one();
        }
    }

    pub(super) async fn run_scrubber(self: Arc<Self>) {
        loop {
            self.storage.scrub_due.notified().await;
            let (storage, started_at) = (self.storage.clone(), Instant::now());
            run_blocking(move || storage.cache.scrub_pieces()).await;
            self.finish_scrub();
            tokio::time::sleep(started_at.elapsed() * SCRUB_PAUSE_FACTOR).await;
        }
    }
}
