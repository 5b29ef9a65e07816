//! Makes the batches of all replicas share one round of replication (journal/commit-groups.md).
//!
//! A follower handles one request of the leader at a time. With batches at arbitrary times, each waits for the sync of
//! an earlier one, and the news of its commit for that of a later one. So busy proposers start their batches at the
//! same times of their clocks, and the leader appends those together. A wrong clock costs only time.

use std::time::Duration;

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};
use xorcast_proto::Timestamp;

use crate::backlog::MIN_BATCH_INTERVAL;

/// The leader waits at most this long for the other batches of a group. A batch that is late by less than half of this
/// still starts.
const GROUP_WINDOW: Duration = Duration::from_millis(6);
/// A proposer is busy for this long after a batch.
pub const BUSY_DURATION: Duration = Duration::from_millis(100);

/// Returns when a busy proposer starts its next batch, about `interval` after `previous_start` or later.
pub fn align_batch_start(now: Timestamp, previous_start: Timestamp, interval: Duration) -> Timestamp {
    let earliest = (previous_start + interval - MIN_BATCH_INTERVAL).max(now - GROUP_WINDOW / 2);
    earliest.find_next_multiple(MIN_BATCH_INTERVAL)
}

#[derive(Default)]
struct Arrivals {
    /// The time of each busy proposer's last offer, by its ID.
    last_offers: FxHashMap<u64, Instant>,
    /// The time of the first offer of the group that is waiting.
    opened_at: Option<Instant>,
}

#[derive(Default)]
pub struct BatchGroup {
    arrivals: Mutex<Arrivals>,
    releases: watch::Sender<()>,
}

impl BatchGroup {
    /// Returns when every busy proposer has offered a batch, or [`GROUP_WINDOW`] after the first one has.
    pub async fn wait_for_group(&self, proposer_id: u64) {
        let (now, mut releases) = (Instant::now(), self.releases.subscribe());
        let (opened_at, is_complete) = {
            let Arrivals { last_offers, opened_at } = &mut *self.arrivals.lock();
            let opened_at = *opened_at.get_or_insert(now);
            last_offers.retain(|_, offered_at| now - *offered_at < BUSY_DURATION);
            last_offers.insert(proposer_id, now);
            (opened_at, last_offers.values().all(|&offered_at| offered_at >= opened_at))
        };
        if is_complete || timeout_at(opened_at + GROUP_WINDOW, releases.changed()).await.is_err() {
            self.arrivals.lock().opened_at = None;
            self.releases.send_replace(());
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[test]
    fn batches_start_at_multiples_of_the_interval() {
        let to_time = |time_ms: u64| Timestamp(1000 * time_ms);
        for (now_ms, previous_ms, interval_ms, expected_ms) in
            [(105, 101, 20, 120), (122, 101, 20, 120), (125, 101, 20, 140), (102, 100, 20, 120), (105, 101, 100, 200)]
        {
            let start = align_batch_start(to_time(now_ms), to_time(previous_ms), Duration::from_millis(interval_ms));
            assert_eq!(start, to_time(expected_ms), "now_ms={now_ms}");
        }
    }

    /// Each offer is a proposer ID and a delay. Returns when each is released.
    async fn offer_batches(group: &BatchGroup, offers: &[(u64, u64)]) -> Vec<u128> {
        sleep(MIN_BATCH_INTERVAL).await;
        let start = Instant::now();
        join_all(offers.iter().map(async |&(proposer_id, delay_ms)| {
            sleep(Duration::from_millis(delay_ms)).await;
            group.wait_for_group(proposer_id).await;
            start.elapsed().as_millis()
        }))
        .await
    }

    #[tokio::test(start_paused = true)]
    async fn offer_waits_only_for_busy_proposers_and_only_briefly() {
        let group = BatchGroup::default();
        assert_eq!(offer_batches(&group, &[(1, 0), (2, 1), (3, 2)]).await, [0, 7, 7]);
        assert_eq!(offer_batches(&group, &[(1, 0), (2, 1), (3, 2)]).await, [2, 2, 2]);
        assert_eq!(offer_batches(&group, &[(1, 0), (2, 1)]).await, [6, 6]);
        sleep(BUSY_DURATION).await;
        assert_eq!(offer_batches(&group, &[(1, 0)]).await, [0]);
    }
}
