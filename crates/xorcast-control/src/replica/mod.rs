//! The part of a replica that belongs to no cell.
//!
//! It sends `PlacementRecorded` only in response to the commit of that report.

mod assignments;
mod commit_monitor;
mod detector;
mod evictions;
mod leader;
mod lost_connections;
mod notification_pass;
mod origin_monitor;
mod peer_returns;
mod phone_session;
mod planner_tables;
mod proposals;
mod reports;
mod retirements;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use assignments::{AssignmentService, Enrolment, answer_enrolment};
use detector::FailureDetector;
use evictions::{EvictionQuery, permit_evictions};
use leader::LeaderDuties;
use origin_monitor::OriginMonitor;
use peer_returns::PeerReturns;
use proposals::ProposalQueue;
use reports::{ReportBatcher, ReportMessage};
use retirements::RetirementNotifier;
use xorcast_proto::{CellId, CoordinatorMessage, PhoneId, PhoneMessage, ReplicaIndex, Timestamp};

use crate::{CellInput, Command, ControlConfig, Heartbeat, Output, PlannerSummary, ReplicaInput, Response, VenueState};

pub struct Replica {
    config: Arc<ControlConfig>,
    detector: FailureDetector,
    peer_returns: PeerReturns,
    proposals: ProposalQueue,
    assignments: AssignmentService,
    leader_duties: LeaderDuties,
    clock_lead: Option<Duration>,
    origin_monitor: OriginMonitor,
    reports: ReportBatcher,
    retirements: RetirementNotifier,
    /// Those since the last heartbeat.
    eviction_queries: BTreeMap<PhoneId, EvictionQuery>,
}

impl Replica {
    /// Create it, and accept phones, only when the local [`VenueState`] has been restored.
    pub fn new(config: Arc<ControlConfig>, now: Timestamp) -> Self {
        Self {
            detector: FailureDetector::new(config.clone(), now),
            config,
            peer_returns: PeerReturns::default(),
            proposals: ProposalQueue::new(now),
            assignments: AssignmentService::default(),
            leader_duties: LeaderDuties::default(),
            clock_lead: Some(Duration::ZERO),
            origin_monitor: OriginMonitor::new(now),
            reports: ReportBatcher::default(),
            retirements: RetirementNotifier::default(),
            eviction_queries: BTreeMap::new(),
        }
    }

    /// Tells whether this replica is the log's leader, which computes allocations and expires requests.
    pub fn set_leader(&mut self, is_leader: bool) {
        self.detector.is_leader = is_leader;
    }

    /// Tells how many origins send [`ReplicaInput::OriginReport`]s. With 0, the default, every clip has an origin.
    pub fn set_config(&mut self, config: Arc<ControlConfig>) {
        self.config = config;
    }

    pub fn set_origin_count(&mut self, origin_count: u8) {
        self.origin_monitor.origin_count = origin_count;
    }

    /// An unavailable replica (catching up, or shutting down) claims no cell, and the others take over its cells.
    /// A new replica is available. A clean shutdown waits until [`Self::list_planned_cells`] is empty.
    pub fn set_available(&mut self, is_available: bool) {
        self.detector.is_available = is_available;
    }

    /// Tells how far this replica's clock can be ahead of the right time; `None` if that is unknown. The default is 0.
    pub fn set_clock_lead(&mut self, clock_lead: Option<Duration>) {
        self.clock_lead = clock_lead;
    }

    /// Equals [`ReplicaInput::Overloaded`], for a driver that sees its planners' threads fall behind.
    pub fn record_overload(&mut self, now: Timestamp) {
        self.detector.record_overload(now);
    }

    /// Tells that the machine withholds CPU time from the planners, so that other replicas should take their cells.
    pub fn record_starvation(&mut self, now: Timestamp) {
        self.detector.record_starvation(now);
    }

    pub fn is_overloaded(&self, now: Timestamp) -> bool {
        now < self.detector.overloaded_until
    }

    pub fn handle_input(&mut self, now: Timestamp, state: &VenueState, input: ReplicaInput, outputs: &mut Vec<Output>) {
        match input {
            ReplicaInput::Connected { phone, session } => {
                self.detector.lost_connections.unreported_phones.remove(&phone);
                self.assignments.add_session(state, phone, session, outputs);
                outputs.extend(self.retirements.build_notification(phone));
            }
            ReplicaInput::PhoneLocated { phone, session, cell, planner } => {
                outputs.extend(self.assignments.locate_phone(state, (phone, session), (cell, planner)));
            }
            ReplicaInput::AssignmentDue { phone } => {
                outputs.push(self.assignments.build_change(now, &self.config, state, phone, &self.detector));
            }
            ReplicaInput::ConnectionLost { phone, session } => {
                if self.assignments.is_current_session(phone, session) {
                    self.detector.lost_connections.unreported_phones.insert(phone);
                }
            }
            ReplicaInput::Disconnected { phone, session } => self.assignments.remove_session(phone, session),
            ReplicaInput::Message { phone, message } => self.handle_message(now, state, phone, message, outputs),
            ReplicaInput::Committed { serial, response } => self.handle_commit(now, state, serial, *response, outputs),
            ReplicaInput::PlannerChanged { cell, summary } => self.update_planner(now, cell, summary),
            ReplicaInput::Overloaded => self.record_overload(now),
            ReplicaInput::CommitDelayed => self.detector.commits.is_stalled = true,
            ReplicaInput::OriginReport(report) => self.origin_monitor.record_report(now, report),
            ReplicaInput::Optimized(command) => {
                self.leader_duties.handle_optimized(now);
                self.proposals.propose_command(*command, outputs);
            }
        }
    }

    pub fn handle_heartbeat(&mut self, now: Timestamp, heartbeat: Heartbeat, outputs: &mut Vec<Output>) {
        if let Some(batch) = &heartbeat.lost_connections {
            let message = CoordinatorMessage::CheckConnection { replica: heartbeat.sender };
            let phones = self.detector.lost_connections.receive_batch(heartbeat.sender, batch).iter();
            let phones = phones.filter(|phone| self.assignments.sessions.contains_key(phone));
            outputs.extend(phones.map(|&phone| Output::Phone { phone, message: message.clone() }));
        }
        self.detector.handle_heartbeat(now, heartbeat, outputs);
    }

    pub fn handle_timeout(&mut self, now: Timestamp, state: &VenueState, outputs: &mut Vec<Output>) {
        if now < self.next_timeout() {
            return;
        }
        self.detector.reporting_origins = self.origin_monitor.handle_tick(now, self.detector.has_majority(now));
        self.detector.send_heartbeats(now, outputs);
        for peer in (0..self.config.replica_count).map(ReplicaIndex).filter(|&peer| peer != self.config.replica) {
            if self.detector.is_reachable(now, peer) && self.peer_returns.record_contact(now, peer) {
                let cells = self.detector.planners.get_summaries().keys();
                outputs.extend(cells.map(|&cell| Output::Cell { cell, input: CellInput::PeerRestarted(peer) }));
            }
        }
        self.proposals.repeat_proposals(now, outputs);
        if self.detector.is_commit_probe_due(now) {
            let serial = self.proposals.propose_command(Command::CloseRequests(Vec::new()), outputs);
            self.detector.commits.record_probe(now, serial);
        }
        self.assignments.handle_tick(now, &self.config, state, outputs);
        let is_overloaded = self.is_overloaded(now);
        self.assignments.notify_phones(self.config.replica, state, is_overloaded, outputs);
        let eviction_queries = std::mem::take(&mut self.eviction_queries).into_iter();
        // An outdated state can lack a request that has been admitted or reopened.
        if self.detector.is_available && self.detector.has_majority(now) {
            self.retirements.notify_phones(now, state, &mut self.assignments, is_overloaded, outputs);
            permit_evictions(now, self.config.parameters.get_deadline(), state, eviction_queries, outputs);
        } else {
            self.retirements = RetirementNotifier::default();
        }
        self.reports.handle_tick(now, &self.config, state, &mut self.proposals, outputs);
        if self.detector.is_leader {
            let is_relayed = |origin_index| self.detector.is_origin_reporting_to_peer(now, origin_index);
            if let Some(command) = self.origin_monitor.create_update(now, state, is_relayed) {
                self.proposals.propose_command(command, outputs);
            }
            if let Some(clock_lead) = self.clock_lead.filter(|_| self.detector.is_available) {
                for command in self.leader_duties.list_timed_commands(now, clock_lead, &self.config.parameters, state) {
                    self.proposals.propose_command(command, outputs);
                }
            }
            self.leader_duties.handle_tick(now, &self.config.parameters, state, &mut self.proposals, outputs);
        }
    }

    pub fn next_timeout(&self) -> Timestamp {
        self.detector.next_heartbeat_at
    }

    pub fn is_reachable(&self, now: Timestamp, replica: ReplicaIndex) -> bool {
        self.detector.is_reachable(now, replica)
    }

    pub fn list_planned_cells(&self) -> Vec<CellId> {
        self.detector.planners.get_summaries().keys().copied().collect()
    }

    pub fn count_connected_phones(&self) -> usize {
        self.assignments.sessions.len()
    }

    fn handle_message(
        &mut self,
        now: Timestamp,
        state: &VenueState,
        phone: PhoneId,
        message: PhoneMessage,
        outputs: &mut Vec<Output>,
    ) {
        let command = match message {
            // An outdated assignment would make the phone evict pieces.
            PhoneMessage::Enrol { ticket_cell, quota_bytes, options }
            | PhoneMessage::RefreshAssignment { ticket_cell, quota_bytes, options }
                if self.detector.is_available =>
            {
                let enrolment = Enrolment { ticket_cell, quota_bytes, options };
                if options.needs_commit || !enrolment.is_recorded(state, phone) {
                    Command::Enrol { phone, ticket_cell, quota_bytes, options }
                } else if matches!(message, PhoneMessage::RefreshAssignment { .. }) {
                    return outputs.extend(self.assignments.answer_refresh(now, &self.config, state, phone, enrolment));
                } else {
                    return outputs.extend(answer_enrolment(now, &self.config, state, phone, enrolment));
                }
            }
            PhoneMessage::ReportPlacement { sequence, is_full, holdings } => {
                Command::RecordPlacement { phone, sequence, is_full, holdings }
            }
            PhoneMessage::WithdrawPieces { serial, lengths, age: Some(age) }
                if state.has_withdrawal(phone, &lengths) =>
            {
                self.eviction_queries.insert(phone, EvictionQuery { serial, lengths, withdrawn_at: now - age });
                return;
            }
            PhoneMessage::WithdrawPieces { serial, lengths, .. } => Command::WithdrawPieces { phone, serial, lengths },
            // A replica that is catching up does not know the catalog.
            PhoneMessage::ReportRequests { sequence, reports, min_sent_at } if self.detector.is_available => {
                return self
                    .reports
                    .add_reports(phone, ReportMessage { sequence, reports, min_sent_at, received_at: now });
            }
            _ => return,
        };
        self.proposals.enqueue_command(now, phone, command, outputs);
    }

    fn handle_commit(
        &mut self,
        now: Timestamp,
        state: &VenueState,
        serial: u64,
        response: Response,
        outputs: &mut Vec<Output>,
    ) {
        self.detector.commits.record_commit(now, serial);
        self.reports.handle_commit(serial, &response, outputs);
        match self.proposals.complete_proposal(now, serial, outputs) {
            // The connection has closed, or its token is revoked.
            Some((_, Command::Enrol { .. })) if matches!(response, Response::Rejected(_)) => {}
            Some((phone, Command::Enrol { ticket_cell, quota_bytes, options, .. })) => {
                let enrolment = Enrolment { ticket_cell, quota_bytes, options };
                match answer_enrolment(now, &self.config, state, phone, enrolment) {
                    Some(answer) => outputs.push(answer),
                    None => self.assignments.defer_enrolment(phone, enrolment),
                }
            }
            Some((phone, Command::RecordPlacement { sequence, .. })) => {
                let message = match response {
                    Response::Done => CoordinatorMessage::PlacementRecorded { sequence, is_unconfirmed: false },
                    _ => CoordinatorMessage::PlacementRejected { sequence },
                };
                outputs.push(Output::Phone { phone, message });
            }
            Some((phone, Command::WithdrawPieces { serial, .. })) if response == Response::Done => {
                outputs.push(Output::Phone { phone, message: CoordinatorMessage::WithdrawalRecorded { serial } });
            }
            _ => {}
        }
    }

    fn update_planner(&mut self, now: Timestamp, cell: CellId, summary: Option<PlannerSummary>) {
        let previous = self.detector.planners.set_summary(cell, summary);
        // The previous planner should stop before the new one starts.
        if summary.map(|summary| summary.epoch) > previous.map(|previous| previous.epoch) {
            self.detector.next_heartbeat_at = now;
        }
    }
}
