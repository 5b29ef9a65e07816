//! Batches this replica's commands and offers each batch to every new leader until it is applied locally.
//!
//! One batch is in flight, so commands are applied in the order of their submission, and batches grow with the load.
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

/// Gets the response, or `None` if it is unknown whether the command takes effect.
type Completion<R> = Box<dyn FnOnce(Option<R>) + Send>;

enum Proposal<R> {
    Command { bytes: Bytes, submitted_at: Instant, completion: Completion<R> },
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
        let bytes = encode_record(command);
        let (submitted_at, completion) = (Instant::now(), Box::new(completion));
        match self.reserve_bytes(bytes.len()) {
            Some(permit) => drop(self.sender.send((Proposal::Command { bytes, submitted_at, completion }, permit))),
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
    pub(crate) async fn commit_batches(
        mut self,
        network: &RaftNetwork,
        appender: &Appender,
        raft: &Raft<A>,
        response_slot: ResponseSlot<A::Response>,
    ) {
        let proposer_id = generate_random_u64();
        let mut serial = 0;
        while let Some(first_proposal) = self.0.recv().await {
            serial += 1;
            let mut batch = Batch { proposer_id, serial, commands: Vec::new(), format_version: FORMAT_VERSION };
            let (mut completions, mut barriers, mut byte_count) = (Vec::new(), Vec::new(), 0);
            for (proposal, _) in std::iter::once(first_proposal).chain(std::iter::from_fn(|| self.0.try_recv().ok())) {
                match proposal {
                    Proposal::Barrier(sender) => barriers.push(sender),
                    Proposal::Command { submitted_at, completion, .. } if submitted_at.elapsed() > QUEUE_TIMEOUT => {
                        completion(None)
                    }
                    Proposal::Command { bytes, completion, .. } => {
                        byte_count += bytes.len();
                        batch.commands.push(bytes);
                        completions.push(completion);
                    }
                }
                if byte_count >= MAX_BATCH_BYTES {
                    break;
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
