//! Batches this replica's commands and offers each batch to every new leader until it is applied locally.
//!
//! One batch is in flight, so commands are applied in the order of [`crate::backlog`], and batches grow with the load.
//! A batch costs every replica packets, wakeups and a sync, whatever its size, so batches start a minimum interval apart,
//! and together with those of the other replicas ([`crate::batch_group`]).
//! A response comes from this replica's own state machine, so the submitter then reads its own write.
//! Commands expire, so one that failed during an outage cannot override later ones when the outage ends.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::Instant;
use xorcast_archive::encode_record;
use xorcast_proto::{ReplicaIndex, Timestamp};

use crate::appender::{Appender, BatchOffer, RETRY_INTERVAL};
use crate::backlog::{Backlog, MIN_BATCH_INTERVAL, Priority, Proposal, QueuedProposal};
use crate::batch_group::{BUSY_DURATION, align_batch_start};
use crate::commit_delay::CommitDelay;
use crate::network::{RaftNetwork, Request};
use crate::runtime::{generate_random_u64, get_timestamp};
use crate::storage::{FORMAT_VERSION, Raft, ResponseSlot};
use crate::types::{Application, Batch};

/// Limit on the memory of the queued bulk commands, on that of the others, and so on the size of one command. Further
/// commands fail at once.
const MAX_QUEUED_BYTES: usize = 128 << 20;
/// What a queued command counts in addition to its encoding.
const PROPOSAL_OVERHEAD_BYTES: usize = 256;
/// The leader discards the commands of a batch that reaches it later than this.
const BATCH_LIFETIME: Duration = Duration::from_millis(2500);
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_millis(250);

pub struct Proposer<A: Application> {
    sender: mpsc::UnboundedSender<QueuedProposal<A::Response>>,
    free_bytes: Arc<Semaphore>,
    free_bulk_bytes: Arc<Semaphore>,
}

pub struct ProposalQueue<A: Application> {
    receiver: mpsc::UnboundedReceiver<QueuedProposal<A::Response>>,
    backlog: Backlog<A::Response>,
}

impl<A: Application> Proposer<A> {
    pub fn new() -> (Self, ProposalQueue<A>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        let [free_bytes, free_bulk_bytes] = [MAX_QUEUED_BYTES; 2].map(Semaphore::new).map(Arc::new);
        (Self { sender, free_bytes, free_bulk_bytes }, ProposalQueue { receiver, backlog: Backlog::new() })
    }

    /// Queues `command` without waiting. `completion` must not block.
    pub fn submit_command(&self, command: &A::Command, completion: impl FnOnce(Option<A::Response>) + Send + 'static) {
        let priority = if A::is_bulk(command) {
            Priority::Bulk
        } else if A::is_deferrable(command) {
            Priority::Deferrable
        } else {
            Priority::Urgent
        };
        self.queue_proposal(
            Proposal::Command { bytes: encode_record(command), completion: Box::new(completion) },
            priority,
        );
    }

    /// Returns the response to `command`, or `None` if its outcome is unknown. Can wait for as long as no majority exists.
    pub async fn commit_command(&self, command: &A::Command) -> Option<A::Response> {
        let (sender, receiver) = oneshot::channel();
        self.submit_command(command, |response| drop(sender.send(response)));
        receiver.await.ok().flatten()
    }

    /// Waits until this replica has applied every command that committed before the call. `None` if the queue is full.
    pub async fn commit_barrier(&self) -> Option<()> {
        let (sender, receiver) = oneshot::channel();
        self.queue_proposal(Proposal::Barrier(sender), Priority::Urgent);
        receiver.await.ok()
    }

    fn queue_proposal(&self, proposal: Proposal<A::Response>, priority: Priority) {
        let free_bytes = if priority == Priority::Bulk { &self.free_bulk_bytes } else { &self.free_bytes };
        let byte_count = u32::try_from(proposal.count_bytes() + PROPOSAL_OVERHEAD_BYTES).unwrap_or(u32::MAX);
        match free_bytes.clone().try_acquire_many_owned(byte_count) {
            Ok(_permit) => {
                drop(self.sender.send(QueuedProposal { proposal, priority, submitted_at: Instant::now(), _permit }))
            }
            Err(_) => proposal.fail(),
        }
    }
}

impl<A: Application> ProposalQueue<A> {
    /// Returns the proposals of the batch after the one that started at `previous_start`, or `None` if the queue has closed.
    async fn receive_batch(&mut self, previous_start: Option<Timestamp>) -> Option<Vec<Proposal<A::Response>>> {
        let idle_at = Instant::now() + BUSY_DURATION;
        loop {
            self.update_backlog();
            let Some(interval) = self.backlog.get_batch_interval() else {
                self.backlog.add_proposal(self.receiver.recv().await?);
                continue;
            };
            let (previous_start, now) =
                (previous_start.filter(|_| !interval.is_zero() && Instant::now() < idle_at), get_timestamp());
            let delay = previous_start.map_or(Duration::ZERO, |time| align_batch_start(now, time, interval) - now);
            if delay.is_zero() {
                return Some(self.backlog.take_batch());
            }
            // Once a command is urgent, further ones need not wake this task.
            if interval == MIN_BATCH_INTERVAL {
                tokio::time::sleep(delay.min(interval)).await;
            } else if let Ok(proposal) = tokio::time::timeout(delay.min(interval), self.receiver.recv()).await {
                self.backlog.add_proposal(proposal?);
                continue;
            }
            self.update_backlog();
            if self.backlog.get_batch_interval().is_some() {
                return Some(self.backlog.take_batch());
            }
        }
    }

    fn update_backlog(&mut self) {
        while let Ok(proposal) = self.receiver.try_recv() {
            self.backlog.add_proposal(proposal);
        }
        self.backlog.fail_expired_commands();
    }

    /// A submitter that learnt of its failure only when a slow batch ends would repeat its command after the next has begun.
    async fn expire_commands(&mut self) -> Infallible {
        loop {
            tokio::time::sleep(EXPIRY_CHECK_INTERVAL).await;
            self.update_backlog();
        }
    }

    pub(crate) async fn commit_batches(
        mut self,
        network: &RaftNetwork,
        appender: &Appender,
        raft: &Raft<A>,
        response_slot: ResponseSlot<A::Response>,
        commit_delay: &Mutex<CommitDelay>,
    ) {
        let proposer_id = generate_random_u64();
        let (mut serial, mut started_at) = (0, None);
        while let Some(proposals) = self.receive_batch(started_at).await {
            let start = Instant::now();
            (serial, started_at) = (serial + 1, Some(get_timestamp()));
            let mut batch = Batch { proposer_id, serial, commands: Vec::new(), format_version: FORMAT_VERSION };
            let (mut completions, mut barriers) = (Vec::new(), Vec::new());
            for proposal in proposals {
                match proposal {
                    Proposal::Barrier(sender) => barriers.push(sender),
                    Proposal::Command { bytes, completion } => {
                        batch.commands.push(bytes);
                        completions.push(completion);
                    }
                }
            }

            let expires_at = get_timestamp() + BATCH_LIFETIME;
            let applied_index = raft.metrics().borrow_watched().last_applied.map_or(0, |log_id| log_id.index);
            let (sender, receiver) = oneshot::channel();
            *response_slot.lock() = Some(((proposer_id, serial), sender));
            let responses = tokio::select! {
                never = replicate_batch(network, appender, raft, BatchOffer { batch, expires_at, applied_index }) => match never {},
                never = self.expire_commands() => match never {},
                responses = receiver => responses,
            };
            let mut responses = responses.unwrap_or_default().into_iter();
            self.backlog.adapt_bulk_limit(responses.len() == completions.len());
            commit_delay.lock().record_commit(start);
            completions.into_iter().for_each(|completion| completion(responses.next()));
            barriers.into_iter().for_each(|sender| _ = sender.send(()));
        }
    }
}

/// Offers the batch to each leader until that has it, and never returns. A new leader abandons the attempt in progress,
/// so a paused one delays the batch only until the election.
async fn replicate_batch<A: Application>(
    network: &RaftNetwork,
    appender: &Appender,
    raft: &Raft<A>,
    offer: BatchOffer,
) -> Infallible {
    let mut server_metrics = raft.server_metrics();
    loop {
        let (leader, vote) = {
            let metrics = server_metrics.borrow_and_update();
            (metrics.current_leader, metrics.vote)
        };
        let offer_to_leader = async {
            if let Some(leader) = leader.map(|node_id| ReplicaIndex(node_id as u8)) {
                while send_offer(network, appender, raft, leader, offer.clone()).await.is_err() {
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
            }
            std::future::pending().await
        };
        // The metrics also change at every contact with the leader.
        let wait_for_other_leader = async {
            while server_metrics.changed().await.is_ok() {
                let metrics = server_metrics.borrow_watched();
                if (metrics.current_leader, metrics.vote) != (leader, vote) {
                    return;
                }
            }
            std::future::pending().await
        };
        tokio::select! {
            () = offer_to_leader => {}
            () = wait_for_other_leader => {}
        }
    }
}

async fn send_offer<A: Application>(
    network: &RaftNetwork,
    appender: &Appender,
    raft: &Raft<A>,
    leader: ReplicaIndex,
    offer: BatchOffer,
) -> io::Result<()> {
    if leader == network.own_index {
        appender.append_batch(raft, offer).await
    } else {
        network.create_client(leader).send_request(Request::Propose(offer)).await
    }
}
