//! Decides when a download has become impossible: no origin has its version, and no peer sends it.

use std::time::Duration;

use xorcast_proto::Timestamp;

use crate::OriginIndex;

/// Longer than an origin's repair, and than a takeover or a postponement that interrupts the peers' pieces.
const LOSS_TIMEOUT: Duration = Duration::from_secs(30);
/// An origin that has not repeated its answer within this time may have the version again.
const ANSWER_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct LossDetector {
    /// When each origin last answered that it lacks the version.
    answered_at: Vec<Option<Timestamp>>,
    /// Since when every origin has lacked it, and the download's deficit throughout that time.
    absence: Option<(Timestamp, u32)>,
}

impl LossDetector {
    /// Records that `origin` lacks the version. Returns whether the download cannot complete.
    pub fn record_absence(&mut self, now: Timestamp, origin: OriginIndex, origin_count: usize, deficit: u32) -> bool {
        self.answered_at.resize(origin_count.max(origin + 1), None);
        let is_unanimous = self.answered_at.iter().all(|time| time.is_some_and(|time| now - time < ANSWER_LIFETIME));
        self.answered_at[origin] = Some(now);
        let unchanged = self.absence.filter(|&(_, previous_deficit)| previous_deficit == deficit);
        self.absence = is_unanimous.then(|| unchanged.unwrap_or((now, deficit)));
        self.absence.is_some_and(|(since, _)| now - since >= LOSS_TIMEOUT)
    }
}
