//! The coordinator replicas, their faults, and the model of Raft.
//!
//! The log commits at the start of a window, if a leader is in two-way contact with a majority of voters. A proposal
//! of a replica that cannot reach such a leader is lost. A partitioned replica keeps reading the state that it had.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use xorcast_control::{Command, CommandLevel, ControlConfig, Output, ProposalId, Replica, VenueState};
use xorcast_proto::{ReplicaIndex, Timestamp};
use xorcast_workload::{EventKind, PartitionDirection, ReplicaTarget};

use crate::context::{Context, SERVER_DELAY, to_seconds};
use crate::message::{Mailbox, Message, Outbox, ReplicaMessage, ReplicaStatus, find_next_time};
use crate::statistics::Counters;

/// Forwarding to the leader, replication and a disk sync. The wait for the next window adds to it.
const MIN_COMMIT_DELAY: Duration = Duration::from_millis(5);
/// From the loss of a leader to the next commit. The upper half allows for one split vote.
const ELECTION_DELAY_MS: Range<u64> = 650..1300;
/// From a restart to the first vote.
const RESTART_DELAY: Duration = Duration::from_millis(1500);
/// A replica with an empty disk copies the state for this long before it votes.
const SNAPSHOT_DELAY: Duration = Duration::from_secs(1);
const OPTIMIZER_DELAY: Duration = Duration::from_millis(300);

/// What the cells and the origins read of the replicas. It is constant while they run. Each list has one
/// element per replica.
pub(crate) struct ClusterView {
    /// The state after every committed command.
    pub state: VenueState,
    pub configs: Vec<Arc<ControlConfig>>,
    pub statuses: Vec<ReplicaStatus>,
    stale_states: Vec<Option<VenueState>>,
}

impl ClusterView {
    pub fn get_state(&self, replica: ReplicaIndex) -> &VenueState {
        self.stale_states[usize::from(replica.0)].as_ref().unwrap_or(&self.state)
    }
}

enum ProcessState {
    Crashed { is_wiped: bool },
    Starting { ready_at: Timestamp, is_wiped: bool },
    Ready(Box<Replica>),
}

pub(crate) struct Coordinator<'a> {
    context: &'a Context<'a>,
    pub view: ClusterView,
    pub mailbox: Mailbox,
    pub outbox: Outbox,
    pub counters: Counters,
    pub election_count: u64,
    processes: Vec<ProcessState>,
    /// The current leader, or during an election the last one.
    leader: usize,
    election_end: Option<Timestamp>,
    proposals: Vec<(Timestamp, ReplicaIndex, ProposalId, Box<Command>)>,
    rng: fastrand::Rng,
}

impl<'a> Coordinator<'a> {
    pub fn new(context: &'a Context<'a>) -> Self {
        let replica_count = context.workload.scenario.coordinator_count;
        let build_config = |replica| {
            let (parameters, signing_key) = (context.parameters.clone(), context.coordinator_key.clone());
            Arc::new(ControlConfig {
                parameters,
                replica: ReplicaIndex(replica),
                replica_count,
                report_key: signing_key.clone(),
                signing_key,
                verifying_key: context.coordinator_public_key,
                retired_keys: Vec::new(),
            })
        };
        let mut state = VenueState::default();
        state.apply(&Command::RaiseCommandLevel(CommandLevel::SUPPORTED));
        let view = ClusterView {
            state,
            configs: (0..replica_count).map(build_config).collect(),
            statuses: vec![ReplicaStatus::default(); replica_count.into()],
            stale_states: vec![None; replica_count.into()],
        };
        let mut rng = context.create_rng("coordinator", 0);
        Self {
            context,
            view,
            mailbox: Mailbox::default(),
            outbox: Vec::new(),
            counters: Counters::default(),
            election_count: 0,
            processes: (0..replica_count)
                .map(|_| ProcessState::Starting { ready_at: Timestamp(0), is_wiped: false })
                .collect(),
            leader: rng.usize(..usize::from(replica_count)),
            election_end: None,
            proposals: Vec::new(),
            rng,
        }
    }

    pub fn has_leader(&self) -> bool {
        self.election_end.is_none()
    }

    pub fn handle_event(&mut self, now: Timestamp, kind: EventKind) {
        tracing::debug!("{:.3} s: {kind:?}; the leader is replica {}", to_seconds(now), self.leader);
        match kind {
            EventKind::CoordinatorCrash { target } => {
                let index = self.resolve_target(target);
                let is_wiped = matches!(
                    self.processes[index],
                    ProcessState::Crashed { is_wiped: true } | ProcessState::Starting { is_wiped: true, .. }
                );
                self.processes[index] = ProcessState::Crashed { is_wiped };
                let status = &mut self.view.statuses[index];
                (status.is_ready, status.is_paused) = (false, false);
            }
            EventKind::CoordinatorPause { target } => {
                let index = self.resolve_target(target);
                self.view.statuses[index].is_paused = true;
            }
            EventKind::CoordinatorRecover { is_wiped } => {
                self.view.statuses.iter_mut().for_each(|status| status.is_paused = false);
                for process in &mut self.processes {
                    if let ProcessState::Crashed { is_wiped: was_wiped } = *process {
                        *process =
                            ProcessState::Starting { ready_at: now + RESTART_DELAY, is_wiped: is_wiped || was_wiped };
                    }
                }
            }
            EventKind::CoordinatorPartition { target, direction } => {
                let index = self.resolve_target(target);
                self.view.statuses[index].is_inbound_blocked |= direction != PartitionDirection::Outbound;
                self.view.statuses[index].is_outbound_blocked |= direction != PartitionDirection::Inbound;
                self.view.stale_states[index].get_or_insert_with(|| self.view.state.clone());
            }
            EventKind::CoordinatorHeal => {
                self.view.stale_states.fill(None);
                for status in &mut self.view.statuses {
                    (status.is_inbound_blocked, status.is_outbound_blocked) = (false, false);
                }
            }
            _ => unreachable!("{kind:?} is not routed to the coordinator"),
        }
    }

    fn resolve_target(&self, target: ReplicaTarget) -> usize {
        match target {
            ReplicaTarget::Index(index) => index.into(),
            ReplicaTarget::Leader if self.has_leader() && self.list_voters().contains(&self.leader) => self.leader,
            ReplicaTarget::Leader => self.list_voters().first().copied().unwrap_or(self.leader),
            ReplicaTarget::Follower => {
                self.list_voters().into_iter().find(|&index| index != self.leader).unwrap_or(self.leader)
            }
        }
    }

    /// Returns the replicas that can vote and are in two-way contact with each other.
    fn list_voters(&self) -> Vec<usize> {
        let is_voter = |&index: &usize| {
            self.view.statuses[index].can_communicate() && matches!(self.processes[index], ProcessState::Ready(_))
        };
        (0..self.processes.len()).filter(is_voter).collect()
    }

    /// Runs before the cells run the same window, so its outputs can reach them without a delay.
    pub fn run_window(&mut self, window: &Range<Timestamp>) {
        self.finish_startups(window.start);
        self.update_leader(window.start);
        self.mailbox.update_statuses(&self.view.statuses);
        self.commit_proposals(window.start);
        let (mut earliest, mut outputs) = (window.start, Vec::new());
        loop {
            let timeouts = (0..self.processes.len()).map(|index| self.get_timeout(index));
            let Some(now) = find_next_time(timeouts.chain([self.mailbox.get_next_time()]), earliest, window.end) else {
                return;
            };
            for index in 0..self.processes.len() {
                if self.get_timeout(index).is_some_and(|time| time <= now)
                    && let ProcessState::Ready(machine) = &mut self.processes[index]
                {
                    let replica = ReplicaIndex(index as u8);
                    machine.handle_timeout(now, self.view.get_state(replica), &mut outputs);
                    self.send_outputs(now, replica, &mut outputs);
                }
            }
            while let Some(Message::Replica(replica, message)) = self.mailbox.pop(now) {
                let ProcessState::Ready(machine) = &mut self.processes[usize::from(replica.0)] else { continue };
                match message {
                    ReplicaMessage::Input(input) => {
                        machine.handle_input(now, self.view.get_state(replica), input, &mut outputs)
                    }
                    ReplicaMessage::Heartbeat(heartbeat) => machine.handle_heartbeat(now, heartbeat, &mut outputs),
                    ReplicaMessage::Propose(id, command) => self.add_proposal(now, replica, id, command),
                }
                self.send_outputs(now, replica, &mut outputs);
            }
            earliest = Timestamp(now.0 + 1);
        }
    }

    pub fn add_proposal(&mut self, now: Timestamp, replica: ReplicaIndex, id: ProposalId, command: Box<Command>) {
        if self.has_leader() && !self.view.statuses[usize::from(replica.0)].is_outbound_blocked {
            self.proposals.push((now + MIN_COMMIT_DELAY, replica, id, command));
        }
    }

    /// A proposal in flight when its leader or its proposer fails still commits, but gets no response.
    fn commit_proposals(&mut self, now: Timestamp) {
        let committed: Vec<_> = self.proposals.extract_if(.., |(time, ..)| *time <= now).collect();
        for (_, replica, id, command) in committed {
            let response = self.view.state.apply(&command);
            if self.has_leader() && !self.view.statuses[usize::from(replica.0)].is_inbound_blocked {
                self.send_outputs(now, replica, &mut vec![id.into_output(response)]);
            }
        }
    }

    fn get_timeout(&self, index: usize) -> Option<Timestamp> {
        match &self.processes[index] {
            ProcessState::Ready(machine) if !self.view.statuses[index].is_paused => Some(machine.next_timeout()),
            _ => None,
        }
    }

    /// A wiped replica rejoins through a leader, or when every replica answers and one of them has the log.
    fn can_wiped_replica_rejoin(&self) -> bool {
        let is_running = |process: &ProcessState| !matches!(process, ProcessState::Crashed { .. });
        let do_all_answer =
            self.processes.iter().all(is_running) && self.view.statuses.iter().all(|status| status.can_communicate());
        self.has_leader() || do_all_answer && !self.list_voters().is_empty()
    }

    fn finish_startups(&mut self, now: Timestamp) {
        for index in 0..self.processes.len() {
            let ProcessState::Starting { ready_at, is_wiped } = self.processes[index] else { continue };
            let status = self.view.statuses[index];
            if is_wiped && !(self.can_wiped_replica_rejoin() && status.can_communicate()) {
                self.processes[index] =
                    ProcessState::Starting { ready_at: ready_at.max(now + SNAPSHOT_DELAY), is_wiped };
            } else if ready_at <= now && !status.is_paused {
                self.processes[index] =
                    ProcessState::Ready(Box::new(Replica::new(self.view.configs[index].clone(), now)));
                self.view.statuses[index].is_ready = true;
            }
        }
    }

    fn update_leader(&mut self, now: Timestamp) {
        let voters = self.list_voters();
        let has_quorum = voters.len() > self.processes.len() / 2;
        if !has_quorum || self.has_leader() && !voters.contains(&self.leader) {
            self.election_end = Some(now + Duration::from_millis(self.rng.u64(ELECTION_DELAY_MS)));
        } else if self.election_end.take_if(|time| *time <= now).is_some() {
            self.leader = voters[self.rng.usize(..voters.len())];
            self.election_count += 1;
        }
        // A replica that is cut off does not learn that it has lost the leadership.
        for index in voters {
            let is_leader = self.has_leader() && index == self.leader;
            if let ProcessState::Ready(machine) = &mut self.processes[index] {
                machine.set_leader(is_leader);
                machine.set_origin_count(self.context.workload.scenario.origin_count);
            }
        }
    }

    fn send_outputs(&mut self, now: Timestamp, replica: ReplicaIndex, outputs: &mut Vec<Output>) {
        for output in outputs.drain(..) {
            let delay = match &output {
                Output::Heartbeat { .. } if self.view.statuses[usize::from(replica.0)].is_outbound_blocked => continue,
                Output::Heartbeat { .. } => SERVER_DELAY,
                Output::Optimize(_) => OPTIMIZER_DELAY,
                Output::Phone { phone, message } => {
                    self.counters.add_control_message(message);
                    self.context.get_delay(*phone)
                }
                _ => Duration::ZERO,
            };
            match Message::from_output(replica, output) {
                message @ Message::Replica(..) => self.mailbox.push(now + delay, message),
                message => self.outbox.push((now + delay, message)),
            }
        }
    }
}
