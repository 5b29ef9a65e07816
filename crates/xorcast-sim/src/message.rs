//! Messages between simulated nodes, and the effect of replica faults on them.
//!
//! Connections are ordered and reliable. A pause or a partition holds their messages back until it ends, as TCP does;
//! a crash discards them.

use std::collections::VecDeque;
use std::time::Duration;

use xorcast_control::{CellInput, Command, Heartbeat, Output, ProposalId, ReplicaInput};
use xorcast_origin_core::{ConnectionId, ShareRequest, ShareVote, VerifiedFill, VerifiedRequest, Voter};
use xorcast_phone_core::JobResult;
use xorcast_proto::{CellId, ContentId, CoordinatorMessage, OriginResponse, PhoneId, ReplicaIndex, Timestamp};
use xorcast_workload::EventKind;

pub(crate) enum Message {
    Phone(PhoneId, PhoneInput),
    Controller(CellId, ReplicaIndex, CellInput),
    Bus(CellId, EventKind),
    Replica(ReplicaIndex, ReplicaMessage),
    Origin(u8, Box<OriginInput>),
}

#[derive(Debug)]
pub(crate) enum PhoneInput {
    /// The workload event with this index.
    Event(usize),
    /// The warm-up starts or ends.
    WarmUpChanged,
    /// The end of a connection attempt.
    Connect(ReplicaIndex),
    Coordinator(ReplicaIndex, CoordinatorMessage),
    /// For the process that owns this origin connection. A later process of the phone ignores it.
    Process(ConnectionId, ProcessInput),
}

#[derive(Debug)]
pub(crate) enum ProcessInput {
    /// `transfer` has the bytes of pieces that have arrived since the last input, and their time on the link.
    Origin {
        origin: u8,
        response: OriginResponse,
        transfer: Option<(u64, Duration)>,
    },
    FillEnded {
        piece_count: u32,
        has_failed: bool,
    },
    JobEnded(Box<JobResult>),
    ScrubEnded,
}

pub(crate) enum ReplicaMessage {
    Input(ReplicaInput),
    Heartbeat(Heartbeat),
    Propose(ProposalId, Box<Command>),
}

pub(crate) enum OriginInput {
    /// `fetch` is the ID and the clip version of a new fetch, and whether it is for placement.
    Request {
        connection: ConnectionId,
        request: VerifiedRequest,
        fetch: Option<(u64, ContentId, bool)>,
    },
    Fill {
        connection: ConnectionId,
        fill: VerifiedFill,
        piece_count: u32,
        /// Everything in the responses apart from the pieces.
        header_bytes: u64,
    },
    ShareRequest(ShareRequest),
    ShareVote((Voter, ShareRequest), ShareVote),
}

impl Message {
    /// Addresses an output of one of the machines of `replica`. An allocation job runs at once.
    pub fn from_output(replica: ReplicaIndex, output: Output) -> Self {
        match output {
            Output::Phone { phone, message } => Self::Phone(phone, PhoneInput::Coordinator(replica, message)),
            Output::Cell { cell, input } => Self::Controller(cell, replica, input),
            Output::Replica(input) => Self::Replica(replica, ReplicaMessage::Input(input)),
            Output::Heartbeat { replica, heartbeat } => Self::Replica(replica, ReplicaMessage::Heartbeat(heartbeat)),
            Output::Propose { id, command } => Self::Replica(replica, ReplicaMessage::Propose(id, Box::new(command))),
            Output::Optimize(job) => Self::from_output(replica, job.run()),
        }
    }

    fn is_held_back(&self, statuses: &[ReplicaStatus]) -> bool {
        let get_status = |replica: &ReplicaIndex| statuses[usize::from(replica.0)];
        let (receiver, is_local) = match self {
            Self::Phone(_, PhoneInput::Coordinator(replica, _)) => return get_status(replica).is_outbound_blocked,
            Self::Controller(_, replica, input) => {
                (get_status(replica), matches!(input, CellInput::Committed { .. } | CellInput::Ownership(_)))
            }
            Self::Replica(replica, ReplicaMessage::Heartbeat(_)) => (get_status(replica), false),
            Self::Replica(replica, ReplicaMessage::Propose(..)) => (get_status(replica), true),
            Self::Replica(replica, ReplicaMessage::Input(input)) => {
                (get_status(replica), !matches!(input, ReplicaInput::Connected { .. } | ReplicaInput::Message { .. }))
            }
            _ => return false,
        };
        receiver.is_ready && (receiver.is_paused || receiver.is_inbound_blocked && !is_local)
    }
}

/// Changes only between windows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ReplicaStatus {
    /// The process runs and has restored the replicated state.
    pub is_ready: bool,
    pub is_paused: bool,
    pub is_inbound_blocked: bool,
    pub is_outbound_blocked: bool,
}

impl ReplicaStatus {
    pub fn can_communicate(self) -> bool {
        !(self.is_paused || self.is_inbound_blocked || self.is_outbound_blocked)
    }

    pub fn is_reachable(self) -> bool {
        self.is_ready && self.can_communicate()
    }
}

/// Messages with their arrival times.
pub(crate) type Outbox = Vec<(Timestamp, Message)>;

/// Delivers messages by arrival time, and those of equal time in order of insertion.
#[derive(Default)]
pub(crate) struct Mailbox {
    /// Sorted. Nearly all messages have the same delay, so an insertion is at or near the back.
    queue: VecDeque<(Timestamp, Message)>,
    held_back: Outbox,
    statuses: Vec<ReplicaStatus>,
}

impl Mailbox {
    pub fn push(&mut self, time: Timestamp, message: Message) {
        if self.queue.back().is_none_or(|&(last_time, _)| last_time <= time) {
            return self.queue.push_back((time, message));
        }
        self.queue.insert(self.queue.partition_point(|&(other, _)| other <= time), (time, message));
    }

    /// Call at the start of each window. Messages that a fault held back keep their earlier arrival times.
    pub fn update_statuses(&mut self, statuses: &[ReplicaStatus]) {
        if self.statuses != statuses {
            self.statuses = statuses.to_vec();
            self.held_back.drain(..).rev().for_each(|entry| self.queue.push_front(entry));
        }
    }

    pub fn count_messages(&self) -> usize {
        self.queue.len()
    }

    pub fn get_next_time(&self) -> Option<Timestamp> {
        self.queue.front().map(|&(time, _)| time)
    }

    /// Returns the next message that has arrived by `now` and that no fault holds back.
    pub fn pop(&mut self, now: Timestamp) -> Option<Message> {
        loop {
            let (time, message) = self.queue.pop_front_if(|(time, _)| *time <= now)?;
            if !message.is_held_back(&self.statuses) {
                return Some(message);
            }
            self.held_back.push((time, message));
        }
    }

    /// Removes and returns the messages for `phone`, in order.
    pub fn take_phone_messages(&mut self, phone: PhoneId) -> Outbox {
        let is_match = |(_, message): &mut (_, Message)| matches!(message, Message::Phone(other, _) if *other == phone);
        let mut queue = Vec::from(std::mem::take(&mut self.queue));
        let messages = self.held_back.extract_if(.., is_match).chain(queue.extract_if(.., is_match)).collect();
        self.queue = queue.into();
        messages
    }
}

/// Returns the earliest of `times` before `end`, but not earlier than `now`.
pub(crate) fn find_next_time(
    times: impl IntoIterator<Item = Option<Timestamp>>,
    now: Timestamp,
    end: Timestamp,
) -> Option<Timestamp> {
    times.into_iter().flatten().min().map(|time| time.max(now)).filter(|&time| time < end)
}
