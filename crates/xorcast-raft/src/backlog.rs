//! The proposals that wait for a batch.
//!
//! [Bulk](crate::Application::is_bulk) commands get only the space that the others leave in a batch. Each of the two groups
//! keeps the order of submission. An expired command fails before it takes any space, so repetitions cannot sustain an overload.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tokio::time::Instant;

/// A batch ends with the command that reaches this size. The simulation's commands have at most 9 bytes.
const MAX_BATCH_BYTES: usize = if cfg!(test) { 240 } else { 240 << 10 };
/// A command that has waited this long for its batch fails.
pub const QUEUE_TIMEOUT: Duration = Duration::from_millis(2500);
/// The least time between the starts of two batches, unless the second is full.
pub const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(20);
/// The same if the second has no urgent proposal.
const DEFERRABLE_BATCH_INTERVAL: Duration = Duration::from_millis(100);

/// Gets the response, or `None` if it is unknown whether the command takes effect.
type Completion<R> = Box<dyn FnOnce(Option<R>) + Send>;

pub enum Proposal<R> {
    Command { bytes: Bytes, completion: Completion<R> },
    Barrier(oneshot::Sender<()>),
}

impl<R> Proposal<R> {
    pub fn count_bytes(&self) -> usize {
        if let Self::Command { bytes, .. } = self { bytes.len() } else { 0 }
    }

    pub fn fail(self) {
        if let Self::Command { completion, .. } = self {
            completion(None);
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Priority {
    Urgent,
    Deferrable,
    Bulk,
}

pub struct QueuedProposal<R> {
    pub proposal: Proposal<R>,
    pub priority: Priority,
    pub submitted_at: Instant,
    pub _permit: OwnedSemaphorePermit,
}

pub struct Backlog<R> {
    /// They never expire.
    barriers: Vec<QueuedProposal<R>>,
    commands: VecDeque<QueuedProposal<R>>,
    bulk_commands: VecDeque<QueuedProposal<R>>,
    /// Bulk commands fill a batch up to this size.
    bulk_limit: usize,
}

impl<R> Backlog<R> {
    pub fn new() -> Self {
        Self {
            barriers: Vec::new(),
            commands: VecDeque::new(),
            bulk_commands: VecDeque::new(),
            bulk_limit: MAX_BATCH_BYTES,
        }
    }

    pub fn add_proposal(&mut self, queued: QueuedProposal<R>) {
        match (&queued.proposal, queued.priority) {
            (Proposal::Barrier(_), _) => self.barriers.push(queued),
            (_, Priority::Bulk) => self.bulk_commands.push_back(queued),
            (_, Priority::Urgent | Priority::Deferrable) => self.commands.push_back(queued),
        }
    }

    pub fn fail_expired_commands(&mut self) {
        for commands in [&mut self.commands, &mut self.bulk_commands] {
            while let Some(expired) = commands.pop_front_if(|queued| queued.submitted_at.elapsed() > QUEUE_TIMEOUT) {
                expired.proposal.fail();
            }
        }
    }

    /// Returns the least time between the starts of the previous batch and the next, or `None` if nothing waits.
    pub fn get_batch_interval(&self) -> Option<Duration> {
        let (mut interval, mut byte_count) = (None, 0);
        for queued in self.barriers.iter().chain(&self.commands).chain(&self.bulk_commands) {
            byte_count += queued.proposal.count_bytes();
            if byte_count >= MAX_BATCH_BYTES {
                return Some(Duration::ZERO);
            }
            let is_urgent = queued.priority == Priority::Urgent;
            interval = if is_urgent { Some(MIN_BATCH_INTERVAL) } else { interval.or(Some(DEFERRABLE_BATCH_INTERVAL)) };
        }
        interval
    }

    pub fn take_batch(&mut self) -> Vec<Proposal<R>> {
        let mut proposals = Vec::from_iter(self.barriers.drain(..).map(|queued| queued.proposal));
        let mut byte_count = 0;
        for (commands, limit) in [(&mut self.commands, MAX_BATCH_BYTES), (&mut self.bulk_commands, self.bulk_limit)] {
            while let Some(queued) = commands.pop_front_if(|_| byte_count < limit) {
                byte_count += queued.proposal.count_bytes();
                proposals.push(queued.proposal);
            }
        }
        proposals
    }

    /// On a slow link, every full batch would expire before it has reached the leader.
    pub fn adapt_bulk_limit(&mut self, is_batch_applied: bool) {
        self.bulk_limit = match is_batch_applied {
            true => MAX_BATCH_BYTES.min(self.bulk_limit + MAX_BATCH_BYTES / 16),
            false => self.bulk_limit.div_ceil(2),
        };
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tokio::sync::Semaphore;

    use super::*;

    /// Four of the commands fill a batch.
    fn add_commands(backlog: &mut Backlog<()>, priority: Priority, tags: &[u8]) {
        for &tag in tags {
            let proposal =
                Proposal::Command { bytes: vec![tag; MAX_BATCH_BYTES / 4].into(), completion: Box::new(drop) };
            let _permit = Arc::new(Semaphore::new(1)).try_acquire_owned().unwrap();
            backlog.add_proposal(QueuedProposal { proposal, priority, submitted_at: Instant::now(), _permit });
        }
    }

    fn take_tags(backlog: &mut Backlog<()>) -> Vec<u8> {
        backlog.fail_expired_commands();
        let get_tag = |proposal| if let Proposal::Command { bytes, .. } = proposal { Some(bytes[0]) } else { None };
        backlog.take_batch().into_iter().filter_map(get_tag).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn bulk_and_expired_commands_take_no_space_from_others() {
        let mut backlog = Backlog::new();
        add_commands(&mut backlog, Priority::Bulk, &[0; 8]);
        add_commands(&mut backlog, Priority::Urgent, &[0; 8]);
        tokio::time::sleep(2 * QUEUE_TIMEOUT).await;
        add_commands(&mut backlog, Priority::Bulk, &[3, 4, 5]);
        add_commands(&mut backlog, Priority::Deferrable, &[1]);
        add_commands(&mut backlog, Priority::Urgent, &[2]);
        assert_eq!([take_tags(&mut backlog), take_tags(&mut backlog)], [vec![1, 2, 3, 4], vec![5]]);
        assert_eq!(backlog.get_batch_interval(), None);
    }

    #[tokio::test(start_paused = true)]
    async fn bulk_commands_get_less_space_after_a_discarded_batch_but_never_none() {
        let mut backlog = Backlog::new();
        add_commands(&mut backlog, Priority::Bulk, &[0; 16]);
        let counts = [(false, 1), (false, 30), (true, 16)].map(|(is_batch_applied, batch_count)| {
            (0..batch_count).for_each(|_| backlog.adapt_bulk_limit(is_batch_applied));
            take_tags(&mut backlog).len()
        });
        assert_eq!(counts, [2, 1, 4]);
    }
}
