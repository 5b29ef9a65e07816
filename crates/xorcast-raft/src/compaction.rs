//! Decides when an archive gets a snapshot that only shortens its log.

use std::time::Duration;

use tokio::time::Instant;
use xorcast_archive::ArchiveStatus;

/// The rate at which all archives together may compact their logs.
const COMPACTION_BYTES_PER_SECOND: f64 = 50e6;
/// While the application [expects a peak](crate::Application::expects_peak), an archive's log grows to this many times
/// its limit. That takes only the origin's disk, and the log of a whole match stays far below it.
const PEAK_ARCHIVE_FACTOR: u64 = 4;

pub struct CompactionSchedule {
    /// Follows [`crate::Application::expects_peak`].
    pub expects_peak: bool,
    /// The size of this replica's snapshot.
    pub snapshot_bytes: u64,
    /// An archive with an earlier snapshot gets a later one, however short its log is.
    pub min_snapshot_index: Option<u64>,
    next_transfer_at: Instant,
}

impl Default for CompactionSchedule {
    fn default() -> Self {
        Self { expects_peak: false, snapshot_bytes: 0, min_snapshot_index: None, next_transfer_at: Instant::now() }
    }
}

impl CompactionSchedule {
    /// Returns whether the archive with `status` gets this replica's snapshot now. The archives take turns.
    pub fn claim_transfer(&mut self, status: &ArchiveStatus) -> bool {
        // The state can have grown to many times the archive's snapshot.
        let snapshot_bytes = self.snapshot_bytes.max(status.snapshot_bytes);
        let entry_bytes = status.entry_bytes / if self.expects_peak { PEAK_ARCHIVE_FACTOR } else { 1 };
        let is_due = ArchiveStatus { snapshot_bytes, entry_bytes, ..status.clone() }.is_compaction_due();
        let (is_outdated, now) = (status.snapshot_index < self.min_snapshot_index, Instant::now());
        let is_claimed = (is_outdated || is_due) && now >= self.next_transfer_at;
        if is_claimed {
            self.next_transfer_at = now + Duration::from_secs_f64(snapshot_bytes as f64 / COMPACTION_BYTES_PER_SECOND);
        }
        is_claimed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SNAPSHOT_BYTES: u64 = 250_000_000;

    /// Its own snapshot is a tenth as large as the leader's.
    fn describe_archive(entry_bytes: u64) -> ArchiveStatus {
        ArchiveStatus { snapshot_bytes: SNAPSHOT_BYTES / 10, entry_bytes, ..ArchiveStatus::default() }
    }

    #[tokio::test(start_paused = true)]
    async fn archive_gets_a_snapshot_after_twice_its_size_in_entries_and_later_before_a_peak() {
        for (expects_peak, expected_ratio) in [(false, 2), (true, 8)] {
            let mut schedule =
                CompactionSchedule { expects_peak, snapshot_bytes: SNAPSHOT_BYTES, ..Default::default() };
            let ratio = (0..20).find(|ratio| schedule.claim_transfer(&describe_archive(ratio * SNAPSHOT_BYTES)));
            assert_eq!(ratio, Some(expected_ratio));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn outdated_archives_take_turns_by_the_size_of_the_sent_snapshot() {
        let mut schedule =
            CompactionSchedule { expects_peak: true, snapshot_bytes: SNAPSHOT_BYTES, ..Default::default() };
        schedule.min_snapshot_index = Some(7);
        let mut claim_times_s = Vec::new();
        for time_s in 0..12 {
            if schedule.claim_transfer(&describe_archive(0)) {
                claim_times_s.push(time_s);
            }
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(claim_times_s, [0, 5, 10]);
    }
}
