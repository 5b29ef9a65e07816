//! The `Missing` messages that phones send without a poll, when their planner has assigned them a new clip version.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use xorcast_proto::{ContentId, FILL_DEMAND_INTERVAL, MAX_COLLECTIONS, PhoneId, PieceIndex, PieceSet, Timestamp};

/// The first pass starts this long after the last answer. It exceeds the interval between two batches of assignments.
const QUIET_INTERVAL: Duration = Duration::from_millis(150);
/// Limit on the wait after the first answer.
const MAX_WAIT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct VolunteeredAnswers {
    pub phones: FxHashSet<PhoneId>,
    /// The union of the answers.
    pub pieces: PieceSet,
    /// The sum of their lengths.
    pub missing_count: usize,
    first_received_at: Timestamp,
    last_received_at: Timestamp,
}

#[derive(Default)]
pub(super) struct Volunteers(FxHashMap<ContentId, VolunteeredAnswers>);

impl Volunteers {
    pub fn insert_answer(&mut self, now: Timestamp, phone: PhoneId, content: ContentId, pieces: &[PieceIndex]) {
        self.remove_expired(now);
        if self.0.len() == MAX_COLLECTIONS && !self.contains(content) {
            return;
        }
        let answers = self
            .0
            .entry(content)
            .or_insert_with(|| VolunteeredAnswers { first_received_at: now, ..Default::default() });
        if answers.phones.insert(phone) {
            pieces.iter().for_each(|&piece| answers.pieces.insert(piece));
            (answers.missing_count, answers.last_received_at) = (answers.missing_count + pieces.len(), now);
        }
    }

    /// After a wait for the bus, the phones can have closed their collections.
    pub fn remove_expired(&mut self, now: Timestamp) {
        self.0.retain(|_, answers| now - answers.first_received_at < FILL_DEMAND_INTERVAL);
    }

    pub fn contains(&self, content: ContentId) -> bool {
        self.0.contains_key(&content)
    }

    /// Returns whether further answers for `content` are likely.
    pub fn is_growing(&self, now: Timestamp, content: ContentId) -> bool {
        self.0.get(&content).is_some_and(|answers| {
            now - answers.last_received_at < QUIET_INTERVAL && now - answers.first_received_at < MAX_WAIT
        })
    }

    pub fn count_pieces(&self) -> usize {
        self.0.values().map(|answers| answers.pieces.count_pieces() as usize).sum()
    }

    pub fn take_answers(&mut self, content: ContentId) -> VolunteeredAnswers {
        self.0.remove(&content).unwrap_or_default()
    }
}
