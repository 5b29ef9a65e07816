//! What passes between the state machines and their driver.

use minicbor::{Decode, Encode};
use xorcast_coding::{SigningKey, VerifyingKey};
use xorcast_proto::{
    CellId, CoordinatorMessage, Epoch, PhoneId, PhoneMessage, ReplicaIndex, Timestamp, VenueParameters,
};

use crate::{AllocationJob, Command, Response};

/// One replica's settings. While it runs, only the rates can rise, and the forecast of requests can change.
#[derive(Clone, Debug)]
pub struct ControlConfig {
    pub parameters: VenueParameters,
    pub replica: ReplicaIndex,
    pub replica_count: u8,
    /// The key of all replicas for acceptances and grants.
    pub signing_key: SigningKey,
    /// Verifies acceptances. During a rotation, other replicas sign with another key.
    pub verifying_key: VerifyingKey,
    /// An acceptance that one of these has signed is renewed, but authorizes nothing itself.
    pub retired_keys: Vec<VerifyingKey>,
    /// The key of all replicas for the tags of an [`crate::AnonymousReport`]. A rotation keeps it.
    pub report_key: SigningKey,
}

#[derive(Debug)]
pub enum Output {
    /// Send `message` on the phone's newest connection, or drop it if there is none.
    /// An `Order` names its cell and epoch, for the driver's log of orders.
    Phone { phone: PhoneId, message: CoordinatorMessage },
    /// Pass `input` to this replica's controller of `cell`.
    Cell { cell: CellId, input: CellInput },
    /// Pass the input to this replica's [`crate::Replica`].
    Replica(ReplicaInput),
    /// Pass `heartbeat` to [`crate::Replica::handle_heartbeat`] of `replica`. It may be lost.
    Heartbeat { replica: ReplicaIndex, heartbeat: Heartbeat },
    /// Commit `command` through the leader, then deliver the output of [`ProposalId::complete`].
    /// On any failure, drop it: the proposer repeats it after a timeout.
    Propose { id: ProposalId, command: Command },
    /// Deliver the output of [`AllocationJob::run`], which can take seconds and must not delay the other machines.
    Optimize(Box<AllocationJob>),
}

/// Routes a command's response to its proposer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProposalId {
    pub(crate) cell: Option<CellId>,
    pub(crate) serial: u64,
}

impl ProposalId {
    /// The local [`crate::VenueState`] need not have applied the command yet.
    pub fn into_output(self, response: Response) -> Output {
        let (serial, response) = (self.serial, Box::new(response));
        match self.cell {
            Some(cell) => Output::Cell { cell, input: CellInput::Committed { serial, response } },
            None => Output::Replica(ReplicaInput::Committed { serial, response }),
        }
    }
}

impl AllocationJob {
    pub fn run(self) -> Output {
        Output::Replica(ReplicaInput::Optimized(Box::new(self.compute_command())))
    }
}

/// Identifies a phone's connection. A phone's later connection to the same replica process has a higher ID.
pub type SessionId = u64;

/// Drivers only forward these.
#[derive(Debug)]
pub enum CellInput {
    Message {
        phone: PhoneId,
        session: SessionId,
        message: PhoneMessage,
    },
    /// The connection has closed, or the phone has moved to another cell.
    PhoneLeft {
        phone: PhoneId,
        session: SessionId,
        has_moved: bool,
    },
    /// A connected phone has moved out of this cell or into it.
    PhoneMoved {
        is_departure: bool,
    },
    Committed {
        serial: u64,
        response: Box<Response>,
    },
    Ownership(OwnershipView),
    /// Another replica is a new process, or has returned from a partition. Phones can hold connections that it has lost.
    PeerRestarted(ReplicaIndex),
}

impl CellInput {
    /// Adds the input's `wait` in the driver's queue to the age of a request, so that its deadline stays the same.
    pub fn add_wait(&mut self, wait: std::time::Duration) {
        if let Self::Message { message: PhoneMessage::Request { age, .. }, .. } = self {
            *age = age.saturating_add(wait);
        }
    }
}

/// What the failure detector knows about one cell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OwnershipView {
    /// This replica is the first in the cell's succession order that is eligible to plan.
    pub is_preferred: bool,
    /// This replica is ready, is not shutting down, and is not cut off from a leader that others reach.
    pub is_available: bool,
    /// Among the other reachable replicas that plan the cell, the one with the highest epoch.
    /// One that has phones takes precedence over one that has none.
    pub peer_planner: Option<PlannerSummary>,
    /// The peer planner's replica is overloaded, so late replies to phones do not show that the planner has failed.
    pub is_overloaded: bool,
    /// This replica is overloaded, so it would serve the cell worse than a planner that phones answer.
    pub is_standby_overloaded: bool,
    /// The heartbeats of the peer planner's replica are delayed, or without one, those of any replica.
    pub is_congested: bool,
}

/// What a replica tells the others about a cell that it plans.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct PlannerSummary {
    #[n(0)]
    pub epoch: Epoch,
    #[n(1)]
    pub phone_count: u32,
    #[n(2)]
    pub has_open_requests: bool,
    /// Phones have just answered the planner.
    #[n(3)]
    pub is_answered: bool,
    /// The replica is unavailable, and waits for a successor.
    #[n(4)]
    pub is_leaving: bool,
    #[n(5)]
    pub sharer_count: u32,
    /// No phone's message has arrived for longer than the cell's requests and periodic reports explain.
    #[n(6)]
    #[cbor(default)]
    pub is_isolated: bool,
}

/// Drivers only forward these.
#[derive(Debug)]
pub enum ReplicaInput {
    Connected {
        phone: PhoneId,
        session: SessionId,
    },
    Disconnected {
        phone: PhoneId,
        session: SessionId,
    },
    /// The phone's `Status` has named another cell or planner.
    PhoneLocated {
        phone: PhoneId,
        session: SessionId,
        cell: CellId,
        planner: Option<ReplicaIndex>,
    },
    /// The planner sends `phone` its new assignment. Each is an input, because a batch of them would delay heartbeats.
    AssignmentDue {
        phone: PhoneId,
    },
    /// Precedes `Disconnected` if the phone has not closed the connection itself, and may not know of its end.
    ConnectionLost {
        phone: PhoneId,
        session: SessionId,
    },
    Message {
        phone: PhoneId,
        message: PhoneMessage,
    },
    Committed {
        serial: u64,
        response: Box<Response>,
    },
    /// `None` means that this replica has stopped planning `cell`.
    PlannerChanged {
        cell: CellId,
        summary: Option<PlannerSummary>,
    },
    /// The replica's planners make progress, but late.
    Overloaded,
    Optimized(Box<Command>),
    OriginReport(xorcast_api::OriginReport),
    /// A planner has had to repeat the proposal of an admission.
    CommitDelayed,
}

/// The failure detector's message between replicas.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Heartbeat {
    #[n(0)]
    pub sender: ReplicaIndex,
    /// Differs between the sender's processes.
    #[n(1)]
    pub(crate) started_at: Timestamp,
    #[n(2)]
    pub(crate) sent_at: Timestamp,
    /// `sent_at` of the newest heartbeat that the sender has from the receiver.
    #[n(3)]
    pub(crate) acknowledged: Option<Timestamp>,
    /// Among the sender and the replicas that it reaches, those that are available and reach a majority.
    #[n(4)]
    pub(crate) eligible_replicas: Vec<ReplicaIndex>,
    #[n(5)]
    pub(crate) is_leader: bool,
    /// The sender has recently had a [`ReplicaInput::Overloaded`].
    #[n(6)]
    pub(crate) is_overloaded: bool,
    /// The sender is the leader, or exchanges heartbeats with it.
    #[n(7)]
    pub(crate) reaches_leader: bool,
    /// The origins whose reports the sender receives.
    #[cbor(n(8), with = "minicbor::bytes")]
    pub(crate) reporting_origins: Vec<u8>,
    #[n(10)]
    pub(crate) lost_connections: Option<LostConnectionBatch>,
    #[n(11)]
    pub(crate) commit_status: CommitStatus,
    #[n(12)]
    pub(crate) planner_changes: TableChanges,
    /// The revision of the sender's copy of the receiver's planners.
    #[n(13)]
    pub(crate) acknowledged_planners: TableRevision,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
pub(crate) enum CommitStatus {
    Unknown,
    Stalled,
    /// One of the last two probes has committed.
    Committing,
}

/// Every heartbeat from `created_at` on repeats the batch, until all reachable peers have acknowledged one of them.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct LostConnectionBatch {
    #[n(0)]
    pub(crate) created_at: Timestamp,
    #[n(1)]
    pub(crate) phones: Vec<PhoneId>,
}

/// One state of a [`PlannerTable`]. Every process starts with the empty table, whose `change_count` is 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub(crate) struct TableRevision {
    /// Identifies the process that owns the table.
    #[n(0)]
    pub(crate) started_at: Timestamp,
    #[n(1)]
    pub(crate) change_count: u64,
}

/// Takes a copy that has at least `base_change_count` changes to `revision`.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub(crate) struct TableChanges {
    #[n(0)]
    pub(crate) base_change_count: u64,
    #[n(1)]
    pub(crate) revision: TableRevision,
    /// `None` for a cell that the replica no longer plans.
    #[n(2)]
    pub(crate) summaries: Vec<(CellId, Option<PlannerSummary>)>,
}
