//! Detects commits that succeed, but too slowly for the commands that wait behind them.

use std::time::Duration;

use tokio::time::Instant;

use crate::backlog::QUEUE_TIMEOUT;

/// A command waits for the previous batch and for its own, and its submitter waits about as long as the queue does.
const MAX_COMMIT_DURATION: Duration = QUEUE_TIMEOUT.checked_div(2).unwrap();
/// An election or an outage delays only one batch.
const MIN_SLOW_COMMIT_COUNT: usize = 3;
/// An idle replica has no further measurement.
const MEASUREMENT_LIFETIME: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct CommitDelay {
    /// The number of consecutive slow commits, up to the last.
    slow_commit_count: usize,
    /// The start and the end of the last commit.
    last_commit: Option<(Instant, Instant)>,
}

impl CommitDelay {
    pub fn record_commit(&mut self, started_at: Instant) {
        self.slow_commit_count =
            if started_at.elapsed() > MAX_COMMIT_DURATION { self.slow_commit_count + 1 } else { 0 };
        self.last_commit = Some((started_at, Instant::now()));
    }

    /// Returns the duration of the last commit, while commits are slow.
    pub fn find_slow_duration(&self) -> Option<Duration> {
        let (start, end) = self.last_commit?;
        (self.slow_commit_count >= MIN_SLOW_COMMIT_COUNT && end.elapsed() < MEASUREMENT_LIFETIME).then(|| end - start)
    }
}
