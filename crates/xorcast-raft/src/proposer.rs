//! Batches this replica's commands and offers each batch to every new leader until it is applied locally.
//!
//! One batch is in flight, so commands are applied in the order of their submission, and batches grow with the load.
//! A batch costs every replica packets, wakeups and a sync, whatever its size, so batches start a minimum interval apart.
//! A response comes from this replica's own state machine, so the submitter then reads its own write.
//! Commands expire, so one that failed during an outage cannot override later ones when the outage ends.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::async_runtime::WatchReceiver;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::Instant;
use xorcast_archive::encode_record;
use xorcast_net::get_timestamp;
use xorcast_proto::ReplicaIndex;

use crate::appender::{Appender, BatchOffer, RETRY_INTERVAL};
use crate::network::{RaftNetwork, Request};
use crate::runtime::generate_random_u64;
use crate::storage::{FORMAT_VERSION, Raft, ResponseSlot};
use crate::types::{Application, Batch};

/// A batch ends with the command that exceeds this size.
const MAX_BATCH_BYTES: usize = 240 << 10;
/// Limit on the memory of queued commands, and so on the size of one command. Further commands fail at once.
const MAX_QUEUED_BYTES: usize = 128 << 20;
/// What a queued command counts in addition to its encoding.
const PROPOSAL_OVERHEAD_BYTES: usize = 256;
/// A command that has waited this long for its batch fails.
const QUEUE_TIMEOUT: Duration = Duration::from_millis(2500);
/// The leader discards the commands of a batch that reaches it later than this.
const BATCH_LIFETIME: Duration = Duration::from_millis(2500);
/// The least time between the starts of two batches, unless the second is full.
const MIN_BATCH_INTERVAL: Duration = Duration::from_millis(20);
/// The same if the second has only deferrable commands.
const DEFERRABLE_BATCH_INTERVAL: Duration = Duration::from_millis(100);

/// Gets the response, or `None` if it is unknown whether the command takes effect.
type Completion<R> = Box<dyn FnOnce(Option<R>) + Send>;

enum Proposal<R> {
    Command { bytes: Bytes, is_deferrable: bool, submitted_at: Instant, completion: Completion<R> },
    Barrier(oneshot::Sender<()>),
}

pub struct Proposer<A: Application> {
    sender: mpsc::UnboundedSender<(Proposal<A::Response>, OwnedSemaphorePermit)>,
    free_bytes: Arc<Semaphore>,
}

pub struct ProposalQueue<A: Application>(mpsc::UnboundedReceiver<(Proposal<A::Response>, OwnedSemaphorePermit)>);

impl<A: Application> Proposer<A> {
    pub fn new() -> (Self, ProposalQueue<A>) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self { sender, free_bytes: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)) }, ProposalQueue(receiver))
    }

    /// Queues `command` without waiting. `completion` must not block.
    pub fn submit_command(&self, command: &A::Command, completion: impl FnOnce(Option<A::Response>) + Send + 'static) {
        let (bytes, is_deferrable) = (encode_record(command), A::is_deferrable(command));
        let (submitted_at, completion) = (Instant::now(), Box::new(completion));
        match self.reserve_bytes(bytes.len()) {
            Some(permit) => {
                drop(self.sender.send((Proposal::Command { bytes, is_deferrable, submitted_at, completion }, permit)))
            }
            None => completion(None),
        }
    }

    /// Returns the response to `command`, or `None` if its outcome is unknown. Waits for as long as no majority exists.
    pub async fn commit_command(&self, command: &A::Command) -> Option<A::Response> {
        let (sender, receiver) = oneshot::channel();
        self.submit_command(command, |response| drop(sender.send(response)));
        receiver.await.ok().flatten()
    }

    /// Waits until this replica has applied every command that committed before the call. `None` if the queue is full.
    pub async fn commit_barrier(&self) -> Option<()> {
        let (sender, receiver) = oneshot::channel();
        self.sender.send((Proposal::Barrier(sender), self.reserve_bytes(0)?)).ok()?;
        receiver.await.ok()
    }

    fn reserve_bytes(&self, byte_count: usize) -> Option<OwnedSemaphorePermit> {
        self.free_bytes.clone().try_acquire_many_owned((byte_count + PROPOSAL_OVERHEAD_BYTES).try_into().ok()?).ok()
    }
}

impl<A: Application> ProposalQueue<A> {
    /// Returns the proposals of the batch after the one that started at `previous_start`, or `None` if the queue has closed.
    async fn receive_batch(&mut self, previous_start: Option<Instant>) -> Option<Vec<Proposal<A::Response>>> {
        let (mut proposals, mut byte_count, mut interval) = (Vec::new(), 0, DEFERRABLE_BATCH_INTERVAL);
        let mut next = Some(self.0.recv().await?);
        while let Some((proposal, _)) = next {
            if !matches!(proposal, Proposal::Command { is_deferrable: true, .. }) {
                interval = MIN_BATCH_INTERVAL;
            }
            byte_count += if let Proposal::Command { bytes, .. } = &proposal { bytes.len() } else { 0 };
            proposals.push(proposal);
            if byte_count >= MAX_BATCH_BYTES {
                break;
            }
            next = self.0.try_recv().ok();
            if let Some(start) =
                previous_start.map(|time| time + interval).filter(|&time| next.is_none() && Instant::now() < time)
            {
                // Once a command is urgent, further ones need not wake this task.
                if interval == MIN_BATCH_INTERVAL {
                    tokio::time::sleep_until(start).await;
                }
                next = tokio::time::timeout_at(start, self.0.recv()).await.ok().flatten();
            }
        }
        Some(proposals)
    }

    pub(crate) async fn commit_batches(
        mut self,
        network: &RaftNetwork,
        appender: &Appender,
        raft: &Raft<A>,
        response_slot: ResponseSlot<A::Response>,
    ) {
        let proposer_id = generate_random_u64();
        let (mut serial, mut started_at) = (0, None);
        while let Some(proposals) = self.receive_batch(started_at).await {
            (serial, started_at) = (serial + 1, Some(Instant::now()));
            let mut batch = Batch { proposer_id, serial, commands: Vec::new(), format_version: FORMAT_VERSION };
            let (mut completions, mut barriers) = (Vec::new(), Vec::new());
            for proposal in proposals {
                match proposal {
                    Proposal::Barrier(sender) => barriers.push(sender),
                    Proposal::Command { submitted_at, completion, .. } if submitted_at.elapsed() > QUEUE_TIMEOUT => {
                        completion(None)
                    }
                    Proposal::Command { bytes, completion, .. } => {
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
                responses = receiver => responses,
            };
            let mut responses = responses.unwrap_or_default().into_iter();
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
